package io.intervalkv.server.peer;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finds out from one peer's pings that this machine was restored from a snapshot with its memory.
 * Such a process is still admitted, but has forgotten votes and entries. It cannot continue the TCP
 * connections that were used after the snapshot, so the first ping of each connection is checked.
 */
final class RollbackDetector {
  private static final long TOLERATED_CLOCK_LOSS_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Monotonic clocks may differ by this fraction of their rate; chrony slews by up to 1/12. */
  private static final int TOLERATED_DRIFT_DIVISOR = 8;

  /** Four tick intervals of an idle loop. */
  private static final long WITNESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long NO_TIME = Long.MAX_VALUE;

  private final long localIncarnation;
  private final String peerName;

  /** Advances only with a received ping, so it stands still until the peer has answered. */
  private long receiveCount;

  // What the pings of the peer's latest process have shown.
  private long peerIncarnation;
  private long peerReceiveCount;

  /** The peer's monotonic clock at a moment when the local one read at least the second value. */
  private long samplePeerNanos;

  /** 0 without a sample. */
  private long sampleLocalNanos;

  /** The local time since which no ping has shown a loss of the local clock. */
  private long agreementStartNanos = NO_TIME;

  /** The local time of the first unaccepted ping that has shown such a loss. */
  private long disagreementStartNanos = NO_TIME;

  /**
   * @param initialCount the start of the count of received pings; only its differences matter
   */
  RollbackDetector(long localIncarnation, String peerName, long initialCount) {
    this.localIncarnation = localIncarnation;
    this.peerName = peerName;
    this.receiveCount = initialCount;
  }

  PeerFrame.PingCounts createCounts() {
    return new PeerFrame.PingCounts(receiveCount, peerIncarnation, peerReceiveCount);
  }

  /**
   * Precedes {@link #recordPing} for the first ping of a connection. Returns false while it is
   * unknown whether the local clock has lost time or the peer's has jumped.
   *
   * @param witnesses the detectors of all peers
   * @throws MachineRestoredException if the peer remembers a later state of this process, or has
   *     run for a time that this machine has not, unless a witness contradicts that
   */
  boolean verifyPing(PeerFrame.Ping ping, List<RollbackDetector> witnesses, long nowNanos) {
    PeerFrame.PingCounts counts = ping.counts();
    if (counts.witnessedIncarnation() == localIncarnation
        && counts.witnessedCount() > receiveCount) {
      throw new MachineRestoredException(
          "%s has seen this process receive %d pings that it does not remember"
              .formatted(peerName, counts.witnessedCount() - receiveCount));
    }
    if (!hasSample(ping) || !showsClockLoss(ping, nowNanos)) {
      return true;
    }
    disagreementStartNanos = Math.min(disagreementStartNanos, nowNanos);
    for (RollbackDetector witness : witnesses) {
      if (witness.agreementStartNanos <= sampleLocalNanos
          && witness.sampleLocalNanos != 0
          && witness.sampleLocalNanos >= disagreementStartNanos) {
        return true;
      }
    }
    if (nowNanos - disagreementStartNanos < WITNESS_TIMEOUT_NANOS) {
      return false;
    }
    throw new MachineRestoredException(
        "the monotonic clock has lost %d ms against that of %s"
            .formatted(TimeUnit.NANOSECONDS.toMillis(computeLostNanos(ping, nowNanos)), peerName));
  }

  private boolean hasSample(PeerFrame.Ping ping) {
    return ping.incarnation() == peerIncarnation && sampleLocalNanos != 0;
  }

  private long computeLostNanos(PeerFrame.Ping ping, long nowNanos) {
    return ping.sentNanos() - samplePeerNanos - (nowNanos - sampleLocalNanos);
  }

  private boolean showsClockLoss(PeerFrame.Ping ping, long nowNanos) {
    return computeLostNanos(ping, nowNanos)
        > TOLERATED_CLOCK_LOSS_NANOS + (nowNanos - sampleLocalNanos) / TOLERATED_DRIFT_DIVISOR;
  }

  /** Requires that the pings of one incarnation come in the order in which they were sent. */
  void recordPing(PeerFrame.Ping ping, long nowNanos) {
    receiveCount++;
    disagreementStartNanos = NO_TIME;
    if (!hasSample(ping) || showsClockLoss(ping, nowNanos)) {
      agreementStartNanos = nowNanos;
    }
    if (ping.incarnation() != peerIncarnation) {
      peerIncarnation = ping.incarnation();
      peerReceiveCount = Long.MIN_VALUE;
      sampleLocalNanos = 0;
    }
    // A restored peer sends a lower count before it has seen the evidence.
    peerReceiveCount = Math.max(peerReceiveCount, ping.counts().receiveCount());
    if (ping.counts().witnessedIncarnation() == localIncarnation && ping.echoNanos() != 0) {
      samplePeerNanos = ping.sentNanos();
      sampleLocalNanos = ping.echoNanos();
    }
  }
}
