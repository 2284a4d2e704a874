package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.server.node.Node;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.peer.PauseDetector;
import io.intervalkv.server.restart.AdmissionHistories;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One {@link Node} with its threads, sockets and databases, from its start to its first error. */
final class NodeRun {
  private static final long MAX_DRAIN_MILLIS = 1000;
  private static final Duration IDENTITY_CHECK_INTERVAL = Duration.ofMillis(100);

  private final StopSignal stopSignal = new StopSignal();
  private final AdmissionHistories admissionHistories;

  /** Closed from first to last. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private @Nullable Node startedNode;

  private NodeRun(AdmissionHistories admissionHistories) {
    this.admissionHistories = admissionHistories;
  }

  /** Returns once the node listens. A failed call leaves nothing open. */
  static NodeRun startRun(
      NodeConfig config,
      int loopCount,
      NodeAddress listenAddress,
      @Nullable TlsDirectory tls,
      DataDirectory directory,
      AdmissionHistories admissionHistories) {
    NodeRun run = new NodeRun(admissionHistories);
    boolean isStarted = false;
    try {
      run.startNode(config, loopCount, listenAddress, tls, directory);
      isStarted = true;
    } finally {
      if (!isStarted) {
        run.releaseResources();
      }
    }
    return run;
  }

  void drainLeaderships() {
    if (startedNode != null && !stopSignal.isStopping()) {
      startedNode
          .drainLeaderships()
          .completeOnTimeout(null, MAX_DRAIN_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /** The result never completes if the node stops first. */
  CompletableFuture<NodeSnapshot> collectSnapshot() {
    CompletableFuture<NodeSnapshot> result = new CompletableFuture<>();
    Objects.requireNonNull(startedNode).collectSnapshot(result::complete);
    return result;
  }

  void requestStop() {
    stopSignal.requestStop();
  }

  /**
   * Waits for an error, the loss of {@code directory} or a stop request, closes everything, and
   * returns the first error.
   */
  Optional<Throwable> awaitTermination(DataDirectory directory) {
    OutageMarker marker = new OutageMarker(directory::openNodeDirectory);
    Node node = Objects.requireNonNull(startedNode);
    try {
      while (!stopSignal.awaitStop(IDENTITY_CHECK_INTERVAL)) {
        directory.verifyIdentity();
        node.findPromiseState().ifPresent(marker::setPresent);
      }
      if (stopSignal.getFailure().isEmpty()) {
        node.findPromiseState().ifPresent(marker::setPresent);
      }
    } catch (InterruptedException | NodeStartupException | StorageIoException exception) {
      stopSignal.reportFailure(exception);
    }
    releaseResources();
    return stopSignal.getFailure();
  }

  private void startNode(
      NodeConfig config,
      int loopCount,
      NodeAddress listenAddress,
      @Nullable TlsDirectory tls,
      DataDirectory directory) {
    directory.upgradeContent(loopCount);
    DescriptorBudget descriptors = DescriptorBudget.createForProcess(loopCount, tls != null);
    RocksDbResources engineResources =
        new RocksDbResources(config.getEngineCacheBytes(), descriptors.fileCountPerEngine());
    resources.push(engineResources);
    List<ReplaceableEngine> engines = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      engines.add(directory.openEngine(loopIndex, engineResources));
      resources.push(engines.getLast());
    }
    LocalEnvironment environment =
        new LocalEnvironment(
            listenAddress,
            descriptors.connectionLimits(),
            tls,
            directory,
            stopSignal,
            new PauseDetector(config.tuning().failureDetection(), NettyEventLoop::getProcessNanos));
    Node node;
    try {
      engines.forEach(engine -> environment.addLoop(engine, admissionHistories));
      // The first call loads classes for longer than a loop may stall.
      environment.getProcessCounters();
      node = new Node(config, environment);
      resources.push(node::close);
    } finally {
      resources.push(environment::stopThreads);
    }
    node.start();
    startedNode = node;
  }

  private void releaseResources() {
    stopSignal.requestStop();
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Throwable error) {
        stopSignal.reportFailure(error);
      }
    }
  }
}
