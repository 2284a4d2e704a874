package io.intervalkv.client.internal;

import io.intervalkv.client.NetworkCounters;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What a session needs from its event loop beyond the deterministic interface.
 *
 * @param isLoopThread if it can be false, the loop's monotonic clock must be thread-safe
 * @param inlineRunner may run a task on the calling thread while the loop is idle, and then returns
 *     its result; otherwise false
 * @param releaseLoop runs when the session closes
 */
record LoopAccess(
    BooleanSupplier isLoopThread,
    Predicate<BooleanSupplier> inlineRunner,
    Supplier<NetworkCounters> counterSource,
    Runnable releaseLoop,
    FutureRuntime futureRuntime) {}
