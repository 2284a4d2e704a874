package io.intervalkv.transport.netty;

import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.routing.MemberWatch;
import io.intervalkv.transport.routing.ShardRouter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tests the event loops of a proxy or a gateway, and its link to the cluster. Thread-safe. */
public final class ServiceProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Bounds the requests that callers without a certificate can cause on the nodes. */
  private static final Duration RESULT_LIFETIME = Duration.ofSeconds(1);

  private final List<NettyEventLoop> loops;
  private final List<NodeAddress> seeds;
  private final Supplier<ClusterMap> mapSource;
  private CompletableFuture<Optional<String>> clusterQuery =
      CompletableFuture.completedFuture(Optional.empty());
  private long nextQueryNanos = System.nanoTime();
  private volatile AccessList accessList;
  private volatile boolean isStopping;

  /**
   * @param mapSource returns the service's latest map, on any thread
   */
  public ServiceProbe(
      List<NettyEventLoop> loops, List<NodeAddress> seeds, Supplier<ClusterMap> mapSource) {
    this.loops = List.copyOf(loops);
    this.seeds = List.copyOf(seeds);
    this.mapSource = mapSource;
    this.accessList = mapSource.get().getAccessList();
  }

  public void markStopping() {
    isStopping = true;
  }

  /** Returns the total busy time of each loop, or an empty list if one does not answer in time. */
  public List<Duration> measureBusyTimes() {
    List<CompletableFuture<Duration>> times =
        loops.stream()
            .map(
                loop ->
                    CompletableFuture.supplyAsync(
                        () -> Duration.ofNanos(loop.getBusyNanos()), loop::execute))
            .toList();
    return CompletableFuture.allOf(times.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> times.stream().map(CompletableFuture::join).toList())
        .completeOnTimeout(List.of(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Completes with the reason why the service should get no traffic, if there is one. */
  public synchronized CompletableFuture<Optional<String>> findReadinessError() {
    if (isStopping) {
      return CompletableFuture.completedFuture(Optional.of("the process is stopping"));
    }
    if (clusterQuery.isDone() && System.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = System.nanoTime() + RESULT_LIFETIME.toNanos();
      clusterQuery = queryCluster();
    }
    return clusterQuery;
  }

  /** Returns that of the last successful test of the link. */
  public AccessList getAccessList() {
    return accessList;
  }

  private CompletableFuture<Optional<String>> queryCluster() {
    CompletableFuture<Optional<String>> error = new CompletableFuture<>();
    ClusterMap map = mapSource.get();
    ConnectString cluster =
        new ConnectString(MemberWatch.listAddresses(seeds, map), map.getClusterId(), null);
    NettyEventLoop loop = loops.get(0);
    loop.execute(
        () ->
            ShardRouter.connect(
                loop,
                loop,
                cluster,
                TIMEOUT.toNanos(),
                router -> {
                  accessList = router.getClusterMap().getAccessList();
                  loop.execute(router::close);
                  error.complete(Optional.empty());
                },
                (reason, details) -> error.complete(Optional.of("no node answers: " + details))));
    return error.completeOnTimeout(
        Optional.of("an event loop does not answer"),
        2 * TIMEOUT.toMillis(),
        TimeUnit.MILLISECONDS);
  }
}
