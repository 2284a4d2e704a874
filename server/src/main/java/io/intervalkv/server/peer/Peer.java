package io.intervalkv.server.peer;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to an endpoint that shares a shard with this loop, and the pings on them. */
public final class Peer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);

  /**
   * Entries and snapshots wait while more than this is queued, which bounds their queueing delay.
   */
  private static final long MAX_BULK_QUEUED_BYTES = 2L << 20;

  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MIN_KEEPALIVE_TICK_COUNT = 8;

  /** An established replication connection is silent while one large frame is in transit. */
  private static final int REPLICATION_TIMEOUT_MULTIPLIER = 4;

  /**
   * For how many idle ticks a {@link PeerFrame.PortProbeFailure}, its confirmation, a {@link
   * PeerFrame.LogStall} or a {@link PeerFrame.ReplicaStall} is valid.
   */
  private static final int PROBE_FAILURE_TICK_COUNT = 3;

  /** An overloaded leader is silent for at most this many election timeouts. */
  private static final int MAX_OVERLOAD_TIMEOUT_COUNT = 3;

  private final PeerMonitor monitor;
  private final EventLoop loop;
  private final FailureDetectionSettings settings;
  private final int endpoint;
  private final FailureDetector detector;
  private final PeerChannel control;
  private final PeerChannel replication;
  private final HeartbeatBatch heartbeats;
  private final AdmissionInquiry inquiry;
  private final ReplicationProbe replicationProbe;
  private final Probation probation;
  private final PortProbe portProbe;
  private final RollbackDetector rollbackDetector;
  private NodeHealth nodeHealth = NodeHealth.UNKNOWN;
  private long incarnation;
  private long refusedIncarnation;
  private long refusalCount;
  private long nextRefusalNanos;
  private long lastPingSentNanos;
  private long lastPingArrivalNanos;
  private long lastReplicationPingSentNanos;
  private long nextKeepaliveNanos;
  private long peakDelayNanos;
  private long probeFailureExpiryNanos = Long.MIN_VALUE;
  private long confirmationExpiryNanos = Long.MIN_VALUE;
  private long logStallExpiryNanos = Long.MIN_VALUE;
  private final Map<Integer, Long> stallExpiryNanosByShardId = new HashMap<>();
  private long voteBudgetBytes = Long.MAX_VALUE;
  private boolean isReachable;
  private String lastRefusal = "";

  Peer(PeerMonitor monitor, EventLoop loop, FailureDetectionSettings settings, int endpoint) {
    this.monitor = monitor;
    this.loop = loop;
    this.settings = settings;
    this.endpoint = endpoint;
    this.detector = new FailureDetector(settings, monitor::getRunningNanos);
    this.replicationProbe = new ReplicationProbe(settings);
    this.probation = new Probation(settings.leaderReturnDelay());
    this.portProbe =
        new PortProbe(
            Endpoints.formatEndpoint(endpoint),
            listener -> monitor.createDialer(endpoint, Handshake.Purpose.REQUESTS).apply(listener));
    this.inquiry = new AdmissionInquiry(loop.getMonotonicNanos());
    this.rollbackDetector =
        new RollbackDetector(
            monitor.getIncarnation(),
            Endpoints.formatEndpoint(endpoint),
            loop.getMonotonicNanos(),
            settings.getMaxPauseNanos());

    this.control = createChannel(Handshake.Purpose.CONTROL);
    this.replication = createChannel(Handshake.Purpose.REPLICATION);
    this.heartbeats =
        new HeartbeatBatch(
            loop,
            control,
            replication,
            this::createPing,
            replicationProbe,
            settings.tickInterval().toNanos());
  }

  private PeerChannel createChannel(Handshake.Purpose purpose) {
    boolean isControl = purpose == Handshake.Purpose.CONTROL;
    PeerChannel.Listener listener =
        new PeerChannel.Listener() {
          @Override
          public void handleFrame(PeerFrame frame) {
            if (frame instanceof PeerFrame.ShardFrame || frame instanceof PeerFrame.DiskFrame) {
              monitor.deliverFrame(Peer.this, frame);
            } else if (frame instanceof PeerFrame.PortProbeFailure) {
              probeFailureExpiryNanos = computeExpiryNanos();
            } else if (frame instanceof PeerFrame.BlockedPortConfirmation) {
              confirmationExpiryNanos = computeExpiryNanos();
            } else if (frame instanceof PeerFrame.LogStall) {
              logStallExpiryNanos = computeExpiryNanos();
            } else if (frame instanceof PeerFrame.ReplicaStall stall) {
              stallExpiryNanosByShardId.put(stall.shardId(), computeExpiryNanos());
            } else if (frame instanceof PeerFrame.Ping ping) {
              rollbackDetector.verifyPing(ping, loop.getMonotonicNanos());
              (isControl ? replication : control).retainIncarnation(ping.incarnation());
              if (!isControl) {
                lastReplicationPingSentNanos = ping.sentNanos();
              }
              if (control.isEstablished()) {
                handlePing(ping);
              }
            }
          }

          @Override
          public void handleClose(String reason, boolean isRefused) {
            if (isControl) {
              handleControlClose(reason, isRefused);
            }
          }

          @Override
          public boolean admitContender(PeerFrame.Ping ping, Connection contender) {
            boolean isAdmitted =
                ping.incarnation() == incarnation
                    || !(isProcessAlive()
                        || (isContested() && ping.incarnation() == refusedIncarnation));
            if (!isAdmitted && isControl) {
              refuseContender(ping.incarnation(), contender);
            }
            return isAdmitted;
          }
        };
    return new PeerChannel(
        loop,
        monitor.isDialerOf(endpoint) ? monitor.createDialer(endpoint, purpose) : null,
        listener);
  }

  public int getEndpoint() {
    return endpoint;
  }

  public void sendFrame(PeerFrame.ShardFrame frame) {
    if (frame instanceof PeerFrame.AppendWaiver) {
      heartbeats.addTickFrame(frame);
    } else if (!(frame instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.message().isControl())) {
      if (replication.isEstablished()) {
        heartbeats.sendData(frame);
      }
    } else if (raftFrame.message() instanceof RaftMessage.Heartbeat) {
      heartbeats.addTickFrame(frame);
    } else if (raftFrame.message() instanceof RaftMessage.HeartbeatResponse) {
      heartbeats.addResponse(frame);
    } else if (control.isEstablished()) {
      control.sendFrame(frame);
    }
  }

  public void sendFrame(PeerFrame.DiskFrame frame) {
    if (frame instanceof PeerFrame.DiskPosition) {
      heartbeats.addTickFrame(frame);
    } else if (control.isEstablished()) {
      control.sendFrame(frame);
    }
  }

  /** Returns whether the replication connection can take more entries or snapshot chunks. */
  public boolean canSendBulkData() {
    return replication.isEstablished() && replication.getQueuedBytes() < MAX_BULK_QUEUED_BYTES;
  }

  /** Returns whether both connections work, and a ping has arrived within the election timeout. */
  public boolean isResponsive() {
    return replication.isEstablished() && isProcessAlive();
  }

  /** Returns whether the peer reports that it stores no entry and no vote. */
  public boolean isLogStalled() {
    return loop.getMonotonicNanos() < logStallExpiryNanos;
  }

  /** Returns whether the peer reports that it may store no further entry of the shard. */
  public boolean isStalled(int shardId) {
    return isLogStalled()
        || (!stallExpiryNanosByShardId.isEmpty()
            && loop.getMonotonicNanos()
                < stallExpiryNanosByShardId.getOrDefault(shardId, Long.MIN_VALUE));
  }

  /** Returns whether the peer can take part in both an election and a commit of the shard. */
  public boolean canJoinQuorum(int shardId) {
    return isResponsive() && !isStalled(shardId);
  }

  /** See {@link PeerFrame.ReplicaStall}. */
  public void sendReplicaStall(int shardId) {
    heartbeats.addTickFrame(new PeerFrame.ReplicaStall(shardId));
  }

  /** Returns the monotonic time of the latest ping. Unlike timeouts, it does not count ticks. */
  public long getLastPingNanos() {
    return lastPingArrivalNanos;
  }

  /** Starts to update {@link #hasPortProbeFailed}. */
  public void probePort() {
    portProbe.startProbingWithLargeRequest();
  }

  /** Returns whether this loop is known to be unable to connect to the peer. */
  public boolean hasPortProbeFailed() {
    return portProbe.hasFailed();
  }

  /** Requires the peer's confirmation, because this node's own firewall also fails a probe. */
  public boolean isPortBlocked() {
    return hasPortProbeFailed() && loop.getMonotonicNanos() < confirmationExpiryNanos;
  }

  public void sendBlockedPortConfirmation() {
    heartbeats.addTickFrame(new PeerFrame.BlockedPortConfirmation());
  }

  private long computeExpiryNanos() {
    return loop.getMonotonicNanos() + PROBE_FAILURE_TICK_COUNT * settings.getIdleTickNanos();
  }

  /** Returns whether the peer reports that it is unable to connect to this loop. */
  public boolean isLocalPortBlocked(long nowNanos) {
    return nowNanos < probeFailureExpiryNanos;
  }

  private boolean isProcessAlive() {
    return isReachable && !detector.isTimedOut();
  }

  /**
   * Returns whether a second process was seen while the connected one responded. It is then no
   * restart, and takes over only once that connection has ended, not after a short pause.
   */
  private boolean isContested() {
    return isReachable && refusalCount > 1 && refusedIncarnation != incarnation;
  }

  /** Sends the admissions, from which a replaced process learns that it must stop. */
  private void refuseContender(long contenderIncarnation, Connection contender) {
    // Silence is counted in ticks, so an idle loop would be slow to notice a dead process.
    monitor.getTickTimer().recordActivity();
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos < nextRefusalNanos) {
      return;
    }
    nextRefusalNanos = nowNanos + KEEPALIVE_INTERVAL_NANOS;
    contender.send(monitor.createAdmissionReport(this));
    refusalCount = contenderIncarnation == refusedIncarnation ? refusalCount + 1 : 1;
    refusedIncarnation = contenderIncarnation;
    // The first refusal may concern a process that has restarted after a power loss.
    if (refusalCount == 2) {
      LOGGER.warn(
          "A second process claims to be {}. It is ignored while the first one responds", this);
    }
  }

  public FailureDetector getDetector() {
    return detector;
  }

  /** Returns the peer's {@link LoopHealth#getPeakDelayNanos}. */
  public long getPeakDelayNanos() {
    return peakDelayNanos;
  }

  /** Returns the part of {@link #getPeakDelayNanos} that the link to the peer does not explain. */
  public long getPeakLocalDelayNanos() {
    return peakDelayNanos
        - FailureDetectionSettings.computeLinkDelayNanos(
            detector.getDelays().getSustainedRoundTripNanos());
  }

  /** Returns whether the peer has announced that it stops. */
  public boolean isDraining() {
    return peakDelayNanos >= LoopHealth.DRAINING_DELAY_NANOS;
  }

  public NodeHealth getNodeHealth() {
    return nodeHealth;
  }

  /**
   * Returns that of the last ping, also while the peer is down: it gets the votes on its return.
   */
  public long getVoteBudgetBytes() {
    return voteBudgetBytes;
  }

  /** Returns the probation after this peer was last unreachable, stopping or much slower. */
  public Probation getProbation() {
    return probation;
  }

  /** Returns whether the peer has been unreachable or much slower in the last seconds. */
  public boolean hasFailedRecently() {
    return !probation.hasMinimumEnded(loop.getMonotonicNanos());
  }

  boolean isReplicationDelayed() {
    return replicationProbe.isDelayed(detector.getDelays().getSustainedRoundTripNanos());
  }

  boolean isReplicationThrottled() {
    return replicationProbe.isThrottled(detector.getDelays().getSustainedRoundTripNanos());
  }

  ConnectionListener acceptConnection(Handshake.Purpose purpose, Connection connection) {
    if (monitor.isDialerOf(endpoint)) {
      return inquiry.acceptInquiry(connection, () -> monitor.createAdmissionReport(this));
    }
    PeerChannel channel = purpose == Handshake.Purpose.CONTROL ? control : replication;
    nextKeepaliveNanos = 0;
    return isProcessAlive() || isContested()
        ? channel.acceptContender(connection)
        : channel.acceptConnection(connection);
  }

  /** Closes the connections to a peer that no longer shares a shard. It may share one again. */
  void disconnect() {
    control.disconnect();
    replication.disconnect();
    inquiry.close();
    portProbe.resetAttempts();
    rollbackDetector.discardClockSample();
    control.closeContender();
    replication.closeContender();
    isReachable = false;
    detector.recordDisconnect();
    incarnation = 0;
  }

  /** Sends a ping and maintains the connections. */
  void tick(long nowNanos, double decay) {
    detector
        .getDelays()
        .setNetworkTimeoutNanos(
            monitor.getNetworkStalls().getMinTimeoutNanos(settings.tickInterval().toNanos()));
    detector.tick(monitor.getCommonStallNanos(), decay);
    if (hasOutage()) {
      probation.recordOutage(nowNanos);
    } else if (!isResponsive()
        || isPortBlocked()
        || detector.isExcluded()
        || settings.isMuchSlower(peakDelayNanos, monitor.getHealth().getPeakDelayNanos())) {
      probation.recordFailure(nowNanos);
    }
    boolean isKeepaliveDue = nowNanos >= nextKeepaliveNanos;
    boolean mayUseReplication =
        replication.hasActivity()
            && !isKeepaliveDue
            && !detector.isLate()
            && !isReplicationDelayed();
    long intervalNanos = monitor.getTickTimer().getIntervalNanos();
    long timeoutNanos = settings.connectionTimeout().toNanos();
    control.tick(nowNanos, intervalNanos, timeoutNanos, 1);
    replication.tick(nowNanos, intervalNanos, timeoutNanos, REPLICATION_TIMEOUT_MULTIPLIER);
    if (!monitor.isDialerOf(endpoint) && inquiry.isInquiryDue(isProcessAlive(), nowNanos)) {
      inquiry.sendInquiry(
          monitor.createDialer(endpoint, Handshake.Purpose.CONTROL),
          report -> monitor.deliverFrame(this, report));
    }
    heartbeats.startBatch(mayUseReplication && control.isEstablished());
    tickPortProbe(intervalNanos);
    if (monitor.isLogStallReported()) {
      heartbeats.addTickFrame(new PeerFrame.LogStall());
    }
    if (isKeepaliveDue) {
      nextKeepaliveNanos =
          nowNanos + Math.max(KEEPALIVE_INTERVAL_NANOS, MIN_KEEPALIVE_TICK_COUNT * intervalNanos);
    }
    if (isKeepaliveDue || !replication.isEstablished()) {
      heartbeats.sendPing(replication);
    }
  }

  /** Returns whether the peer is unresponsive, and the load of its leaders cannot be the cause. */
  private boolean hasOutage() {
    return !isProcessAlive()
        && (nodeHealth.leaderPercent() == 0
            || detector.getNanosSinceLastPing()
                > MAX_OVERLOAD_TIMEOUT_COUNT * detector.getElectionTimeoutNanos());
  }

  private void tickPortProbe(long intervalNanos) {
    if (!isResponsive()) {
      portProbe.resetAttempts();
      return;
    }
    portProbe.tick(intervalNanos);
    if (hasPortProbeFailed()) {
      heartbeats.addTickFrame(new PeerFrame.PortProbeFailure());
    }
  }

  private PeerFrame.Ping createPing() {
    long nowNanos = loop.getMonotonicNanos();
    return new PeerFrame.Ping(
        monitor.getIncarnation(),
        nowNanos,
        isReachable ? lastPingSentNanos + nowNanos - lastPingArrivalNanos : 0,
        lastReplicationPingSentNanos,
        loop.getWallClockMicros(),
        monitor.getHealth().getPeakDelayNanos(),
        monitor.getTickTimer().getActivityNumber(),
        detector.isTimedOut() || monitor.isReplicationThrottled(),
        monitor.getHealthMonitor().getLocalHealth(),
        rollbackDetector.createCounts(),
        monitor.getVoteBudgetBytesPerPeer());
  }

  private void handlePing(PeerFrame.Ping ping) {
    long nowNanos = loop.getMonotonicNanos();
    if (ping.incarnation() == incarnation && ping.sentNanos() <= lastPingSentNanos) {
      return;
    }
    rollbackDetector.recordPing(ping);
    replicationProbe.handleEcho(
        ping.replicationEchoNanos(),
        Math.min(detector.getNanosSinceLastPing(), settings.tickInterval().toNanos()));
    if (ping.incarnation() == incarnation) {
      long sendIntervalNanos = ping.sentNanos() - lastPingSentNanos;
      monitor.getNetworkStalls().recordStall(detector.getNanosSinceLastPing() - sendIntervalNanos);
    }
    detector.recordPing(ping, ping.incarnation() != incarnation);
    if (ping.incarnation() != incarnation) {
      logStallExpiryNanos = Long.MIN_VALUE;
      stallExpiryNanosByShardId.clear();
    }
    incarnation = ping.incarnation();
    lastPingSentNanos = ping.sentNanos();
    lastPingArrivalNanos = nowNanos;
    peakDelayNanos = ping.peakDelayNanos();
    nodeHealth = ping.nodeHealth();
    voteBudgetBytes = ping.voteBudgetBytes();
    monitor.getTickTimer().observeActivityNumber(ping.activityNumber());
    if (!isReachable) {
      monitor.getTickTimer().recordActivity();
      isReachable = true;
      lastRefusal = "";
      if (!monitor.isDialerOf(endpoint)) {
        portProbe.startProbing();
      }
      LOGGER.info("{} is connected to {}", monitor.describeLocalEndpoint(), this);
    }
    long roundTripNanos = nowNanos - ping.echoNanos();
    if (ping.echoNanos() == 0 || roundTripNanos < 0) {
      return;
    }
    detector.getDelays().recordRoundTrip(roundTripNanos);
  }

  private void handleControlClose(String reason, boolean isRefused) {
    if (isReachable) {
      isReachable = false;
      detector.recordDisconnect();
      monitor.getTickTimer().recordActivity();
      // After an outage, TCP's retransmission backoff would delay the old connection further.
      replication.disconnect();
      LOGGER.warn(
          "{} lost its connection to {}: {}", monitor.describeLocalEndpoint(), this, reason);
    } else if (isRefused && !reason.equals(lastRefusal)) {
      lastRefusal = reason;
      LOGGER.info("{} refused a connection: {}", this, reason);
    }
  }

  @Override
  public String toString() {
    return Endpoints.formatEndpoint(endpoint);
  }
}
