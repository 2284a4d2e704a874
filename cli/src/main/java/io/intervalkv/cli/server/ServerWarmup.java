package io.intervalkv.cli.server;

import static io.intervalkv.cli.server.WarmupLoad.runTransactions;

import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Database;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.shard.concurrency.HandoverWarmup;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transactions and leadership transfers on a temporary cluster inside this JVM, before the
 * node starts. Otherwise the node's first term as a leader would block its event loop while the JVM
 * loads, links and interprets that code. See journal/rolling-restart.md.
 */
final class ServerWarmup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerWarmup.class);
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 12;
  private static final int THREAD_COUNT = 48;

  /** With two, frames also pass between loops. */
  private static final int LOOP_COUNT = 2;

  /** Is below the size of the rows, so that some are evicted and read from the store. */
  private static final long ROW_CACHE_BYTES = 512 << 10;

  /** Covers the start and the stop of the cluster. A full disk must not delay the node longer. */
  private static final Duration EXTRA_TIMEOUT = Duration.ofSeconds(15);

  private ServerWarmup() {}

  /**
   * Returns after about {@code loadDuration} plus 2 s. A failure is only logged.
   *
   * @param nodePort is not used, because a client would take the temporary cluster for the node
   * @param tlsDirectory that of the node, or null if it does not use TLS
   */
  static void runWarmup(Duration loadDuration, int nodePort, @Nullable Path tlsDirectory) {
    LOGGER.info("Warming up for {} s", loadDuration.toSeconds());
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              runCluster(loadDuration, nodePort, tlsDirectory);
              return true;
            });
    Duration timeout = loadDuration.plus(EXTRA_TIMEOUT);
    // A signal would otherwise end the process before the temporary files are deleted.
    Thread shutdownHook =
        new Thread(
            () -> {
              var _ = waitForTask(task, timeout);
              Runtime.getRuntime().halt(ExitCode.SUCCESS);
            });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    Thread.ofPlatform().daemon().name("warmup").start(task);
    Optional<Exception> failure = waitForTask(task, timeout);
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException ignored) {
      Runtime.getRuntime().halt(ExitCode.SUCCESS);
    }
    failure.ifPresent(
        exception -> LOGGER.warn("The warm-up is incomplete: {}", exception.toString()));
  }

  private static Optional<Exception> waitForTask(FutureTask<Boolean> task, Duration timeout) {
    try {
      task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return Optional.empty();
    } catch (ExecutionException | TimeoutException | InterruptedException exception) {
      return Optional.of(exception);
    }
  }

  /** Returns ephemeral ports, since any other one may belong to a stopped node on this machine. */
  private static List<Integer> findPorts(int nodePort) throws IOException {
    Set<Integer> ports = new LinkedHashSet<>();
    while (ports.size() < NODE_COUNT) {
      try (ServerSocket socket =
          new ServerSocket(0, 1, InetAddress.ofLiteral(PortAllocator.HOST))) {
        if (socket.getLocalPort() != nodePort) {
          ports.add(socket.getLocalPort());
        }
      }
    }
    return List.copyOf(ports);
  }

  /** The smallest memory budget also makes the write buffers reach RocksDB within the warm-up. */
  private static NodeConfig configureNode(NodeConfig config) {
    return new NodeConfig(
        config.advertisedAddress(),
        config.zone(),
        config.cluster(),
        LOOP_COUNT,
        NodeConfig.MIN_MEMORY_BUDGET_BYTES,
        ROW_CACHE_BYTES,
        config.tuning(),
        config.avoidsLeadership(),
        config.clusterId());
  }

  private static void runCluster(Duration loadDuration, int nodePort, @Nullable Path tlsDirectory)
      throws IOException {
    try (WarmupLogFilter _ = WarmupLogFilter.installFilter();
        WarmupDirectory directory =
            WarmupDirectory.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
        EmbeddedCluster cluster =
            EmbeddedCluster.start(
                findPorts(nodePort),
                SHARD_COUNT,
                directory.getPath(),
                tlsDirectory,
                ServerWarmup::configureNode);
        Database database = cluster.connect();
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      WarmupLoad.loadRows(database);
      long endNanos = System.nanoTime() + loadDuration.toNanos();
      // Lightly loaded loops share a thread and have short rounds, which takes other branches.
      runTransactions(database, endNanos - loadDuration.toNanos() * 5 / 6);
      for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
        executor.execute(() -> runTransactions(database, endNanos));
      }
      HandoverWarmup.runTransfers();
      // The compiler omits branches that never ran, and the first real transfer would discard
      // such code.
      runTransactions(database, endNanos - loadDuration.toNanos() * 2 / 3);
      cluster.stopNode(0);
      runTransactions(database, endNanos - loadDuration.toNanos() / 2);
      cluster.startNode(0);
      WarmupLoad.startBurst(database);
    }
  }
}
