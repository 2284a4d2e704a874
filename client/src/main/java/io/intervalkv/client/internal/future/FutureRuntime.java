package io.intervalkv.client.internal.future;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ClientFuture} needs from real threads. Unlike a session on the caller's event loop,
 * its futures may be used on any thread, and after the loop has stopped.
 *
 * @param isLoopThread whether the calling thread runs the event loop
 * @param timerFactory returns a future that completes with true after that many nanoseconds, unless
 *     it is completed earlier
 * @param callListener gets each result that an application can wait for, with the gate of its
 *     transaction; it may fail that result on another thread while the loop is blocked
 * @param callbackExecutor runs asynchronous bodies and callbacks at once, except on the thread of a
 *     blocking caller that is running the loop
 */
public record FutureRuntime(
    BooleanSupplier isLoopThread,
    LongFunction<CompletableFuture<Boolean>> timerFactory,
    BiConsumer<CompletableFuture<?>, @Nullable CommitGate> callListener,
    Executor callbackExecutor) {}
