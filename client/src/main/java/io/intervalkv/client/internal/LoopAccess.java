package io.intervalkv.client.internal;

import io.intervalkv.client.NetworkCounters;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a session needs from its event loop beyond the deterministic interface.
 *
 * @param isLoopThread if it can be false, the loop's monotonic clock must be thread-safe
 * @param releaseLoop runs when the session closes
 */
record LoopAccess(
    BooleanSupplier isLoopThread,
    Supplier<NetworkCounters> counterSource,
    Runnable releaseLoop,
    FutureRuntime futureRuntime) {}
