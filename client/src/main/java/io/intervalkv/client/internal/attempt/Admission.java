package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.internal.limiter.BurstBudget;
import io.intervalkv.client.internal.limiter.SessionLoad;
import io.intervalkv.client.internal.limiter.StartQueue;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits one attempt as a whole, at its first read or else at its commit, or one read outside an
 * attempt. It draws a priority, and repeats that with backoff until one reaches the thresholds of
 * all its endpoints. Confined to the session's loop. See docs/flow-control.md.
 */
public final class Admission extends SessionLoad.BacklogEntry {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;

  /** The slowest prepare of a commit takes up to about this many times the mean of all requests. */
  private static final int COMMIT_LATENCY_FACTOR = 3;

  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final Session session;
  private final BooleanSupplier idleCheck;
  private boolean isAdmitted;
  private int priority = RequestFrame.ADMITTED;

  /** The time of the first deferral, or 0. */
  private long waitStartNanos;

  /** What the attempt has taken from the {@link BurstBudget}. */
  private int tokenCount;

  private boolean isTokenMissing;
  private boolean hasSilentShard;
  private boolean isBulk;
  private int bulkBytes;

  private EventLoop.@Nullable Timer timer;
  private Runnable backoffEndTask = () -> {};

  /**
   * @param idleCheck implements {@link #isIdle}
   */
  Admission(Session session, AttemptContext context, BooleanSupplier idleCheck) {
    this(session, context.getStartNanos(), idleCheck);
    // A transaction that has lost repeatedly would otherwise have to win a draw for each attempt.
    isAdmitted = context.isProtected();
  }

  private Admission(Session session, long startNanos, BooleanSupplier idleCheck) {
    super(startNanos);
    this.idleCheck = idleCheck;
    this.session = session;
  }

  /** Returns the admission of a read outside a read-write transaction. */
  public static Admission createForRead(Session session, long startNanos, boolean isBulk) {
    Admission admission = new Admission(session, startNanos, () -> false);
    admission.isBulk = isBulk;
    return admission;
  }

  @Override
  public boolean isIdle() {
    return idleCheck.getAsBoolean();
  }

  boolean isWaiting() {
    return timer != null;
  }

  /** Returns the {@link RequestFrame#priority} of a read that is sent now. */
  public int getPriority() {
    return priority;
  }

  /** Exempts all later reads from refusals, so that an admitted transaction finishes. */
  public void finishFirstReads() {
    priority = RequestFrame.ADMITTED;
  }

  /** Returns whether overloaded leaders would probably vote after {@code deadlineNanos}. */
  public boolean isCommitTooLate(AccessSet accesses, long deadlineNanos) {
    long nowNanos = session.getNowNanos();
    long commitNanos = COMMIT_LATENCY_FACTOR * session.getRouter().getMeanLatencyNanos();
    return deadlineNanos - nowNanos < Math.min(commitNanos, StartQueue.MIN_RUN_NANOS)
        && findThreshold(accesses.getEntries(), entry -> findShardId(entry.key), nowNanos) > 0;
  }

  /** Like {@link #tryAdmit}. If no read was admitted, the commit also needs a token. */
  public boolean tryAdmitCommit(AccessSet accesses) {
    Collection<KeyEntry> entries = accesses.getEntries();
    if (bulkBytes == 0 && accesses.computeWeightedBytes() >= SETTINGS.minReservedBytes()) {
      bulkBytes = accesses.getSizeBytes();
      isBulk = true;
      session.getLoad().addBulkBytes(bulkBytes);
    }
    BurstBudget budget = session.getLoad().burstBudget;
    boolean isFirstAccess = !isAdmitted && !session.isClosed();
    hasSilentShard = isFirstAccess && isAnyShardSilent(entries);
    isTokenMissing = isFirstAccess && !budget.hasToken(session.getNowNanos(), hasSilentShard);
    if (isTokenMissing || !tryAdmit(entries, entry -> entry.key)) {
      return false;
    }
    if (isFirstAccess) {
      tokenCount = BurstBudget.computeTokenCount(entries.size());
      budget.takeTokens(tokenCount);
    }
    return true;
  }

  private boolean isAnyShardSilent(Collection<KeyEntry> entries) {
    return entries.stream()
        .anyMatch(
            entry ->
                session.getRouter().getOverdueNanos(findShardId(entry.key)) > MIN_SILENCE_NANOS);
  }

  /** Reports the result of the commit. */
  public void finishCommit() {
    leaveBacklog();
    session.getLoad().addBulkBytes(-bulkBytes);
    if (tokenCount > 0) {
      session.getLoad().returnTokens(tokenCount, session.getNowNanos());
    }
  }

  /** Returns false if the caller must call {@link #deferAttempt} instead of accessing the keys. */
  public <T> boolean tryAdmit(Collection<T> accesses, Function<T, Key> keyGetter) {
    return tryAdmitShards(accesses, access -> findShardId(keyGetter.apply(access)));
  }

  private int findShardId(Key key) {
    return session.findShardId(key);
  }

  private <T> int findThreshold(
      Collection<T> accesses, ToIntFunction<T> shardIdGetter, long nowNanos) {
    int threshold = session.getLoad().getAdmissionThreshold();
    for (T access : accesses) {
      int shardId = shardIdGetter.applyAsInt(access);
      int leaderThreshold =
          session.getRouter().getLeaderLoad(shardId).getAdmissionThreshold(nowNanos);
      // The threshold of a leader that is too overloaded to reply is out of date.
      if (leaderThreshold > 0 && session.getRouter().getOverdueNanos(shardId) > 0) {
        return Integer.MAX_VALUE;
      }
      threshold = Math.max(threshold, leaderThreshold);
    }
    return threshold;
  }

  /** Like {@link #tryAdmit}. */
  public <T> boolean tryAdmitShards(Collection<T> accesses, ToIntFunction<T> shardIdGetter) {
    SessionLoad load = session.getLoad();
    long nowNanos = session.getNowNanos();
    load.markRunning(this, nowNanos);
    if (isAdmitted || session.isClosed()) {
      return true;
    }
    int threshold = findThreshold(accesses, shardIdGetter, nowNanos);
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
  public void deferAttempt(
      long deadlineNanos, Runnable retry, Consumer<RuntimeException> refusalHandler) {
    long nowNanos = session.getNowNanos();
    isAdmitted = false;
    long refusalNanos = startWait(deadlineNanos);
    if (isTokenMissing) {
      session.getLoad().markWaitingForToken(this, hasSilentShard); // Shows no overload.
    } else {
      session.getLoad().recordDeferral(nowNanos);
    }
    boolean isLastBackoff = shouldShed();
    long delayNanos =
        session
            .getLoad()
            .backoff
            .drawDelayNanos(
                getWaitNanos(nowNanos),
                /* mayJoinGroup= */ !isTokenMissing && !isLastBackoff,
                isLastBackoff ? 0 : session.getLoad().getWaitingCount());
    backoffEndTask =
        () -> {
          timer = null;
          leaveBacklog();
          boolean isExpired = session.getNowNanos() >= refusalNanos;
          if ((isExpired || shouldShed()) && !session.isClosed()) {
            refusalHandler.accept(createRefusal());
          } else {
            retry.run();
          }
        };
    timer =
        session.schedule(
            Math.max(0, Math.min(refusalNanos - nowNanos, delayNanos)), backoffEndTask);
  }

  /** Returns whether the attempt is refused before the time from {@link #startWait}. */
  public boolean shouldShed() {
    return isBulk ? session.getLoad().isSheddingBulk() : session.getLoad().isShedding();
  }

  @Override
  public void skipBackoff() {
    if (timer != null) {
      timer.cancel();
      timer = session.schedule(0, backoffEndTask);
    }
  }

  /**
   * Returns the time at which waiting ends. An attempt that started just before {@code
   * deadlineNanos} would waste its work, and could end with an unknown outcome.
   */
  public long startWait(long deadlineNanos) {
    session.getLoad().markWaiting(this);
    // The wait of finished reads is no part of a later one, such as for a reservation.
    if (waitStartNanos == 0 || (isAdmitted && priority == RequestFrame.ADMITTED)) {
      waitStartNanos = session.getNowNanos();
    }
    return StartQueue.computeRefusalNanos(waitStartNanos, deadlineNanos);
  }

  public DatabaseOverloadedException createRefusal() {
    long waitNanos = getWaitNanos(session.getNowNanos());
    return new DatabaseOverloadedException(
        "the cluster is overloaded; the transaction was not admitted within "
            + TimeUnit.NANOSECONDS.toMillis(waitNanos)
            + " ms");
  }

  public static DatabaseOverloadedException createLateRefusal() {
    return new DatabaseOverloadedException(
        "the cluster is overloaded; the rest of the timeout is too short for the commit");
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
  public void leaveBacklog() {
    removeFromList();
  }

  private long getWaitNanos(long nowNanos) {
    return waitStartNanos == 0 ? 0 : nowNanos - waitStartNanos;
  }
}
