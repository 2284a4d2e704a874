package io.intervalkv.client.internal.admin;

import io.intervalkv.client.status.KeyContention;
import io.intervalkv.client.status.LoopDetails;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.client.status.RestoreDetails;
import io.intervalkv.client.status.VoteDetails;
import io.intervalkv.protocol.message.LoopStatus;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.UndecidedVote;
import org.jspecify.annotations.Nullable;

/** Converts wire records to the public status types. */
final class StatusConverter {
  private StatusConverter() {}

  static NodeDetails convertNode(NodeStatus node) {
    return new NodeDetails(
        node.nodeId(),
        node.loops().stream().map(StatusConverter::convertLoop).toList(),
        node.replicas().stream().map(StatusConverter::convertReplica).toList(),
        node.counters());
  }

  static PinDetails convertPin(PinStatus pin) {
    return new PinDetails(pin.pinId(), pin.ageMillis(), pin.remainingMillis(), pin.shardCount());
  }

  static VoteDetails convertVote(UndecidedVote vote) {
    return new VoteDetails(
        vote.tag(),
        vote.ageMillis(),
        vote.participants(),
        vote.keys(),
        vote.waiterCount(),
        vote.isResolving());
  }

  private static LoopDetails convertLoop(LoopStatus loop) {
    return new LoopDetails(
        loop.mapEpoch(),
        loop.isStopping(),
        loop.busyMicros(),
        loop.storageDelayMicros(),
        loop.threadDelayMicros(),
        loop.clockOffsetMicros(),
        loop.timeUncertaintyMicros(),
        loop.unresponsiveNodeIds());
  }

  private static ReplicaDetails convertReplica(ReplicaStatus replica) {
    RestoreRecord lock = replica.restoreLock();
    return new ReplicaDetails(
        replica.shardId(),
        convertRole(replica.role()),
        replica.isCommitting(),
        replica.term(),
        replica.commitIndex(),
        replica.appliedIndex(),
        replica.undecidedCount(),
        replica.maxUndecidedMillis(),
        replica.sizeBytes(),
        replica.contendedKeys().stream()
            .map(contended -> new KeyContention(contended.key(), contended.conflictCount()))
            .toList(),
        lock == null ? null : convertLock(lock));
  }

  private static ReplicaDetails.Role convertRole(ReplicaStatus.Role role) {
    return switch (role) {
      case LEADER -> ReplicaDetails.Role.LEADER;
      case FOLLOWER -> ReplicaDetails.Role.FOLLOWER;
      case CANDIDATE -> ReplicaDetails.Role.CANDIDATE;
      case RECOVERING -> ReplicaDetails.Role.RECOVERING;
      case LAGGING -> ReplicaDetails.Role.LAGGING;
      case REPAIRING -> ReplicaDetails.Role.REPAIRING;
      case DAMAGED -> ReplicaDetails.Role.DAMAGED;
    };
  }

  private static @Nullable RestoreDetails convertLock(RestoreRecord lock) {
    RestoreDetails.Phase phase =
        switch (lock.phase()) {
          case NONE, COMPLETE -> null;
          case CHECKING -> RestoreDetails.Phase.CHECKING;
          case WRITING -> RestoreDetails.Phase.WRITING;
          case DELETING -> RestoreDetails.Phase.DELETING;
        };
    return phase == null ? null : new RestoreDetails(lock.sequenceNumber(), phase, lock.path());
  }
}
