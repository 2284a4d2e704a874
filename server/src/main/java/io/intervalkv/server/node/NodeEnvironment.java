package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.peer.SchedulingProbe;
import io.intervalkv.server.restart.AdmissionHistories;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.StateExecutors;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connector;
import java.util.List;
import java.util.Map;

/**
 * Everything that is not deterministic about a {@link Node}. The owner opens these resources, and
 * stops the node by stopping the loops and executors. It treats any exception from a task on a loop
 * or an executor as fatal.
 */
public interface NodeEnvironment {
  /**
   * The resources of one event loop. Callbacks of the executors run on {@code eventLoop}.
   *
   * @param logWriteExecutor writes and syncs the write-ahead log
   * @param stateExecutors its background executor also opens the storage, reads the log, prepares
   *     log segments and writes the node directory
   * @param admissionHistories the same for all nodes that this process starts on one directory
   */
  record LoopResources(
      EventLoop eventLoop,
      Connector connector,
      BlockingExecutor logWriteExecutor,
      StateExecutors stateExecutors,
      StorageDirectory logDirectory,
      ReplaceableEngine engine,
      AdmissionHistories admissionHistories) {}

  /** Returns the resources of each loop, by loop index. */
  List<LoopResources> getLoops();

  /** Returns the directory for the records of the node and of its loops. */
  StorageDirectory getNodeDirectory();

  /**
   * Starts to pass incoming connections to {@code acceptors}, by the loop index of the handshake's
   * target. Called once, by {@link Node#start}.
   */
  void listen(List<Acceptor> acceptors);

  /** Returns the totals of the process, by {@link CounterNames}. Called on any loop. */
  Map<String, Long> getProcessCounters();

  SchedulingProbe getSchedulingProbe();

  /** Returns the program that runs the node. The simulator runs two releases in one JVM. */
  default Release getRelease() {
    return Build.RELEASE;
  }

  /** Returns a monotonic time whose rate no time service adjusts. Called on any loop. */
  long getRawNanos();
}
