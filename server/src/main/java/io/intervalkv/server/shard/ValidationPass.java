package io.intervalkv.server.shard;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One atomic evaluation of a prepare request. It ends in a rejection, in a reason to wait, or in
 * the interval of versions at which the shard can commit the request.
 */
final class ValidationPass {
  /**
   * A reason to wait.
   *
   * @param key the key that is accessed in {@code mode}, or the partition of {@code range}
   * @param range the range of a blocked scan; null for a blocked access to one key
   * @param holder the undecided attempt that blocks; null for an intent or an earlier waiter
   */
  record WaitReason(
      WaitQueue queue,
      Key key,
      AccessMode mode,
      @Nullable ScanRange range,
      @Nullable Attempt holder) {}

  /** Leaves 1,000 versions for the writers that follow, each of which adds 1. */
  private static final long MAX_MARGIN_MICROS = Limits.MAX_VERSION_LEAD_MICROS - 1000;

  private final LeaderContext context;
  private final PrepareValidation validation;
  private final Request.Prepare request;

  /** After the timeout, a read goes below the undecided writers, and anything else is rejected. */
  private final boolean isTimedOut;

  private long lower;
  private long upper = Vote.UNBOUNDED;
  private @Nullable Key upperKey;

  /** Whether the request only reads a key that another transaction is about to write. */
  private boolean readsClaimedKey;

  private @Nullable Aborted rejection;
  private @Nullable WaitReason waitReason;

  ValidationPass(LeaderContext context, PrepareValidation validation, boolean isTimedOut) {
    this.context = context;
    this.validation = validation;
    this.request = validation.request;
    this.isTimedOut = isTimedOut;
  }

  void checkAccesses() {
    // A restore may have locked the shard while the request waited.
    if (!context.restoreLock.isVoteAllowed(validation.restoreRunId)) {
      recordRejection(AbortReason.RESTORE_IN_PROGRESS, null);
      return;
    }
    requireAbove(context.restoreLock.getMinVersion());
    requireAbove(Math.max(request.sessionVersion(), context.voteFloorVersion));
    for (int index = 0; index < validation.states.length; index++) {
      KeyAccess access = request.accesses().get(index);
      KeyState state = validation.states[index];
      AccessMode mode = AccessMode.getMode(access);
      if (access.isRead()) {
        checkRead(state, access.observedVersion(), mode);
      }
      if (mode != AccessMode.READ) {
        checkModification(state, access, mode);
      }
    }
    for (ScanCheck check : validation.scanChecks) {
      checkScan(check);
    }
    if (lower > upper) {
      recordRejection(AbortReason.STALE_READ, upperKey);
    }
  }

  @Nullable Aborted getRejection() {
    return rejection;
  }

  @Nullable WaitReason getWaitReason() {
    return waitReason;
  }

  Vote createVote() {
    long nowMicros = context.loop.getClusterMicros();
    if (!readsClaimedKey) {
      return new Vote(lower, upper, nowMicros);
    }
    // With an upper bound, the owner of the intent need not wait for this vote's decision. The
    // margin admits the lower bounds of participants that vote later.
    long marginMicros =
        Math.min(
            MAX_MARGIN_MICROS, TimeUnit.NANOSECONDS.toMicros(context.roundTrip.getNanos()) / 2);
    long boundVersion = Math.max(context.computeFreshVersion(lower), nowMicros + marginMicros);
    return new Vote(lower, Math.min(upper, boundVersion), nowMicros);
  }

  private void checkRead(KeyState state, long observedVersion, AccessMode mode) {
    requireAbove(observedVersion);
    long successorVersion = state.findSuccessorVersion(observedVersion, context.voteFloorVersion);
    if (successorVersion != KeyState.CURRENT) {
      // Undecided writes and adds are above the latest row, so they cannot lower this bound.
      requireBelow(successorVersion, state.key);
    } else if (mode == AccessMode.READ) {
      boolean isClaimed = isClaimedByOther(state);
      readsClaimedKey |= isClaimed;
      Attempt holder = state.findConflictingHolder(mode);
      // Waiting is usually better than a bound: the writer may abort, or commit far above its
      // lower. But on a key with a next owner, other reads have raised that lower already.
      boolean isBoundPreferred =
          isClaimed && state.writer != null && state.writer.getLower() > lower;
      if (!isTimedOut && !isBoundPreferred) {
        waitIfContended(state, mode, holder);
      } else if (holder != null) {
        requireBelow(
            state.escrow != null ? state.escrow.getMinLower() : holder.getLower(), state.key);
      }
    }
  }

  private boolean isClaimedByOther(KeyState state) {
    IntentOwner owner = state.getIntentOwner();
    return owner != null
        && owner.ownerId != request.intentOwnerId()
        && !owner.isExpired(context.eventLoop.getMonotonicNanos());
  }

  private void checkModification(KeyState state, KeyAccess access, AccessMode mode) {
    requireAbove(
        Math.max(state.getWriteVersion(), state.getMaxReaderVersion(request.intentOwnerId())));
    requireAbove(Math.max(context.ranges.getReadVersion(state.key), context.shardReadVersion));
    Attempt holder = state.findConflictingHolder(mode);
    waitIfContended(state, mode, holder);
    IntentOwner owner = state.getIntentOwner();
    if (owner != null && owner.precedes(request, context.eventLoop.getMonotonicNanos())) {
      if (access.isRead()) {
        // The owner is about to overwrite what this transaction has read.
        recordRejection(AbortReason.WRITE_CONFLICT, state.key);
      } else {
        waitForKey(state, mode, null);
      }
    }
    // An undecided put or delete may still create or remove the counter.
    if (access.add() != null && holder == null) {
      checkAdd(state, access.add());
    }
    RangeTable.Partition partition = context.ranges.findPartition(state.key);
    if (partition != null) {
      checkRangesOfKey(partition, state.key, mode);
    }
  }

  private void checkAdd(KeyState state, CounterAdd add) {
    switch (state.checkAdd(add)) {
      case ALWAYS -> {}
      case SOMETIMES ->
          waitForKey(state, AccessMode.ADD, state.findConflictingHolder(AccessMode.WRITE));
      case NEVER -> recordRejection(AbortReason.COUNTER_CHECK_FAILED, state.key);
    }
  }

  /** Waits for the undecided scans of {@code key}, like for the readers of a single key. */
  private void checkRangesOfKey(RangeTable.Partition partition, Key key, AccessMode mode) {
    List<Attempt> holders = partition.holds.findOwners(key);
    if (!holders.isEmpty()) {
      recordWait(new WaitReason(partition.queue, key, mode, null, holders.getFirst()));
      return;
    }
    long nowNanos = context.eventLoop.getMonotonicNanos();
    boolean isClaimed =
        partition.intents.findOwners(key).stream()
            .anyMatch(owner -> owner.precedes(request, nowNanos));
    if (isClaimed
        || hasEarlierWaiter(
            partition.queue, waiter -> waiter.range() != null && waiter.range().contains(key))) {
      recordWait(new WaitReason(partition.queue, key, mode, null, null));
    }
  }

  /** Treats the range like one key that every write in it overwrites. */
  private void checkScan(ScanCheck check) {
    ScanRange range = check.scan.range();
    requireAbove(check.scan.validFrom());
    if (check.getUpper() != Vote.UNBOUNDED) {
      requireBelow(check.getUpper() + 1, range.partition());
    }
    List<Attempt> writers = context.ranges.findWriters(range);
    if (isTimedOut) {
      writers.forEach(writer -> requireBelow(writer.getLower(), range.partition()));
    } else if (!writers.isEmpty()
        || hasEarlierWaiter(
            check.getQueue(), waiter -> waiter.range() == null && range.contains(waiter.key()))) {
      recordWait(
          new WaitReason(
              check.getQueue(),
              range.partition(),
              AccessMode.READ,
              range,
              writers.isEmpty() ? null : writers.getFirst()));
    }
  }

  private void waitIfContended(KeyState state, AccessMode mode, @Nullable Attempt holder) {
    if (holder != null
        || (state.queue != null
            && hasEarlierWaiter(state.queue, waiter -> waiter.mode().conflictsWith(mode)))) {
      waitForKey(state, mode, holder);
    }
  }

  /** Keeps queues first-in first-out, so that a stream of sharing accesses starves no other. */
  private boolean hasEarlierWaiter(WaitQueue queue, Predicate<WaitReason> isConflicting) {
    return !isTimedOut
        && queue.hasEarlierWaiter(validation, waiter -> isConflicting.test(waiter.getWaitReason()));
  }

  private void waitForKey(KeyState state, AccessMode mode, @Nullable Attempt holder) {
    if (state.queue == null) {
      state.queue = new WaitQueue(context.eventLoop);
    }
    recordWait(new WaitReason(state.queue, state.key, mode, null, holder));
  }

  private void recordWait(WaitReason newReason) {
    if (isTimedOut) {
      recordRejection(AbortReason.WRITE_CONFLICT, newReason.key());
    } else if (waitReason == null) {
      waitReason = newReason;
    }
  }

  private void requireAbove(long version) {
    lower = Math.max(lower, Math.min(version, Long.MAX_VALUE - 1) + 1);
  }

  private void requireBelow(long version, Key key) {
    if (version - 1 < upper) {
      upper = version - 1;
      upperKey = key;
    }
  }

  private void recordRejection(AbortReason reason, @Nullable Key key) {
    if (rejection == null) {
      rejection = new Aborted(reason, key);
    }
  }
}
