package io.intervalkv.client.internal.future;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results that an application can wait for, which the close of their session or the {@link
 * LoopWatchdog} fails. Thread-safe. It has no lock, for which the loop could wait behind a virtual
 * thread without a carrier.
 */
public final class OpenCalls {
  private static final int MIN_CALLS_PER_SWEEP = 32;

  /** One open call, until its owner calls {@link #finishCall}. */
  public static final class Call {
    final boolean isFromLoop;

    /** Null after the end of the call, because it references the call's values. */
    private volatile @Nullable Consumer<Throwable> failureHandler;

    private Call(Consumer<Throwable> failureHandler, boolean isFromLoop) {
      this.failureHandler = failureHandler;
      this.isFromLoop = isFromLoop;
    }

    public void finishCall() {
      failureHandler = null;
    }

    void failCall(Throwable error) {
      Consumer<Throwable> handler = failureHandler;
      if (handler != null) {
        handler.accept(error);
      }
    }
  }

  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final AtomicInteger callsUntilSweep = new AtomicInteger();
  private volatile int sweepCallCount = MIN_CALLS_PER_SWEEP;
  private volatile @Nullable Throwable closeError;

  /** {@code failureHandler} may run on any thread, and more than once. */
  Call addCall(Consumer<Throwable> failureHandler, boolean isFromLoop) {
    if (callsUntilSweep.decrementAndGet() <= 0) {
      // The previous interval keeps other threads from repeating this sweep meanwhile.
      callsUntilSweep.set(sweepCallCount);
      sweepCallCount = MIN_CALLS_PER_SWEEP + 2 * listCalls().size();
      callsUntilSweep.set(sweepCallCount);
    }
    Call call = new Call(failureHandler, isFromLoop);
    calls.add(call);
    Throwable error = closeError;
    if (error != null) {
      call.failCall(error);
    }
    return call;
  }

  /** Returns the open calls, oldest first. */
  List<Call> listCalls() {
    calls.removeIf(call -> call.failureHandler == null);
    return List.copyOf(calls);
  }

  /** Fails all present and later calls. */
  public void close(Throwable error) {
    closeError = error;
    listCalls().forEach(call -> call.failCall(error));
  }
}
