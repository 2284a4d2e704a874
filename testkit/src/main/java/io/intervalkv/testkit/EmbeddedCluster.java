package io.intervalkv.testkit;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.transport.netty.NettyInitializer;
import io.intervalkv.transport.netty.PortAllocator;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Production nodes inside this JVM, on free loopback ports and in a temporary directory.
 *
 * {@snippet :
 * @AutoClose static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
 * @AutoClose final Database database = CLUSTER.connect();
 * }
 */
public final class EmbeddedCluster implements AutoCloseable {
  private static final int DEFAULT_SHARD_COUNT = 4;
  private static final int MAX_NODE_COUNT = 100;
  private static final long NODE_MEMORY_BYTES = 64 << 20;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path directory;
  private final List<NodeAddress> addresses;
  private final ClusterSettings settings;
  private final @Nullable TlsDirectory tls;
  private final UnaryOperator<NodeConfig> configurator;
  private final Map<Integer, NodeServer> serversByIndex = new TreeMap<>();

  private EmbeddedCluster(
      List<NodeAddress> addresses,
      int shardCount,
      Path parentDirectory,
      @Nullable Path tlsDirectory,
      UnaryOperator<NodeConfig> configurator)
      throws IOException {
    this.configurator = configurator;
    this.tls = TlsDirectory.openIfPresent(tlsDirectory);
    this.addresses = addresses;
    this.settings = new ClusterSettings(addresses, shardCount);
    this.directory = Files.createTempDirectory(parentDirectory, "intervalkv-embedded-");
  }

  /** Starts one node with 4 shards, and waits until they serve. */
  public static EmbeddedCluster start() {
    return start(1, DEFAULT_SHARD_COUNT);
  }

  /** Starts the nodes, with up to 3 replicas per shard, and waits until all replicas vote. */
  public static EmbeddedCluster start(int nodeCount, int shardCount) {
    ArgumentChecks.checkRange("nodeCount", nodeCount, 1, MAX_NODE_COUNT);
    try {
      List<Integer> ports = new ArrayList<>();
      for (int index = 0; index < nodeCount; index++) {
        ports.add(PortAllocator.allocateRange(1));
      }
      return start(ports, shardCount, Path.of(System.getProperty("java.io.tmpdir")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Like {@link #start(int, int)}, with one node on each loopback port of {@code ports}, and its
   * temporary directory in {@code parentDirectory}.
   */
  public static EmbeddedCluster start(List<Integer> ports, int shardCount, Path parentDirectory) {
    return start(ports, shardCount, parentDirectory, null);
  }

  /**
   * Like {@link #start(List, int, Path)}, with mutual TLS.
   *
   * @param tlsDirectory has the role of a node, and also serves the sessions; null for plaintext
   */
  public static EmbeddedCluster start(
      List<Integer> ports, int shardCount, Path parentDirectory, @Nullable Path tlsDirectory) {
    return start(ports, shardCount, parentDirectory, tlsDirectory, UnaryOperator.identity());
  }

  /**
   * Like {@link #start(List, int, Path, Path)}, for the server's warm-up. {@link NodeConfig} is
   * internal, and may change in any release.
   *
   * @param configurator changes the configuration of each node
   */
  public static EmbeddedCluster start(
      List<Integer> ports,
      int shardCount,
      Path parentDirectory,
      @Nullable Path tlsDirectory,
      UnaryOperator<NodeConfig> configurator) {
    List<NodeAddress> addresses =
        ports.stream().map(port -> new NodeAddress(PortAllocator.HOST, port)).toList();
    try {
      return startNodes(
          new EmbeddedCluster(addresses, shardCount, parentDirectory, tlsDirectory, configurator));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static EmbeddedCluster startNodes(EmbeddedCluster cluster) {
    try {
      for (int index = 0; index < cluster.addresses.size(); index++) {
        cluster.startNode(index);
      }
      NettyInitializer.initializeCluster(
          ConnectString.parse(cluster.getConnectString()), START_TIMEOUT);
      cluster.waitUntilHealthy();
      return cluster;
    } catch (RuntimeException exception) {
      try (cluster) {
        throw exception;
      }
    }
  }

  /** Returns the argument for {@link Database#connect} and for {@code --connect}. */
  public String getConnectString() {
    String seeds = addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(","));
    return tls == null
        ? seeds
        : ConnectString.parse(seeds).overrideTlsDirectory(tls.getPath()).toString();
  }

  /** Opens a session, which the caller closes. */
  public Database connect() {
    return Database.connect(getConnectString());
  }

  /**
   * Stops the node with this index, from 0, if it runs. Its data stays.
   *
   * @throws IllegalStateException if the node had failed
   */
  public synchronized void stopNode(int nodeIndex) {
    NodeServer server = serversByIndex.remove(Objects.checkIndex(nodeIndex, addresses.size()));
    if (server != null) {
      server.close();
      server
          .awaitTermination()
          .ifPresent(
              failure -> {
                throw new IllegalStateException("node " + nodeIndex + " failed", failure);
              });
    }
  }

  /** Starts the node with this index, from 0, unless it runs. Does not wait until it serves. */
  public synchronized void startNode(int nodeIndex) {
    NodeAddress address = addresses.get(nodeIndex);
    NodeConfig config =
        configurator.apply(
            new NodeConfig(
                address, "zone" + nodeIndex, settings, 1, NODE_MEMORY_BYTES, NodeTuning.DEFAULT));
    serversByIndex.computeIfAbsent(
        nodeIndex,
        _ -> NodeServer.start(config, address, tls, directory.resolve("node" + nodeIndex)));
  }

  /**
   * Waits until every shard has a leader and all its replicas vote.
   *
   * @throws IllegalStateException after 60 s
   */
  public void waitUntilHealthy() {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (Database database = connect()) {
      while (true) {
        List<ClusterStatus.ShardHealth> unhealthyShards =
            database.getClusterStatus().getShardHealth().stream()
                .filter(shard -> !shard.isHealthy())
                .toList();
        if (unhealthyShards.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "these shards are unhealthy after %d s: %s"
                  .formatted(START_TIMEOUT.toSeconds(), unhealthyShards));
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  /**
   * Stops all nodes and deletes their data.
   *
   * @throws IllegalStateException if a node had failed
   */
  @Override
  public synchronized void close() {
    serversByIndex.values().forEach(NodeServer::close);
    try {
      List.copyOf(serversByIndex.keySet()).forEach(this::stopNode);
    } finally {
      FileTrees.deleteTree(directory);
    }
  }
}
