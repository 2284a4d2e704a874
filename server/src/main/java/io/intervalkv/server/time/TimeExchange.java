package io.intervalkv.server.time;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a node's {@link ClusterClock} from its {@link TimeSources}, and answers the queries of
 * other nodes. Any node's sample is valid, so a node whose sources fail queries a random one. That
 * also keeps the lower bounds together while there is no reference. Runs on loop 0.
 */
public final class TimeExchange {
  private static final long IDLE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  /** Applies under load, since drift widens the bounds, and while the lease is short. */
  private static final long ACTIVE_INTERVAL_MICROS = IDLE_INTERVAL_MICROS / 4;

  /** Applies while the leaders of this node cannot serve for lack of a time. */
  private static final long URGENT_INTERVAL_MICROS = IDLE_INTERVAL_MICROS / 10;

  /** Each level of the tree queries this long after the one above, and so gets new samples. */
  private static final long LEVEL_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(25);

  /** A source that has not answered for this long counts as failed. */
  private static final long MAX_SILENCE_MICROS = 3 * IDLE_INTERVAL_MICROS / 2;

  /** A shorter lease shows that the path from the reference is interrupted. */
  private static final long MIN_LEASE_MICROS = ClusterClock.LEASE_MICROS / 2;

  /** A machine that loses its power closes no connection. */
  private static final long CONNECTION_TIMEOUT_MICROS = ClusterClock.LEASE_MICROS;

  private final EventLoop loop;
  private final Connector connector;
  private final int nodeId;
  private final ClusterClock clock;
  private final HostReports reports;
  private final PeerWallClocks wallClocks = new PeerWallClocks();
  private final List<Source> sources = new ArrayList<>();
  private final List<Responder> responders = new ArrayList<>();
  private @Nullable Source fallbackSource;
  private ClusterMap map;
  private int depth;
  private boolean isReplicaPeerNext;

  public TimeExchange(
      EventLoop loop,
      Connector connector,
      int nodeId,
      ClusterMap map,
      ClusterClock clock,
      HostReports reports) {
    this.loop = loop;
    this.connector = connector;
    this.nodeId = nodeId;
    this.map = map;
    this.clock = clock;
    this.reports = reports;
  }

  public void start() {
    updateMap(map);
    sendQueries();
  }

  public void updateMap(ClusterMap newMap) {
    map = newMap;
    TimeSources selection = TimeSources.selectSources(newMap, nodeId);
    depth = selection.depth();
    List<Integer> missingIds = new ArrayList<>(selection.nodeIds());
    for (Source source : List.copyOf(sources)) {
      if (!missingIds.remove(Integer.valueOf(source.sourceId))) {
        source.disconnect();
        sources.remove(source);
      }
    }
    missingIds.forEach(sourceId -> sources.add(new Source(sourceId)));
    if (fallbackSource != null && !newMap.hasNode(fallbackSource.sourceId)) {
      replaceFallbackSource(null);
    }
  }

  /** Serves a {@link Handshake.Purpose#TIME} connection. */
  public ConnectionListener acceptConnection(Connection connection) {
    Responder responder = new Responder(connection);
    responders.add(responder);
    return responder;
  }

  private void sendQueries() {
    boolean isLeaseShort = clock.createSample().leaseMicros() < MIN_LEASE_MICROS;
    loop.schedule(
        TimeUnit.MICROSECONDS.toNanos(computeDelayMicros(isLeaseShort)), this::sendQueries);
    long nowMicros = clock.getRawMicros();
    updateFallbackSource(isLeaseShort, nowMicros);
    sources.forEach(source -> source.sendQuery(nowMicros));
    if (fallbackSource != null) {
      fallbackSource.sendQuery(nowMicros);
    }
    List.copyOf(responders).forEach(responder -> responder.closeIfSilent(nowMicros));
  }

  private long computeDelayMicros(boolean isLeaseShort) {
    if (!clock.isUsable()) {
      return URGENT_INTERVAL_MICROS;
    }
    long intervalMicros =
        clock.pollDemand() || isLeaseShort ? ACTIVE_INTERVAL_MICROS : IDLE_INTERVAL_MICROS;
    // The minimum keeps a timer that fires just before its phase from causing a second query.
    long minDelayMicros = LEVEL_DELAY_MICROS;
    long phaseMicros = clock.getEarliestMicros() + minDelayMicros - depth * LEVEL_DELAY_MICROS;
    return minDelayMicros + Math.floorMod(-phaseMicros, intervalMicros);
  }

  private void updateFallbackSource(boolean isLeaseShort, long nowMicros) {
    boolean areSourcesSilent =
        !sources.isEmpty() && sources.stream().allMatch(source -> source.isSilent(nowMicros));
    if (!isLeaseShort && !areSourcesSilent) {
      replaceFallbackSource(null);
    } else if (fallbackSource == null
        || (isLeaseShort && nowMicros - fallbackSource.startMicros >= IDLE_INTERVAL_MICROS)) {
      replaceFallbackSource(drawSource());
    }
  }

  private @Nullable Source drawSource() {
    // Most nodes may be down, but a leader that waits for the time has a follower.
    isReplicaPeerNext = !isReplicaPeerNext && !clock.isUsable();
    Set<Integer> replicaPeerIds = isReplicaPeerNext ? listReplicaPeerIds() : Set.of();
    List<Integer> candidateIds =
        map.getNodes().stream()
            .filter(
                node ->
                    replicaPeerIds.isEmpty()
                        ? !node.isDown()
                        : replicaPeerIds.contains(node.nodeId()))
            .map(NodeInfo::nodeId)
            .filter(id -> id != nodeId && sources.stream().noneMatch(s -> s.sourceId == id))
            .toList();
    return candidateIds.isEmpty()
        ? null
        : new Source(candidateIds.get(loop.getRandom().nextInt(candidateIds.size())));
  }

  /** Returns the other nodes with a replica of a shard of this node, apart from its sources. */
  private Set<Integer> listReplicaPeerIds() {
    return map.getDataShards().stream()
        .map(shard -> shard.listMembers().stream().map(Endpoints::getNodeId).toList())
        .filter(memberIds -> memberIds.contains(nodeId))
        .flatMap(List::stream)
        .filter(id -> id != nodeId && sources.stream().noneMatch(source -> source.sourceId == id))
        .collect(Collectors.toSet());
  }

  private void replaceFallbackSource(@Nullable Source newSource) {
    if (fallbackSource != null) {
      fallbackSource.disconnect();
    }
    fallbackSource = newSource;
  }

  private TimeFrame createFrame(long queryMicros) {
    return new TimeFrame(queryMicros, loop.getWallClockMicros(), clock.createSample());
  }

  private final class Source implements ConnectionListener {
    private final int sourceId;
    private final long startMicros = clock.getRawMicros();
    private @Nullable Connection connection;
    private long connectMicros = startMicros - ACTIVE_INTERVAL_MICROS;
    private long replyMicros = startMicros;

    Source(int sourceId) {
      this.sourceId = sourceId;
    }

    boolean isSilent(long nowMicros) {
      return nowMicros - replyMicros >= MAX_SILENCE_MICROS;
    }

    void sendQuery(long nowMicros) {
      if (nowMicros - Math.max(replyMicros, connectMicros) > CONNECTION_TIMEOUT_MICROS) {
        disconnect();
      }
      if (connection == null) {
        if (nowMicros - connectMicros < ACTIVE_INTERVAL_MICROS) {
          return;
        }
        connectMicros = nowMicros;
        Handshake handshake =
            new Handshake(
                Handshake.Purpose.TIME,
                map.getClusterId(),
                Endpoints.createEndpoint(nodeId, 0),
                Endpoints.createEndpoint(sourceId, 0));
        connection = connector.connect(map.getNode(sourceId).address(), handshake, this);
      }
      connection.send(createFrame(clock.getRawMicros()));
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      TimeFrame reply = TimeFrame.decode(reader);
      replyMicros = clock.getRawMicros();
      clock.addSample(reply.sample(), reply.queryMicros());
      if (!clock.isUsable() && map.getFormat().activeVersion() >= FormatRange.VERSION_7) {
        clock.setWallEstimate(
            wallClocks.addClock(
                sourceId, reply.wallClockMicros(), loop.getWallClockMicros(), replyMicros));
      }
      reports.addReport(sourceId, reply, replyMicros);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      connection = null;
    }

    void disconnect() {
      reports.removeReport(sourceId);
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }
  }

  private final class Responder implements ConnectionListener {
    private final Connection connection;
    private long queryArrivalMicros = clock.getRawMicros();

    Responder(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      TimeFrame query = TimeFrame.decode(reader);
      queryArrivalMicros = clock.getRawMicros();
      clock.observeLowerBound(query.sample().earliestMicros());
      connection.send(createFrame(query.queryMicros()));
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      responders.remove(this);
    }

    void closeIfSilent(long nowMicros) {
      if (nowMicros - queryArrivalMicros > 2 * CONNECTION_TIMEOUT_MICROS) {
        connection.close();
        responders.remove(this);
      }
    }
  }
}
