package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the addresses of a cluster's nodes for one loop of a proxy. The proxy decodes no reply, so
 * it reloads its map when a session names an unknown node or none, and after a failure.
 */
public final class MemberLocator {
  private static final long SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Receives exactly one result, possibly during the call. */
  public interface AddressHandler {
    void handleAddress(NodeAddress address);

    void handleFailure(String reason);
  }

  private record Lookup(int nodeId, AddressHandler handler) {}

  private final EventLoop loop;
  private final Connector connector;
  private final List<NodeAddress> seeds;
  private final List<Lookup> lookups = new ArrayList<>();
  private final AtomicReference<ClusterMap> latestMap;
  private final LongUnaryOperator timeoutExtender;
  private EventLoop.@Nullable Timer searchTimeout;
  private long nextReloadNanos;

  /**
   * @param latestMap is shared by all loops of the proxy
   * @param timeoutExtender see {@link ShardRouter#extendTimeout}
   */
  public MemberLocator(
      EventLoop loop,
      Connector connector,
      List<NodeAddress> seeds,
      AtomicReference<ClusterMap> latestMap,
      LongUnaryOperator timeoutExtender) {
    this.loop = loop;
    this.connector = connector;
    this.seeds = List.copyOf(seeds);
    this.latestMap = latestMap;
    this.timeoutExtender = timeoutExtender;
  }

  public long getClusterId() {
    return getMap().getClusterId();
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(latestMap.get());
  }

  /** Keeps the map current while no session is active, through a {@link MemberWatch}. */
  public void scheduleReloads() {
    new MemberWatch(
            loop, connector, seeds, this::getMap, reply -> adoptMap(reply.map()), timeoutExtender)
        .startWatch();
  }

  private ClusterMap adoptMap(ClusterMap newMap) {
    return latestMap.updateAndGet(
        oldMap -> newMap.getEpoch() > oldMap.getEpoch() ? newMap : oldMap);
  }

  /** For {@link Endpoints#NONE}, finds a node that has just answered. */
  public void locateEndpoint(int endpoint, AddressHandler handler) {
    int nodeId = Endpoints.getNodeId(endpoint);
    ClusterMap map = getMap();
    if (map.hasNode(nodeId)) {
      handler.handleAddress(map.getNode(nodeId).address());
    } else {
      lookups.add(new Lookup(nodeId, handler));
      startSearch();
    }
  }

  public void reloadMapIfDue() {
    if (loop.getMonotonicNanos() >= nextReloadNanos) {
      startSearch();
    }
  }

  private void startSearch() {
    if (searchTimeout != null) {
      return;
    }
    ClusterMapLoader search =
        new ClusterMapLoader(
            loop,
            connector,
            MemberWatch.listAddresses(seeds, getMap()),
            new Handshake(
                Handshake.Purpose.REQUESTS, getClusterId(), Endpoints.NONE, Endpoints.NONE),
            getClusterId(),
            (sender, reply, serverMicros) -> handleMap(sender, reply.map()));
    searchTimeout =
        loop.schedule(
            timeoutExtender.applyAsLong(SEARCH_TIMEOUT_NANOS),
            () -> {
              search.close();
              String reason = "the proxy reaches no node: " + search.describeErrors();
              finishSearch().forEach(lookup -> lookup.handler().handleFailure(reason));
            });
    search.sendNextRequest();
  }

  private void handleMap(NodeAddress sender, ClusterMap newMap) {
    ClusterMap map = adoptMap(newMap);
    for (Lookup lookup : finishSearch()) {
      if (lookup.nodeId() == Endpoints.getNodeId(Endpoints.NONE)) {
        lookup.handler().handleAddress(sender);
      } else if (map.hasNode(lookup.nodeId())) {
        lookup.handler().handleAddress(map.getNode(lookup.nodeId()).address());
      } else {
        lookup
            .handler()
            .handleFailure("node " + lookup.nodeId() + " is not in the proxy's cluster map");
      }
    }
  }

  private List<Lookup> finishSearch() {
    Objects.requireNonNull(searchTimeout).cancel();
    searchTimeout = null;
    nextReloadNanos = loop.getMonotonicNanos() + MIN_RELOAD_INTERVAL_NANOS;
    List<Lookup> finished = List.copyOf(lookups);
    lookups.clear();
    return finished;
  }
}
