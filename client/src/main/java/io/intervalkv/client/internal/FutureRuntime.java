package io.intervalkv.client.internal;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * What a {@link ClientFuture} needs from real threads. Unlike a session on the caller's event loop,
 * its futures may be used on any thread, and after the loop has stopped.
 *
 * @param isLoopThread whether the calling thread runs the event loop
 * @param timerFactory returns a future that completes with true after that many nanoseconds, unless
 *     it is completed earlier
 */
record FutureRuntime(
    BooleanSupplier isLoopThread, LongFunction<CompletableFuture<Boolean>> timerFactory) {}
