package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower returns, and the leader's store holds the entries that it has missed. */
class CatchUpPacingTest {
  private static final int MISSED_COUNT = 2000;

  /** An append holds 10 entries. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, 3, new RaftSettings(15_000_000, 40_000_000, 680, 50_000, 2000, 1_000_000));

  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();

  @BeforeEach
  void missEntries() {
    cluster.minDiskDelayMillis = 2;
    cluster.maxDiskDelayMillis = 2;
    cluster.isolateMember(follower.id);
    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, MISSED_COUNT, 4));
    cluster.runFor(100);
    leader.catchUpDelayNanos = TimeUnit.HOURS.toNanos(1);
    leader.catchUpReservationCount = 0;
    leader.store.readCount = 0;
    cluster.unblockLinks();
  }

  @Test
  void delaysTheFirstRead() {
    leader.catchUpDelayNanos = TimeUnit.SECONDS.toNanos(1);
    cluster.waitUntil(() -> leader.catchUpReservationCount > 0);

    cluster.runFor(950);
    assertThat(leader.store.readCount).isZero();

    cluster.runFor(100);
    assertThat(leader.store.readCount).isOne();
  }

  /** At the higher rate, several appends are proposed in the time of one read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void catchesUpAtUpToTwiceTheRateOfNewEntries(int entriesPerMillisecond) {
    cluster.waitUntil(() -> leader.catchUpReservationCount > 0);

    proposeEntries(MISSED_COUNT / 2, entriesPerMillisecond);
    assertThat(getLag()).isGreaterThanOrEqualTo(MISSED_COUNT / 2);
    assertThat(leader.catchUpReservationCount).isOne();

    proposeEntries(3 * MISSED_COUNT, entriesPerMillisecond);
    assertThat(getLag()).isLessThan(MISSED_COUNT / 5);
    assertThat(cluster.installCount).isZero();
  }

  @Test
  void ignoresTheReservationOnceTheQuorumNeedsTheFollower() {
    cluster.waitUntil(() -> leader.catchUpReservationCount > 0);

    cluster.isolateMember(cluster.listOtherMembers(leader).getLast().id);

    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 1, 4));
    assertThat(getLag()).isZero();
  }

  private void proposeEntries(int entryCount, int entriesPerMillisecond) {
    for (int count = 0; count < entryCount; count += entriesPerMillisecond) {
      cluster.proposeCommands(leader, entriesPerMillisecond, 4);
      cluster.runFor(1);
    }
  }

  private long getLag() {
    return leader.replica.getLastIndex() - follower.replica.getLastIndex();
  }
}
