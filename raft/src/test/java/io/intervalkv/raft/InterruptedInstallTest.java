package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A snapshot makes a state incomplete, which must never leave a group with only one complete state.
 */
class InterruptedInstallTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);

  /** A restarted successor has applied less than the receiver, which refuses such a snapshot. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void survivesTheLossOfOneDisk(boolean isReceiverRestarted, boolean isSuccessorRestarted) {
    SimulatedMember firstLeader = cluster.waitForLeader();
    SimulatedMember receiver = cluster.listOtherMembers(firstLeader).getFirst();
    SimulatedMember successor = cluster.listOtherMembers(firstLeader).getLast();
    long index = interruptInstall(firstLeader, receiver);
    restartMembers(receiver, isReceiverRestarted, successor, isSuccessorRestarted);
    cluster.runFor(1000);
    cluster.proposeCommands(cluster.getMember(successor.id), 12, 36);
    cluster.runFor(1000);
    cluster.getMember(successor.id).compactLogAfterHeartbeats();
    cluster.unblockLinks();
    cluster.runFor(1000);

    cluster.restartInRecoveryMode(
        cluster.getMember(successor.id), cluster.createLostDisk(successor.id));
    cluster.runFor(2 * SimulatedCluster.INSTALL_DURATION_MILLIS);

    cluster.repairDurationMillis = 0;
    waitUntilComplete(cluster, index);
  }

  /** The incomplete member holds the only copy of the last commits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheLossOfTheLeaderThatCommittedWithTheReceiver(boolean isReceiverRestarted) {
    SimulatedMember leader = cluster.waitForLeader();
    SimulatedMember receiver = cluster.listOtherMembers(leader).getFirst();
    SimulatedMember follower = cluster.listOtherMembers(leader).getLast();
    interruptInstall(leader, receiver);
    cluster.unblockLinks();
    cluster.isolateMember(follower.id);
    long index = cluster.proposeCommands(leader, 40, 36);
    cluster.waitUntilApplied(receiver, index);
    restartMembers(receiver, isReceiverRestarted, follower, false);
    cluster.listMembers().forEach(SimulatedMember::compactLogAfterHeartbeats);

    cluster.crashMember(leader, 0);
    cluster.unblockLinks();
    cluster.waitUntilApplied(follower, index);
    cluster.restartInRecoveryMode(leader, cluster.createLostDisk(leader.id));
    cluster.repairDurationMillis = 0;
    waitUntilComplete(cluster, index);
  }

  /** Only the member with the earlier snapshot holds the entries that the complete one needs. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void survivesTheLossOfTwoOfFiveMembersBesideTwoRepairs(int firstReceiverIndex) {
    SimulatedCluster group = new SimulatedCluster(5);
    SimulatedMember leader = group.waitForLeader();
    List<SimulatedMember> others = group.listOtherMembers(leader);
    SimulatedMember firstReceiver = others.get(firstReceiverIndex);
    SimulatedMember secondReceiver = others.get(1 - firstReceiverIndex);
    SimulatedMember survivor = others.get(2);
    group.repairDurationMillis = Integer.MAX_VALUE;
    group.isolateMember(firstReceiver.id);
    group.isolateMember(secondReceiver.id);
    group.waitUntilApplied(survivor, group.proposeCommands(leader, 40, 36));
    leader.compactLogAfterHeartbeats();

    for (List<SimulatedMember> isolated :
        List.of(List.of(survivor, secondReceiver), List.of(survivor, firstReceiver))) {
      group.unblockLinks();
      isolated.forEach(member -> group.isolateMember(member.id));
      group.waitUntilApplied(leader, group.proposeCommands(leader, 40, 36));
      group.runFor(100);
    }
    long index = leader.replica.getCommitIndex();
    group.crashMember(leader, 0);
    group.crashMember(others.get(3), 0);
    group.unblockLinks();

    group.waitUntilApplied(survivor, index);
    assertThat(group.installCount).isEqualTo(2);
    assertThat(group.waitForLeader()).isEqualTo(survivor);
  }

  private static void waitUntilComplete(SimulatedCluster group, long index) {
    for (SimulatedMember member : group.listMembers()) {
      group.waitUntilApplied(member, index);
      group.waitUntil(member.replica::isStateMachineUsable);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void commitsWithoutTheFirstLeader(boolean isReceiverRestarted, boolean isSuccessorRestarted) {
    SimulatedMember firstLeader = cluster.waitForLeader();
    SimulatedMember receiver = cluster.listOtherMembers(firstLeader).getFirst();
    SimulatedMember successor = cluster.listOtherMembers(firstLeader).getLast();
    long index = interruptInstall(firstLeader, receiver);
    restartMembers(receiver, isReceiverRestarted, successor, isSuccessorRestarted);
    cluster.runFor(1000);

    cluster.repairDurationMillis = 0;

    cluster.waitUntilApplied(cluster.getMember(receiver.id), index + 1);
  }

  /** Returns the last committed index. No repair finishes afterwards. */
  private long interruptInstall(SimulatedMember leader, SimulatedMember receiver) {
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 2, 4));
    receiver.compactLogAfterHeartbeats();
    cluster.isolateMember(receiver.id);
    long index = cluster.proposeCommands(leader, 12, 36);
    cluster.waitUntilApplied(leader, index);
    leader.compactLogAfterHeartbeats();
    cluster.repairDurationMillis = Integer.MAX_VALUE;
    cluster.unblockLinks();
    cluster.waitUntil(() -> receiver.disk.isIncomplete);
    cluster.isolateMember(leader.id);
    return index;
  }

  private void restartMembers(
      SimulatedMember receiver,
      boolean isReceiverRestarted,
      SimulatedMember successor,
      boolean isSuccessorRestarted) {
    if (isReceiverRestarted) {
      cluster.restartMember(receiver);
    }
    if (isSuccessorRestarted) {
      cluster.restartMember(successor);
    }
  }
}
