package io.intervalkv.server.time;

/**
 * The two highest undisputed lower bounds that different nodes have sent to the leaders of one
 * loop. The local clock never extends them, so they stay true if it jumps. Confined to the loop.
 */
final class FollowerTimes {
  private int highestNodeId;
  private long highestMicros;
  private long secondMicros;

  void addBound(int nodeId, long micros) {
    if (nodeId != highestNodeId) {
      secondMicros = Math.max(secondMicros, Math.min(micros, highestMicros));
    }
    if (micros > highestMicros) {
      highestNodeId = nodeId;
      highestMicros = micros;
    }
  }

  /** Returns the highest time that two nodes have passed, if this one has passed {@code micros}. */
  long computeConfirmedMicros(long micros) {
    return Math.clamp(micros, secondMicros, highestMicros);
  }
}
