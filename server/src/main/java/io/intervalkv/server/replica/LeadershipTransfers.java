package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.LoopHealth;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the transfers of one replica's leadership, and stops its service for each of them. */
final class LeadershipTransfers {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfers.class);

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final RequestGate gate;
  private final TransferSource transfers;
  private final LoopHealth health;
  private final Duration leaderReturnDelay;
  private final SlowLeaderTransfer slowLeaderTransfer;
  private List<PreferredLeaderTransfer> preferredLeaderTransfers = List.of();

  LeadershipTransfers(
      ReplicaEnvironment environment,
      RaftReplica raft,
      MemberPeers peers,
      RequestGate gate,
      TransferSource transfers,
      Duration leaderReturnDelay) {
    this.transfers = transfers;
    this.environment = environment;
    this.raft = raft;
    this.peers = peers;
    this.gate = gate;
    this.health = environment.getPeerMonitor().getHealth();
    this.leaderReturnDelay = leaderReturnDelay;
    this.slowLeaderTransfer = new SlowLeaderTransfer(raft, peers, transfers, health);
  }

  /** Keeps the observations and the backoff unless {@code map} changes the preferred members. */
  void applyMap(ClusterMap map, ShardInfo shard) {
    List<Integer> preferredIds =
        PreferredLeaderTransfer.findPreferredIds(map, shard, raft.getMemberId());
    if (!preferredIds.equals(
        preferredLeaderTransfers.stream().map(PreferredLeaderTransfer::getPreferredId).toList())) {
      preferredLeaderTransfers =
          preferredIds.stream()
              .map(id -> new PreferredLeaderTransfer(raft, peers, health, id, leaderReturnDelay))
              .toList();
    }
  }

  /** Discards the observations of earlier terms. */
  void restartObservation() {
    preferredLeaderTransfers.forEach(PreferredLeaderTransfer::restartObservation);
  }

  /** Called on each tick. See {@link SlowLeaderTransfer}. */
  void transferFromSlowLeader(int shardId, int successionOffset, long nowNanos) {
    if (raft.getRole() != RaftRole.LEADER) {
      transfers.cancelPreparation();
      return;
    }
    int successorId = slowLeaderTransfer.startTransferIfSlow(successionOffset, nowNanos);
    if (successorId != Endpoints.NONE) {
      environment.countEvent("slow_leader_transfers");
      LOGGER.info(
          "Shard {} moves its leadership to {}, because this node is slow or stopping",
          shardId,
          peers.getPeer(successorId));
    }
  }

  /** Called on each tick. See {@link PreferredLeaderTransfer}. */
  void transferToPreferredLeader(long nowNanos) {
    if (health.isDraining()) {
      return;
    }
    for (PreferredLeaderTransfer transfer : preferredLeaderTransfers) {
      if (gate.isServing() && transfer.isTransferDue(nowNanos)) {
        if (transfers.advancePlannedTransfer(transfer.getPreferredId(), true, nowNanos)) {
          transfer.recordTransfer(nowNanos);
          environment.countEvent("leadership_transfers");
        }
        return;
      }
    }
    transfers.cancelPreparation();
  }
}
