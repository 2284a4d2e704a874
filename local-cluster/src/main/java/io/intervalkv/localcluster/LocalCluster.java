package io.intervalkv.localcluster;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.protocol.file.PrivateFiles;
import io.intervalkv.transport.formation.InitException;
import io.intervalkv.transport.netty.NettyInitializer;
import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on this machine. Node {@code i}, from 1, has the directory {@code
 * node<i>} with {@code data/}, {@code pid} and {@code node.log}. The nodes run the {@code server}
 * command, so the class path must include the cli module. Thread-safe.
 */
public class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Exists from the creation of a directory until its cluster has formed. */
  private static final String INIT_MARKER_NAME = "init.pending";

  private static final String LOG_DIRECTORY_VARIABLE = "INTERVALKV_NODE_LOG_DIRECTORY";

  private final Path directory;
  private final LocalClusterSettings settings;
  private final List<NodeProcess> nodes;
  private final boolean isTemporary;
  private final Thread shutdownHook;

  /** Creates the directory of a temporary cluster, which {@link #startInitialNodes} starts. */
  @SuppressWarnings("this-escape") // The method references are first called after construction.
  protected LocalCluster(LocalClusterSettings settings) {
    this(createTemporaryDirectory(), settings, true);
  }

  private LocalCluster(Path directory, LocalClusterSettings settings, boolean isTemporary) {
    this.directory = directory;
    this.settings = settings;
    this.isTemporary = isTemporary;
    this.shutdownHook = new Thread(this::deleteCluster, "local-cluster-cleanup");
    this.nodes =
        IntStream.rangeClosed(1, settings.nodeCount())
            .mapToObj(
                number ->
                    new NodeProcess(
                        directory.resolve("node" + number),
                        settings,
                        number,
                        isTemporary,
                        this::createNodeCommand))
            .toList();
  }

  /**
   * Starts a temporary cluster on free ports. See {@link #startTemporary(LocalClusterSettings)}.
   */
  public static LocalCluster startTemporary(int nodeCount, int shardCount) {
    return startTemporary(LocalClusterSettings.createWithFreePorts(nodeCount, shardCount));
  }

  /**
   * Starts a cluster in a new directory under {@code java.io.tmpdir}, and waits until it serves.
   * Only the initial nodes run; {@link #start} adds the others. {@link #close} and the shutdown of
   * this JVM kill its nodes and delete the directory.
   */
  public static LocalCluster startTemporary(LocalClusterSettings settings) {
    LocalCluster cluster = new LocalCluster(settings);
    cluster.startInitialNodes();
    return cluster;
  }

  private static Path createTemporaryDirectory() {
    try {
      return Files.createTempDirectory("intervalkv-").toRealPath();
    } catch (IOException exception) {
      throw new LocalClusterException("cannot create a directory: " + exception, exception);
    }
  }

  /** Starts a temporary cluster, and closes it after a failure. */
  protected final void startInitialNodes() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      startNodes(settings.initialNodeCount());
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Returns the command that runs {@code intervalkv arguments} as {@code node}. */
  protected ProcessBuilder createNodeCommand(NodeProcess node, List<String> arguments) {
    HeapOptions heap =
        isTemporary
            ? HeapOptions.createGrowing(settings.getHeapMebibytes())
            : HeapOptions.createPartlyPretouched(
                settings.computeInitialHeapMebibytes(HeapOptions.getMachineMebibytes()),
                settings.getHeapMebibytes());
    return JavaCommand.createProcessBuilder(
        heap.withCollectorThreads(settings.getCollectorThreadCount()),
        JavaCommand.CLI_MAIN_CLASS,
        arguments);
  }

  /** Opens or creates the cluster in {@code directory}. Its nodes outlive this JVM. */
  public static LocalCluster open(Path directory, LocalClusterSettings settings) {
    try {
      PrivateFiles.createDirectories(directory);
      // If that fails, the directories of the nodes still protect their data.
      var _ = PrivateFiles.restrictDirectory(directory);
      return new LocalCluster(directory.toRealPath(), settings, false);
    } catch (IOException exception) {
      throw new LocalClusterException(
          "cannot create the directory " + directory + ": " + exception, exception);
    }
  }

  /**
   * Starts the nodes that do not run, and calls {@link #waitUntilServing}. After a failure, the
   * nodes that this call started are stopped again.
   */
  public void start() {
    startNodes(nodes.size());
  }

  private void startNodes(int nodeCount) {
    runWithDirectoryLock(
        () -> {
          List<NodeProcess> missingNodes =
              nodes.stream()
                  .limit(nodeCount)
                  .filter(node -> !node.isRunning() && !node.isRetired())
                  .toList();
          // Otherwise another cluster on these ports could pass for this one.
          missingNodes.forEach(LocalCluster::checkPortIsFree);
          boolean isInitPending = prepareInit();
          storeSettings();
          if (settings.hasTls()) {
            LocalCertificates.createIfAbsent(directory);
          }
          try {
            List<NodeProcess> newNodes =
                missingNodes.stream().filter(this::isJoinRequired).toList();
            missingNodes.stream()
                .filter(node -> !newNodes.contains(node))
                .forEach(NodeProcess::start);
            if (isInitPending) {
              initializeCluster();
            }
            storeClusterIdIfAbsent();
            // One at a time, so that the id of each node equals its number.
            for (NodeProcess node : newNodes) {
              node.start();
              waitForProbe(getConnectString(), probe -> probe.isMember(node.getAddress()));
            }
            waitUntilServing();
          } catch (RuntimeException exception) {
            missingNodes.forEach(NodeProcess::stop);
            throw exception;
          }
        });
  }

  /** Returns whether the directory is new, or its first start was interrupted. */
  private boolean prepareInit() {
    Path marker = directory.resolve(INIT_MARKER_NAME);
    if (Files.exists(marker)) {
      return true;
    }
    if (nodes.stream().anyMatch(node -> Files.exists(node.getDataDirectory()))) {
      return false;
    }
    if (LocalClusterSettings.loadSettings(directory).isPresent()) {
      throw new LocalClusterException(
          "all nodes of the cluster in %s have lost their data directories; delete that directory to create a new cluster"
              .formatted(directory));
    }
    try {
      Files.createFile(marker);
      return true;
    } catch (IOException exception) {
      throw new LocalClusterException("cannot create " + marker + ": " + exception, exception);
    }
  }

  private void initializeCluster() {
    ConnectString firstNode = createConnectString(nodes.subList(0, 1));
    try (NettyInitializer initializer = new NettyInitializer(firstNode, START_TIMEOUT)) {
      Polling.waitUntil(
          () -> {
            checkNoNodeFailed();
            return initializer.isDone();
          },
          START_TIMEOUT);
      initializer.awaitClusterId();
    } catch (InitException exception) {
      // An interrupted start may have formed the cluster.
      if (exception.getReason() != InitException.Reason.CLUSTER_EXISTS) {
        throw new LocalClusterException(
            "cannot form the cluster in " + directory + ": " + exception.getMessage(), exception);
      }
    }
    Path marker = directory.resolve(INIT_MARKER_NAME);
    try {
      Files.delete(marker);
    } catch (IOException exception) {
      throw new LocalClusterException("cannot delete " + marker + ": " + exception, exception);
    }
  }

  /** Asks the running nodes, because an interrupted start or an earlier release stored no id. */
  private void storeClusterIdIfAbsent() {
    boolean isStored =
        Polling.waitUntil(
            () -> {
              checkNoNodeFailed();
              return ClusterIdFile.loadClusterId(directory) != 0
                  || nodes.stream()
                      .filter(NodeProcess::isRunning)
                      .anyMatch(this::tryStoreClusterId);
            },
            START_TIMEOUT);
    if (!isStored) {
      throw new LocalClusterException(
          "no node in %s has reported its cluster id within %d s"
              .formatted(directory, START_TIMEOUT.toSeconds()));
    }
  }

  /** Asks one node only, because a list with the address of a removed node needs the id. */
  private boolean tryStoreClusterId(NodeProcess node) {
    try (ReadinessProbe probe = new ReadinessProbe(createConnectString(List.of(node)).toString())) {
      long clusterId = probe.findClusterId();
      if (clusterId != 0) {
        ClusterIdFile.storeClusterId(directory, clusterId);
      }
      return clusterId != 0;
    }
  }

  /**
   * Waits until all shards serve, and then up to 30 s until all replicas vote. Every member must
   * run.
   *
   * @throws LocalClusterException if a node fails, or after 120 s
   */
  public void waitUntilServing() {
    waitForProbe(getConnectString(), ReadinessProbe::isReady);
  }

  /** Throws with its error message if a node that this object has started has failed. */
  public void checkNoNodeFailed() {
    nodes.forEach(NodeProcess::checkNotFailed);
  }

  private boolean isJoinRequired(NodeProcess node) {
    return node.getNumber() > settings.initialNodeCount()
        && Files.notExists(node.getDataDirectory());
  }

  private void waitForProbe(String connectString, Predicate<ReadinessProbe> condition) {
    try (ReadinessProbe probe = new ReadinessProbe(connectString)) {
      boolean isServing =
          Polling.waitUntil(
              () -> {
                checkNoNodeFailed();
                return condition.test(probe);
              },
              START_TIMEOUT);
      if (!isServing) {
        throw new LocalClusterException(
            "the cluster in %s is not ready after %d s: %s"
                .formatted(directory, START_TIMEOUT.toSeconds(), probe.getLastProblem()));
      }
    }
  }

  /** Stops all nodes. Their data stays. */
  public void stop() {
    runWithDirectoryLock(() -> nodes.parallelStream().forEach(NodeProcess::stop));
  }

  /**
   * Returns the addresses of all nodes, the id once the cluster has formed, and with TLS the
   * administrator's directory.
   */
  public String getConnectString() {
    return createConnectString(nodes)
        .withClusterId(ClusterIdFile.loadClusterId(directory))
        .toString();
  }

  private ConnectString createConnectString(List<NodeProcess> seedNodes) {
    return new ConnectString(
        seedNodes.stream().map(NodeProcess::getAddress).toList(),
        /* clusterId= */ 0,
        settings.hasTls()
            ? LocalCertificates.getTlsDirectory(directory, AccessRole.ADMINISTRATOR)
            : null);
  }

  public Path getDirectory() {
    return directory;
  }

  public List<NodeProcess> getNodes() {
    return nodes;
  }

  /** Returns the node at {@code address}. A cluster map gives the address of a node id. */
  public NodeProcess getNode(NodeAddress address) {
    return nodes.stream()
        .filter(node -> node.getAddress().equals(address))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no local node has address " + address));
  }

  /** Deletes a temporary cluster. Has no effect on any other. */
  @Override
  public void close() {
    if (isTemporary) {
      deleteCluster();
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException ignored) {
        // The JVM is shutting down, and the hook finds nothing to delete.
      }
    }
  }

  private void deleteCluster() {
    synchronized (shutdownHook) {
      nodes.forEach(NodeProcess::retire);
      try {
        saveNodeLogs();
      } finally {
        FileTrees.deleteTree(directory);
      }
    }
  }

  /** The build sets {@link #LOG_DIRECTORY_VARIABLE}, to keep the logs of failed tests. */
  private void saveNodeLogs() {
    String logDirectory = System.getenv(LOG_DIRECTORY_VARIABLE);
    for (NodeProcess node : nodes) {
      if (logDirectory != null && Files.exists(node.getLogFile())) {
        String name = "%s-node%d.log".formatted(directory.getFileName(), node.getNumber());
        try {
          Files.copy(
              node.getLogFile(), Files.createDirectories(Path.of(logDirectory)).resolve(name));
        } catch (IOException exception) {
          throw new LocalClusterException(
              "cannot copy %s to %s: %s".formatted(node.getLogFile(), logDirectory, exception),
              exception);
        }
      }
    }
  }

  private void storeSettings() {
    Optional<LocalClusterSettings> storedSettings = LocalClusterSettings.loadSettings(directory);
    LocalClusterSettings newSettings = settings.withExtraServerFlags(List.of());
    if (storedSettings.isPresent()) {
      LocalClusterSettings stored = storedSettings.get();
      int nodeCount = Math.max(stored.nodeCount(), settings.nodeCount());
      int loopCount = Math.max(stored.loopCount(), settings.loopCount());
      if (!stored
          .withNodeCounts(nodeCount, stored.initialNodeCount())
          .withLoopCount(loopCount)
          .equals(newSettings)) {
        throw new LocalClusterException(
            directory + " holds a cluster with " + stored + ", not " + newSettings);
      }
    }
    try {
      newSettings.storeSettings(directory);
    } catch (IOException exception) {
      throw new LocalClusterException("cannot write to " + directory + ": " + exception, exception);
    }
  }

  private static void checkPortIsFree(NodeProcess node) {
    try {
      PortAllocator.checkFree(node.getListenAddress().port());
    } catch (IOException exception) {
      throw new LocalClusterException(
          "cannot listen on " + node.getListenAddress() + ": " + exception.getMessage(), exception);
    }
  }

  /** Excludes concurrent commands, which would overwrite each other's pid files. */
  private synchronized void runWithDirectoryLock(Runnable action) {
    Path lockFile = directory.resolve("cluster.lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      action.run();
    } catch (IOException exception) {
      throw new LocalClusterException("cannot lock " + lockFile + ": " + exception, exception);
    }
  }
}
