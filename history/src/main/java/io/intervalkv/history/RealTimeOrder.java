package io.intervalkv.history;

import io.intervalkv.history.SessionOrder.Bound;
import java.util.Map;

/** For each time, the highest version that had been acknowledged to any session. */
final class RealTimeOrder {
  private static final long ALL_SESSIONS = 0;

  private final SessionOrder order = new SessionOrder();
  private final History history;

  RealTimeOrder(History history) {
    this.history = history;
    for (History.Acknowledgement report : history.acknowledgements) {
      addBound(report.time(), new Bound(report.commitVersion(), report.transactionId()));
    }
  }

  /** Returns {@link Bound#NONE} unless the history requires real-time order for this period. */
  Bound getBound(long startTime, long endTime) {
    Map.Entry<Long, Long> doubtPeriod = history.doubtPeriods.floorEntry(endTime);
    boolean isInDoubt = doubtPeriod != null && doubtPeriod.getValue() >= startTime;
    return history.isRealTimeOrderRequired && !isInDoubt
        ? order.getBound(ALL_SESSIONS, startTime)
        : Bound.NONE;
  }

  /** A transaction without an acknowledgement may have selected its version after its end. */
  Bound getBound(PackedTransaction transaction) {
    boolean isUnacknowledged =
        transaction.outcome == TransactionRecord.Outcome.COMMITTED
            && transaction.acknowledgementTime == TransactionRecord.NEVER;
    return getBound(transaction.startTime, isUnacknowledged ? Long.MAX_VALUE : transaction.endTime);
  }

  void addBound(long acknowledgementTime, Bound bound) {
    if (history.isRealTimeOrderRequired) {
      order.addBound(ALL_SESSIONS, acknowledgementTime, bound);
    }
  }
}
