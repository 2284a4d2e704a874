package io.intervalkv.client.internal;

import io.intervalkv.client.NetworkCounters;
import io.intervalkv.protocol.cluster.AccessRole;
import java.util.function.Supplier;

/**
 * What a session needs from its event loop beyond the deterministic interface.
 *
 * @param allowsBlockingCalls requires that the loop's monotonic clock is thread-safe
 * @param role see {@link io.intervalkv.transport.Connector#getRole}
 * @param releaseLoop runs when the session closes
 */
record LoopAccess(
    boolean allowsBlockingCalls,
    AccessRole role,
    Supplier<NetworkCounters> counterSource,
    Runnable releaseLoop,
    FutureRuntime futureRuntime) {}
