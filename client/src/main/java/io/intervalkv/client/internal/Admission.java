package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Admits one attempt as a whole, at its first read or else at its commit. It draws a priority, and
 * repeats that with backoff until one reaches the thresholds of all its endpoints. Confined to the
 * session's loop. See docs/flow-control.md.
 */
final class Admission extends SessionLoad.BacklogEntry {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;

  private final Session session;
  private final BooleanSupplier idleCheck;
  private boolean isAdmitted;
  private int priority = RequestFrame.ADMITTED;

  /** The time of the first deferral, or 0. */
  private long waitStartNanos;

  private EventLoop.@Nullable Timer timer;
  private Runnable backoffEndTask = () -> {};

  /**
   * @param isRetry a retry is always admitted, because its transaction was
   * @param idleCheck implements {@link #isIdle}
   */
  Admission(Session session, boolean isRetry, BooleanSupplier idleCheck) {
    this.idleCheck = idleCheck;
    this.session = session;
    this.isAdmitted = isRetry;
  }

  @Override
  boolean isIdle() {
    return idleCheck.getAsBoolean();
  }

  boolean isWaiting() {
    return timer != null;
  }

  /** Returns the {@link RequestFrame#priority} of a read that is sent now. */
  int getPriority() {
    return priority;
  }

  /** Exempts all later reads from refusals, so that an admitted transaction finishes. */
  void finishFirstReads() {
    priority = RequestFrame.ADMITTED;
  }

  /** Returns false if the caller must call {@link #deferAttempt} instead of accessing the keys. */
  <T> boolean tryAdmit(Collection<T> accesses, Function<T, Key> keyGetter) {
    SessionLoad load = session.getLoad();
    long nowNanos = session.getLoop().getMonotonicNanos();
    load.markRunning(this, nowNanos);
    if (isAdmitted || session.isClosed()) {
      return true;
    }
    int threshold = load.getAdmissionThreshold();
    for (T access : accesses) {
      int shardId = session.findShardId(keyGetter.apply(access).getHashPosition());
      threshold =
          Math.max(
              threshold,
              session.getRouter().getLeaderLoad(shardId).getAdmissionThreshold(nowNanos));
    }
    // The odds grow faster than the backoff, so that no attempt starves.
    double age = 1 + (double) getWaitNanos(nowNanos) / SETTINGS.maxBackoffNanos();
    priority =
        load.priorities.drawPriority(age * age * age, session.getLoop().getRandom(), nowNanos);
    isAdmitted = priority >= threshold;
    if (isAdmitted) {
      load.recordAdmission(priority);
    }
    return isAdmitted;
  }

  /**
   * Handles a refusal by {@link #tryAdmit} or by a node. After a backoff, it calls {@code retry} or
   * {@code refusalHandler}.
   */
  void deferAttempt(long deadlineNanos, Runnable retry, Consumer<RuntimeException> refusalHandler) {
    long nowNanos = session.getLoop().getMonotonicNanos();
    isAdmitted = false;
    long refusalNanos = startWait(deadlineNanos);
    session.getLoad().recordDeferral(nowNanos);
    long backoffNanos =
        Math.min(
            Math.max(getWaitNanos(nowNanos), SETTINGS.minBackoffNanos()),
            SETTINGS.maxBackoffNanos());
    long delayNanos = backoffNanos / 2 + session.getLoop().getRandom().nextLong(backoffNanos);
    boolean isLast = nowNanos + delayNanos >= refusalNanos;
    backoffEndTask =
        () -> {
          timer = null;
          leaveBacklog();
          if ((isLast || session.getLoad().isShedding()) && !session.isClosed()) {
            refusalHandler.accept(createRefusal());
          } else {
            retry.run();
          }
        };
    timer =
        session.schedule(
            isLast ? Math.max(0, refusalNanos - nowNanos) : delayNanos, backoffEndTask);
  }

  @Override
  void skipBackoff() {
    if (timer != null) {
      timer.cancel();
      timer = session.schedule(0, backoffEndTask);
    }
  }

  /**
   * Returns the time at which waiting ends. An attempt that started just before {@code
   * deadlineNanos} would waste its work, and could end with an unknown outcome.
   */
  long startWait(long deadlineNanos) {
    session.getLoad().markWaiting(this);
    // The wait of finished reads is no part of a later one, such as for a reservation.
    if (waitStartNanos == 0 || (isAdmitted && priority == RequestFrame.ADMITTED)) {
      waitStartNanos = session.getLoop().getMonotonicNanos();
    }
    long remainingNanos = deadlineNanos - waitStartNanos;
    long minRunNanos =
        Math.min(SETTINGS.maxBackoffNanos() / 2, remainingNanos - remainingNanos / 4);
    return deadlineNanos - Math.max(remainingNanos / 4, minRunNanos);
  }

  DatabaseOverloadedException createRefusal() {
    long waitNanos = getWaitNanos(session.getLoop().getMonotonicNanos());
    return new DatabaseOverloadedException(
        "the cluster is overloaded; the transaction was not admitted within "
            + TimeUnit.NANOSECONDS.toMillis(waitNanos)
            + " ms");
  }

  /** Ends the backoff without a call of either handler. */
  void cancelWait() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      leaveBacklog();
    }
  }

  /** Reports the end of the attempt or of its wait. May be called repeatedly. */
  void leaveBacklog() {
    removeFromList();
  }

  private long getWaitNanos(long nowNanos) {
    return waitStartNanos == 0 ? 0 : nowNanos - waitStartNanos;
  }
}
