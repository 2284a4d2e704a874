package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.concurrency.WaitQueue.WaitReason;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.storage.state.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the validation rules of docs/protocol.md to prepare requests. It takes no hold. */
public final class Validator {
  /** Leaves 1,000 versions for the writers that follow, each of which adds 1. */
  private static final long MAX_MARGIN_MICROS = Limits.MAX_VERSION_LEAD_MICROS - 1000;

  /** From this attempt on, a client claims all its keys if it has lost them in conflicts. */
  private static final int FIRST_PROTECTED_ATTEMPT_NUMBER = 3;

  /** Selects among the attempts that share the intent of a key. */
  public interface LeaseFinder {
    /** Returns the lease that binds the attempt with {@code ownerId}, or null without an intent. */
    @Nullable IntentLease findLease(KeyState state, long ownerId);
  }

  private final EventLoop eventLoop;
  private final ShardContext loopContext;
  private final Predicate<int[]> waitCheck;
  private final ShardState store;
  private final ShardStateMachine stateMachine;
  private final VersionBounds bounds;
  private final KeyTable keys;
  private final RangeTable ranges;
  private final EffectiveRoundTrip roundTrip;
  private final LeaseFinder leaseFinder;

  public Validator(
      ShardContext loopContext,
      Predicate<int[]> waitCheck,
      ShardState store,
      ShardStateMachine stateMachine,
      VersionBounds bounds,
      KeyTable keys,
      RangeTable ranges,
      EffectiveRoundTrip roundTrip,
      LeaseFinder leaseFinder) {
    this.loopContext = loopContext;
    this.waitCheck = waitCheck;
    this.store = store;
    this.stateMachine = stateMachine;
    this.bounds = bounds;
    this.keys = keys;
    this.ranges = ranges;
    this.roundTrip = roundTrip;
    this.leaseFinder = leaseFinder;
    this.eventLoop = loopContext.getEventLoop();
  }

  /** Returns whether the loop has memory for work that waits for {@code participants}. */
  public boolean canWaitFor(int[] participants) {
    return waitCheck.test(participants);
  }

  /** Pins the keys of {@code validation}, and starts to track the writes in its ranges. */
  public void openValidation(Validation validation) {
    Request.Prepare request = validation.getRequest();
    for (int index = 0; index < validation.states.length; index++) {
      validation.states[index] = keys.pinState(request.accesses().get(index).key());
    }
    if (request.scans().isEmpty()) {
      return;
    }
    Map<Key, RangeTable.NewWrites> newWritesByPartition = new HashMap<>();
    for (ScanAccess scan : request.scans()) {
      RangeTable.NewWrites newWrites =
          newWritesByPartition.computeIfAbsent(
              scan.range().partition(), _ -> new RangeTable.NewWrites());
      ScanCheck check = new ScanCheck(ranges, scan, newWrites);
      validation.scanChecks.add(check);
      if (ranges.getWriteVersion(scan.range()) > scan.validThrough()) {
        loopContext.countEvent("scan_checks_from_store");
        Runnable callback = validation.addPendingLoad();
        ranges.runAfterWritten(scan.range(), () -> loadEarlierWrites(check, callback));
      }
    }
  }

  private void loadEarlierWrites(ScanCheck check, Runnable callback) {
    ScanAccess scan = check.scan;
    store.findNextVersion(
        scan.range(),
        scan.validThrough(),
        nextVersion -> {
          if (scan.validThrough() < stateMachine.getBounds().gcVersion()) {
            // The tombstone of a delete after the scan may have been collected.
            check.limitUpper(scan.validThrough());
          } else if (nextVersion != 0) {
            check.limitUpper(nextVersion - 1);
          }
          callback.run();
        });
  }

  /** Loads the rows of the open {@code validation} that are not in memory. */
  public void loadRows(Validation validation) {
    if (KeyTable.areLoaded(validation.states)) {
      loadSuccessors(validation);
      return;
    }
    Runnable callback = validation.addPendingLoad();
    keys.loadStates(
        validation.states,
        () -> {
          loadSuccessors(validation);
          callback.run();
        });
  }

  /** Only a key that is not modified can be ordered below the version that overwrote it. */
  private void loadSuccessors(Validation validation) {
    for (int index = 0; index < validation.states.length; index++) {
      KeyAccess access = validation.getRequest().accesses().get(index);
      KeyState state = validation.states[index];
      if (AccessMode.getMode(access) == AccessMode.READ
          && keys.getCache()
              .isSuccessorUnknown(state, access.observedVersion(), bounds.getVoteFloorVersion())) {
        if (validation.successorLookups == null) {
          validation.successorLookups = new HashMap<>();
        }
        SuccessorLookup lookup =
            new SuccessorLookup(store, bounds, access, validation.addPendingLoad());
        validation.successorLookups.put(state, lookup);
        lookup.readOlderRows();
      }
    }
  }

  private long findSuccessorVersion(Validation validation, KeyState state, long observedVersion) {
    SuccessorLookup lookup =
        validation.successorLookups == null ? null : validation.successorLookups.get(state);
    return lookup != null
        ? lookup.getSuccessorVersion()
        : keys.getCache()
            .findSuccessorVersion(state, observedVersion, bounds.getVoteFloorVersion());
  }

  /** Releases what {@link #openValidation} has acquired. No load may be pending. */
  public void closeValidation(Validation validation) {
    for (KeyState state : validation.states) {
      keys.unpinState(state);
    }
    for (int index = 0; index < validation.scanChecks.size(); index++) {
      validation.scanChecks.get(index).close();
    }
  }

  /**
   * Makes {@code reason} what {@code validation} waits for. It keeps its position in the same
   * queue.
   */
  public void joinQueue(Validation validation, WaitReason reason) {
    WaitReason previousReason = validation.findWaitReason();
    if (previousReason == null || !previousReason.queue().equals(reason.queue())) {
      // Joined first: leaving may drop a partition whose queue is empty.
      reason.queue().addWaiter(validation);
      leaveQueue(validation);
    }
    validation.setWaitReason(reason);
  }

  /** Has no effect if {@code validation} is not queued. */
  public void leaveQueue(Validation validation) {
    WaitReason reason = validation.findWaitReason();
    if (reason != null) {
      reason.queue().removeWaiter(validation);
      ranges.handleChange(reason.key());
      validation.setWaitReason(null);
    }
  }

  /**
   * Evaluates the loaded {@code validation}.
   *
   * @param minVersion the vote must start above this version
   */
  public Pass runPass(Validation validation, long minVersion, boolean isTimedOut) {
    Pass pass = new Pass(validation, isTimedOut);
    pass.requireAbove(minVersion);
    pass.checkAccesses(validation);

    return pass;
  }

  /**
   * One atomic evaluation of a prepare request. It ends in a rejection, in a reason to wait, or in
   * the interval of versions at which the shard can commit the request.
   */
  public final class Pass {
    private final WaitQueue.Waiter candidate;
    private final long intentOwnerId;
    private final long startMicros;

    /** Whether this is a first attempt with claims, whose retry will queue for its written keys. */
    private final boolean hasCheapRetry;

    /**
     * Whether the vote may have an upper bound for the benefit of a later writer. That bound aborts
     * an attempt with a late participant, and its own intents create such writers in each retry.
     */
    private final boolean mayYieldToWriter;

    /**
     * After the timeout, a read goes below the undecided writers, and anything else is rejected.
     */
    private final boolean isTimedOut;

    private long lower;
    private long upper = Vote.UNBOUNDED;
    private @Nullable Key upperKey;

    /** Whether the request only reads a key that another transaction is about to write. */
    private boolean readsClaimedKey;

    private @Nullable Aborted rejection;
    private @Nullable WaitReason waitReason;

    private Pass(Validation validation, boolean isTimedOut) {
      this.candidate = validation;
      this.intentOwnerId = validation.getRequest().intentOwnerId();
      this.startMicros = validation.getRequest().startMicros();
      this.hasCheapRetry =
          validation.getRequest().attemptNumber() == 1 && intentOwnerId != IntentClaim.NO_OWNER;
      this.mayYieldToWriter =
          validation.getRequest().attemptNumber() < FIRST_PROTECTED_ATTEMPT_NUMBER;
      this.isTimedOut = isTimedOut;
    }

    private void checkAccesses(Validation validation) {
      Request.Prepare request = validation.getRequest();
      requireAbove(Math.max(request.sessionVersion(), bounds.getVoteFloorVersion()));
      for (int index = 0; index < validation.states.length; index++) {
        KeyAccess access = request.accesses().get(index);
        KeyState state = validation.states[index];
        AccessMode mode = AccessMode.getMode(access);
        if (access.isRead()) {
          checkRead(validation, state, access.observedVersion(), mode);
        }
        if (mode != AccessMode.READ) {
          checkModification(state, access, mode);
        }
      }
      for (int index = 0; index < validation.scanChecks.size(); index++) {
        checkScan(validation.scanChecks.get(index));
      }
      if (lower > upper) {
        recordRejection(AbortReason.STALE_READ, upperKey);
      }
    }

    public @Nullable Aborted getRejection() {
      return rejection;
    }

    public @Nullable WaitReason getWaitReason() {
      return waitReason;
    }

    public Vote createVote() {
      long nowMicros = loopContext.getClusterMicros();
      if (!readsClaimedKey || !mayYieldToWriter) {
        return new Vote(lower, upper, nowMicros);
      }
      // With an upper bound, the owner of the intent need not wait for this vote's decision. The
      // margin admits the lower bounds of participants that vote later.
      long marginMicros =
          Math.min(MAX_MARGIN_MICROS, TimeUnit.NANOSECONDS.toMicros(roundTrip.getNanos()) / 2);
      long boundVersion = Math.max(bounds.computeFreshVersion(lower), nowMicros + marginMicros);
      return new Vote(lower, Math.min(upper, boundVersion), nowMicros);
    }

    private void checkRead(
        Validation validation, KeyState state, long observedVersion, AccessMode mode) {
      requireAbove(observedVersion);
      long successorVersion = findSuccessorVersion(validation, state, observedVersion);
      if (successorVersion != RowCache.CURRENT) {
        // Undecided writes and adds are above the latest row, so they cannot lower this bound.
        requireBelow(successorVersion, state.getKey());
      } else if (mode == AccessMode.READ) {
        boolean isClaimed = isClaimedByOther(state);
        readsClaimedKey |= isClaimed;
        KeyHolder holder = state.findConflictingHolder(mode);
        // Waiting is usually better than a bound: the writer may abort, or commit far above its
        // lower. But on a key with a next owner, other reads have raised that lower already.
        boolean isBoundPreferred =
            isClaimed && state.getWriter() != null && state.getWriter().getLower() > lower;
        if (!isTimedOut && !isBoundPreferred) {
          waitIfContended(state, mode, holder);
        } else if (holder != null) {
          requireBelow(
              state.getEscrow() != null ? state.getEscrow().getMinLower() : holder.getLower(),
              state.getKey());
        }
      }
    }

    /** Returns whether another attempt has the intent, or waits for it. */
    private boolean isClaimedByOther(KeyState state) {
      IntentLease lease = state.getIntentLease();
      return state.hasIntentWaiters()
          || (lease != null
              && lease.getOwnerId() != intentOwnerId
              && !lease.isExpired(eventLoop.getMonotonicNanos()));
    }

    private void checkModification(KeyState state, KeyAccess access, AccessMode mode) {
      requireAbove(Math.max(state.getWriteVersion(), state.getMaxReaderVersion(intentOwnerId)));
      requireAbove(Math.max(ranges.getReadVersion(state.getKey()), bounds.getShardReadVersion()));
      KeyHolder holder = state.findConflictingHolder(mode);
      if (access.isRead() && state.getWriter() != null && hasCheapRetry) {
        // The writer will almost certainly commit, and the retry overlaps its decision.
        recordRejection(AbortReason.WRITE_CONFLICT, state.getKey());
      }
      waitIfContended(state, mode, holder);
      IntentLease lease = leaseFinder.findLease(state, intentOwnerId);
      if (lease != null && lease.precedes(intentOwnerId, startMicros, eventLoop)) {
        if (access.isRead()) {
          // The owner is about to overwrite what this transaction has read.
          recordRejection(AbortReason.WRITE_CONFLICT, state.getKey());
        } else {
          waitForKey(state, mode, null);
        }
      }
      // An undecided put or delete may still create or remove the counter.
      if (access.add() != null && holder == null) {
        checkAdd(state, access.add());
      }
      RangeTable.Partition partition = ranges.findPartition(state.getKey());
      if (partition != null) {
        checkRangesOfKey(partition, state.getKey(), mode);
      }
    }

    private void checkAdd(KeyState state, CounterAdd add) {
      // Even a committed add stays in memory until the oldest undecided one is decided.
      CounterEscrow escrow = state.getEscrow();
      if (escrow != null && !canWaitFor(escrow.getAdders().iterator().next().getParticipants())) {
        recordRejection(AbortReason.SHARD_UNAVAILABLE, state.getKey());
        return;
      }
      switch (state.checkAdd(add)) {
        case ALWAYS -> {}
        // Queued like a write, so that later adds wait, and the undecided ones drain.
        case SOMETIMES ->
            waitForKey(state, AccessMode.WRITE, state.findConflictingHolder(AccessMode.WRITE));
        case NEVER -> recordRejection(AbortReason.COUNTER_CHECK_FAILED, state.getKey());
      }
    }

    /** Waits for the undecided scans of {@code key}, like for the readers of a single key. */
    private void checkRangesOfKey(RangeTable.Partition partition, Key key, AccessMode mode) {
      List<ShardAttempt> holders = partition.holds.findOwners(key);
      if (!holders.isEmpty()) {
        recordWait(new WaitReason(partition.queue, key, mode, null, holders.getFirst()));
        return;
      }

      boolean isClaimed =
          partition.intents.findOwners(key).stream()
              .anyMatch(lease -> lease.precedes(intentOwnerId, startMicros, eventLoop));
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
      List<ShardAttempt> writers = ranges.findWriters(range);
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

    private void waitIfContended(KeyState state, AccessMode mode, @Nullable KeyHolder holder) {
      WaitQueue queue = state.getQueue();
      if (holder != null
          || (queue != null
              && hasEarlierWaiter(queue, waiter -> waiter.mode().conflictsWith(mode)))) {
        waitForKey(state, mode, holder);
      }
    }

    /** Keeps queues first-in first-out, so that a stream of sharing accesses starves no other. */
    private boolean hasEarlierWaiter(WaitQueue queue, Predicate<WaitReason> isConflicting) {
      return !isTimedOut && queue.hasEarlierWaiter(candidate, isConflicting);
    }

    private void waitForKey(KeyState state, AccessMode mode, @Nullable KeyHolder holder) {
      recordWait(
          new WaitReason(state.getOrCreateQueue(eventLoop), state.getKey(), mode, null, holder));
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
}
