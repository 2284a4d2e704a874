package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One voter is incomplete, and has committed entries with the leader that an absent voter lacks.
 */
class CompleteMajorityTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember incomplete = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember absent = cluster.listOtherMembers(leader).getLast();
  private long lastIndex;

  @BeforeEach
  void setUp() {
    cluster.isolateMember(incomplete.id);
    cluster.waitUntilApplied(absent, cluster.proposeCommands(leader, 20, 36));
    leader.compactLogAfterHeartbeats();
    absent.compactLog();
    cluster.repairDurationMillis = Integer.MAX_VALUE;
    cluster.unblockLinks();
    cluster.waitUntil(() -> incomplete.disk.isIncomplete);
    cluster.waitUntilApplied(absent, cluster.proposeCommands(leader, 5, 36));
    leader.compactLogAfterHeartbeats();
    cluster.isolateMember(absent.id);
    lastIndex = cluster.proposeCommands(leader, 25, 36);
    cluster.waitUntilApplied(incomplete, lastIndex);
    leader.compactLogAfterHeartbeats();
  }

  @Test
  void fetchesADamagedEntryFromTheIncompleteVoter() {
    leader.disk.damagedIndexes.add(lastIndex - 20);

    cluster.unblockLinks();

    assertCatchUpWithoutSnapshot();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForAnUnreachableVoterThatMayStoreTheEntry(boolean isLeaderRestarted) {
    leader.disk.damagedIndexes.add(lastIndex - 20);
    cluster.crashMember(incomplete, 0);
    if (isLeaderRestarted) {
      leader.disk.skipDamagedEntries();
      cluster.restartMember(leader);
    }
    cluster.unblockLinks();
    cluster.runFor(2_000);
    assertThat(absent.disk.isIncomplete).isFalse();

    cluster.startMember(incomplete.id, incomplete.disk);

    assertCatchUpWithoutSnapshot();
  }

  @Test
  void sendsASnapshotOnceNoVoterStoresTheEntry() {
    leader.disk.damagedIndexes.add(lastIndex - 20);
    cluster.restartInRecoveryMode(incomplete, cluster.createLostDisk(incomplete.id));

    cluster.unblockLinks();

    cluster.waitUntilApplied(absent, lastIndex);
    assertThat(absent.disk.isIncomplete).isTrue();
  }

  @Test
  void waitsForTheRepairIfEntriesCannotBeFetched() {
    cluster.canFetchEntries = false;
    leader.disk.damagedIndexes.add(lastIndex - 20);
    cluster.unblockLinks();
    cluster.runFor(2_000);
    assertThat(absent.disk.isIncomplete).isFalse();
    assertThat(cluster.listSentMessages(incomplete.id, RaftMessage.EntryRequest.class)).isEmpty();

    cluster.repairDurationMillis = 0;

    cluster.waitUntilApplied(absent, lastIndex);
  }

  @Test
  void keepsTheLastCompleteHolderOfUnsecuredEntries() {
    Membership joint = addCompleteLearner().startReplacement(leader.id, 4);
    assertThat(leader.replica.changeMembership(joint)).isEqualTo(RaftReplica.REFUSED);

    cluster.unblockLinks();

    cluster.waitUntil(() -> leader.replica.canChangeMembership(joint));
    assertThat(absent.replica.getDurableIndex()).isGreaterThan(lastIndex);
    assertThat(absent.disk.isIncomplete).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheAbsentOrTheIncompleteVoter(boolean isAbsentReplaced) {
    Membership joint =
        addCompleteLearner().startReplacement((isAbsentReplaced ? absent : incomplete).id, 4);

    assertThat(leader.replica.changeMembership(joint)).isPositive();
    cluster.runFor(100);
    assertThat(leader.replica.changeMembership(joint.finishReplacement())).isPositive();
  }

  @Test
  void staysJointWhileTheNewVotersLackACompleteQuorum() {
    Membership joint = addCompleteLearner().startReplacement(absent.id, 4);
    cluster.isolateMember(4);
    cluster.waitUntilApplied(incomplete, leader.replica.changeMembership(joint));
    cluster.runFor(1_000);
    assertThat(leader.replica.canChangeMembership(joint.finishReplacement())).isFalse();

    cluster.unblockLinks();

    cluster.waitUntil(() -> leader.replica.canChangeMembership(joint.finishReplacement()));
  }

  @Test
  void leadsWithoutAStateUntilTheCompleteVoterHasCaughtUp() {
    leader.disk.isStateLost = true;
    cluster.restartMember(leader);
    cluster.minDiskDelayMillis = 15;
    cluster.maxDiskDelayMillis = 15;
    int electionCount = cluster.checker.getElectionCount();

    cluster.unblockLinks();

    assertThat(cluster.waitForLeader().id).isEqualTo(absent.id);
    assertThat(cluster.checker.getElectionCount()).isEqualTo(electionCount + 2);
  }

  private Membership addCompleteLearner() {
    SimulatedMember learner = cluster.startMember(4, cluster.createEmptyDisk(4));
    Membership membership = leader.replica.getMembership().withLearners(List.of(4), 0);
    cluster.waitUntilApplied(learner, leader.replica.changeMembership(membership));
    cluster.waitUntil(() -> !learner.replica.isRecovering());
    learner.finishRepair();
    cluster.runFor(100);
    return membership;
  }

  private void assertCatchUpWithoutSnapshot() {
    cluster.waitUntilApplied(absent, lastIndex);
    assertThat(cluster.installCount).isOne();
  }
}
