package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.transport.routing.ShardRequester;

/** What an event loop provides to the state machines of its replicas. */
public interface LoopContext {
  EventLoop getEventLoop();

  ClusterMap getClusterMap();

  ShardRequester getRequester();

  /** Like {@link ShardRequester#sendRequest}, but to loop 0 of node {@code nodeId}. */
  void sendToNode(
      int nodeId, Request request, long deadlineNanos, ShardRequester.ReplyHandler handler);

  /**
   * Returns this node's wall clock, corrected if the clocks of its peers prove it wrong. The result
   * is at least each time passed to {@link #observeLoggedTime}.
   */
  long getClusterMicros();

  /**
   * Returns a recent cluster time that no single wrong clock can raise. Only such a time may be
   * logged or reported to another shard, because that cannot be undone.
   */
  default long getPastClusterMicros() {
    return getClusterMicros();
  }

  /** Returns false while the cluster time awaits a comparison with the clock of a peer. */
  default boolean isClockVerified() {
    return true;
  }

  /**
   * Reports a cluster time from an applied log entry, or from another shard. If the wall clocks are
   * behind it, the cluster time continues from it, slower than real time, until they catch up.
   */
  void observeLoggedTime(long micros);

  /** Returns the smoothed network round trip to a typical responsive peer. */
  long getRoundTripNanos();

  LoopDiagnostics getDiagnostics();

  /** Counts an event, for the node's status and the simulator's coverage report. */
  void countEvent(String counterName);
}
