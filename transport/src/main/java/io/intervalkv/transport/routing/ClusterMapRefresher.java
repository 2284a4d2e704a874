package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the map of a router current.
 *
 * <p>Every reply carries the epoch of its node's map. A <em>fetch</em> requests the map from a node
 * that has reported a later epoch, on the same connection, so it never returns a known map. A
 * <em>search</em> asks the seeds and all known nodes in turn, when no replica answers.
 */
final class ClusterMapRefresher {
  /** No pending request has this id. The router passes the reply to {@code updateClusterMap}. */
  static final RequestFrame MAP_REQUEST =
      new RequestFrame(Long.MAX_VALUE, 0, 0, new Request.GetClusterMap());

  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Spreads the fetches of all clients, and merges the epochs of consecutive replica moves. */
  private static final long MAX_FETCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Connector connector;
  private final ShardRouter router;
  private final List<NodeAddress> seeds;
  private final int sourceEndpoint;
  private final MemberWatch watch;
  private final List<Runnable> fetchCallbacks = new ArrayList<>();

  /** The channel that has last reported an epoch above the router's, and that epoch. */
  private @Nullable RequestChannel source;

  private long sourceEpoch;
  private boolean hasRecentReply;
  private boolean isFetchScheduled;
  private EventLoop.@Nullable Timer fetchTimeout;
  private EventLoop.@Nullable Timer searchTimeout;
  private @Nullable ClusterMapLoader search;
  private long nextSearchNanos;
  private long searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;

  ClusterMapRefresher(
      EventLoop loop,
      Connector connector,
      ShardRouter router,
      List<NodeAddress> seeds,
      int sourceEndpoint) {
    this.loop = loop;
    this.connector = connector;
    this.router = router;
    this.seeds = List.copyOf(seeds);
    this.sourceEndpoint = sourceEndpoint;
    this.watch =
        new MemberWatch(
            loop,
            connector,
            seeds,
            router::getClusterMap,
            router::adoptMapReply,
            router::extendTimeout);
  }

  /**
   * Called for every reply. A later epoch schedules a fetch. A new node starts it at once, because
   * its address can only be learned while a known node is alive.
   */
  void recordEpoch(RequestChannel channel, long epoch, int lastNodeId) {
    hasRecentReply = true;
    if (epoch <= router.getClusterMap().getEpoch()) {
      return;
    }
    source = channel;
    sourceEpoch = epoch;
    if (lastNodeId > router.getClusterMap().getLastNodeId()) {
      fetchMapIfStale();
    }
    if (!isFetchScheduled) {
      isFetchScheduled = true;
      loop.schedule(
          loop.getRandom().nextLong(MAX_FETCH_DELAY_NANOS),
          () -> {
            isFetchScheduled = false;
            fetchMapIfStale();
          });
    }
  }

  /** Starts a fetch at once, if a node has reported a later epoch and no fetch is in flight. */
  void fetchMapIfStale() {
    if (source != null
        && fetchTimeout == null
        && sourceEpoch > router.getClusterMap().getEpoch()
        && source.trySend(MAP_REQUEST, loop.getMonotonicNanos())) {
      fetchTimeout = loop.schedule(router.extendTimeout(FETCH_TIMEOUT_NANOS), this::finishFetch);
    }
  }

  void runAfterFetch(Runnable callback) {
    fetchMapIfStale();
    if (fetchTimeout == null) {
      callback.run();
    } else {
      fetchCallbacks.add(callback);
    }
  }

  /** Called after the router has adopted a later epoch. */
  void handleMapChange() {
    searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
    nextSearchNanos = 0;
    finishFetch();
  }

  private void finishFetch() {
    cancelTimer(fetchTimeout);
    fetchTimeout = null;
    fetchCallbacks.forEach(loop::execute);
    fetchCallbacks.clear();
  }

  /** Starts a search, unless one is running. Searches that find no later epoch back off. */
  void searchMapIfDue() {
    long nowNanos = loop.getMonotonicNanos();
    if (search != null || nowNanos < nextSearchNanos) {
      return;
    }
    if (nowNanos - nextSearchNanos > MAX_SEARCH_INTERVAL_NANOS) {
      searchIntervalNanos = MIN_SEARCH_INTERVAL_NANOS;
    }
    ClusterMap map = router.getClusterMap();
    search =
        new ClusterMapLoader(
            loop,
            connector,
            MemberWatch.listAddresses(seeds, map),
            new Handshake(
                Handshake.Purpose.REQUESTS, map.getClusterId(), sourceEndpoint, Endpoints.NONE),
            map.getClusterId(),
            (sender, reply, serverMicros) -> {
              finishSearch();
              router.adoptMapReply(reply);
            });
    searchTimeout = loop.schedule(router.extendTimeout(SEARCH_TIMEOUT_NANOS), this::finishSearch);
    search.sendNextRequest();
  }

  private void finishSearch() {
    if (search != null) {
      search.close();
      search = null;
    }
    cancelTimer(searchTimeout);
    nextSearchNanos =
        loop.getMonotonicNanos()
            + loop.getRandom().nextLong(searchIntervalNanos / 2, searchIntervalNanos);
    searchIntervalNanos = Math.min(2 * searchIntervalNanos, MAX_SEARCH_INTERVAL_NANOS);
  }

  /** Starts the {@link MemberWatch} of a client once it has been idle. */
  void scheduleIdleSearch() {
    hasRecentReply = false;
    loop.schedule(
        IDLE_NANOS,
        () -> {
          if (hasRecentReply) {
            scheduleIdleSearch();
          } else {
            watch.startWatch();
          }
        });
  }

  void close() {
    source = null;
    watch.close();
    finishFetch();
    finishSearch();
  }

  private static void cancelTimer(EventLoop.@Nullable Timer timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
