package io.intervalkv.transport.netty;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one socket by connection id. Changes need an external lock, but {@link #findRoute}
 * does not: the loops of a proxy would otherwise exchange its cache line for each chunk.
 */
final class RouteTable {
  /**
   * The way from a socket's loop to one connection. A reader on another thread accesses no field of
   * the connection, whose cache lines belong to another core.
   *
   * @param next the next route of the same bucket
   */
  record Route(
      int connectionId, NettyConnection connection, ChunkHandoff.Link link, @Nullable Route next) {}

  private volatile AtomicReferenceArray<@Nullable Route> buckets = new AtomicReferenceArray<>(8);
  private int routeCount;

  boolean isEmpty() {
    return routeCount == 0;
  }

  @Nullable Route findRoute(int connectionId) {
    var table = buckets;
    Route route = table.get(connectionId & (table.length() - 1));
    while (route != null && route.connectionId != connectionId) {
      route = route.next;
    }
    return route;
  }

  /** {@code connectionId} must have no route. */
  void addRoute(int connectionId, NettyConnection connection, ChunkHandoff.Link link) {
    if (++routeCount > buckets.length()) {
      var table = new AtomicReferenceArray<@Nullable Route>(2 * buckets.length());
      listRoutes().forEach(route -> insertRoute(table, route));
      buckets = table;
    }
    insertRoute(buckets, new Route(connectionId, connection, link, null));
  }

  private static void insertRoute(AtomicReferenceArray<@Nullable Route> table, Route route) {
    int index = route.connectionId & (table.length() - 1);
    table.set(index, new Route(route.connectionId, route.connection, route.link, table.get(index)));
  }

  void removeRoute(int connectionId) {
    int index = connectionId & (buckets.length() - 1);
    Route remaining = null;
    for (Route route = buckets.get(index); route != null; route = route.next) {
      if (route.connectionId == connectionId) {
        routeCount--;
      } else {
        remaining = new Route(route.connectionId, route.connection, route.link, remaining);
      }
    }
    buckets.set(index, remaining);
  }

  List<Route> listRoutes() {
    List<Route> routes = new ArrayList<>(routeCount);
    for (int index = 0; index < buckets.length(); index++) {
      for (Route route = buckets.get(index); route != null; route = route.next) {
        routes.add(route);
      }
    }
    return routes;
  }
}
