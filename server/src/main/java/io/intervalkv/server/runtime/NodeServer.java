package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.node.Node;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Node} on real sockets, threads and files, until it is closed or fails. */
public final class NodeServer implements AutoCloseable {
  private static final int CORES_PER_LOOP = 4;
  private static final int MAX_DEFAULT_LOOP_COUNT = 8;

  private static final long MAX_DRAIN_MILLIS = 1000;

  private final StopSignal stopSignal = new StopSignal();
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();

  /** Closed from first to last. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private @Nullable Node startedNode;

  private NodeServer() {}

  /**
   * Starts a node, and returns once it listens. It serves once its cluster has formed and its log
   * is open; {@link #awaitTermination} reports the errors of those steps.
   *
   * @param dataDirectory created if it does not exist
   * @throws NodeStartupException if the port or the directory is in use, or if the directory is
   *     unreadable or contradicts {@code config}
   */
  public static NodeServer start(NodeConfig config, NodeAddress listenAddress, Path dataDirectory) {
    NodeServer server = new NodeServer();
    boolean isStarted = false;
    try {
      server.startNode(config, listenAddress, dataDirectory);
      isStarted = true;
    } catch (StorageIoException
        | CorruptStorageException
        | UnknownFormatVersionException exception) {
      throw new NodeStartupException(String.valueOf(exception.getMessage()), exception);
    } finally {
      if (!isStarted) {
        server.releaseResources();
      }
    }
    Thread.ofPlatform().name("node-shutdown").start(server::releaseResourcesAfterStop);
    return server;
  }

  /** Returns the loop count of a new data directory on this machine. */
  public static int getDefaultLoopCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.clamp(Math.round((double) coreCount / CORES_PER_LOOP), 1, MAX_DEFAULT_LOOP_COUNT);
  }

  /** Returns a {@link NodeConfig#memoryBudgetBytes} whose row caches fit into this JVM's heap. */
  public static long getDefaultMemoryBudgetBytes() {
    return Math.max(NodeConfig.MIN_MEMORY_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 2);
  }

  private void startNode(NodeConfig config, NodeAddress listenAddress, Path dataDirectory) {
    DataDirectory directory = DataDirectory.lockDirectory(dataDirectory);
    resources.push(directory);
    int loopCount = directory.verifyContent(config, getDefaultLoopCount());
    RocksDbResources engineResources = new RocksDbResources(config.getEngineCacheBytes());
    resources.push(engineResources);
    List<StorageEngine> engines = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      engines.add(directory.openEngine(loopIndex, engineResources));
      resources.push(engines.getLast());
    }
    LocalEnvironment environment = new LocalEnvironment(listenAddress, directory, stopSignal);
    Node node;
    try {
      engines.forEach(environment::addLoop);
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
    if (startedNode != null && !stopSignal.isStopping()) {
      startedNode
          .drainLeaderships()
          .completeOnTimeout(null, MAX_DRAIN_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    stopSignal.requestStop();
    awaitTermination();
  }

  private void releaseResourcesAfterStop() {
    try {
      stopSignal.awaitStop();
    } catch (InterruptedException exception) {
      stopSignal.reportFailure(exception);
    }
    releaseResources();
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
    termination.complete(stopSignal.getFailure());
  }
}
