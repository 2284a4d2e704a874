package io.intervalkv.server.restart;

import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.ReplicaReport;
import io.intervalkv.storage.wal.DurablePosition;
import io.intervalkv.storage.wal.WitnessedPosition;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one loop and one of its peers know about each other's disks. */
final class Witness {
  /** A peer whose latest report is older than this is unreachable. */
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Peer peer;

  /** What this loop remembers of the peer's log. */
  final WitnessedPosition peerPosition;

  /** The position to compare with the peer's memory, or null once the peer has answered. */
  @Nullable DurablePosition uncheckedPosition;

  /**
   * The position that an operator has confirmed while the peer had not answered, or null. If the
   * peer remembers a later one, the confirmation was false.
   */
  @Nullable DurablePosition confirmedPosition;

  /**
   * Whether the results of these comparisons are durable. A position sent earlier could replace the
   * evidence of an old disk, or look like such evidence after another restart.
   */
  boolean canSendPositions;

  DurablePosition lastSentPosition = DurablePosition.START;

  /** The peer's latest answer to a query of this process. */
  PeerFrame.@Nullable DiskReport report;

  long reportNanos;

  Witness(Peer peer, WitnessedPosition peerPosition, DurablePosition uncheckedPosition) {
    this.uncheckedPosition = uncheckedPosition;
    this.peer = peer;
    this.peerPosition = peerPosition;
  }

  /** A peer whose log stalls cannot vote, and so counts as unreachable. */
  Optional<ReplicaReport> findRecentReport(int shardId, long nowNanos) {
    return report == null || peer.isLogStalled() || nowNanos - reportNanos > MAX_REPORT_AGE_NANOS
        ? Optional.empty()
        : report.replicas().stream().filter(replica -> replica.shardId() == shardId).findFirst();
  }
}
