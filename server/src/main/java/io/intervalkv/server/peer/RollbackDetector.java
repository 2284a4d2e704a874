package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/**
 * Finds out from one peer's pings that this machine was restored from a snapshot with its memory.
 * Such a process is still admitted, but has forgotten votes and entries. If its monotonic clock was
 * restored too, the {@link PauseDetector} sees no gap, and only a peer can show the lost time.
 *
 * <p>A restored machine cannot continue a TCP connection that was used after the snapshot, and a
 * new connection carries no vote before a ping on it has passed {@link #verifyPing}.
 */
final class RollbackDetector {
  private final long localIncarnation;
  private final String peerName;
  private final long maxPauseNanos;

  /** Advances only with a received ping, so it stands still until the peer has answered. */
  private long receiveCount;

  // What the pings of the peer's latest process have shown.
  private long peerIncarnation;
  private long peerReceiveCount;

  /** The peer's monotonic clock at a moment when the local one read at least the second value. */
  private long samplePeerNanos;

  /** 0 without a sample. */
  private long sampleLocalNanos;

  /**
   * @param initialCount the start of the count of received pings; only its differences matter
   * @param maxPauseNanos the tolerated loss against the peer's clock. It has no allowance for
   *     drift, because that would hide a longer rollback after a longer partition. A peer whose own
   *     clock jumps by more restarts before it sends a ping.
   */
  RollbackDetector(long localIncarnation, String peerName, long initialCount, long maxPauseNanos) {
    this.localIncarnation = localIncarnation;
    this.peerName = peerName;
    this.receiveCount = initialCount;
    this.maxPauseNanos = maxPauseNanos;
  }

  PeerFrame.PingCounts createCounts() {
    return new PeerFrame.PingCounts(receiveCount, peerIncarnation, peerReceiveCount);
  }

  /**
   * Must precede any other use of {@code ping}.
   *
   * @throws MachineRestoredException if the peer remembers a later state of this process, or has
   *     run for a time that this machine has not
   */
  void verifyPing(PeerFrame.Ping ping, long nowNanos) {
    PeerFrame.PingCounts counts = ping.counts();
    if (counts.witnessedIncarnation() == localIncarnation
        && counts.witnessedCount() > receiveCount) {
      throw new MachineRestoredException(
          "%s has seen this process receive %d pings that it does not remember"
              .formatted(peerName, counts.witnessedCount() - receiveCount));
    }
    long lostNanos = ping.sentNanos() - samplePeerNanos - (nowNanos - sampleLocalNanos);
    if (ping.incarnation() == peerIncarnation
        && sampleLocalNanos != 0
        && lostNanos > maxPauseNanos) {
      throw new MachineRestoredException(
          "the monotonic clock has lost %d ms against that of %s"
              .formatted(TimeUnit.NANOSECONDS.toMillis(lostNanos), peerName));
    }
  }

  /** Requires that the pings of one incarnation come in the order in which they were sent. */
  void recordPing(PeerFrame.Ping ping) {
    receiveCount++;
    if (ping.incarnation() != peerIncarnation) {
      peerIncarnation = ping.incarnation();
      peerReceiveCount = Long.MIN_VALUE;
      discardClockSample();
    }
    // A restored peer sends a lower count before it has seen the evidence.
    peerReceiveCount = Math.max(peerReceiveCount, ping.counts().receiveCount());
    if (ping.counts().witnessedIncarnation() == localIncarnation && ping.echoNanos() != 0) {
      samplePeerNanos = ping.sentNanos();
      sampleLocalNanos = ping.echoNanos();
    }
  }

  /** Stops the comparison with a former peer, whose clock may drift for months until it returns. */
  void discardClockSample() {
    sampleLocalNanos = 0;
  }
}
