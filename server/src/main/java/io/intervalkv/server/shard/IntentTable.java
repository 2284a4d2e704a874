package io.intervalkv.server.shard;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.IntentQueue.Acquisition;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Write intents: advisory, expiring claims that make transactions take turns on a key instead of
 * reading the same version and aborting. They are not logged, and losing one is always safe.
 *
 * <p>An intent passes to the first waiter when its owner votes, releases it, or lets its lease
 * expire. It passes after a shorter delay if an older waiter has other intents, which ends any
 * deadlock.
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

  private static final int MAX_TURN_COUNT = 256;

  /** Bounds a queue together with its repeated requests. */
  private static final int MAX_QUEUE_LENGTH = 2048;

  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final Map<Long, IntentOwner> owners = new HashMap<>();
  private boolean isSweepScheduled;

  IntentTable(LeaderContext context) {
    this.context = context;
  }

  /** Acquires the claimed intents of {@code request}, then serves it. */
  void startRead(Request.Read request, IntentClaim claim, Responder responder) {
    IntentOwner owner = getOrCreateOwner(claim, responder);
    owner.tag = request.tag();
    continueAcquisition(new Acquisition(request, responder, owner, claim));
  }

  /** Starts the owner's lease: only now can its transaction proceed. */
  void finishRead(IntentOwner owner) {
    owner.activeReadCount--;
    extendLease(owner);
  }

  void claimRange(ScanRange range, IntentClaim claim, Responder responder) {
    IntentOwner owner = getOrCreateOwner(claim, responder);
    if (owner.ranges.size() < Limits.MAX_TRANSACTION_KEY_COUNT) {
      owner.ranges.add(range);
      context.ranges.getOrCreatePartition(range).intents.addRange(owner, range);
    }
    extendLease(owner);
  }

  void updateIntents(long ownerId, boolean isRelease) {
    IntentOwner owner = owners.isEmpty() ? null : owners.get(ownerId);
    if (owner == null) {
      return;
    }
    if (isRelease) {
      releaseOwner(owner);
    } else {
      extendLease(owner);
    }
  }

  void handleConnectionClosed(long connectionId) {
    releaseOwners(owner -> owner.connectionId == connectionId);
  }

  private IntentOwner getOrCreateOwner(IntentClaim claim, Responder responder) {
    IntentOwner owner = owners.computeIfAbsent(claim.ownerId(), _ -> new IntentOwner(claim));
    owner.connectionId = responder.getConnectionId();
    owner.leaseNanos = claim.isRenewed() ? RENEWED_LEASE_NANOS : getBaseLeaseNanos();
    scheduleSweep();
    return owner;
  }

  private long getBaseLeaseNanos() {
    return Math.clamp(
        LEASE_ROUND_TRIP_COUNT * context.roundTrip.getNanos(), MIN_LEASE_NANOS, MAX_LEASE_NANOS);
  }

  private void extendLease(IntentOwner owner) {
    owner.expiryNanos = context.eventLoop.getMonotonicNanos() + owner.leaseNanos;
  }

  private void continueAcquisition(Acquisition acquisition) {
    IntentOwner owner = acquisition.owner;
    Request.Read request = acquisition.request;
    long nowNanos = context.eventLoop.getMonotonicNanos();
    for (;
        acquisition.keyIndex < request.claimedKeyCount() && !owner.isReleased;
        acquisition.keyIndex++) {
      KeyState state = context.keys.pinState(request.keys().get(acquisition.keyIndex));
      IntentOwner holder = state.getIntentOwner();
      boolean isAvailable =
          state.intentQueue == null && (holder == null || holder.isExpired(nowNanos));
      if (!isAvailable && !owner.equals(holder)) {
        joinQueue(acquisition, state, nowNanos);
        return;
      }
      grantIntent(owner, state);
    }
    if (!acquisition.shouldRead()) {
      acquisition.responder.sendReply(new Reply.ReadReply(List.of()));
      return;
    }
    owner.activeReadCount++;
    new PointRead(context, request, acquisition.responder, owner).start();
  }

  /** Takes over one pin of {@code state}. */
  private void grantIntent(IntentOwner owner, KeyState state) {
    if (owner.equals(state.getIntentOwner())) {
      context.keys.unpinState(state);
      return;
    }
    if (state.getIntentOwner() != null) {
      context.loop.countEvent("intent_takeovers");
    }
    state.setIntentOwner(owner);
    owner.states.add(state);
    extendLease(owner);
  }

  /** Takes over one pin of {@code state}. */
  private void joinQueue(Acquisition acquisition, KeyState state, long nowNanos) {
    context.contention.recordConflict(state.key);
    IntentQueue queue = state.intentQueue;
    if (queue == null) {
      queue = new IntentQueue(nowNanos, HANDOVER_ROUND_TRIP_COUNT * context.roundTrip.getNanos());
    }
    int position = queue.findPosition(acquisition);
    int turnCount = queue.countTurns(position);
    long waitNanos = queue.estimateWaitNanos(turnCount, acquisition.claim.isLongWait());
    // A client repeats all its reads after a grant elsewhere, which adds no turn to this queue.
    boolean isTooSlow =
        (waitNanos > acquisition.maxWaitNanos || turnCount >= MAX_TURN_COUNT)
            && !queue.hasWaiter(acquisition.owner, position);
    if (isTooSlow || queue.waiters.size() >= MAX_QUEUE_LENGTH) {
      refuseAcquisition(acquisition, state, waitNanos);
      return;
    }
    context.loop.countEvent("intent_waits");
    state.intentQueue = queue;
    acquisition.queuedAtNanos = nowNanos;
    IntentOwner holder = state.getIntentOwner();
    acquisition.blocker =
        new Blocker(state.key, null, holder == null ? TransactionTag.NONE : holder.tag);
    acquisition.owner.queuedRequestCount++;
    queue.waiters.add(position, acquisition);
    while (queue.countTurns(queue.waiters.size()) > MAX_TURN_COUNT) {
      Acquisition last = queue.waiters.removeLast();
      last.owner.queuedRequestCount--;
      last.responder.endPhase(Phase.INTENT_WAIT, last.blocker);
      refuseAcquisition(
          last, state, queue.estimateWaitNanos(MAX_TURN_COUNT, last.claim.isLongWait()));
    }
    if (position == 0) {
      scheduleQueue(state, queue, 0);
    }
  }

  /** Releases one pin of {@code state}, and the intents that the request has acquired. */
  private void refuseAcquisition(Acquisition acquisition, KeyState state, long waitNanos) {
    context.loop.countEvent("keys_overloaded");
    acquisition.responder.sendReply(
        new Reply.KeyOverloaded(
            state.key, Math.clamp(TimeUnit.NANOSECONDS.toMicros(waitNanos), 0, Integer.MAX_VALUE)));
    context.keys.unpinState(state);
    releaseKeys(acquisition.owner, acquisition.firstStateIndex);
  }

  private void scheduleQueue(KeyState state, IntentQueue queue, long delayNanos) {
    if (queue.timer != null) {
      queue.timer.cancel();
    }
    queue.timer = context.schedule(delayNanos, () -> serveQueue(state, queue));
  }

  /** Grants the intent to the first waiter if it is due, and sets the time to check again. */
  private void serveQueue(KeyState state, IntentQueue queue) {
    long nowNanos = context.eventLoop.getMonotonicNanos();
    List<Acquisition> removedWaiters = new ArrayList<>();
    Acquisition first =
        queue.waiters.stream().filter(waiter -> !waiter.owner.isReleased).findFirst().orElse(null);
    if (first != null && computeDueNanos(state, queue, nowNanos) <= nowNanos) {
      queue.recordGrant(nowNanos);
      grantIntent(first.owner, context.keys.pinState(state.key));
    }
    // Older transactions and slow holders can make a wait longer than its estimate.
    long graceNanos = getBaseLeaseNanos();
    queue.waiters.removeIf(
        waiter ->
            (waiter.owner.isReleased
                    || waiter.owner.equals(state.getIntentOwner())
                    || nowNanos > waiter.queuedAtNanos + waiter.maxWaitNanos + graceNanos)
                && removedWaiters.add(waiter));
    if (queue.waiters.isEmpty()) {
      state.intentQueue = null;
    } else {
      long dueNanos = computeDueNanos(state, queue, nowNanos);
      scheduleQueue(state, queue, Math.clamp(dueNanos - nowNanos, 0, graceNanos));
    }
    for (Acquisition waiter : removedWaiters) {
      waiter.owner.queuedRequestCount--;
      waiter.responder.endPhase(Phase.INTENT_WAIT, waiter.blocker);
      if (waiter.owner.isReleased || waiter.owner.equals(state.getIntentOwner())) {
        waiter.isBehindWriter |= state.writer != null;
        continueAcquisition(waiter);
        context.keys.unpinState(state);
      } else {
        refuseAcquisition(waiter, state, nowNanos - waiter.queuedAtNanos);
      }
    }
  }

  /** Returns when the first waiter may take the intent, unless the holder extends its lease. */
  private long computeDueNanos(KeyState state, IntentQueue queue, long nowNanos) {
    IntentOwner holder = state.getIntentOwner();
    if (holder == null) {
      return nowNanos;
    }
    long expiryNanos =
        holder.activeReadCount > 0 ? nowNanos + holder.leaseNanos : holder.expiryNanos;
    Acquisition waiter = queue.findOlderIntentHolder(holder);
    if (waiter == null) {
      return expiryNanos;
    }
    // Not at once: a younger holder that is not in a deadlock usually finishes within this delay.
    return Math.min(
        expiryNanos,
        Math.max(waiter.queuedAtNanos, queue.getGrantNanos()) + getBaseLeaseNanos() / 2);
  }

  private void releaseOwner(IntentOwner owner) {
    owners.remove(owner.ownerId);
    owner.isReleased = true;
    releaseKeys(owner, 0);
    for (ScanRange range : owner.ranges) {
      context.ranges.releaseIntents(owner, range);
    }
  }

  private void releaseKeys(IntentOwner owner, int firstStateIndex) {
    while (owner.states.size() > firstStateIndex) {
      KeyState state = owner.states.removeLast();
      if (owner.equals(state.getIntentOwner())) {
        state.setIntentOwner(null);
        state.wakeWaiters();
        if (state.intentQueue != null) {
          scheduleQueue(state, state.intentQueue, 0);
        }
      }
      context.keys.unpinState(state);
    }
  }

  private void releaseOwners(Predicate<IntentOwner> isSelected) {
    owners.values().stream().filter(isSelected).toList().forEach(this::releaseOwner);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !owners.isEmpty()) {
      isSweepScheduled = true;
      context.schedule(SWEEP_INTERVAL_NANOS, this::sweepOwners);
    }
  }

  /** Frees the memory of owners that neither voted nor released their intents. */
  private void sweepOwners() {
    isSweepScheduled = false;
    long thresholdNanos = context.eventLoop.getMonotonicNanos() - SWEEP_INTERVAL_NANOS;
    releaseOwners(owner -> owner.queuedRequestCount == 0 && owner.isExpired(thresholdNanos));
    scheduleSweep();
  }
}
