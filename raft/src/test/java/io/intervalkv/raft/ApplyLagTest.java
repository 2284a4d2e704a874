package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.TimeoutNow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower stores the whole log, but has yet to apply it, as during its replay. */
@ParameterizedClass
@ValueSource(ints = {0, 1})
class ApplyLagTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember laggingMember;
  private final SimulatedMember currentMember;

  ApplyLagTest(int followerIndex) {
    laggingMember = cluster.listOtherMembers(leader).get(followerIndex);
    currentMember = cluster.listOtherMembers(leader).get(1 - followerIndex);
    cluster.runFor(100);
    laggingMember.isApplyBlocked = true;
    cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(300);
    assertThat(laggingMember.replica.getDurableIndex()).isEqualTo(leader.replica.getLastIndex());
  }

  @Test
  void refusesTransferUntilTheTargetHasAppliedItsLog() {
    assertThat(leader.replica.canTransferLeadership(currentMember.id)).isTrue();
    assertThat(leader.replica.canTransferLeadership(laggingMember.id)).isFalse();

    laggingMember.isApplyBlocked = false;
    cluster.runFor(50);

    assertThat(leader.replica.canTransferLeadership(laggingMember.id)).isTrue();
  }

  @Test
  void electsTheCurrentFollowerInOneTerm() {
    cluster.crashMember(leader, 0);

    assertThat(cluster.waitForLeader()).isSameAs(currentMember);
    assertThat(currentMember.replica.getTerm()).isEqualTo(leader.replica.getTerm() + 1);
  }

  @Test
  void handsOverAfterWinningAnElection() {
    cluster.crashMember(leader, 0);
    laggingMember.replica.handleMessage(leader.id, new TimeoutNow(leader.replica.getTerm()));
    cluster.waitUntil(() -> laggingMember.replica.getRole() == RaftRole.LEADER);

    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS);

    assertThat(currentMember.replica.isAcceptingProposals()).isTrue();
  }
}
