package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.storage.state.ReplicaState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter from filling its disk with entries that a quorum with space commits without it. The
 * leader reports that quorum with a waiver, and the voter then drops appends, which Raft handles as
 * lost messages. See journal/bugs/pin-filled-one-disk.md.
 */
final class AppendSuspension {
  private static final Logger LOGGER = LoggerFactory.getLogger(AppendSuspension.class);

  /** Spans several idle ticks, and delays the first commit that needs this replica. */
  private static final long WAIVER_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A loop whose entries only log the time stays current on an almost full disk. */
  private static final long MAX_WAIVED_BYTES = 4L << 20;

  /** A replica that its quorum needs replays a short gap, and so stays complete. */
  private static final long MAX_REPLAYED_BYTES = 8L << 20;

  /** Spans two measurements of each replica's size. */
  private static final long SIZE_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** With {@link #MIN_GAIN_BYTES}, exceeds the error of the estimated sizes. */
  private static final int MIN_GAIN_DIVISOR = 8;

  private static final long MIN_GAIN_BYTES = 1L << 20;

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final ReplicaState state;
  private final MemberPeers peers;
  private final BooleanSupplier hasPinOrFeed;
  private final CopySpaceBudget spaceBudget;
  private final int shardId;
  private long waiverExpiryNanos = Long.MIN_VALUE;

  /** From when a snapshot is expected to free space, or {@link Long#MAX_VALUE}. */
  private long gainConfirmationNanos = Long.MAX_VALUE;

  /** Whether this replica has dropped an append, and has not caught up since. */
  private boolean hasDroppedAppend;

  AppendSuspension(
      ReplicaEnvironment environment,
      int shardId,
      RaftReplica raft,
      ReplicaState state,
      MemberPeers peers,
      BooleanSupplier hasPinOrFeed) {
    this.environment = environment;
    this.shardId = shardId;
    this.raft = raft;
    this.state = state;
    this.peers = peers;
    this.hasPinOrFeed = hasPinOrFeed;
    this.spaceBudget = environment.getCopySpaceBudget();
  }

  /**
   * Returns the voters that lack space if this replica leads, and the responsive others are a
   * quorum. The metadata shard is too small to fill a disk.
   */
  List<Integer> listMinorityWithoutSpace() {
    List<Integer> voterIds = raft.listVotersWithoutSpace();
    return !voterIds.isEmpty()
            && shardId != ClusterMap.METADATA_SHARD_ID
            && environment.getClusterMap().getFormat().activeVersion() >= FormatRange.VERSION_7
            && raft.getMembership().isQuorum(id -> !voterIds.contains(id) && isResponsive(id))
        ? voterIds
        : List.of();
  }

  /** Must be called in each tick in which this replica serves, and its commits have not stalled. */
  void sendWaivers() {
    for (int voterId : listMinorityWithoutSpace()) {
      if (voterId != raft.getMemberId()
          && raft.hasQuorumWithSpace(otherId -> peers.getPeer(otherId).canJoinQuorum(shardId))) {
        peers.getPeer(voterId).sendFrame(new PeerFrame.AppendWaiver(shardId, state.getSizeBytes()));
      }
    }
  }

  void handleWaiver(Peer sender, PeerFrame.AppendWaiver waiver) {
    if (sender.getEndpoint() != raft.getLeaderId()) {
      return;
    }
    waiverExpiryNanos = getNanos() + WAIVER_LIFETIME_NANOS;
    long sizeBytes = state.getSizeBytes();
    long minGainBytes = Math.max(MIN_GAIN_BYTES, sizeBytes / MIN_GAIN_DIVISOR);
    gainConfirmationNanos =
        isActive() && sizeBytes - waiver.replicaBytes() >= minGainBytes
            ? Math.min(gainConfirmationNanos, getNanos() + SIZE_CONFIRMATION_NANOS)
            : Long.MAX_VALUE;
  }

  void tick() {
    // An election does not show that the next leader needs this replica.
    if (raft.getLeaderId() == Endpoints.NONE && isWaived()) {
      waiverExpiryNanos = getNanos() + WAIVER_LIFETIME_NANOS;
    }
    long leaderCommitIndex = raft.getLeaderCommitIndex();
    if (hasDroppedAppend
        && !isActive()
        && leaderCommitIndex > 0
        && raft.getCommitIndex() >= leaderCommitIndex) {
      hasDroppedAppend = false;
      LOGGER.info("Shard {} stores entries again, and has caught up", shardId);
    }
  }

  /** Returns whether {@code request} may be passed to Raft. */
  boolean admitAppend(RaftMessage.AppendRequest request) {
    if (isActive()) {
      if (!hasDroppedAppend) {
        hasDroppedAppend = true;
        environment.countEvent("append_suspensions");
        LOGGER.warn(
            "Shard {} stores no entries here, because the disk is almost full and a majority has space",
            shardId);
      }
      return false;
    }
    // A catch-up can fill the disk between two measurements.
    if (isWaived() || request.previousIndex() < request.commitIndex()) {
      spaceBudget.recordAppend(
          request.entries().stream().mapToLong(entry -> entry.payload().length).sum());
    }
    return true;
  }

  /**
   * Returns whether appends are dropped. A replica without a state has its own rules. Without a pin
   * or a feed, it is no larger than the others must be, and stays current.
   */
  boolean isActive() {
    return spaceBudget.getOverdraftBytes() >= MAX_WAIVED_BYTES
        && isWaived()
        && state.isReadable()
        && (hasDroppedAppend || hasPinOrFeed.getAsBoolean());
  }

  /**
   * Returns whether a snapshot should replace the dropped entries. They do not fit, and the entry
   * that ends a pin or a feed follows them. While that pin or feed lasts, a snapshot would free no
   * space, and only make this replica incomplete.
   */
  boolean prefersSnapshot() {
    return hasDroppedAppend
        && (isWaived()
            ? isActive() && getNanos() >= gainConfirmationNanos
            : spaceBudget.getOverdraftBytes() >= MAX_REPLAYED_BYTES);
  }

  /** The size of this replica falls only some time after a snapshot. */
  void recordSnapshot() {
    gainConfirmationNanos = Long.MAX_VALUE;
  }

  private boolean isResponsive(int memberId) {
    return memberId == raft.getMemberId() || peers.getPeer(memberId).isResponsive();
  }

  private boolean isWaived() {
    return getNanos() < waiverExpiryNanos;
  }

  private long getNanos() {
    return environment.getEventLoop().getMonotonicNanos();
  }
}
