package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader without a usable state machine cannot send the snapshots that its quorum may need. */
class StatelessLeaderTest {
  private final SimulatedCluster cluster = new SimulatedCluster(5);

  @Test
  void transfersLeadershipIfItsQuorumNeedsSnapshot() {
    SimulatedMember firstLeader = cluster.waitForLeader();
    List<SimulatedMember> currentMembers = cluster.listOtherMembers(firstLeader).subList(0, 2);
    List<SimulatedMember> laggingMembers = cluster.listOtherMembers(firstLeader).subList(2, 4);
    laggingMembers.forEach(member -> cluster.isolateMember(member.id));
    long index = cluster.proposeCommands(firstLeader, 50, 36);
    cluster.waitUntilApplied(firstLeader, index);
    firstLeader.compactLogAfterHeartbeats();
    firstLeader.disk.isStateLost = true;

    cluster.isConfirmingDisks = false;
    SimulatedMember statelessMember = cluster.restartMember(firstLeader);
    cluster.dropFilter =
        envelope ->
            envelope.message() instanceof VoteRequest
                && currentMembers.contains(cluster.getMember(envelope.senderId()));
    cluster.unblockLinks();
    cluster.waitUntil(() -> statelessMember.replica.getRole() == RaftRole.LEADER);
    cluster.dropFilter = _ -> false;

    assertThat(cluster.waitForLeader()).isIn(currentMembers);
    cluster.listMembers().forEach(member -> cluster.waitUntilApplied(member, index));
  }

  /** The only complete member has promised to vote for no log as short as its own. */
  @Test
  void campaignsBesideACompleteMemberBelowItsVoteFloor() {
    SimulatedCluster group = new SimulatedCluster(3);
    SimulatedMember firstLeader = group.waitForLeader();
    SimulatedMember lagging = group.listOtherMembers(firstLeader).getFirst();
    SimulatedMember leader = group.listOtherMembers(firstLeader).getLast();
    group.isolateMember(lagging.id);
    assertThat(firstLeader.replica.transferLeadership(leader.id)).isTrue();
    group.waitUntil(leader.replica::isAcceptingProposals);
    long index = group.proposeCommands(leader, 1, 10);
    group.waitUntilApplied(leader, index);

    group.isConfirmingDisks = false;
    group.listMembers().forEach(member -> group.crashMember(member, 0));
    long term = leader.replica.getTerm();
    lagging.disk.hardState = new HardState(term, 0, term);
    group.listOtherMembers(lagging).forEach(member -> member.disk.isIncomplete = true);
    group.repairDurationMillis = Integer.MAX_VALUE;
    group.unblockLinks();
    group.listMembers().forEach(member -> group.startMember(member.id, member.disk));

    group.waitUntilApplied(group.waitForLeader(), index);
  }
}
