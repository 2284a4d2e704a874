package io.intervalkv.server.shard;

import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reads that wait for the intent of one key, oldest transaction first. */
final class IntentQueue {
  private static final int SMOOTHING_DIVISOR = 8;

  /** A read that acquires the intents of its keys one after the other. */
  static final class Acquisition {
    final Request.Read request;
    final Responder responder;
    final IntentOwner owner;
    final long maxWaitNanos;

    /** The index of the key whose intent is acquired next. */
    int keyIndex;

    /** The size of the owner's key list before this request. */
    final int firstStateIndex;

    long queuedAtNanos;

    /** Whether it got an intent from a queue while the key had an undecided writer. */
    boolean isBehindWriter;

    Acquisition(Request.Read request, Responder responder, IntentOwner owner, long maxWaitNanos) {
      this.request = request;
      this.responder = responder;
      this.owner = owner;
      this.maxWaitNanos = maxWaitNanos;
      this.firstStateIndex = owner.states.size();
    }

    boolean shouldRead() {
      return switch (Objects.requireNonNull(request.claim()).readMode()) {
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

  IntentQueue(long nowNanos, long initialHoldNanos) {
    this.grantNanos = nowNanos;
    this.holdNanos = initialHoldNanos;
  }

  /** Returns the index at which a transaction that started at {@code startMicros} would queue. */
  int findPosition(long startMicros) {
    int position = waiters.size();
    while (position > 0 && waiters.get(position - 1).owner.startMicros > startMicros) {
      position--;
    }
    return position;
  }

  /** Returns whether {@code owner}, which would queue at {@code position}, is queued already. */
  boolean hasWaiter(IntentOwner owner, int position) {
    return position > 0 && waiters.get(position - 1).owner.equals(owner);
  }

  long estimateWaitNanos(int position) {
    return (position + 1) * holdNanos;
  }

  long getGrantNanos() {
    return grantNanos;
  }

  void recordGrant(long nowNanos) {
    holdNanos += (nowNanos - grantNanos - holdNanos) / SMOOTHING_DIVISOR;
    grantNanos = nowNanos;
  }
}
