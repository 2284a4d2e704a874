package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.formation.ClusterInitializer;
import io.intervalkv.transport.formation.InitException;
import io.intervalkv.transport.tls.TlsDirectory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs a {@link ClusterInitializer} on a thread of its own, from its creation to its close. */
public final class NettyInitializer implements AutoCloseable {
  private final NettyEventLoop loop;
  private final CompletableFuture<Long> result;

  public NettyInitializer(ConnectString nodes, Duration timeout) {
    this(nodes, timeout, /* isRestoreRequired= */ false);
  }

  /** With {@code isRestoreRequired}, the cluster refuses applications until a restore completes. */
  public NettyInitializer(ConnectString nodes, Duration timeout, boolean isRestoreRequired) {
    CompletableFuture<Long> loopFailure = new CompletableFuture<>();
    NettyEventLoop newLoop =
        new NettyEventLoop(
            "intervalkv-init",
            /* isDaemon= */ true,
            TlsDirectory.openIfPresent(nodes.tlsDirectory()),
            loopFailure::completeExceptionally);
    loop = newLoop;
    result =
        CompletableFuture.completedFuture(nodes.seeds())
            .thenComposeAsync(
                seeds ->
                    ClusterInitializer.initializeCluster(
                        newLoop, newLoop, seeds, timeout, isRestoreRequired),
                newLoop::execute)
            .applyToEither(loopFailure, clusterId -> clusterId);
  }

  /** Forms a cluster and returns its id, or throws an {@link InitException}. Blocks. */
  public static long initializeCluster(ConnectString nodes, Duration timeout) {
    try (NettyInitializer initializer = new NettyInitializer(nodes, timeout)) {
      return initializer.awaitClusterId();
    }
  }

  public boolean isDone() {
    return result.isDone();
  }

  /** Returns the id of the new cluster, or throws an {@link InitException}. Blocks. */
  public long awaitClusterId() {
    try {
      return result.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
