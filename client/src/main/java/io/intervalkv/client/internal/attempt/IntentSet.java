package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The write intents of one attempt, and the policy for waiting for them. A transaction that waited
 * long for one key while it held others would spread that key's overload, so it either waits
 * briefly or holds nothing. Confined to the event loop.
 */
public final class IntentSet {
  private static final long MIN_SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A request takes about two round trips: one to the leader and one for replication. */
  private static final int SHORT_WAIT_REQUEST_COUNT = 5;

  /**
   * A healthy owner keeps an intent for one round of reads. A longer wait is probably behind one
   * that is stalled or waits itself, and costs more than the abort that it may prevent.
   */
  private static final int TENTATIVE_WAIT_REQUEST_COUNT = 2;

  private static final int MAX_SHORT_WAIT_DOUBLING_COUNT = 10;

  /** Later refusals double the short wait, which bounds the turns that an attempt gives up. */
  private static final int UNDOUBLED_REFUSAL_COUNT = 4;

  /** A long wait leaves this fraction of the remaining timeout for the reads and the commit. */
  private static final int RESERVED_TIMEOUT_DIVISOR = 8;

  /** The queue delay as a multiple of the longest known wait for another key. */
  private static final int QUEUE_DELAY_FACTOR = 30;

  /** With a shorter timeout, the waits of tentative claims cost more commits than they save. */
  private static final long MIN_TENTATIVE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * An unprotected retry of so many read calls would probably abort too, and use up the timeout.
   */
  private static final int LONG_ATTEMPT_CALL_COUNT = 8;

  private final Session session;
  private final AttemptContext context;
  private final AccessSet accesses;
  private final long expiryNanos;
  private final BitSet shardIds = new BitSet(0);
  private long ownerId = IntentClaim.NO_OWNER;
  private EventLoop.@Nullable Timer renewalTimer;
  private int refusalCount;
  private long queueDelayNanos;
  private boolean isEnded;
  private int claimCount;
  private int readCallCount;
  private @Nullable ReadCall lastReadCall;

  /** Until then, the last claim may be waiting in a queue. */
  private long claimDeadlineNanos;

  /** Until then, the commit may be waiting for its reservation. */
  private long reservationDeadlineNanos = Long.MIN_VALUE;

  /** Null without a read, and if the transaction's kind has had no recent conflict. */
  private WritePredictor.@Nullable WriteHistory writeHistory;

  /** The sum of {@code claimCount} and {@link AccessSet#countSteps} at the last renewal. */
  private int renewedStepCount;

  private long renewalDueNanos;

  /** Whether a late timer has sent the last renewal. The next one may then be late too. */
  private boolean isExtraRenewalDue;

  /**
   * @param expiryNanos the time from which the attempt cannot commit
   */
  IntentSet(Session session, AttemptContext context, AccessSet accesses, long expiryNanos) {
    this.session = session;
    this.context = context;
    this.accesses = accesses;
    this.expiryNanos = expiryNanos;
  }

  public long getOwnerId() {
    return ownerId;
  }

  /** Must precede the calls of {@link #selectClaim} for {@code call}. */
  void startReadCall(ReadCall call) {
    lastReadCall = call;
    if (readCallCount++ == 0) {
      writeHistory =
          context.contention.writePredictor.findHistory(context.getKind(), context.getStartNanos());
    }
  }

  /** Decides how the first read of the entry at {@code index} of {@code call} claims its key. */
  void selectClaim(ReadCall call, int index) {
    KeyEntry entry = call.entries[index];
    entry.plainCallIndex = call.updateKeyCount == 0 ? readCallCount - 1 : KeyEntry.NO_CALL;
    entry.isExclusive = index < call.updateKeyCount || context.wasWritten(entry.key);
    entry.isClaimed =
        !isEnded && (entry.isExclusive || context.isProtected() || isWriteLikely(entry));
  }

  /** A retry needs no prediction, because it knows what the previous attempt wrote. */
  private boolean isWriteLikely(KeyEntry entry) {
    return writeHistory != null
        && entry.plainCallIndex != KeyEntry.NO_CALL
        && context.getConflictCount() == 0
        && session.getTimeoutNanos(context.getOptions()) >= MIN_TENTATIVE_TIMEOUT_NANOS
        && writeHistory.isWriteLikely(entry.plainCallIndex);
  }

  /**
   * Records which plain reads the attempt has followed with writes, and whether it had a conflict.
   */
  public void recordResult(CommitResult result, boolean isBodyComplete) {
    if (result instanceof CommitResult.Aborted aborted && isConflict(aborted.reason())) {
      ScanRange range = accesses.findRangeOfWrite(aborted.key());
      if (range != null) {
        context.contention.writePredictor.recordRangeConflict(
            context.getKind(), range, session.getNowNanos());
      }
      if (readCallCount >= LONG_ATTEMPT_CALL_COUNT) {
        context.protectRetries();
      }
      writeHistory =
          context.contention.writePredictor.recordConflict(
              context.getKind(), session.getNowNanos());
    }
    if (writeHistory != null && isBodyComplete) {
      writeHistory.recordAttempt(accesses.getEntries());
    }
  }

  private static boolean isConflict(AbortReason reason) {
    return reason == AbortReason.STALE_READ || reason == AbortReason.WRITE_CONFLICT;
  }

  public boolean shouldClaimRanges() {
    return !isEnded && context.isProtected();
  }

  /**
   * Returns the entry that may wait long, or null: the only claimed one, or else the one with the
   * longest known queue, whose refusal would waste the turns on the others, or else that of the
   * last conflict, which probably has an owner. There is none while the attempt holds an intent.
   */
  @Nullable KeyEntry selectQueuedEntry(List<KeyEntry> claimedEntries) {
    if (!shardIds.isEmpty()) {
      return null;
    }
    if (claimedEntries.size() == 1) {
      return isTentative(claimedEntries.get(0)) ? null : claimedEntries.get(0);
    }
    long nowNanos = session.getNowNanos();
    KeyEntry selected = null;
    long maxWaitNanos = 0;
    for (KeyEntry entry : claimedEntries) {
      long waitNanos = context.contention.getWaitNanos(entry.key, nowNanos);
      if (waitNanos > maxWaitNanos && !isTentative(entry)) {
        maxWaitNanos = waitNanos;
        selected = entry;
      } else if (selected == null
          && entry.isExclusive
          && context.isConflictKey(entry.key)
          && canAffordExtraRequests()) {
        selected = entry;
      }
    }
    return selected;
  }

  /** A request that only shortens the waits of others would cost a saturated session commits. */
  private boolean canAffordExtraRequests() {
    return !session.getLimiter().window.isSaturated()
        && session.getTimeoutNanos(context.getOptions()) >= MIN_TENTATIVE_TIMEOUT_NANOS;
  }

  private boolean isTentative(KeyEntry claimedEntry) {
    return !claimedEntry.isExclusive && !context.isProtected();
  }

  /**
   * Sets the queue delay of the next claims. A transaction that also accesses another hot key holds
   * its intents longer and aborts more often. So it queues behind those that do not, and a full
   * queue refuses it first. An attempt that holds an intent has no delay, because others wait for
   * it. See journal/hot-keys.md.
   *
   * @param queuedEntry the entry that is claimed alone, or null
   */
  void updateQueueDelay(
      List<KeyEntry> sentEntries,
      List<KeyEntry> unsentEntries,
      @Nullable KeyEntry queuedEntry,
      long deadlineNanos) {
    queueDelayNanos = 0;
    if (shardIds.isEmpty() && !context.contention.hotKeyWaitNanos.isEmpty()) {
      long waitNanos =
          Math.max(
              findMaxWaitNanos(sentEntries, queuedEntry),
              findMaxWaitNanos(unsentEntries, queuedEntry));
      queueDelayNanos =
          Math.min(QUEUE_DELAY_FACTOR * waitNanos, computeLongWaitNanos(deadlineNanos) / 2);
    }
  }

  private long findMaxWaitNanos(List<KeyEntry> entries, @Nullable KeyEntry excludedEntry) {
    long nowNanos = session.getNowNanos();
    long maxWaitNanos = 0;
    for (KeyEntry entry : entries) {
      if (!entry.equals(excludedEntry)) {
        maxWaitNanos = Math.max(maxWaitNanos, context.contention.getWaitNanos(entry.key, nowNanos));
      }
    }
    return maxWaitNanos;
  }

  /** Records the duration of a long wait that ended with the intent of {@code key}. */
  void recordGrant(Key key, long waitNanos) {
    if (waitNanos > getShortWaitNanos()) {
      recordHotKey(key, waitNanos);
    }
  }

  /** Records a refused claim of {@code key}. */
  void recordRefusal(Key key, long expectedWaitNanos) {
    refusalCount++;
    recordHotKey(key, expectedWaitNanos);
  }

  private void recordHotKey(Key key, long waitNanos) {
    context.contention.hotKeyWaitNanos.putValue(key, waitNanos, session.getNowNanos());
  }

  private long computeLongWaitNanos(long deadlineNanos) {
    long remainingNanos = session.getRemainingNanos(deadlineNanos);
    return remainingNanos - remainingNanos / RESERVED_TIMEOUT_DIVISOR;
  }

  private long computeWaitNanos(int requestCount) {
    return Math.max(MIN_SHORT_WAIT_NANOS, requestCount * session.getRouter().getMeanLatencyNanos());
  }

  /** Returns how long a request may wait for one key while the attempt holds others. */
  private long getShortWaitNanos() {
    long waitNanos = computeWaitNanos(SHORT_WAIT_REQUEST_COUNT);
    // A refusal releases all intents, so without this growth it could starve a long transaction.
    int doublingCount =
        (context.isProtected() ? context.getConflictCount() : 0)
            + Math.max(0, refusalCount - UNDOUBLED_REFUSAL_COUNT);
    return waitNanos << Math.min(doublingCount, MAX_SHORT_WAIT_DOUBLING_COUNT);
  }

  /**
   * Returns the claim for a request of {@code entries} to {@code shardId}, whose intents must end
   * later.
   */
  public IntentClaim createClaim(
      int shardId,
      List<KeyEntry> entries,
      boolean isLongWait,
      ReadMode readMode,
      long deadlineNanos) {
    int claimedKeyCount = 0;
    int plainKeyCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      claimedKeyCount += entries.get(index).isClaimed ? 1 : 0;
      plainKeyCount += entries.get(index).isClaimed && !entries.get(index).isExclusive ? 1 : 0;
    }
    addShard(shardId);
    long longWaitNanos = computeLongWaitNanos(deadlineNanos);
    long waitNanos = isLongWait ? longWaitNanos : Math.min(longWaitNanos, getShortWaitNanos());
    if (context.isProtected()) {
      claimDeadlineNanos = session.getNowNanos() + waitNanos;
    } else if (plainKeyCount > 0) {
      if (plainKeyCount == claimedKeyCount) {
        waitNanos = Math.min(waitNanos, computeWaitNanos(TENTATIVE_WAIT_REQUEST_COUNT));
      }
      // After a tentative wait, the attempt may still abort and have to wait again.
      waitNanos = Math.min(waitNanos, longWaitNanos / 4);
    }
    return new IntentClaim(
        ownerId,
        context.getStartMicros(),
        context.isProtected(),
        readMode,
        isLongWait,
        convertToMicros(waitNanos),
        convertToMicros(queueDelayNanos),
        plainKeyCount,
        computeLeaseMicros());
  }

  /**
   * Returns a tentative claim that does not wait, for {@code keyCount} counters. Readers of a
   * claimed key bound their votes, whoever has the intent, so that an add need not wait for them.
   */
  public IntentClaim createAddClaim(int shardId, int keyCount) {
    addShard(shardId);
    return new IntentClaim(
        ownerId,
        context.getStartMicros(),
        /* isRenewed= */ false,
        ReadMode.NEVER,
        /* isLongWait= */ false,
        /* maxWaitMicros= */ 0,
        /* queueDelayMicros= */ 0,
        keyCount,
        computeLeaseMicros());
  }

  /** A leader sees the mean latency of all clients, which says nothing about a slow one. */
  private int computeLeaseMicros() {
    return convertToMicros(SHORT_WAIT_REQUEST_COUNT * session.getRouter().getMeanLatencyNanos());
  }

  private static int convertToMicros(long nanos) {
    return (int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  private void addShard(int shardId) {
    while (ownerId == IntentClaim.NO_OWNER) {
      ownerId = session.getLoop().getRandom().nextLong();
    }
    shardIds.set(shardId);
    claimCount++;
    if (context.isProtected() && renewalTimer == null) {
      scheduleRenewal();
    }
  }

  /** Releases all intents. Later claims get a new owner, which no late message can affect. */
  void releaseIntents() {
    sendUpdates(/* isRelease= */ true);
    shardIds.clear();
    ownerId = IntentClaim.NO_OWNER;
    cancelRenewal();
  }

  /** Releases all intents, and claims no more. */
  public void endClaims() {
    isEnded = true;
    releaseIntents();
  }

  /** Renews the intents of a protected attempt until its prepares, or {@code deadlineNanos}. */
  public void startReservationWait(long deadlineNanos) {
    reservationDeadlineNanos = deadlineNanos;
  }

  /** Releases the intents that no vote of the ascending {@code participants} will release. */
  public void releaseNonParticipants(int[] participants) {
    cancelRenewal();
    for (int shardId = shardIds.nextSetBit(0);
        shardId >= 0;
        shardId = shardIds.nextSetBit(shardId + 1)) {
      if (Arrays.binarySearch(participants, shardId) < 0) {
        session.getRouter().sendOneWay(shardId, new Request.UpdateIntents(ownerId, true));
        shardIds.clear(shardId);
      }
    }
  }

  /** Releases the intents of the available shards, to which no claim may be in flight. */
  void releaseAvailableShards() {
    for (int shardId = shardIds.nextSetBit(0);
        shardId >= 0;
        shardId = shardIds.nextSetBit(shardId + 1)) {
      if (!session.getRouter().isShardUnavailable(shardId)) {
        session.getRouter().sendOneWay(shardId, new Request.UpdateIntents(ownerId, true));
        shardIds.clear(shardId);
      }
    }
  }

  /** Records that a shard has voted, which has released its intents. */
  public void recordVote(int shardId) {
    shardIds.clear(shardId);
  }

  private void scheduleRenewal() {
    renewalDueNanos = session.getNowNanos() + IntentClaim.RENEWAL_INTERVAL_NANOS;
    renewalTimer = session.schedule(IntentClaim.RENEWAL_INTERVAL_NANOS, this::renewAfterProgress);
  }

  /**
   * Renews only if the attempt has made progress or waits for its turn, so that the leases of a
   * blocked body expire.
   */
  private void renewAfterProgress() {
    long endNanos = Math.min(expiryNanos, context.getDeadlineNanos());
    if (session.isClosed() || session.getNowNanos() >= endNanos) {
      endClaims();
      return;
    }
    int stepCount = claimCount + accesses.countSteps();
    boolean isQueued =
        lastReadCall != null
            && !lastReadCall.result.isDone()
            && session.getNowNanos() < claimDeadlineNanos;
    boolean hasProgress =
        stepCount != renewedStepCount
            || isQueued
            || session.getNowNanos() < reservationDeadlineNanos;
    if (hasProgress || isExtraRenewalDue) {
      renewedStepCount = stepCount;
      sendUpdates(/* isRelease= */ false);
    }
    isExtraRenewalDue =
        hasProgress
            && session.getNowNanos() - renewalDueNanos > IntentClaim.RENEWAL_INTERVAL_NANOS / 5;
    scheduleRenewal();
  }

  private void cancelRenewal() {
    if (renewalTimer != null) {
      renewalTimer.cancel();
      renewalTimer = null;
    }
  }

  private void sendUpdates(boolean isRelease) {
    for (int shardId = shardIds.nextSetBit(0);
        shardId >= 0;
        shardId = shardIds.nextSetBit(shardId + 1)) {
      session.getRouter().sendOneWay(shardId, new Request.UpdateIntents(ownerId, isRelease));
    }
  }
}
