package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.StateMachine;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps one replica ready to lead, and receives what a {@link TransferSource} sends. */
final class TransferTarget {
  /** A transfer is expected for this long after a notice. */
  private static final long NOTICE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RaftReplica raft;
  private final long warmupNanos;
  private long warmupEndNanos = Long.MAX_VALUE;
  private long noticeExpiryNanos = Long.MIN_VALUE;
  private boolean isTransferExpected;
  private boolean isPermanentStandby;
  private PeerFrame.@Nullable Handover handover;

  TransferTarget(RaftReplica raft, Duration warmup) {
    this.warmupNanos = warmup.toNanos();
    this.raft = raft;
  }

  /** Nodes that share a machine compete for its cores, and only return to preferred leaders. */
  void applyMap(ClusterMap map, ShardInfo shard) {
    isPermanentStandby =
        shard.replicas().getFirst() == raft.getMemberId()
            || (map.hasSeparateMachines(shard)
                && !map.getHost(raft.getMemberId()).avoidsLeadership());
  }

  boolean hasWarmedUp(long nowNanos) {
    return nowNanos >= warmupEndNanos;
  }

  void tick(long nowNanos) {
    if (raft.isRecovering() || warmupEndNanos == Long.MAX_VALUE) {
      warmupEndNanos = nowNanos + warmupNanos;
    }
    isTransferExpected = nowNanos < noticeExpiryNanos;
    if (handover != null && raft.getTerm() > handover.lastPosition().term() + 1) {
      handover = null;
    }
  }

  boolean isTransferExpected() {
    return isTransferExpected;
  }

  /** See {@link StateMachine#setStandby}. */
  boolean isStandby() {
    return (isPermanentStandby || isTransferExpected) && raft.isStateMachineUsable();
  }

  void handleNotice(
      Peer sender,
      PeerFrame.TransferNotice notice,
      StateMachine stateMachine,
      BooleanSupplier isReady,
      long nowNanos) {
    if (sender.getEndpoint() != raft.getLeaderId() || !raft.isStateMachineUsable()) {
      return;
    }
    noticeExpiryNanos = nowNanos + NOTICE_TIMEOUT_NANOS;
    isTransferExpected = true;
    stateMachine.setStandby(true);
    stateMachine.prefetchRows(notice.keys());
    if (raft.getAppliedIndex() >= notice.minAppliedIndex()) {
      sender.sendFrame(new PeerFrame.TransferAck(notice.shardId(), isReady.getAsBoolean()));
    }
  }

  void handleHandover(PeerFrame.Handover newHandover) {
    handover = newHandover;
  }

  /** Returns the state that a leader which starts to serve now may inherit, or null. */
  @Nullable LeaderState takeInheritedState() {
    PeerFrame.Handover received = handover;
    handover = null;
    return received != null && raft.isDirectSuccessor(received.lastPosition())
        ? received.state()
        : null;
  }
}
