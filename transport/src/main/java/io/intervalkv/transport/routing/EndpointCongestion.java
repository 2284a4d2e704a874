package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;

/** The congestion of one endpoint. Only prepares wait for its log, so they are measured apart. */
final class EndpointCongestion {
  private final CongestionWindow window = new CongestionWindow();
  private final CongestionDetector reads = new CongestionDetector(window::decreaseSize);
  private final CongestionDetector prepares = new CongestionDetector(window::decreaseSize);

  CongestionWindow getWindow() {
    return window;
  }

  /**
   * Records that a leader answered {@code request} after {@code latencyNanos}.
   *
   * @param isSaturated whether the loop at either end is saturated
   */
  void addSample(Request request, long latencyNanos, boolean isSaturated, long nowNanos) {
    window.setSaturated(isSaturated || reads.isLatencyRaised() || prepares.isLatencyRaised());
    if (request instanceof Request.Prepare) {
      prepares.addSample(latencyNanos, isSaturated, window.isLimited(nowNanos), nowNanos);
    } else if (request instanceof Request.Read read && read.claim() == null) {
      // A read with a claim may wait in an intent queue, which is no sign of load.
      reads.addSample(latencyNanos, isSaturated, window.isLimited(nowNanos), nowNanos);
    }
  }
}
