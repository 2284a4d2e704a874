package io.intervalkv.raft;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An install deletes the old state first, which must never leave a group with only one state. */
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
    compactLog(cluster.getMember(successor.id));
    cluster.unblockLinks();
    cluster.runFor(1000);

    cluster.restartInRecoveryMode(
        cluster.getMember(successor.id), cluster.createLostDisk(successor.id));
    cluster.runFor(2 * SimulatedCluster.INSTALL_DURATION_MILLIS);

    cluster.installAbortRate = 0;
    cluster.listMembers().forEach(member -> cluster.waitUntilApplied(member, index));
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

    cluster.installAbortRate = 0;

    cluster.waitUntilApplied(cluster.getMember(receiver.id), index + 1);
  }

  /** Returns the last committed index. All later installs are interrupted too. */
  private long interruptInstall(SimulatedMember leader, SimulatedMember receiver) {
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 2, 4));
    compactLog(receiver);
    cluster.isolateMember(receiver.id);
    long index = cluster.proposeCommands(leader, 12, 36);
    cluster.waitUntilApplied(leader, index);
    compactLog(leader);
    cluster.installAbortRate = 1;
    cluster.unblockLinks();
    cluster.waitUntil(() -> receiver.disk.isInstalling);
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

  private static void compactLog(SimulatedMember member) {
    member.saveCheckpoint();
    member.disk.compactLog();
  }
}
