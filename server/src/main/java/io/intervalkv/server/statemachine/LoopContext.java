package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.time.TimeReading;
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
   * Returns the time from which versions are selected: an upper bound of the cluster time, or an
   * estimate if the node has none. It is at least each time passed to {@link #observeLoggedTime}.
   */
  long getClusterMicros();

  /** Returns {@link #getClusterMicros} in a form that {@link #isTimeDisproved} can check later. */
  default TimeReading readClusterTime() {
    return new TimeReading(getClusterMicros(), 0, /* isSynchronized= */ true);
  }

  /** Returns whether another node's lower bound has shown that {@code reading} was too low. */
  default boolean isTimeDisproved(TimeReading reading) {
    return false;
  }

  /**
   * Returns a lower bound of the cluster time. Only such a time may be logged or reported to
   * another shard, because that cannot be undone.
   */
  default long getPastClusterMicros() {
    return getClusterMicros();
  }

  /** Returns false while the leaders of data shards must wait for a first sample of the time. */
  default boolean requestClusterTime() {
    return true;
  }

  /** Reports a lower bound of the cluster time from an applied log entry, or from another shard. */
  void observeLoggedTime(long micros);

  /** Returns the smoothed network round trip to a typical responsive peer. */
  long getRoundTripNanos();

  /** Tells all nodes that the shard, and those on the same nodes, may have no leader. */
  default void reportOutage(int shardId) {}

  LoopDiagnostics getDiagnostics();

  /** Counts an event, for the node's status and the simulator's coverage report. */
  void countEvent(String counterName);
}
