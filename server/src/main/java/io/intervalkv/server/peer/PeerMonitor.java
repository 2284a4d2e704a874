package io.intervalkv.server.peer;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The peers of one loop: their connections and their round trips. */
public final class PeerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long STALL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A congestion counts this long, because admission empties the queues from time to time. */
  private static final long CONGESTION_NANOS = 1_000_000_000;

  /** A loop whose log stalls for longer counts as absent in the rules for restarts. */
  private static final long MAX_LOG_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Connector connector;
  private final FailureDetectionSettings settings;

  private final int localEndpoint;
  private final BiConsumer<Peer, PeerFrame> frameHandler;
  private final Function<Peer, PeerFrame> reportFactory;
  private final long incarnation;
  private final Map<Integer, Peer> peersByEndpoint = new HashMap<>();
  private final LoopHealth health;
  private final HealthMonitor healthMonitor;
  private final StallEstimator localStalls = new StallEstimator();
  private final NetworkStallEstimator networkStalls = new NetworkStallEstimator();
  private final TickTimer tickTimer;
  private final long tickNanos;
  private ClusterMap map;

  /** The other members of this loop's shards, by its map. Only these have connections. */
  private List<Peer> activePeers = List.of();

  private long voteBudgetBytes = Long.MAX_VALUE;

  private long lastTickNanos;
  private long lastTickCpuNanos;
  private long runningNanosAtTick;
  private long commonStallNanos;
  private long nextStallLogNanos = Long.MIN_VALUE;
  private long roundTripNanos;
  private long bestRoundTripNanos = Long.MAX_VALUE;
  private long logStallNanos;
  private boolean isReplicationThrottled;
  private boolean isReplicationDelayed;
  private long congestionEndNanos = Long.MIN_VALUE;

  /** Until this time, the pings of peers may have been sent during the last stall of this loop. */
  private long stallExpiryNanos = Long.MIN_VALUE;

  /**
   * @param reportFactory reports the admissions to a process that may have been replaced
   */
  public PeerMonitor(
      EventLoop loop,
      Connector connector,
      FailureDetectionSettings settings,
      ClusterMap map,
      int localEndpoint,
      TickTimer tickTimer,
      HealthMonitor healthMonitor,
      BiConsumer<Peer, PeerFrame> frameHandler,
      Function<Peer, PeerFrame> reportFactory) {
    this.loop = loop;
    this.connector = connector;
    this.settings = settings;
    this.map = map;
    this.localEndpoint = localEndpoint;
    this.frameHandler = frameHandler;
    this.reportFactory = reportFactory;
    this.health = new LoopHealth(settings);
    this.healthMonitor = healthMonitor;
    this.tickTimer = tickTimer;
    this.tickNanos = settings.tickInterval().toNanos();
    this.lastTickNanos = loop.getMonotonicNanos();
    this.incarnation = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    updateMap(map);
  }

  /** Returns the peer at {@code endpoint}. It is unreachable unless it is an active peer. */
  public Peer getPeer(int endpoint) {
    return peersByEndpoint.computeIfAbsent(endpoint, _ -> new Peer(this, loop, settings, endpoint));
  }

  public List<Peer> getActivePeers() {
    return activePeers;
  }

  /** Sets the memory of this loop for the undecided votes of all leaders that it follows. */
  public void setVoteBudgetBytes(long budgetBytes) {
    voteBudgetBytes = budgetBytes;
  }

  long getVoteBudgetBytesPerPeer() {
    return voteBudgetBytes / Math.max(1, activePeers.size());
  }

  /**
   * Connects to the members of this loop's shards in {@code newMap}, and disconnects the others.
   */
  public void updateMap(ClusterMap newMap) {
    map = newMap;
    List<Peer> previousPeers = activePeers;
    activePeers =
        newMap.listAllShards().stream()
            .map(ShardInfo::listMembers)
            .filter(members -> members.contains(localEndpoint))
            .flatMap(List::stream)
            .filter(endpoint -> endpoint != localEndpoint)
            .distinct()
            .map(this::getPeer)
            .toList();
    previousPeers.stream().filter(peer -> !activePeers.contains(peer)).forEach(Peer::disconnect);
  }

  /** Returns the ids of the nodes that have a peer which is not responsive, in ascending order. */
  public List<Integer> listUnresponsiveNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Peer peer : activePeers) {
      if (!peer.isResponsive() || peer.isPortBlocked()) {
        nodeIds.add(Endpoints.getNodeId(peer.getEndpoint()));
      }
    }
    return List.copyOf(nodeIds);
  }

  /** Sets for how long this loop's log has had pending writes without finishing one. */
  public void setLogStallNanos(long stallNanos) {
    logStallNanos = stallNanos;
  }

  boolean isLogStallReported() {
    return logStallNanos > MAX_LOG_STALL_NANOS
        && map.getFormat().activeVersion() >= FormatRange.VERSION_7;
  }

  public TickTimer getTickTimer() {
    return tickTimer;
  }

  public LoopHealth getHealth() {
    return health;
  }

  public HealthMonitor getHealthMonitor() {
    return healthMonitor;
  }

  /** Returns the lowest sustained round trip to a responsive peer, or {@link Long#MAX_VALUE}. */
  long getBestRoundTripNanos() {
    return bestRoundTripNanos;
  }

  /**
   * Returns the lower median of the smoothed round trips to the responsive peers, or 0 if there is
   * none. Waits and leases scale with it, so one slow peer must not raise it.
   */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Takes over a control or replication connection. */
  public ConnectionListener acceptConnection(Handshake handshake, Connection connection) {
    Peer peer = peersByEndpoint.get(handshake.sourceEndpoint());
    if (peer == null
        || !activePeers.contains(peer)
        || handshake.clusterId() != map.getClusterId()) {
      throw new ConnectionRefusedException(
          "%s expects no connection from %s"
              .formatted(
                  describeLocalEndpoint(), Endpoints.formatEndpoint(handshake.sourceEndpoint())));
    }
    return peer.acceptConnection(handshake.purpose(), connection);
  }

  /** Pings the peers, and updates the delay estimates. */
  public void tick(long nowNanos) {
    double decay = settings.computeDecay(nowNanos - lastTickNanos);
    localStalls.applyDecay(decay);
    networkStalls.applyDecay(decay);
    updateDelays(nowNanos);
    long[] roundTripsNanos = new long[activePeers.size()];
    int responsiveCount = 0;
    int throttledCount = 0;
    int delayedCount = 0;
    for (Peer peer : activePeers) {
      peer.tick(nowNanos, decay);
      if (peer.isResponsive()) {
        roundTripsNanos[responsiveCount++] = peer.getDetector().getDelays().getRoundTripNanos();
        throttledCount += peer.isReplicationThrottled() ? 1 : 0;
        delayedCount += peer.isReplicationDelayed() ? 1 : 0;
      }
    }
    Arrays.sort(roundTripsNanos, 0, responsiveCount);
    roundTripNanos = responsiveCount == 0 ? 0 : roundTripsNanos[(responsiveCount - 1) / 2];
    isReplicationThrottled = throttledCount > 1 && throttledCount == responsiveCount;
    isReplicationDelayed = delayedCount > 1 && delayedCount == responsiveCount;
    if (isReplicationDelayed) {
      congestionEndNanos = nowNanos + CONGESTION_NANOS;
    }
    if (tickTimer.getIntervalNanos() > tickNanos) {
      checkIdlePeers(nowNanos + tickTimer.getIntervalNanos());
    }
  }

  /**
   * Returns to short ticks as soon as the ping of a responsive peer is overdue. Timeouts count
   * ticks, so an idle loop would notice an outage, and prepare for a crash, only after seconds.
   */
  private void checkIdlePeers(long nextTickNanos) {
    long oldestPingNanos =
        activePeers.stream()
            .filter(Peer::isResponsive)
            .mapToLong(Peer::getLastPingNanos)
            .min()
            .orElse(nextTickNanos);
    long dueNanos =
        oldestPingNanos + settings.getIdleTickNanos() + settings.minElectionTimeout().toNanos();
    long nowNanos = loop.getMonotonicNanos();
    if (dueNanos <= nowNanos) {
      tickTimer.recordActivity();
    } else if (dueNanos < nextTickNanos) {
      loop.schedule(dueNanos - nowNanos, () -> checkIdlePeers(nextTickNanos));
    }
  }

  private void updateDelays(long nowNanos) {
    long elapsedNanos = nowNanos - lastTickNanos;
    runningNanosAtTick += Math.min(elapsedNanos, tickNanos);
    lastTickNanos = nowNanos;
    long latenessNanos = tickTimer.getLatenessNanos();
    long cpuNanos = loop.getCpuNanos();
    long offCpuNanos = Math.max(0, elapsedNanos - (cpuNanos - lastTickCpuNanos));
    lastTickCpuNanos = cpuNanos;
    if (latenessNanos > settings.minElectionTimeout().toNanos() * 3 / 4
        && nowNanos >= nextStallLogNanos) {
      nextStallLogNanos = nowNanos + STALL_LOG_INTERVAL_NANOS;
      LOGGER.info(
          "{} was stalled: duration_ms={} cpu_ms={}",
          describeLocalEndpoint(),
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos - offCpuNanos));
    }
    if (latenessNanos > settings.minElectionTimeout().toNanos() / 2) {
      stallExpiryNanos = nowNanos + settings.minElectionTimeout().toNanos();
    }
    localStalls.recordStall(
        latenessNanos, Math.max(settings.minElectionTimeout().toNanos(), 2 * commonStallNanos));

    long[] stallsNanos = new long[activePeers.size() + 1];
    int count = 0;
    stallsNanos[count++] = localStalls.getRecurringStallNanos();
    bestRoundTripNanos = Long.MAX_VALUE;
    long bestEchoAgeNanos = Long.MAX_VALUE;
    for (Peer peer : activePeers) {
      stallsNanos[count++] = peer.getDetector().getRecurringStallNanos();
      long sustainedNanos = peer.getDetector().getDelays().getSustainedRoundTripNanos();
      if (peer.isResponsive() && sustainedNanos > 0) {
        bestRoundTripNanos = Math.min(bestRoundTripNanos, sustainedNanos);
        bestEchoAgeNanos = Math.min(bestEchoAgeNanos, peer.getDetector().getEchoAgeNanos());
      }
    }
    Arrays.sort(stallsNanos);
    commonStallNanos = stallsNanos[(count - 1) / 2];
    health.recordTick(
        elapsedNanos,
        latenessNanos,
        Math.min(latenessNanos, offCpuNanos),
        bestRoundTripNanos == Long.MAX_VALUE ? 0 : bestRoundTripNanos);
    for (Peer peer : activePeers) {
      peer.getDetector()
          .updateExclusion(
              bestRoundTripNanos,
              bestEchoAgeNanos,
              nowNanos < congestionEndNanos,
              nowNanos < stallExpiryNanos);
    }
  }

  /**
   * Returns the median of the recurring stalls of this loop and its peers. An election helps
   * against the stalls of one node, but not against stalls that its successor would have too.
   */
  long getCommonStallNanos() {
    return commonStallNanos;
  }

  NetworkStallEstimator getNetworkStalls() {
    return networkStalls;
  }

  /** Returns whether entries reach each of several responsive peers much later than pings. */
  boolean isReplicationThrottled() {
    return isReplicationThrottled;
  }

  /** Like {@link #isReplicationThrottled}, but for a shorter delay. */
  boolean isReplicationDelayed() {
    return isReplicationDelayed;
  }

  /** Returns a clock that stops while this loop is stalled. */
  long getRunningNanos() {
    return runningNanosAtTick + Math.min(loop.getMonotonicNanos() - lastTickNanos, tickNanos);
  }

  /**
   * Returns whether this loop opens the control and replication connections to {@code endpoint}.
   */
  boolean isDialerOf(int endpoint) {
    return localEndpoint < endpoint;
  }

  Function<ConnectionListener, Connection> createDialer(int endpoint, Handshake.Purpose purpose) {

    Handshake handshake = new Handshake(purpose, map.getClusterId(), localEndpoint, endpoint);
    // Only active peers dial, and the map lists their nodes.
    return listener -> connector.connect(map.getHost(endpoint).address(), handshake, listener);
  }

  PeerFrame createAdmissionReport(Peer peer) {
    return reportFactory.apply(peer);
  }

  void deliverFrame(Peer sender, PeerFrame frame) {
    frameHandler.accept(sender, frame);
  }

  long getIncarnation() {
    return incarnation;
  }

  String describeLocalEndpoint() {
    return Endpoints.formatEndpoint(localEndpoint);
  }
}
