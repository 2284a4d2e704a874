package io.intervalkv.client.internal.future;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ClientFuture} needs from real threads. Unlike a session on the caller's event loop,
 * its futures may be used on any thread, and after the loop has stopped.
 *
 * @param isLoopThread whether the calling thread runs the event loop
 * @param timerFactory returns a future that completes with true after that many nanoseconds, unless
 *     it is completed earlier
 * @param callbackExecutor runs asynchronous bodies and callbacks at once, except on the thread of a
 *     blocking caller that is running the loop
 */
public record FutureRuntime(
    BooleanSupplier isLoopThread,
    LongFunction<CompletableFuture<Boolean>> timerFactory,
    OpenCalls openCalls,
    Executor callbackExecutor) {
  /** Registers {@code result}, whose failure must end the transaction of {@code gate}. */
  public OpenCalls.Call addCall(CompletableFuture<?> result, @Nullable CommitGate gate) {
    return addCall(error -> CommitGate.failCall(result, gate, error));
  }

  OpenCalls.Call addCall(Consumer<Throwable> failureHandler) {
    return openCalls.addCall(failureHandler, isLoopThread.getAsBoolean());
  }
}
