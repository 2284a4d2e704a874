package io.intervalkv.history;

import io.intervalkv.history.SessionOrder.Bound;
import java.util.OptionalLong;

/** For each time, the highest version that had been acknowledged to any session. */
final class RealTimeOrder {
  private static final long ALL_SESSIONS = 0;

  private final SessionOrder order = new SessionOrder();
  private final OptionalLong minGap;

  RealTimeOrder(History history) {
    this.minGap = history.minRealTimeGap;
    for (History.Acknowledgement report : history.acknowledgements) {
      addBound(report.time(), new Bound(report.commitVersion(), report.transactionId()));
    }
  }

  /** Returns {@link Bound#NONE} unless the history requires real-time order. */
  Bound getBound(long startTime) {
    return minGap.isPresent()
        ? order.getBound(ALL_SESSIONS, startTime - minGap.getAsLong())
        : Bound.NONE;
  }

  void addBound(long acknowledgementTime, Bound bound) {
    if (minGap.isPresent()) {
      order.addBound(ALL_SESSIONS, acknowledgementTime, bound);
    }
  }
}
