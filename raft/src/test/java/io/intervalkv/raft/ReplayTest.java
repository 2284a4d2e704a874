package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that share one limiter, like the replicas of a loop, restart without their payloads. */
class ReplayTest {
  private static final int PAYLOAD_BYTES = 40;

  private final SimulatedCluster cluster = new SimulatedCluster(2 * ReplayLimiter.PERMIT_COUNT + 1);
  private long lastIndex;

  @BeforeEach
  void restartWithBlockedHosts() {
    lastIndex = cluster.proposeCommands(cluster.waitForLeader(), 30, PAYLOAD_BYTES);
    cluster.listMembers().forEach(member -> cluster.waitUntilApplied(member, lastIndex));
    cluster.runFor(100);
    ReplayLimiter limiter = new ReplayLimiter();
    cluster.replayLimiterFactory = () -> limiter;
    cluster.listMembers().forEach(member -> cluster.restartMember(member).isApplyBlocked = true);
    cluster.waitUntil(
        () ->
            cluster.listMembers().stream()
                .allMatch(member -> member.replica.getCommitIndex() >= lastIndex));
    cluster.runFor(100);
  }

  @Test
  void limitsTheReplicasThatHoldEntries() {
    assertThat(listReaders()).hasSize(ReplayLimiter.PERMIT_COUNT);
    finishReplay(cluster.listMembers());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsThePermitOfAStoppedReplica(boolean isClosed) {
    List<SimulatedMember> readers = listReaders();
    for (SimulatedMember reader : readers) {
      if (isClosed) {
        reader.replica.close();
      } else {
        cluster.isolateMember(reader.id);
        reader.replica.suspendStateMachine();
      }
    }
    finishReplay(
        cluster.listMembers().stream().filter(member -> !readers.contains(member)).toList());
  }

  @Test
  void offersTheStoreNoEntryWithoutItsPayload() {
    SimulatedMember member = cluster.getMember(1);
    assertThat(member.store.entryCache.apply(lastIndex)).isNull();
    finishReplay(cluster.listMembers());

    SimulatedMember leader = cluster.waitForLeader();
    member.isApplyBlocked = true;
    long index = cluster.proposeCommands(leader, 1, PAYLOAD_BYTES);
    cluster.waitUntil(() -> member.replica.getLastIndex() >= index);
    assertThat(Objects.requireNonNull(member.store.entryCache.apply(index)).payload())
        .hasSize(PAYLOAD_BYTES);
    assertThat(member.store.entryCache.apply(index + 1000)).isNull();
  }

  private List<SimulatedMember> listReaders() {
    return cluster.listMembers().stream().filter(member -> member.store.readCount > 0).toList();
  }

  private void finishReplay(List<SimulatedMember> members) {
    members.forEach(member -> member.isApplyBlocked = false);
    members.forEach(member -> cluster.waitUntilApplied(member, lastIndex));
  }
}
