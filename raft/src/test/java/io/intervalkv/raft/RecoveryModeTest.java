package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryModeTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember thirdMember = cluster.listOtherMembers(leader).getLast();

  @Test
  void keepsCommitWhoseOnlyOtherHolderIsIsolated() {
    SimulatedDisk oldDisk = follower.disk.createCopy();
    long index = commitWithout(thirdMember);
    cluster.isolateMember(leader.id);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, oldDisk);
    cluster.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.unblockLinks();
    cluster.waitUntil(() -> restarted.notifications.contains("recovered"));
    cluster.waitUntilApplied(thirdMember, index);
    assertThat(oldDisk.hardState.term()).isEqualTo(leader.replica.getTerm());
    assertThat(oldDisk.lastIndex).isGreaterThan(index);
  }

  @Test
  void formsNoQuorumWithDeposedLeader() {
    cluster.isolateMember(thirdMember.id);
    SimulatedMember restarted = wipeFollower();
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(2_000);
    assertThat(restarted.replica.getDurableIndex()).isGreaterThanOrEqualTo(index);
    assertThat(restarted.replica.isRecovering()).isTrue();
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
    assertThat(leader.notifications).contains("lost");
  }

  @Test
  void ignoresMessagesOfEarlierProcess() {
    long term = leader.replica.getTerm();
    thirdMember.store.isStalled = true;
    Credential earlierCredential = follower.getAdmittedCredential();
    SimulatedMember restarted = wipeFollower();
    cluster.waitUntil(() -> restarted.replica.getDurableIndex() == 2);
    leader.replica.handleMessage(follower.id, new AppendResponse(term, earlierCredential, 2));
    cluster.runFor(500);
    assertThat(restarted.replica.isRecovering()).isTrue();
    assertThat(leader.replica.getFollowerStatuses())
        .contains(new FollowerStatus(follower.id, 2, true, true, false));
    thirdMember.store.isStalled = false;
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
  }

  @Test
  void doesNotReplaceProcessOnDelayedResponseOfItsPredecessor() {
    cluster.sentEnvelopes.clear();
    SimulatedMember predecessor = cluster.restartMember(follower);
    cluster.waitUntil(() -> !predecessor.replica.isRecovering());
    List<SimulatedCluster.Envelope> envelopes = List.copyOf(cluster.sentEnvelopes);
    SimulatedMember successor = cluster.restartMember(predecessor);
    cluster.waitUntil(() -> !successor.replica.isRecovering());

    envelopes.forEach(cluster::sendMessage);
    cluster.runFor(500);
    assertThat(successor.notifications).doesNotContain("replaced");
  }

  @Test
  void admitsEmptyDiskOnlyOnceItHoldsEntriesOfTheTerm() {
    blockAppendsTo(follower);
    SimulatedMember empty = wipeFollower();
    cluster.runFor(500);
    assertThat(leader.replica.getMembership().findAdmission(follower.id).diskId())
        .isEqualTo(follower.disk.diskId);

    cluster.dropFilter = _ -> false;
    cluster.waitUntil(() -> !empty.replica.isRecovering());
  }

  @Test
  void recoversWithHigherTermThanTheLeader() {
    SimulatedDisk disk = cluster.createEmptyDisk(follower.id);
    disk.hardState = new HardState(50, follower.id);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, disk);
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
    assertThat(cluster.waitForLeader().replica.getTerm()).isGreaterThan(50);
  }

  @Test
  void votesAfterItsDiskIsConfirmed() {
    cluster.crashMember(leader, 0);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, follower.disk);
    cluster.runFor(1_000);
    assertThat(cluster.findLeader()).isEmpty();
    restarted.replica.confirmDisk(List.of());
    cluster.waitUntilApplied(restarted, cluster.proposeCommands(cluster.waitForLeader(), 1, 4));
  }

  @Test
  void electsLongestLogOnlyWithAllVotersAfterAllRestart() {
    SimulatedDisk oldDisk = follower.disk.createCopy();
    long index = commitWithout(thirdMember);
    cluster.isConfirmingDisks = false;
    cluster.crashMember(leader, 0);
    cluster.restartInRecoveryMode(follower, oldDisk);
    SimulatedMember outsider = cluster.restartMember(thirdMember);
    cluster.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.startMember(leader.id, leader.disk);
    cluster.waitUntilApplied(outsider, index);
  }

  @Test
  void keepsCommitWhoseOnlyOtherHolderHasAnIncompleteSnapshot() {
    SimulatedDisk oldDisk = leader.disk.createCopy();
    long index = commitWithout(thirdMember);
    cluster.restartInRecoveryMode(leader, oldDisk);
    follower.disk.isStateLost = true;
    SimulatedMember holder = cluster.restartMember(follower);
    cluster.waitUntilApplied(thirdMember, index);
    cluster.waitUntilApplied(holder, index);
  }

  @Test
  void servesAfterUnanimousElectionWhileOneVoterReceivesNoEntries() {
    commitWithout(thirdMember);
    blockAppendsTo(thirdMember);
    cluster.isConfirmingDisks = false;
    cluster.listMembers().forEach(cluster::restartMember);
    SimulatedMember newLeader = cluster.waitForLeader();
    cluster.waitUntilApplied(newLeader, cluster.proposeCommands(newLeader, 1, 4));
  }

  /** The third member lacks the clone's admission, so only its vote floor fences the original. */
  @Test
  void formsNoQuorumOfClonedProcessAndLaggingVoter() {
    blockAppendsTo(thirdMember);
    cluster.isConfirmingDisks = false;
    SimulatedMember clone = cluster.duplicateMember(follower, follower.disk.createCopy());
    cluster.restartMember(leader);
    SimulatedMember newLeader = cluster.waitForLeader();
    cluster.waitUntilApplied(clone, cluster.proposeCommands(newLeader, 1, 4));
    verifyNoElectionWithEarlierFollower();
  }

  @Test
  void formsNoQuorumWithReplacedProcessAndStopsIt() {
    SimulatedMember replacement =
        cluster.duplicateMember(follower, cluster.createLostDisk(follower.id));
    cluster.waitUntil(() -> !replacement.replica.isRecovering());
    commitWithout(thirdMember);
    verifyNoElectionWithEarlierFollower();

    cluster.unblockLinks();
    cluster.routeToDuplicate(follower.id, List.of(leader.id, thirdMember.id));
    cluster.waitUntil(() -> follower.notifications.contains("replaced"));
  }

  @Test
  void electsNoLeaderWithTwoEmptyDisksAndAcceptsTheOriginalsAfterwards() {
    long index = commitWithout(thirdMember);
    List<SimulatedMember> originals = List.of(leader, follower);
    originals.forEach(
        member -> cluster.restartInRecoveryMode(member, cluster.createEmptyDisk(member.id)));
    cluster.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();

    originals.forEach(
        member -> cluster.restartInRecoveryMode(cluster.getMember(member.id), member.disk));
    cluster.waitUntilApplied(thirdMember, index);
  }

  @Test
  void acceptsConfirmedDiskAfterUncommittedAdmissionOfEmptyDisk() {
    cluster.crashMember(thirdMember, 0);
    SimulatedMember empty = wipeFollower();
    cluster.runFor(1_000);
    Membership membership = leader.replica.getMembership();
    assertThat(membership.findAdmission(follower.id).diskId()).isEqualTo(empty.disk.diskId);

    SimulatedMember original = cluster.restartInRecoveryMode(empty, follower.disk);
    original.replica.confirmDisk(List.of(membership.getIncarnation(follower.id)));
    cluster.waitUntilApplied(original, cluster.proposeCommands(cluster.waitForLeader(), 1, 4));
  }

  @Test
  void doesNotCountItsOwnLogAsLeaderInRecoveryMode() {
    cluster.dropFilter =
        envelope ->
            envelope.message() instanceof VoteRequest
                ? envelope.senderId() != leader.id
                : envelope.receiverId() == thirdMember.id;
    SimulatedMember restarted = cluster.restartInRecoveryMode(leader, leader.disk);
    cluster.waitUntil(() -> restarted.replica.getRole() == RaftRole.LEADER);
    cluster.runFor(500);
    assertThat(restarted.replica.getCommitIndex()).isZero();
  }

  @Test
  void staysInRecoveryModeUntilItsCommittedAdmissionIsDurable() {
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, follower.disk);
    restarted.store.isStalled = true;
    cluster.waitUntilApplied(restarted, 2);
    cluster.runFor(100);
    assertThat(restarted.replica.isRecovering()).isTrue();
    restarted.store.isStalled = false;
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
  }

  @Test
  void grantsNoVoteToSecondProcessOfCandidate() {
    long term = follower.replica.getTerm() + 1;
    for (long token : new long[] {71, 72}) {
      follower.replica.handleMessage(8, new VoteRequest(term, token, 0, 100, term, false));
      follower.store.completeOperations(follower.store.getPendingCount());
    }
    assertThat(cluster.listSentMessages(8, VoteResponse.class))
        .extracting(VoteResponse::isGranted)
        .containsExactly(true, false);
  }

  @Test
  void ignoresVoteForAnotherProcessOfItsMember() {
    cluster.isolateMember(follower.id);
    cluster.waitUntil(() -> follower.replica.getRole() == RaftRole.PRE_CANDIDATE);
    VoteRequest request = cluster.listSentMessages(leader.id, VoteRequest.class).getLast();
    Credential voter = leader.getAdmittedCredential();
    follower.replica.handleMessage(
        leader.id,
        new VoteResponse(request.term(), voter, request.candidateToken() + 1, true, true));
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.PRE_CANDIDATE);
    follower.replica.handleMessage(
        leader.id, new VoteResponse(request.term(), voter, request.candidateToken(), true, true));
    assertThat(follower.replica.getRole()).isEqualTo(RaftRole.CANDIDATE);
  }

  private void verifyNoElectionWithEarlierFollower() {
    int electionCount = cluster.checker.getElectionCount();
    cluster.isolateMember(leader.id);
    cluster.routeToDuplicate(follower.id, List.of(thirdMember.id));
    cluster.runFor(2_000);
    assertThat(cluster.checker.getElectionCount()).isEqualTo(electionCount);
  }

  private void blockAppendsTo(SimulatedMember member) {
    cluster.dropFilter =
        envelope ->
            envelope.receiverId() == member.id
                && envelope.message() instanceof RaftMessage.AppendRequest;
  }

  private long commitWithout(SimulatedMember outsider) {
    cluster.isolateMember(outsider.id);
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);
    cluster.unblockLinks();
    return index;
  }

  private SimulatedMember wipeFollower() {
    return cluster.restartInRecoveryMode(follower, cluster.createEmptyDisk(follower.id));
  }
}
