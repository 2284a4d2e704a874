package io.intervalkv.simulation.check;

import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.server.replica.ReplicaContents;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks after each task of a node that the loss of any tolerated set of disks would leave each
 * shard recoverable: a complete voter remains, and the remaining logs lead from its last entry to
 * the last commit. A damaged disk belongs to each such set. A stopped node keeps its last contents.
 */
public final class RecoveryChecker {
  private record Replica(SimulatedNode node, ReplicaContents contents) {
    boolean isDamaged() {
      return contents.isDamaged() || node.hasUnrepairedDamage(contents.shardId());
    }

    /** Returns the index that others must recover before this replica helps, or -1. */
    long getRequiredIndex() {
      return contents.isComplete() ? -1 : contents.baseIndex();
    }
  }

  private static final class Shard {
    final Map<Integer, Replica> replicasByMemberId = new HashMap<>();
    AppliedPosition lastCommit;

    Shard(AppliedPosition lastCommit) {
      this.lastCommit = lastCommit;
    }
  }

  private final SimulatedCluster cluster;
  private final Map<Integer, Shard> shardsById = new HashMap<>();

  private RecoveryChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public static void startChecks(SimulatedCluster cluster) {
    cluster.getScheduler().setTaskListener(new RecoveryChecker(cluster)::observeProcess);
  }

  private void observeProcess(SimulatedProcess process) {
    for (SimulatedNode node : cluster.getNodes()) {
      // An empty directory says nothing about the volume that will return.
      if (node.getMachine().equals(process.getMachine()) && !node.hasSecondDisk()) {
        node.forEachReplica(contents -> observeReplica(new Replica(node, contents)));
      }
    }
  }

  private void observeReplica(Replica replica) {
    ReplicaContents contents = replica.contents;
    Shard shard =
        shardsById.computeIfAbsent(contents.shardId(), _ -> new Shard(contents.applied()));
    Replica previous = shard.replicasByMemberId.put(contents.memberId(), replica);
    if (previous != null && isUnchanged(previous.contents, contents)) {
      return;
    }
    if (shard.lastCommit.position().isBehind(contents.applied().position())) {
      shard.lastCommit = contents.applied();
    }
    verifyShard(contents.shardId(), shard);
  }

  private static boolean isUnchanged(ReplicaContents previous, ReplicaContents current) {
    return previous.isComplete() == current.isComplete()
        && previous.baseIndex() == current.baseIndex()
        && previous.durableIndex() == current.durableIndex()
        && previous.applied().position().equals(current.applied().position());
  }

  private void verifyShard(int shardId, Shard shard) {
    int lossCount = cluster.getConfiguration().replicationFactor() / 2;
    List<Replica> intactVoters = new ArrayList<>();
    for (int voterId : shard.lastCommit.membership().voters()) {
      Replica voter = shard.replicasByMemberId.get(voterId);
      if (voter == null || voter.isDamaged()) {
        lossCount--;
      } else {
        intactVoters.add(voter);
      }
    }
    intactVoters.sort(Comparator.comparingLong(Replica::getRequiredIndex));
    for (int lostSet = 0; lostSet < 1 << intactVoters.size(); lostSet++) {
      if (Integer.bitCount(lostSet) == lossCount) {
        verifyLoss(shardId, shard.lastCommit.position(), intactVoters, lostSet);
      }
    }
  }

  private static void verifyLoss(
      int shardId, LogPosition lastCommit, List<Replica> intactVoters, int lostSet) {
    List<ReplicaContents> survivors = new ArrayList<>();
    long index = -1;
    for (int rank = 0; rank < intactVoters.size(); rank++) {
      Replica voter = intactVoters.get(rank);
      if ((lostSet >> rank & 1) == 0) {
        survivors.add(voter.contents);
        if (voter.getRequiredIndex() <= index) {
          index = Math.max(index, voter.contents.durableIndex());
        }
      }
    }
    if (index < lastCommit.index()) {
      throw new SimulationFailure(
          "after a tolerated loss of disks, shard %d would recover index=%d of %d from %s"
              .formatted(shardId, index, lastCommit.index(), survivors));
    }
  }
}
