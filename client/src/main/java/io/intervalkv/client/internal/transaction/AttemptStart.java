package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.internal.limiter.StartQueue;
import io.intervalkv.client.internal.session.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes an attempt of another thread through the {@link StartQueue} at its first call. Calls that
 * are made meanwhile start or are refused with that one, in their order. Thread-safe.
 */
final class AttemptStart {
  private final Session session;

  /** Gets no more elements once {@link #hasLeftQueue} is set. */
  private final List<StartQueue.Call> waitingCalls = new ArrayList<>(1);

  private boolean hasLeftQueue;
  private @Nullable DatabaseOverloadedException refusal;

  AttemptStart(Session session) {
    this.session = session;
  }

  /** Returns false, and runs no handler of {@code call}, if the attempt has started already. */
  boolean tryQueueCall(CompletableFuture<?> result, StartQueue.Call call, long deadlineNanos) {
    int waitingCount = addWaitingCall(call);
    if (waitingCount == 0) {
      if (refusal == null) {
        return false;
      }
      call.refusalHandler().accept(refusal);
    } else if (waitingCount == 1) {
      try {
        session.submitNewCall(
            result,
            new StartQueue.Call(() -> leaveQueue(null), this::leaveQueue),
            /* memory= */ null,
            deadlineNanos);
      } catch (Throwable error) {
        synchronized (this) {
          hasLeftQueue = true; // Otherwise the next call would wait forever.
        }
        throw error;
      }
    }
    return true;
  }

  /** Returns the number of waiting calls, or 0 if {@code call} need not wait. */
  private synchronized int addWaitingCall(StartQueue.Call call) {
    if (hasLeftQueue) {
      return 0;
    }
    waitingCalls.add(call);
    return waitingCalls.size();
  }

  private void leaveQueue(@Nullable DatabaseOverloadedException newRefusal) {
    synchronized (this) {
      hasLeftQueue = true;
      refusal = newRefusal;
    }
    waitingCalls.forEach(this::runHandler);
    waitingCalls.clear();
  }

  private void runHandler(StartQueue.Call call) {
    if (refusal == null) {
      call.startHandler().run();
    } else {
      call.refusalHandler().accept(refusal);
    }
  }
}
