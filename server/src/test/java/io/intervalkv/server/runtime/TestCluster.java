package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.raft.RaftSettings;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.server.request.RequestLimits;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.storage.state.StateStoreSettings;
import io.intervalkv.storage.wal.LogSettings;
import io.intervalkv.transport.netty.NettyInitializer;
import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Nodes in this process, on loopback ports and real files. Node ids start at 1. */
final class TestCluster implements AutoCloseable {
  static final int SHARD_COUNT = 4;
  static final int LOOP_COUNT = 2;

  private static final int SEGMENT_BYTES = 128 << 10;

  private final Path directory;
  private final NodeTuning tuning;
  private final ClusterSettings settings;
  private final Map<Integer, NodeServer> servers = new TreeMap<>();
  private boolean isInitialized;

  /** Has a short log, so that a node that misses a few megabytes needs snapshots. */
  TestCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, 1);
  }

  TestCluster(Path directory, int nodeCount, int retainedSegmentCount) throws IOException {
    this(directory, nodeCount, createTuning(retainedSegmentCount, /* maxReplayBytes= */ 1 << 20));
  }

  private TestCluster(Path directory, int nodeCount, NodeTuning tuning) throws IOException {
    this.directory = directory;
    this.tuning = tuning;
    List<NodeAddress> addresses = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      addresses.add(new NodeAddress(PortAllocator.HOST, PortAllocator.allocateRange(1)));
    }
    settings = new ClusterSettings(addresses, SHARD_COUNT);
  }

  /** Returns one node, which does not flush its state before its log has about 1 GiB. */
  static TestCluster createWithoutFlushes(Path directory) throws IOException {
    int logBytes = 1 << 30;
    return new TestCluster(directory, 1, createTuning(logBytes / SEGMENT_BYTES, logBytes));
  }

  private static NodeTuning createTuning(int retainedSegmentCount, long maxReplayBytes) {
    return new NodeTuning(
        new RaftSettings(15_000_000, 100_000_000, 64 << 10, 1 << 20, 64 << 10, 32 << 20),
        new LogSettings(SEGMENT_BYTES, (long) retainedSegmentCount * SEGMENT_BYTES),
        StateStoreSettings.DEFAULT,
        new FailureDetectionSettings(
            Duration.ofMillis(15),
            Duration.ofMillis(100),
            Duration.ofSeconds(3),
            Duration.ofMillis(400),
            Duration.ofSeconds(5),
            Duration.ofSeconds(4),
            Duration.ofMillis(500)),
        ShardSettings.DEFAULT,
        RepairSettings.DEFAULT.withLogRetention(
            RepairSettings.DEFAULT.progressTimeout(), Duration.ofMillis(100)),
        RequestLimits.DEFAULT,
        maxReplayBytes);
  }

  ClusterSettings getSettings() {
    return settings;
  }

  NodeAddress getAddress(int nodeId) {
    return settings.initialNodes().get(nodeId - 1);
  }

  Path getDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  NodeConfig createConfig(int nodeId, ClusterSettings cluster, int loopCount) {
    return new NodeConfig(
        getAddress(nodeId), "zone" + nodeId, cluster, loopCount, 64 << 20, tuning);
  }

  TestClient connectClient() {
    return new TestClient(settings.initialNodes());
  }

  /** Forms the cluster when all nodes run for the first time. */
  void startNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      NodeConfig config = createConfig(nodeId, settings, LOOP_COUNT);
      servers.put(nodeId, NodeServer.start(config, getAddress(nodeId), getDirectory(nodeId)));
    }
    if (!isInitialized && servers.size() == settings.initialNodes().size()) {
      initializeCluster();
    }
  }

  private void initializeCluster() {
    isInitialized = true;
    NettyInitializer.initializeCluster(
        new ConnectString(settings.initialNodes()), Duration.ofMinutes(1));
  }

  void stopNodes(int... nodeIds) {
    List<NodeServer> stoppedServers = Arrays.stream(nodeIds).mapToObj(servers::remove).toList();
    stoppedServers.forEach(NodeServer::close);
    for (NodeServer server : stoppedServers) {
      server
          .awaitTermination()
          .ifPresent(
              failure -> {
                throw new AssertionError("a node failed", failure);
              });
    }
  }

  @Override
  public void close() {
    stopNodes(servers.keySet().stream().mapToInt(Integer::intValue).toArray());
  }
}
