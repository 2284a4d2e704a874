package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.internal.limiter.AdmissionQueues;
import io.intervalkv.client.internal.limiter.AdmissionQueues.Cause;
import io.intervalkv.client.internal.limiter.AdmissionQueues.Resource;
import io.intervalkv.client.internal.limiter.BurstBudget;
import io.intervalkv.client.internal.limiter.TransactionLimiter;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.transport.routing.EndpointLoad;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits one attempt as a whole, at its first read or else at its commit, or one read outside an
 * attempt. Its priority must reach the thresholds of all its shards, or it waits in the {@link
 * AdmissionQueues}. Confined to the session's loop. See docs/flow-control.md.
 */
public final class Admission extends AdmissionQueues.Waiter {
  /** The slowest prepare of a commit takes up to about this many times the mean of all requests. */
  private static final int COMMIT_LATENCY_FACTOR = 3;

  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A leader whose requests only wait for keys has answered the router's probe by then. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Fewer pending requests can resume at once after an outage, without an overload. */
  private static final int MAX_OUTAGE_REQUEST_COUNT = 64;

  /** A large commit that takes longer probably waits for an outage, and lets others start. */
  private static final long MAX_LARGE_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Resource BURST = new Resource(Cause.BURST, 0, false);
  private static final Resource SILENT_SHARD_BURST = new Resource(Cause.BURST, 1, false);
  private static final Resource LARGE_COMMITS = new Resource(Cause.LARGE_COMMITS, 0, false);

  private final Session session;
  private final TransactionLimiter limiter;
  private final long timeoutNanos;
  private boolean isAdmitted;
  private int priority = RequestFrame.ADMITTED;

  /** Whether the attempt is part of a bulk transfer, which is never shed. */
  private boolean isBulk;

  /** The shard with the highest threshold at the last draw. */
  private int slowestShardId;

  /** What the last admission lacked; null if it succeeded. */
  private @Nullable Resource missingResource;

  /** Whether the attempt has just been the oldest one of its queue. */
  private boolean isResuming;

  /** The time of the first deferral, or 0. */
  private long waitStartNanos;

  /** What the attempt has taken from the {@link BurstBudget}. */
  private int tokenCount;

  /** The time at which a commit that is not large was admitted, or 0. */
  private long commitStartNanos;

  private long shardMask;

  private int largeCommitBytes;
  private EventLoop.@Nullable Timer largeCommitTimer;

  // Set by deferAttempt. The timer is null unless the attempt waits.
  private EventLoop.@Nullable Timer expiryTimer;
  private Runnable retry = () -> {};
  private Consumer<RuntimeException> refusalHandler = refusal -> {};

  Admission(Session session, AttemptContext context) {
    this(session, session.getTimeoutNanos(context.getOptions()), /* isBulk= */ false);
    // A transaction that has lost repeatedly would otherwise have to win a draw for each attempt.
    isAdmitted = context.isProtected();
  }

  /** Creates the admission of a read outside a read-write transaction. */
  public Admission(Session session, long timeoutNanos, boolean isBulk) {
    this.timeoutNanos = timeoutNanos;
    this.session = session;
    this.limiter = session.getLimiter();
    this.isBulk = isBulk;
  }

  boolean isWaiting() {
    return expiryTimer != null;
  }

  /** Returns the {@link RequestFrame#priority} of a read that is sent now. */
  public int getPriority() {
    return priority;
  }

  /** Exempts all later reads from refusals, so that an admitted transaction finishes. */
  public void finishFirstReads() {
    priority = RequestFrame.ADMITTED;
  }

  /** Returns false if the caller must call {@link #deferAttempt} instead of reading the keys. */
  public <T> boolean tryAdmit(Collection<T> accesses, Function<T, Key> keyGetter) {
    return tryAdmitShards(accesses, access -> session.findShardId(keyGetter.apply(access)));
  }

  /** Like {@link #tryAdmit}. */
  public <T> boolean tryAdmitShards(Collection<T> accesses, ToIntFunction<T> shardIdGetter) {
    return checkOutageCapacity(accesses, shardIdGetter)
        && tryAdmitAccesses(accesses, shardIdGetter, /* isRead= */ true);
  }

  /** Like {@link #tryAdmit}. If no read was admitted, the commit also needs a token. */
  public boolean tryAdmitCommit(AccessSet accesses) {
    if (session.isClosed()) {
      return true;
    }
    Collection<KeyEntry> entries = accesses.getEntries();
    if (!checkOutageCapacity(entries, this::findShardId)) {
      return false;
    }
    int weightedBytes = accesses.computeWeightedBytes();
    isBulk = weightedBytes >= FlowControlSettings.DEFAULT.minReservedBytes();
    if (isBulk && (!limiter.hasLargeCommitCapacity() || isQueuedBehind(LARGE_COMMITS))) {
      return recordMissing(LARGE_COMMITS);
    }
    if (!isAdmitted) {
      boolean hasSilentShard = entries.stream().anyMatch(this::isShardSilent);
      if (!limiter.burstBudget.hasToken(session.getNowNanos(), hasSilentShard)) {
        return recordMissing(hasSilentShard ? SILENT_SHARD_BURST : BURST);
      }
      if (!tryAdmitAccesses(entries, this::findShardId, /* isRead= */ false)) {
        return false;
      }
      tokenCount = BurstBudget.computeTokenCount(entries.size());
      limiter.burstBudget.takeTokens(tokenCount);
    }
    if (isBulk) {
      largeCommitBytes = weightedBytes;
      limiter.addLargeCommitBytes(weightedBytes);
      largeCommitTimer = session.schedule(MAX_LARGE_COMMIT_NANOS, this::releaseLargeCommit);
    } else {
      commitStartNanos = session.getNowNanos();
      for (KeyEntry entry : entries) {
        shardMask |= 1L << findShardId(entry);
      }
    }
    return true;
  }

  /** Returns whether overloaded leaders would probably vote after {@code deadlineNanos}. */
  public boolean isCommitTooLate(AccessSet accesses, long deadlineNanos) {
    long nowNanos = session.getNowNanos();
    long commitNanos =
        Math.min(
            COMMIT_LATENCY_FACTOR * session.getRouter().getMeanLatencyNanos(),
            TransactionLimiter.MIN_RUN_NANOS);
    long remainingNanos = deadlineNanos - nowNanos;
    if (remainingNanos >= commitNanos + commitNanos / 4) {
      return false;
    }
    boolean isTooLate =
        remainingNanos < commitNanos
            && (limiter.window.isLimiting(nowNanos)
                || findThreshold(accesses.getEntries(), this::findShardId, nowNanos) > 0);
    limiter.window.recordTightCommit(isTooLate);
    return isTooLate;
  }

  /** Reports the result of the commit. */
  public void finishCommit() {
    releaseLargeCommit();
    if (commitStartNanos != 0) {
      limiter.window.recordCommit(session.getNowNanos() - commitStartNanos, shardMask);
    }
    if (tokenCount > 0) {
      limiter.burstBudget.returnTokens(tokenCount, session.getNowNanos());
      limiter.queues.wakeQueue(limiter.queues.hasWaiters(BURST) ? BURST : SILENT_SHARD_BURST);
    }
  }

  private void releaseLargeCommit() {
    if (largeCommitTimer != null) {
      largeCommitTimer.cancel();
      largeCommitTimer = null;
      limiter.addLargeCommitBytes(-largeCommitBytes);
      limiter.queues.wakeQueue(LARGE_COMMITS);
    }
  }

  /** Also applies to an admitted attempt, which would otherwise wait until its deadline. */
  private <T> boolean checkOutageCapacity(Collection<T> accesses, ToIntFunction<T> shardIdGetter) {
    if (limiter.hasOutageCapacity() || session.isClosed()) {
      return true;
    }
    for (T access : accesses) {
      int shardId = shardIdGetter.applyAsInt(access);
      if (session.getRouter().isShardUnavailable(shardId)) {
        return recordMissing(new Resource(Cause.OUTAGE, shardId, false));
      }
    }
    return true;
  }

  private <T> boolean tryAdmitAccesses(
      Collection<T> accesses, ToIntFunction<T> shardIdGetter, boolean isRead) {
    if (isAdmitted || session.isClosed()) {
      return true;
    }
    ShardRouter router = session.getRouter();
    for (T access : accesses) {
      int shardId = shardIdGetter.applyAsInt(access);
      if (isRead
          && router.getPendingRequestCount() >= MAX_OUTAGE_REQUEST_COUNT
          && router.getOverdueNanos(shardId) > MIN_OUTAGE_NANOS) {
        return recordMissing(new Resource(Cause.OUTAGE, shardId, false));
      }
      if (!limiter.queues.isEmpty() && isQueuedBehind(createOverload(shardId))) {
        slowestShardId = shardId;
        recordThrottling(/* isThrottled= */ !isLeaderStalled(shardId));
        return recordMissing(createOverload(shardId));
      }
    }
    long nowNanos = session.getNowNanos();
    priority = limiter.priorities.drawPriority(session.getLoop().getRandom(), nowNanos);
    // A waiter that changed its queue although the present shard refuses it would cost CPU forever.
    if (!isWaitingForThreshold() || priority >= getThreshold(slowestShardId, nowNanos)) {
      int threshold = findThreshold(accesses, shardIdGetter, nowNanos);
      isAdmitted = priority >= threshold;
      recordThrottling(threshold > 0 && !isLeaderStalled(slowestShardId));
    }
    if (isAdmitted) {
      missingResource = null;
      limiter.window.recordAttempt(nowNanos);
    } else {
      missingResource = createOverload(slowestShardId);
    }
    return isAdmitted;
  }

  private void recordThrottling(boolean isThrottled) {
    if (!isResuming) {
      limiter.recordThrottling(isThrottled, this::areAllShardsOverloaded, session.getNowNanos());
    }
  }

  private boolean isWaitingForThreshold() {
    return isResuming && missingResource != null && missingResource.cause() == Cause.THRESHOLD;
  }

  private boolean areAllShardsOverloaded() {
    ShardRouter router = session.getRouter();
    return router.getClusterMap().getDataShards().stream()
        .map(shard -> router.getLeaderLoad(shard.shardId()))
        .allMatch(leaderLoad -> leaderLoad.getAdmissionThreshold(session.getNowNanos()) > 0);
  }

  private Resource createOverload(int shardId) {
    return new Resource(
        Cause.THRESHOLD, shardId, /* isSheddable= */ !isBulk && !isLeaderStalled(shardId));
  }

  /** The calls that wait for a stall show no excess load, so none of them is shed. */
  private boolean isLeaderStalled(int shardId) {
    return session.getRouter().getLeaderLoad(shardId).getThresholdSource() == ThresholdSource.STALL;
  }

  private boolean isQueuedBehind(Resource resource) {
    return !isResuming && limiter.queues.hasWaiters(resource);
  }

  private boolean recordMissing(Resource resource) {
    missingResource = resource;
    return false;
  }

  /** Also sets {@link #slowestShardId}. */
  private <T> int findThreshold(
      Collection<T> accesses, ToIntFunction<T> shardIdGetter, long nowNanos) {
    int maxThreshold = -1;
    for (T access : accesses) {
      int shardId = shardIdGetter.applyAsInt(access);
      int threshold = getThreshold(shardId, nowNanos);
      if (threshold > maxThreshold) {
        maxThreshold = threshold;
        slowestShardId = shardId;
      }
    }
    return maxThreshold;
  }

  private int getThreshold(int shardId, long nowNanos) {
    int threshold = session.getRouter().getLeaderLoad(shardId).getAdmissionThreshold(nowNanos);
    // The threshold of a leader that is too overloaded to reply is out of date.
    boolean isStale =
        (threshold > 0 || isWaitingForThreshold())
            && session.getRouter().getOverdueNanos(shardId) > 0;
    return isStale ? Integer.MAX_VALUE : threshold;
  }

  private int findShardId(KeyEntry entry) {
    return session.findShardId(entry.key);
  }

  private boolean isShardSilent(KeyEntry entry) {
    return session.getRouter().getOverdueNanos(findShardId(entry)) > MIN_SILENCE_NANOS;
  }

  /**
   * Handles a refusal by {@link #tryAdmit} or by a node. Later it calls {@code newRetry} or {@code
   * newRefusalHandler}.
   */
  public void deferAttempt(
      long deadlineNanos, Runnable newRetry, Consumer<RuntimeException> newRefusalHandler) {
    cancelWait();
    retry = newRetry;
    refusalHandler = newRefusalHandler;
    boolean isRefusedByNode = missingResource == null;
    if (missingResource == null) {
      isAdmitted = false;
      missingResource = createOverload(slowestShardId);
    }
    Resource resource = missingResource;
    // The wait of finished reads is no part of a later one.
    if (waitStartNanos == 0 || (isAdmitted && !isResuming)) {
      waitStartNanos = session.getNowNanos();
    }
    boolean isRefused =
        resource.cause() == Cause.OUTAGE ? !limiter.hasOutageCapacity() : shouldShed();
    if (isRefused) {
      expiryTimer = session.schedule(0, () -> endWait(createRefusal()));
    } else {
      limiter.queues.addWaiter(this, resource, isRefusedByNode);
      long endNanos =
          resource.cause() == Cause.OUTAGE ? deadlineNanos : computeRefusalNanos(deadlineNanos);
      expiryTimer = session.schedule(session.getRemainingNanos(endNanos), this::expireWait);
    }
  }

  private long computeRefusalNanos(long deadlineNanos) {
    return isBulk
        ? computeBulkRefusalNanos(waitStartNanos, deadlineNanos)
        : TransactionLimiter.computeRefusalNanos(waitStartNanos, deadlineNanos);
  }

  /** A bulk transfer waits for nearly all of its timeout, because its caller is in no hurry. */
  public static long computeBulkRefusalNanos(long waitStartNanos, long deadlineNanos) {
    long runNanos =
        Math.max((deadlineNanos - waitStartNanos) / 16, 4 * TransactionLimiter.MIN_RUN_NANOS);
    return Math.max(
        deadlineNanos - runNanos,
        TransactionLimiter.computeRefusalNanos(waitStartNanos, deadlineNanos));
  }

  @Override
  protected void resumeAttempt() {
    cancelWait();
    isResuming = true;
    retry.run();
    isResuming = false;
  }

  @Override
  protected boolean tryShedAttempt() {
    boolean isShed = shouldShed();
    if (isShed) {
      endWait(createRefusal());
    }
    return isShed;
  }

  private boolean shouldShed() {
    long waitNanos = session.getNowNanos() - waitStartNanos;
    return Objects.requireNonNull(missingResource).isSheddable()
        && limiter.shouldShed(timeoutNanos, waitNanos);
  }

  private void expireWait() {
    Resource resource = Objects.requireNonNull(missingResource);
    if (resource.isSheddable()) {
      limiter.shedding.recordExpiry();
    }
    endWait(
        resource.cause() == Cause.OUTAGE
            ? session.createTimeoutException("the read", resource.shardId(), "no leader answers")
            : createRefusal());
  }

  /** A closed session admits the attempt, which then fails like any other. */
  private void endWait(RuntimeException failure) {
    cancelWait();
    if (session.isClosed()) {
      retry.run();
    } else {
      refusalHandler.accept(failure);
    }
  }

  /** Ends the wait without a call of either handler. */
  void cancelWait() {
    if (expiryTimer != null) {
      expiryTimer.cancel();
      expiryTimer = null;
      leaveQueue();
    }
  }

  private DatabaseOverloadedException createRefusal() {
    Resource resource = Objects.requireNonNull(missingResource);
    String reason =
        switch (resource.cause()) {
          case THRESHOLD -> describeThreshold(resource.shardId());
          case OUTAGE ->
              "shard " + resource.shardId() + " is unavailable, and too many calls wait for it";
          case BURST -> "the session has too many unanswered commits without reads";
          case LARGE_COMMITS -> "the cluster is overloaded with large commits";
        };
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(session.getNowNanos() - waitStartNanos);
    return new DatabaseOverloadedException(
        reason + "; the transaction was not admitted within " + waitMillis + " ms");
  }

  private String describeThreshold(int shardId) {
    EndpointLoad leaderLoad = session.getRouter().getLeaderLoad(shardId);
    String node =
        "node "
            + session.getRouter().getLastLeaderNodeId(shardId)
            + ", the leader of shard "
            + shardId
            + ",";
    return switch (leaderLoad.getThresholdSource()) {
      case LOOP -> "the event loop of " + node + " is overloaded";
      case LOG -> "the replication of " + node + " is overloaded";
      case STALL -> "the replication or the disk of " + node + " has stalled";
      case PROXY -> "the proxy is overloaded";
    };
  }

  public static DatabaseOverloadedException createLateRefusal() {
    return new DatabaseOverloadedException(
        "the cluster is overloaded; the rest of the timeout is too short for the commit");
  }
}
