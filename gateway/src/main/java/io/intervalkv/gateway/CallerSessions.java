package io.intervalkv.gateway;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one loop that act for callers with certificates, one for each name. Each declares
 * its caller on all its connections, so the nodes enforce that caller's grants. Confined to the
 * loop, apart from {@link #findOpenSession}.
 */
final class CallerSessions {
  /** Exceeds the duration of any call, so a session that is closed as idle has none. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

  private static final class Entry {
    final CompletableFuture<SessionLoop> session;
    long lastUseNanos;

    Entry(CompletableFuture<SessionLoop> session) {
      this.session = session;
    }
  }

  private final SessionLoop gatewaySession;
  private final NettyEventLoop loop;
  private final ConnectString cluster;
  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();

  CallerSessions(SessionLoop gatewaySession, ConnectString cluster) {
    this.gatewaySession = gatewaySession;
    this.loop = gatewaySession.loop();
    this.cluster = cluster;
  }

  CompletableFuture<SessionLoop> getSession(String name) {
    Entry entry = entriesByName.get(name);
    if (entry == null || entry.session.isCompletedExceptionally()) {
      entry = new Entry(openSession(name));
      if (entriesByName.put(name, entry) == null) {
        scheduleIdleCheck(name);
      }
    }
    entry.lastUseNanos = loop.getMonotonicNanos();
    return entry.session;
  }

  @Nullable SessionLoop findOpenSession(String name) {
    Entry entry = entriesByName.get(name);
    return entry != null && entry.session.state() == Future.State.SUCCESS
        ? entry.session.resultNow()
        : null;
  }

  void closeSessions() {
    entriesByName.values().forEach(CallerSessions::closeSession);
    entriesByName.clear();
  }

  private CompletableFuture<SessionLoop> openSession(String name) {
    // The nodes of the connect string may have been replaced since the gateway started.
    ClusterMap map = gatewaySession.database().getClusterMap();
    List<NodeAddress> seeds =
        Stream.concat(cluster.seeds().stream(), map.getNodes().stream().map(NodeInfo::address))
            .distinct()
            .toList();
    CompletableFuture<SessionLoop> session = new CompletableFuture<>();
    var _ =
        SessionLoop.connectOnLoop(
                loop,
                new CallerConnector(loop, name),
                new ConnectString(seeds, map.getClusterId(), cluster.tlsDirectory()))
            .whenComplete(
                (openSession, failure) -> {
                  if (failure == null) {
                    session.complete(openSession);
                  } else {
                    session.completeExceptionally(Responses.unwrapFailure(failure));
                  }
                });
    return session;
  }

  private void scheduleIdleCheck(String name) {
    loop.schedule(
        MAX_IDLE_TIME.toNanos(),
        () -> {
          Entry entry = entriesByName.get(name);
          if (entry == null) {
            return;
          }
          if (loop.getMonotonicNanos() - entry.lastUseNanos < MAX_IDLE_TIME.toNanos()) {
            scheduleIdleCheck(name);
          } else {
            entriesByName.remove(name);
            closeSession(entry);
          }
        });
  }

  private static void closeSession(Entry entry) {
    var _ = entry.session.thenAccept(session -> session.database().close());
  }

  private record CallerConnector(Connector connector, String name) implements Connector {
    @Override
    public Connection connect(
        NodeAddress address, Handshake handshake, ConnectionListener listener) {
      Connection connection = connector.connect(address, handshake, listener);
      connection.send(new RequestFrame(0, 0, 0, new Request.DeclareCaller(name)));
      return connection;
    }

    @Override
    public void resolveHost(NodeAddress address, Consumer<String> handler) {
      connector.resolveHost(address, handler);
    }

    @Override
    public AccessRole getRole() {
      return AccessRole.CLIENT;
    }
  }
}
