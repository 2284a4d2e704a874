package io.intervalkv.client.internal.session;

import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.internal.future.FutureRuntime;
import io.intervalkv.protocol.cluster.AccessRole;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a session needs from its event loop beyond the deterministic interface.
 *
 * @param blockingRunner null if blocking calls are refused; otherwise the loop's monotonic clock
 *     must be thread-safe
 * @param virtualThreadStarter see {@link
 *     io.intervalkv.transport.netty.SessionIoLoop#tryStartVirtualThread}
 * @param role see {@link io.intervalkv.transport.Connector#getRole}
 * @param releaseLoop runs when the session closes
 * @param logExecutor writes the lines of the slow-transaction log
 */
public record LoopAccess(
    @Nullable BlockingRunner blockingRunner,
    Predicate<Runnable> virtualThreadStarter,
    AccessRole role,
    Supplier<NetworkCounters> counterSource,
    Runnable releaseLoop,
    FutureRuntime futureRuntime,
    Executor logExecutor) {
  /** See {@link io.intervalkv.transport.netty.SessionIoLoop#runUntilComplete}. */
  public interface BlockingRunner {
    CompletableFuture<?> runUntilComplete(Supplier<CompletableFuture<?>> submission);
  }
}
