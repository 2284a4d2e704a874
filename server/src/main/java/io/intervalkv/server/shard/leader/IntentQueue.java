package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.diagnostics.Blocker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The reads that wait for the intent of one key, in the order of their {@code orderMicros}. */
final class IntentQueue {
  private static final int SMOOTHING_DIVISOR = 8;
  private static final long MIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The sustained hold time needs about 70 slow handovers to grow from 1 ms to 75 ms. */
  private static final int MAX_GROWTH_DIVISOR = 16;

  private static final int MAX_TENTATIVE_WAITER_COUNT = 2;

  /** Readers stop passing a long wait once it has used this fraction of its time. */
  private static final int STARVATION_DIVISOR = 4;

  /** A read that acquires the intents of its keys one after the other, and has had to queue. */
  static final class Acquisition {
    final Request.Read request;
    final Responder responder;
    final IntentOwner owner;
    final IntentClaim claim;
    final long maxWaitNanos;

    /** See {@link #assignOrder}. */
    long orderMicros;

    /** The index of the key whose intent is acquired next. */
    int keyIndex;

    /** The size of the owner's key list before this request. */
    final int firstStateIndex;

    long queuedAtNanos;

    /** The holder of the intent at that time. */
    @Nullable Blocker blocker;

    /** Whether it got an intent from a queue while the key had an undecided writer. */
    boolean isBehindWriter;

    /** Logged when the request first queued; null unless it reads the latest rows. */
    @Nullable ReadBarrier barrier;

    /** When the request stops waiting for any of its tentative intents. */
    long tentativeDeadlineNanos;

    Acquisition(
        Request.Read request,
        Responder responder,
        IntentOwner owner,
        IntentClaim claim,
        int firstStateIndex) {
      this.request = request;
      this.responder = responder;
      this.owner = owner;
      this.claim = claim;
      this.maxWaitNanos = TimeUnit.MICROSECONDS.toNanos(claim.maxWaitMicros());
      this.orderMicros = owner.getStartMicros() + claim.queueDelayMicros();
      this.firstStateIndex = firstStateIndex;
    }

    IntentClaim.Type getType() {
      return claim.getType(keyIndex, request.claimedKeyCount());
    }

    boolean isTentative() {
      return getType() == IntentClaim.Type.TENTATIVE;
    }

    /** Returns when the request leaves its queue, if it may be late by {@code graceNanos}. */
    long getDeadlineNanos(long graceNanos) {
      return isTentative() ? tentativeDeadlineNanos : queuedAtNanos + maxWaitNanos + graceNanos;
    }

    boolean shouldRead() {
      return switch (claim.readMode()) {
        case ALWAYS -> true;
        case UNLESS_QUEUED -> !isBehindWriter;
        case NEVER -> false;
      };
    }
  }

  final List<Acquisition> waiters = new ArrayList<>();
  EventLoop.@Nullable Timer timer;

  /** When the present holder got the intent, or when the queue formed if that was later. */
  private long grantNanos;

  private long holdNanos;

  /** Like {@link #holdNanos}, but grows too slowly to follow a stall or the warm-up of a JVM. */
  private long sustainedHoldNanos = MIN_HOLD_NANOS;

  /** Whether the present holder has a shared claim. */
  private boolean isGrantShared;

  /** Until then, shared claims queue like all others. */
  private long nextPriorityNanos;

  IntentQueue(long nowNanos, long initialHoldNanos, boolean isGrantShared) {
    this.isGrantShared = isGrantShared;
    this.grantNanos = nowNanos;
    this.holdNanos = Math.max(MIN_HOLD_NANOS, initialHoldNanos);
  }

  /** Returns the first waiter whose owner is not released, or null. */
  @Nullable Acquisition findFirstLiveWaiter() {
    for (Acquisition waiter : waiters) {
      if (!waiter.owner.isReleased) {
        return waiter;
      }
    }
    return null;
  }

  /** Returns whether a tentative claim is likely to get its turn before its deadline. */
  boolean admitsTentativeWaiter() {
    return waiters.size() < MAX_TENTATIVE_WAITER_COUNT
        && waiters.stream().allMatch(Acquisition::isTentative);
  }

  /**
   * Returns whether {@code reader} could make an older transaction fail if it shared the intent.
   */
  boolean hasStarvingWaiter(IntentLease reader, long nowNanos) {
    return waiters.stream()
        .anyMatch(
            waiter ->
                waiter.claim.isLongWait()
                    && waiter.owner.getStartMicros() < reader.getStartMicros()
                    && nowNanos - waiter.queuedAtNanos > waiter.maxWaitNanos / STARVATION_DIVISOR);
  }

  /**
   * Orders {@code acquisition} by the start of its transaction plus its queue delay. The shared
   * claim of a long transaction goes first instead, because it blocks its other keys while it
   * waits. The key is then left to the writers for as long as the last shared claim had it.
   */
  void assignOrder(Acquisition acquisition, long nowNanos) {
    boolean hasPriority =
        acquisition.getType() == IntentClaim.Type.SHARED
            && !acquisition.claim.isLongWait()
            && !isGrantShared
            && nowNanos >= nextPriorityNanos;
    acquisition.orderMicros =
        acquisition.owner.getStartMicros()
            + (hasPriority ? Long.MIN_VALUE : acquisition.claim.queueDelayMicros());
  }

  /** Returns the index at which {@code acquisition} would queue. */
  int findPosition(Acquisition acquisition) {
    int position = waiters.size();
    while (position > 0 && waiters.get(position - 1).orderMicros > acquisition.orderMicros) {
      position--;
    }
    return position;
  }

  /**
   * Counts the turns of the waiters before {@code endIndex}. The requests that a client has
   * repeated are adjacent and share one turn, and a released owner takes none.
   */
  int countTurns(int endIndex) {
    int turnCount = 0;
    for (int index = 0; index < endIndex; index++) {
      IntentOwner owner = waiters.get(index).owner;
      turnCount += owner.isReleased || hasWaiter(owner, index) ? 0 : 1;
    }
    return turnCount;
  }

  /** Returns whether {@code owner}, which would queue at {@code position}, is queued already. */
  boolean hasWaiter(IntentOwner owner, int position) {
    return position > 0 && waiters.get(position - 1).owner.equals(owner);
  }

  /**
   * Returns the first waiter that is older than {@code holder} and may be in a deadlock with it, or
   * null. A transaction with a long wait holds no intent, and a tentative claim stops waiting by
   * itself. Only a renewed claim takes over a shared intent: the refusal of another costs less than
   * the aborts of the readers.
   */
  @Nullable Acquisition findOlderIntentHolder(IntentLease holder, boolean isShared) {
    for (Acquisition waiter : waiters) {
      if (waiter.owner.getStartMicros() < holder.getStartMicros()
          && !waiter.claim.isLongWait()
          && !waiter.isTentative()
          && (!isShared || waiter.claim.isRenewed())
          && !waiter.owner.isReleased) {
        return waiter;
      }
    }
    return null;
  }

  /** The refusal of a long wait fails a transaction, so that needs the optimistic estimate. */
  long estimateWaitNanos(int turnCount, boolean isOptimistic) {
    return (turnCount + 1) * (isOptimistic ? sustainedHoldNanos : holdNanos);
  }

  void setHoldTimes(long newHoldNanos, long newSustainedHoldNanos) {
    holdNanos = newHoldNanos;
    sustainedHoldNanos = newSustainedHoldNanos;
  }

  long getGrantNanos() {
    return grantNanos;
  }

  void recordGrant(IntentClaim.Type type, long nowNanos) {
    long sampleNanos = nowNanos - grantNanos;
    if (isGrantShared) {
      nextPriorityNanos = nowNanos + sampleNanos;
    }
    isGrantShared = type == IntentClaim.Type.SHARED;
    holdNanos += (sampleNanos - holdNanos) / SMOOTHING_DIVISOR;
    sustainedHoldNanos =
        Math.max(
            MIN_HOLD_NANOS,
            sustainedHoldNanos
                + Math.min(
                    (sampleNanos - sustainedHoldNanos) / SMOOTHING_DIVISOR,
                    sustainedHoldNanos / MAX_GROWTH_DIVISOR));
    grantNanos = nowNanos;
  }
}
