package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.intervalkv.raft.RaftMessage.Heartbeat;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();
  private final long term = leader.replica.getTerm();

  @Test
  void keepsLeaderWhenOneFollowerStopsHearingIt() {
    cluster.blockLink(leader.id, follower.id);
    cluster.runFor(1_000);
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.PRE_CANDIDATE);
    cluster.unblockLinks();
    cluster.runFor(100);
    assertThat(leader.replica.getTerm()).isEqualTo(term);
    assertThat(follower.replica.getLeaderId()).isEqualTo(leader.id);
  }

  @Test
  void repeatsRefusedPreVoteBeforeNextTimeout() {
    cluster.blockLink(leader.id, follower.id);
    cluster.waitUntil(() -> follower.replica.getRole() == RaftRole.PRE_CANDIDATE);
    cluster.sentEnvelopes.clear();
    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS / 2);
    assertThat(cluster.listSentMessages(leader.id, VoteRequest.class))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("candidateToken")
        .contains(new VoteRequest(term + 1, 0, 0, follower.replica.getLastIndex(), term, true));
  }

  @Test
  void campaignsAtOnceAfterRefusingCandidateWithShorterLog() {
    cluster.isolateMember(follower.id);
    follower.replica.handleMessage(8, new VoteRequest(term + 1, 7, 0, 0, 0, false));
    follower.store.completeOperations(follower.store.getPendingCount());
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.PRE_CANDIDATE);
  }

  @Test
  void campaignsAgainSoonAfterSplitVote() {
    cluster.crashMember(leader, 0);
    cluster
        .listOtherMembers(leader)
        .forEach(member -> member.replica.handleMessage(leader.id, new TimeoutNow(term)));

    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS - 2 * SimulatedCluster.TICK_MILLIS);

    assertThat(cluster.findLeader().map(member -> member.replica.getTerm())).contains(term + 2);
  }

  @Test
  void campaignsAgainSoonAfterYieldingToPreVoteThatEnds() {
    cluster.isolateMember(follower.id);
    cluster.waitUntil(() -> follower.replica.getRole() == RaftRole.PRE_CANDIDATE);
    follower.replica.handleMessage(8, new VoteRequest(term + 1, 7, 0, 100, term, true));
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.FOLLOWER);

    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS / 2);

    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.PRE_CANDIDATE);
  }

  @Test
  void reportsNoLeaderAfterYieldingToAnotherPreVote() {
    cluster.isolateMember(follower.id);
    cluster.waitUntil(() -> follower.replica.getRole() == RaftRole.PRE_CANDIDATE);
    follower.replica.handleMessage(8, new VoteRequest(term + 1, 7, 0, 100, term, true));
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.FOLLOWER);
    assertThat(follower.replica.getLeaderId()).isZero();
  }

  @Test
  void stepsDownWithoutQuorum() {
    cluster.isolateMember(leader.id);
    cluster.waitUntil(() -> leader.notifications.contains("lost"));
    assertThat(leader.replica.getTerm()).isEqualTo(term);
    assertThat(cluster.proposeCommands(leader, 1, 4)).isEqualTo(RaftReplica.REFUSED);
  }

  @Test
  void keepsLeadingAfterLocalPause() {
    leader.replica.tick(TimeUnit.MILLISECONDS.toNanos(cluster.nowMillis + 5_000));
    assertThat(leader.replica.isAcceptingProposals()).isTrue();
  }

  @Test
  void electsTheFollowerThatDoesNotAvoidLeadership() {
    for (int index = 0; index < 2; index++) {
      SimulatedCluster group = new SimulatedCluster(3);
      SimulatedMember oldLeader = group.waitForLeader();
      List<SimulatedMember> followers = group.listOtherMembers(oldLeader);
      group.waitUntil(
          () ->
              followers.stream()
                  .allMatch(
                      member ->
                          member.replica.getCommitIndex() == oldLeader.replica.getCommitIndex()));
      followers.get(index).avoidsLeadership = true;
      group.crashMember(oldLeader, 0);
      assertThat(group.waitForLeader()).isSameAs(followers.get(1 - index));
    }
  }

  @Test
  void failsOverWithoutSplitVote() {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedCluster group = new SimulatedCluster(seed, 5, SimulatedCluster.SMALL_SETTINGS);
      SimulatedMember oldLeader = group.waitForLeader();
      group.crashMember(oldLeader, 0);
      assertThat(group.waitForLeader().replica.getTerm())
          .isEqualTo(oldLeader.replica.getTerm() + 1);
    }
  }

  @Test
  void electsLeaderOnDisksSlowerThanTheTimeout() {
    cluster.minDiskDelayMillis = 3 * SimulatedCluster.ELECTION_TIMEOUT_MILLIS;
    cluster.maxDiskDelayMillis = cluster.minDiskDelayMillis;
    cluster.crashMember(leader, 0);
    assertThat(cluster.waitForLeader().replica.getTerm()).isGreaterThan(term);
  }

  @Test
  void sendsVoteOnlyOnceDurableAndKeepsItAcrossRestart() {
    cluster.isolateMember(follower.id);
    cluster.sentEnvelopes.clear();
    VoteRequest request = new VoteRequest(term + 1, 7, 0, 100, term, false);
    follower.replica.handleMessage(8, request);
    assertThat(cluster.listSentMessages(8, VoteResponse.class)).isEmpty();
    follower.store.completeOperations(follower.store.getPendingCount());
    assertThat(cluster.listSentMessages(8, VoteResponse.class))
        .containsExactly(
            new VoteResponse(term + 1, follower.getAdmittedCredential(), 7, false, true));

    cluster.restartMember(follower).replica.handleMessage(9, request);
    assertThat(cluster.listSentMessages(9, VoteResponse.class))
        .extracting(VoteResponse::term, VoteResponse::isGranted)
        .containsExactly(tuple(term + 1, false));
  }

  @Test
  void alignsHeartbeatsToMultiplesOfTheInterval() {
    List<Long> sendTimesMillis = new ArrayList<>();
    cluster.dropFilter =
        envelope -> {
          if (envelope.message() instanceof Heartbeat) {
            sendTimesMillis.add(cluster.nowMillis);
          }
          return false;
        };
    cluster.runFor(150);
    assertThat(sendTimesMillis).hasSize(20).allMatch(millis -> millis % 15 == 0);
  }

  @Test
  void transfersLeadershipAfterPendingProposals() {
    long index = cluster.proposeCommands(leader, 3, 4);
    assertThat(leader.replica.transferLeadership(follower.id)).isTrue();
    assertThat(cluster.proposeCommands(leader, 1, 4)).isEqualTo(RaftReplica.REFUSED);
    cluster.waitUntil(() -> leader.notifications.contains("lost"));
    assertThat(leader.replica.getAppliedIndex()).isEqualTo(index);
    assertThat(cluster.waitForLeader().id).isEqualTo(follower.id);
  }

  @Test
  void abortsTransferAfterTimeout() {
    cluster.dropFilter = envelope -> envelope.message() instanceof TimeoutNow;
    leader.notifications.clear();
    assertThat(leader.replica.transferLeadership(follower.id)).isTrue();
    cluster.waitUntil(leader.replica::isAcceptingProposals);
    assertThat(leader.notifications).containsExactly("lost", "ready");
    assertThat(leader.replica.getTerm()).isEqualTo(term);
  }

  @Test
  void refusesTransferToLaggingFollower() {
    follower.store.isStalled = true;
    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 30, 40));
    assertThat(leader.replica.transferLeadership(follower.id)).isFalse();
    assertThat(leader.replica.isAcceptingProposals()).isTrue();
  }

  @Test
  void sendsNothingAfterClose() {
    cluster.proposeCommands(leader, 1, 4);
    leader.replica.close();
    cluster.sentEnvelopes.clear();
    cluster.runFor(200);
    assertThat(cluster.sentEnvelopes).isNotEmpty().noneMatch(sent -> sent.senderId() == leader.id);
  }
}
