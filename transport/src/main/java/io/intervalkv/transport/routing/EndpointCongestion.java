package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;

/** The congestion of one endpoint. Only prepares wait for its log, so they are measured apart. */
final class EndpointCongestion {
  private final CongestionDetector reads = new CongestionDetector();
  private final CongestionDetector prepares = new CongestionDetector();

  boolean isCongested(long nowNanos) {
    return reads.isCongested(nowNanos) || prepares.isCongested(nowNanos);
  }

  /** Records that a leader answered {@code request} after {@code latencyNanos}. */
  void addSample(Request request, long latencyNanos, long nowNanos, CongestionListener listener) {
    if (request instanceof Request.Prepare) {
      prepares.addSample(latencyNanos, nowNanos, listener);
    } else if (request instanceof Request.Read read && read.claim() == null) {
      // A read with a claim may wait in an intent queue, which is no sign of load.
      reads.addSample(latencyNanos, nowNanos, listener);
    }
  }
}
