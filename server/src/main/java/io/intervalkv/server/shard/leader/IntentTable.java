package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.loop.IntentBudget;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.concurrency.BucketMap;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyState;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.RangeTable;
import io.intervalkv.server.shard.leader.IntentQueue.Acquisition;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.PrepareUpload;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Write intents: advisory, expiring claims that make transactions take turns on a key instead of
 * reading the same version and aborting. They are not logged, and losing one is always safe.
 *
 * <p>An intent passes to the first waiter when its owner votes, releases it, or lets its lease
 * expire. It passes after a shorter delay if an older waiter has other intents, which ends any
 * deadlock. While the loop's {@link IntentBudget} is exhausted, claims of free keys are ignored.
 */
final class IntentTable {
  private static final long MIN_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final int LEASE_ROUND_TRIP_COUNT = 15;

  /**
   * A lease outlasts the network problem during which it began, and blocks the key until it ends.
   */
  private static final long MAX_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A handover takes a commit, its decision, a reply, and the slowest read of other keys. */
  private static final int HANDOVER_ROUND_TRIP_COUNT = 4;

  /** A client sends its last renewal at most one interval after its last progress. */
  private static final long RENEWED_LEASE_NANOS =
      MAX_LEASE_NANOS - IntentClaim.RENEWAL_INTERVAL_NANOS;

  private static final int ALL_ACQUIRED = -1;
  private static final int MAX_TURN_COUNT = 256;

  /** Bounds a queue together with its repeated requests. */
  private static final int MAX_QUEUE_LENGTH = 2048;

  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The state of a key, its table entry and its owner's reference, without the key's bytes. */
  private static final int INTENT_OVERHEAD_BYTES = 256;

  private static final class OwnerMap extends BucketMap<Long, IntentOwner> {
    @Override
    protected Long getKey(IntentOwner owner) {
      return owner.getOwnerId();
    }

    @Override
    protected boolean hasKey(IntentOwner owner, Long ownerId) {
      return owner.getOwnerId() == ownerId;
    }

    @Override
    protected int getHash(IntentOwner owner) {
      return Long.hashCode(owner.getOwnerId());
    }

    @Nullable IntentOwner findOwner(long ownerId) {
      return getValue(Long.hashCode(ownerId), ownerId);
    }
  }

  private final LoopContext loopContext;
  private final IntentBudget budget;
  private final ScopedEventLoop term;
  private final KeyTable keys;
  private final RangeTable ranges;
  private final EffectiveRoundTrip roundTrip;
  private final ContentionTracker contention;
  private final ReadService reads;
  private final OwnerMap owners = new OwnerMap();

  /** Has no empty queue. Each waiter pins the state of its key. */
  private final Map<Key, IntentQueue> queues = new HashMap<>();

  private final SharedIntents sharedIntents;
  private boolean isSweepScheduled;

  IntentTable(
      ShardContext loopContext,
      ScopedEventLoop term,
      KeyTable keys,
      RangeTable ranges,
      EffectiveRoundTrip roundTrip,
      ContentionTracker contention,
      ReadService reads,
      SharedIntents sharedIntents) {
    this.loopContext = loopContext;
    this.budget = loopContext.getIntentBudget();
    this.term = term;
    this.keys = keys;
    this.ranges = ranges;
    this.roundTrip = roundTrip;
    this.contention = contention;
    this.reads = reads;
    this.sharedIntents = sharedIntents;
  }

  /** Acquires the claimed intents of {@code request}, then serves it. */
  void startRead(Request.Read request, IntentClaim claim, Responder responder) {
    IntentOwner owner = getOrCreateOwner(claim, responder);
    owner.setTag(request.tag());
    int firstStateIndex = owner.getStateCount();
    int keyIndex = acquireFreeIntents(owner, request, claim, 0);
    if (keyIndex == ALL_ACQUIRED) {
      serveRead(request, owner, claim.readMode() != IntentClaim.ReadMode.NEVER, responder, null);
      return;
    }
    Acquisition acquisition = new Acquisition(request, responder, owner, claim, firstStateIndex);
    acquisition.tentativeDeadlineNanos = term.getMonotonicNanos() + acquisition.maxWaitNanos;
    if (request.atVersion() == Request.Read.LATEST && acquisition.shouldRead()) {
      acquisition.barrier = reads.logBarrier(request);
    }
    joinQueue(acquisition, keyIndex);
  }

  void claimRange(ScanRange range, IntentClaim claim, Responder responder) {
    IntentOwner owner = getOrCreateOwner(claim, responder);
    owner.markDefinite();
    if (owner.ranges.size() < Limits.MAX_TRANSACTION_KEY_COUNT && !budget.isExhausted()) {
      countIntent(owner, range.encodeToBytes().length);
      owner.ranges = owner.ranges.appendElement(range);
      ranges.addIntent(owner, range);
    }
    owner.extendLease(term.getMonotonicNanos());
  }

  void updateIntents(long ownerId, boolean isRelease) {
    IntentOwner owner = owners.findOwner(ownerId);
    if (owner == null) {
      return;
    }
    if (isRelease) {
      releaseOwner(owner);
    } else {
      owner.extendLease(term.getMonotonicNanos());
    }
  }

  /** Keeps the intents of the attempt that has sent {@code reserve} while its upload progresses. */
  void watchUpload(Request.Reserve reserve, PrepareUpload upload) {
    for (IntentOwner owner :
        owners.listValues(
            candidate ->
                candidate.getStartMicros() == reserve.startMicros()
                    && candidate.connectionId == upload.getConnectionId())) {
      owner.setDurationNanos(MAX_LEASE_NANOS);
      owner.setUpload(upload);
    }
  }

  /** Keeps the intents of a validating attempt until its vote or rejection releases them. */
  void suspendExpiry(long ownerId) {
    IntentOwner owner = owners.findOwner(ownerId);
    if (owner != null) {
      owner.startRead();
    }
  }

  /** Returns the owner that probably has {@code ownerId}, without a cache miss. */
  @Nullable IntentOwner findProbableOwner(long ownerId) {
    return owners.findProbableValue(Long.hashCode(ownerId));
  }

  void handleConnectionClosed(long connectionId) {
    releaseOwners(owner -> owner.connectionId == connectionId);
  }

  List<IntentOwner> listLiveOwners() {
    long nowNanos = term.getMonotonicNanos();
    return owners.listValues(owner -> !owner.isExpired(nowNanos));
  }

  Map<Key, IntentQueue> getQueues() {
    return Collections.unmodifiableMap(queues);
  }

  /** Queues a claim of one key that the previous leader had admitted, and returns its queue. */
  IntentQueue restoreWaiter(Request.Read request, IntentClaim claim, Responder responder) {
    IntentOwner owner = getOrCreateOwner(claim, responder);
    KeyState state = keys.pinState(request.keys().getFirst());
    IntentQueue queue = getOrCreateQueue(state.getKey());
    addWaiter(
        new Acquisition(request, responder, owner, claim, owner.getStateCount()), state, queue);
    return queue;
  }

  private IntentOwner getOrCreateOwner(IntentClaim claim, Responder responder) {
    long ownerId = claim.ownerId();
    IntentOwner owner = owners.findOwner(ownerId);
    if (owner == null) {
      owner = new IntentOwner(ownerId, claim.startMicros());
      owners.addValue(owner);
    }
    owner.connectionId = responder.getConnectionId();
    owner.isRenewed |= claim.isRenewed();
    long requestedNanos = TimeUnit.MICROSECONDS.toNanos(claim.minLeaseMicros());
    owner.setDurationNanos(
        owner.isRenewed
            ? RENEWED_LEASE_NANOS
            : Math.clamp(requestedNanos, getBaseLeaseNanos(), MAX_LEASE_NANOS));
    scheduleSweep();
    return owner;
  }

  private long getBaseLeaseNanos() {
    return Math.clamp(
        LEASE_ROUND_TRIP_COUNT * roundTrip.getNanos(),
        Math.min(MIN_LEASE_NANOS + computeWithheldNanos(), MAX_LEASE_NANOS),
        MAX_LEASE_NANOS);
  }

  /**
   * A client withholds a value until the cluster time has passed its write. On a node that is not
   * synchronized, that can take longer than a lease. The factor covers the client's slower clock.
   */
  private long computeWithheldNanos() {
    TimeReading reading = loopContext.readClusterTime();
    return reading.isSynchronized()
        ? 0
        : TimeUnit.MICROSECONDS.toNanos(
            2 * Math.max(0, reading.versionMicros() - loopContext.getPastClusterMicros()));
  }

  private void continueAcquisition(Acquisition acquisition) {
    int keyIndex =
        acquireFreeIntents(
            acquisition.owner, acquisition.request, acquisition.claim, acquisition.keyIndex);
    if (keyIndex == ALL_ACQUIRED) {
      serveRead(
          acquisition.request,
          acquisition.owner,
          acquisition.shouldRead(),
          acquisition.responder,
          acquisition.barrier);
    } else {
      joinQueue(acquisition, keyIndex);
    }
  }

  /**
   * Acquires the claimed intents from {@code startIndex} on. A released owner needs none.
   *
   * @return the index of the first key for which the request must queue, or {@link #ALL_ACQUIRED}
   */
  private int acquireFreeIntents(
      IntentOwner owner, Request.Read request, IntentClaim claim, int startIndex) {
    for (int index = startIndex; index < request.claimedKeyCount() && !owner.isReleased; index++) {
      Key key = request.keys().get(index);
      IntentClaim.Type type = claim.getType(index, request.claimedKeyCount());
      KeyState state = keys.pinState(key);
      IntentLease holder = state.getIntentLease();
      IntentQueue queue = findQueue(state);
      if (owner.equals(holder) || (queue == null && isIntentFree(state, owner))) {
        if (owner.equals(holder) || !budget.isExhausted()) {
          grantIntent(owner, state, type);
        } else {
          loopContext.countEvent("intents_over_budget");
          keys.unpinState(state);
        }
        continue;
      }
      keys.unpinState(state);
      if (type == IntentClaim.Type.SHARED
          && sharedIntents.isShared(key)
          && (queue == null || !queue.hasStarvingWaiter(owner, term.getMonotonicNanos()))) {
        loopContext.countEvent("shared_intents");
        if (!budget.isExhausted()) {
          countIntent(owner, 0);
          owner.markDefinite();
          owner.extendLease(term.getMonotonicNanos());
          sharedIntents.addReader(key, owner);
        }
      } else if (type != IntentClaim.Type.TENTATIVE
          || queue == null
          || queue.admitsTentativeWaiter()) {
        return index;
      }
    }
    return ALL_ACQUIRED;
  }

  private boolean isIntentFree(KeyState state, IntentOwner claimant) {
    IntentLease lease = sharedIntents.findEffectiveLease(state, claimant.getOwnerId());
    return lease == null || lease.isExpired(term.getMonotonicNanos());
  }

  private @Nullable IntentQueue findQueue(KeyState state) {
    return state.hasIntentWaiters() ? queues.get(state.getKey()) : null;
  }

  private void serveRead(
      Request.Read request,
      IntentOwner owner,
      boolean shouldRead,
      Responder responder,
      @Nullable ReadBarrier barrier) {
    if (!shouldRead) {
      responder.sendReply(new Reply.ReadReply(List.of()));
    } else if (barrier == null) {
      reads.readKeys(request, owner, responder);
    } else {
      reads.readKeysAfterWait(request, owner, responder, barrier);
    }
  }

  /** Takes over one pin of {@code state}. */
  private void grantIntent(IntentOwner owner, KeyState state, IntentClaim.Type type) {
    if (type != IntentClaim.Type.TENTATIVE) {
      owner.markDefinite();
    }
    sharedIntents.setShared(state.getKey(), type == IntentClaim.Type.SHARED);
    if (owner.equals(state.getIntentLease())) {
      keys.unpinState(state);
      return;
    }
    if (state.getIntentLease() != null) {
      loopContext.countEvent("intent_takeovers");
    }
    state.setIntentLease(owner);
    owner.addState(state);
    countIntent(owner, state.getKey().getEncodedLength());
    owner.extendLease(term.getMonotonicNanos());
  }

  private void countIntent(IntentOwner owner, int keyBytes) {
    owner.countedBytes += INTENT_OVERHEAD_BYTES + keyBytes;
    budget.addBytes(INTENT_OVERHEAD_BYTES + keyBytes);
  }

  /** Returns the memory of all intents to the loop, at the end of the term. */
  void releaseBudget() {
    owners.listValues(_ -> true).forEach(this::releaseBytes);
  }

  private void releaseBytes(IntentOwner owner) {
    budget.releaseBytes(owner.countedBytes);
    owner.countedBytes = 0;
  }

  private void joinQueue(Acquisition acquisition, int keyIndex) {
    acquisition.keyIndex = keyIndex;
    KeyState state = keys.pinState(acquisition.request.keys().get(keyIndex));
    contention.recordConflict(state.getKey());
    IntentQueue queue = getOrCreateQueue(state.getKey());
    queue.assignOrder(acquisition, term.getMonotonicNanos());
    int position = queue.findPosition(acquisition);
    int turnCount = queue.countTurns(position);
    // A refusal would expose all reads of a renewed claim's attempt to writers.
    long waitNanos =
        queue.estimateWaitNanos(
            turnCount, acquisition.claim.isLongWait() || acquisition.claim.isRenewed());
    // A client repeats all its reads after a grant elsewhere, which adds no turn to this queue.
    boolean isTooSlow =
        ((waitNanos > acquisition.maxWaitNanos && !acquisition.isTentative())
                || turnCount >= MAX_TURN_COUNT)
            && !queue.hasWaiter(acquisition.owner, position);
    if (isTooSlow || queue.waiters.size() >= MAX_QUEUE_LENGTH) {
      refuseAcquisition(acquisition, state, waitNanos);
      return;
    }
    loopContext.countEvent("intent_waits");
    addWaiter(acquisition, state, queue);
  }

  /** A new queue enters {@link #queues} with its first waiter. */
  private IntentQueue getOrCreateQueue(Key key) {
    IntentQueue queue = queues.get(key);
    return queue != null
        ? queue
        : new IntentQueue(
            term.getMonotonicNanos(),
            HANDOVER_ROUND_TRIP_COUNT * roundTrip.getNanos(),
            sharedIntents.isShared(key));
  }

  /** Takes over one pin of {@code state}. */
  private void addWaiter(Acquisition acquisition, KeyState state, IntentQueue queue) {
    int position = queue.findPosition(acquisition);
    queues.put(state.getKey(), queue);
    state.setHasIntentWaiters(true);
    acquisition.queuedAtNanos = term.getMonotonicNanos();
    IntentLease holder = state.getIntentLease();
    acquisition.blocker =
        new Blocker(state.getKey(), null, holder == null ? TransactionTag.NONE : holder.getTag());
    acquisition.owner.queuedRequestCount++;
    acquisition.responder.startIntentWait();
    queue.waiters.add(position, acquisition);
    while (queue.countTurns(queue.waiters.size()) > MAX_TURN_COUNT) {
      Acquisition last = queue.waiters.removeLast();
      last.owner.queuedRequestCount--;
      last.responder.endPhase(Phase.INTENT_WAIT, last.blocker);
      refuseAcquisition(
          last, state, queue.estimateWaitNanos(MAX_TURN_COUNT, last.claim.isLongWait()));
    }
    if (position == 0 || acquisition.isTentative()) {
      scheduleQueue(state, queue, 0);
    }
  }

  /**
   * Releases one pin of {@code state}, and the intents that the request has acquired. A tentative
   * claim instead continues with its next key.
   */
  private void refuseAcquisition(Acquisition acquisition, KeyState state, long waitNanos) {
    if (acquisition.isTentative()) {
      loopContext.countEvent("tentative_wait_timeouts");
      acquisition.keyIndex++;
      continueAcquisition(acquisition);
      keys.unpinState(state);
      return;
    }
    loopContext.countEvent("keys_overloaded");
    acquisition.responder.sendReply(
        new Reply.KeyOverloaded(
            state.getKey(),
            Math.clamp(TimeUnit.NANOSECONDS.toMicros(waitNanos), 0, Integer.MAX_VALUE)));
    keys.unpinState(state);
    releaseKeys(acquisition.owner, acquisition.firstStateIndex);
  }

  private void scheduleQueue(KeyState state, IntentQueue queue, long delayNanos) {
    if (queue.timer != null) {
      queue.timer.cancel();
    }
    queue.timer = term.schedule(delayNanos, () -> serveQueue(state, queue));
  }

  /** Grants the intent to the first waiter if it is due, and sets the time to check again. */
  private void serveQueue(KeyState state, IntentQueue queue) {
    long nowNanos = term.getMonotonicNanos();
    List<Acquisition> removedWaiters = new ArrayList<>();
    Acquisition first = queue.findFirstLiveWaiter();
    if (first != null && computeDueNanos(state, queue, nowNanos) <= nowNanos) {
      queue.recordGrant(first.getType(), nowNanos);
      grantIntent(first.owner, keys.pinState(state.getKey()), first.getType());
    }
    // Older transactions and slow holders can make a wait longer than its estimate.
    long graceNanos = getBaseLeaseNanos();
    queue.waiters.removeIf(
        waiter ->
            (waiter.owner.isReleased
                    || waiter.owner.equals(state.getIntentLease())
                    || nowNanos >= waiter.getDeadlineNanos(graceNanos))
                && removedWaiters.add(waiter));
    if (queue.waiters.isEmpty()) {
      queues.remove(state.getKey());
      state.setHasIntentWaiters(false);
    } else {
      long dueNanos = computeDueNanos(state, queue, nowNanos);
      for (Acquisition waiter : queue.waiters) {
        dueNanos = Math.min(dueNanos, waiter.getDeadlineNanos(graceNanos));
      }
      scheduleQueue(state, queue, Math.clamp(dueNanos - nowNanos, 0, graceNanos));
    }
    for (Acquisition waiter : removedWaiters) {
      waiter.owner.queuedRequestCount--;
      waiter.responder.endPhase(Phase.INTENT_WAIT, waiter.blocker);
      if (waiter.owner.isReleased || waiter.owner.equals(state.getIntentLease())) {
        waiter.isBehindWriter |= state.getWriter() != null;
        continueAcquisition(waiter);
        keys.unpinState(state);
      } else {
        refuseAcquisition(waiter, state, nowNanos - waiter.queuedAtNanos);
      }
    }
  }

  /** Returns when the first waiter may take the intent, unless the holder extends its lease. */
  private long computeDueNanos(KeyState state, IntentQueue queue, long nowNanos) {
    Acquisition first = queue.findFirstLiveWaiter();
    IntentLease holder =
        sharedIntents.findEffectiveLease(
            state, first == null ? IntentClaim.NO_OWNER : first.owner.getOwnerId());
    if (holder == null) {
      return nowNanos;
    }
    long expiryNanos = holder.computeExpiryNanos(nowNanos);
    Acquisition waiter =
        queue.findOlderIntentHolder(holder, sharedIntents.isShared(state.getKey()));
    if (waiter == null) {
      return expiryNanos;
    }
    // Not at once: a younger holder that is not in a deadlock usually finishes within this delay.
    return Math.min(
        expiryNanos,
        Math.max(waiter.queuedAtNanos, queue.getGrantNanos()) + getBaseLeaseNanos() / 2);
  }

  private void releaseOwner(IntentOwner owner) {
    owners.removeValue(owner);
    owner.isReleased = true;
    releaseBytes(owner);
    releaseKeys(owner, 0);
    for (int index = 0; index < owner.ranges.size(); index++) {
      ranges.releaseIntents(owner, owner.ranges.get(index));
    }
  }

  private void releaseKeys(IntentOwner owner, int firstStateIndex) {
    while (owner.getStateCount() > firstStateIndex) {
      KeyState state = owner.removeLastState();
      if (owner.equals(state.getIntentLease())) {
        state.setIntentLease(null);
        IntentOwner reader = sharedIntents.pollReader(state.getKey());
        if (reader != null) {
          grantIntent(reader, keys.pinState(state.getKey()), IntentClaim.Type.SHARED);
        }
        state.wakeWaiters();
        IntentQueue queue = findQueue(state);
        if (queue != null) {
          scheduleQueue(state, queue, 0);
        }
      }
      keys.unpinState(state);
    }
  }

  private void releaseOwners(Predicate<IntentOwner> isSelected) {
    owners.listValues(isSelected).forEach(this::releaseOwner);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !owners.isEmpty()) {
      isSweepScheduled = true;
      term.schedule(SWEEP_INTERVAL_NANOS, this::sweepOwners);
    }
  }

  /** Frees the memory of owners that neither voted nor released their intents. */
  private void sweepOwners() {
    isSweepScheduled = false;
    long thresholdNanos = term.getMonotonicNanos() - SWEEP_INTERVAL_NANOS;
    releaseOwners(owner -> owner.queuedRequestCount == 0 && owner.isExpired(thresholdNanos));
    scheduleSweep();
  }
}
