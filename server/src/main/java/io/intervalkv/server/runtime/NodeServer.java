package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.damage.LoopRecovery;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.MissingLoopsException;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeRemovedException;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.server.node.Node;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.peer.MachineRestoredException;
import io.intervalkv.server.restart.AdmissionHistories;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Node} on real sockets, threads and files, until it is closed or fails.
 *
 * <p>A disk error closes the node and all of its files, so that no failed write or sync is repeated
 * on its descriptor. The server then refuses connections with the reason until the disk accepts
 * writes, and starts the node again, once it has file descriptors. A node repairs damaged files
 * itself, unless it has lost its record. It also starts again after a {@link
 * MachineRestoredException}.
 */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

  /** Limits the delay of a node that fails again although the disk passes the probe. */
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(8);

  private static final Duration STABLE_RUN_DURATION = Duration.ofMinutes(1);
  private static final long STATE_RESERVE_BYTES = 16 << 20;

  private final NodeConfig config;
  private final NodeAddress listenAddress;
  private final @Nullable TlsDirectory tls;
  private final DataDirectory directory;
  private final DamagedFiles damagedFiles;
  private final AdmissionHistories admissionHistories = new AdmissionHistories();
  private final StopSignal closeSignal = new StopSignal();
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();
  private volatile @Nullable NodeRun run;

  private volatile String diskError = "";

  // Confined to the thread that calls start, and then to the supervisor thread.
  private boolean isRebuildRequired;
  private int minLoopCount = 1;
  private Duration restartDelay = PROBE_INTERVAL;

  private NodeServer(
      NodeConfig config,
      NodeAddress listenAddress,
      @Nullable TlsDirectory tls,
      DataDirectory directory) {
    this.config = config;
    this.listenAddress = listenAddress;
    this.tls = tls;
    this.directory = directory;
    this.damagedFiles = new DamagedFiles(directory);
  }

  /** Starts a node without TLS. */
  public static NodeServer start(NodeConfig config, NodeAddress listenAddress, Path dataDirectory) {
    return start(config, listenAddress, null, dataDirectory);
  }

  /**
   * Starts a node, and returns once it listens or waits for its disk. It serves once its cluster
   * has formed and its log is open; {@link #awaitTermination} reports the errors of those steps.
   *
   * @param tls has the role of a node; null for plaintext connections
   * @param dataDirectory created if it does not exist
   * @throws NodeStartupException if the port or the directory is in use, or if the directory is
   *     unreadable or contradicts {@code config}
   */
  public static NodeServer start(
      NodeConfig config,
      NodeAddress listenAddress,
      @Nullable TlsDirectory tls,
      Path dataDirectory) {
    try {
      NodeServer server =
          new NodeServer(config, listenAddress, tls, DataDirectory.lockDirectory(dataDirectory));
      boolean isStarted = false;
      try {
        server.startFirstRun();
        isStarted = true;
      } finally {
        if (!isStarted) {
          server.completeTermination();
        }
      }
      Thread.ofPlatform().name("node-supervisor").start(server::superviseRuns);
      return server;
    } catch (StorageIoException | UnknownFormatVersionException exception) {
      throw new NodeStartupException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /**
   * Waits until the node has stopped and released its port and directory.
   *
   * @return the fatal error that stopped it, or empty after {@link #close}
   */
  public Optional<Throwable> awaitTermination() {
    return termination.join();
  }

  /**
   * Transfers the leaderships, stops the node and waits for that. Everything that it has
   * acknowledged is already durable.
   */
  @Override
  public void close() {
    NodeRun currentRun = run;
    if (currentRun != null) {
      currentRun.drainLeaderships();
    }
    closeSignal.requestStop();
    stopRunIfClosing();
    awaitTermination();
  }

  /**
   * Asks the event loops for their state. The result fails with an {@link IllegalStateException}
   * while the node waits for its disk or is closed. It has no timeout.
   */
  public CompletableFuture<NodeSnapshot> collectSnapshot() {
    NodeRun currentRun = run;
    return currentRun != null
        ? currentRun.collectSnapshot()
        : CompletableFuture.failedFuture(
            new IllegalStateException(
                closeSignal.isStopping() ? "the node has stopped" : diskError));
  }

  private void startFirstRun() {
    try {
      startRun();
    } catch (CorruptStorageException exception) {
      recordFailure(exception);
    } catch (StorageIoException exception) {
      // Any other cause, such as a permission, is a mistake that the operator should see at once.
      if (directory.getFreeBytes() >= computeRequiredBytes()) {
        throw exception;
      }
      recordFailure(exception);
    }
  }

  private void startRun() {
    directory.verifyIdentity();
    if (NodeRecordFile.hasObsoleteId(directory.openNodeDirectory())) {
      directory.deleteNodeFiles();
    }
    if (isRebuildRequired || damagedFiles.isMoveInterrupted()) {
      damagedFiles.moveFiles();
      isRebuildRequired = false;
    }
    int loopCount =
        Math.max(
            minLoopCount, directory.verifyContent(config, LoopCounts.computeProcessLoopCount()));
    run = NodeRun.startRun(config, loopCount, listenAddress, tls, directory, admissionHistories);
    stopRunIfClosing();
  }

  private void stopRunIfClosing() {
    NodeRun currentRun = run;
    if (currentRun != null && closeSignal.isStopping()) {
      currentRun.requestStop();
    }
  }

  private void superviseRuns() {
    try {
      while (run != null || !closeSignal.isStopping()) {
        NodeRun currentRun = run;
        if (currentRun != null) {
          awaitRun(currentRun);
        } else {
          restartNode();
        }
      }
    } catch (Throwable error) {
      closeSignal.reportFailure(error);
    }
    completeTermination();
  }

  private void awaitRun(NodeRun currentRun) {
    long startNanos = System.nanoTime();
    Optional<Throwable> failure = currentRun.awaitTermination(directory);
    run = null;
    if (System.nanoTime() - startNanos > STABLE_RUN_DURATION.toNanos()) {
      restartDelay = PROBE_INTERVAL;
    }
    failure.ifPresent(this::recordFailure);
  }

  private void restartNode() throws InterruptedException {
    try {
      if (awaitDescriptors() && awaitWritableDisk() && awaitDescriptors()) {
        LOGGER.info("The disk accepts writes; restarting the node");
        startRun();
      }
    } catch (RuntimeException exception) {
      if (!isTransient(exception) && !(exception instanceof CorruptStorageException)) {
        throw exception;
      }
      recordFailure(exception);
    }
  }

  private static boolean isTransient(Throwable failure) {
    return failure instanceof StorageIoException || DescriptorRetry.hasShortageMessage(failure);
  }

  /** Returns false if the server was closed first. */
  private boolean awaitDescriptors() throws InterruptedException {
    int loopCount = Math.max(minLoopCount, DataDirectory.countLoopDirectories(directory.getPath()));
    for (int probeCount = 1; !DescriptorBudget.canStartLoops(loopCount); probeCount++) {
      if (probeCount == 1) {
        LOGGER.error("The node waits for file descriptors; raise 'ulimit -n' or fs.file-max");
      }
      if (closeSignal.awaitStop(PROBE_INTERVAL)) {
        return false;
      }
    }
    return true;
  }

  /** Prepares a restart after a disk error. Any other error ends the server. */
  private void recordFailure(Throwable failure) {
    if (failure instanceof NodeRemovedException
        && NodeRecordFile.hasObsoleteId(directory.openNodeDirectory())) {
      diskError = "the node took the id of a removed node from an outdated map, and joins again";
      LOGGER.warn("Restarting: {}", diskError);
      return;
    }
    if (failure instanceof MissingLoopsException missingLoops
        && config.loopCount() == NodeConfig.AUTOMATIC_LOOP_COUNT) {
      minLoopCount = missingLoops.getRequiredLoopCount();
      diskError = "the node adopts loop count " + minLoopCount + " from the cluster map";
      LOGGER.warn("Restarting: {}", diskError);
      return;
    }
    if (failure instanceof MachineRestoredException) {
      diskError = String.valueOf(failure.getMessage());
      LOGGER.warn("Restarting: {}", diskError);
      return;
    }
    if (failure instanceof CorruptStorageException) {
      int replicationFactor = findReplicationFactor();
      if (replicationFactor < LoopRecovery.MIN_LOG_REBUILD_REPLICA_COUNT) {
        throw new NodeStartupException(
            "%s. With replication factor %d, the node cannot be rebuilt from other replicas. Its files were left as they are"
                .formatted(failure.getMessage(), replicationFactor),
            failure);
      }
      isRebuildRequired = directory.findCluster().isEmpty();
    } else if (!isTransient(failure)) {
      closeSignal.reportFailure(failure);
      return;
    }
    diskError = "disk error: " + failure.getMessage();
    LOGGER.error("The node has stopped after a {}", diskError);
  }

  /** A node that has lost its record assumes the configured value. */
  private int findReplicationFactor() {
    return directory
        .findCluster()
        .map(cluster -> cluster.founding().settings().replicationFactor())
        .orElse(
            config.cluster() instanceof ClusterSettings settings
                ? Math.min(settings.replicationFactor(), settings.initialNodes().size())
                : ClusterSettings.DEFAULT_REPLICATION_FACTOR);
  }

  /** Returns false if the server was closed first. */
  private boolean awaitWritableDisk() throws InterruptedException {
    long requiredBytes = computeRequiredBytes();
    long restartNanos = System.nanoTime() + restartDelay.toNanos();
    restartDelay = Collections.min(List.of(restartDelay.multipliedBy(2), MAX_RESTART_DELAY));
    boolean isWriteErrorLogged = false;
    try (RefusingListener listener = new RefusingListener(listenAddress, tls, diskError)) {
      do {
        String writeError = directory.findWriteError(requiredBytes);
        if (writeError == null && System.nanoTime() - restartNanos >= 0) {
          return true;
        }
        listener.setReason(writeError == null ? diskError : writeError);
        if (writeError != null && !isWriteErrorLogged) {
          isWriteErrorLogged = true;
          LOGGER.error("The node refuses connections while {}", writeError);
        }
      } while (!closeSignal.awaitStop(PROBE_INTERVAL));
    }
    return false;
  }

  /** Returns the free space with which each loop can add a log segment and flush its state. */
  private long computeRequiredBytes() {
    return Math.max(1, DataDirectory.countLoopDirectories(directory.getPath()))
        * (config.tuning().log().segmentBytes() + STATE_RESERVE_BYTES);
  }

  private void completeTermination() {
    try {
      directory.close();
    } catch (IOException exception) {
      closeSignal.reportFailure(exception);
    }
    termination.complete(closeSignal.getFailure());
  }
}
