package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();
  private final long term = leader.replica.getTerm();

  @BeforeEach
  void clearSentEnvelopes() {
    cluster.sentEnvelopes.clear();
  }

  @Test
  void defersApplyOnSingleVoterAndAllowsProposalFromApply() {
    SimulatedCluster group = new SimulatedCluster(1);
    SimulatedMember member = group.waitForLeader();
    long index = group.proposeCommands(member, 1, 4);
    assertThat(member.replica.getAppliedIndex()).isLessThan(index);
    member.applyListener = _ -> group.proposeCommands(member, 1, 4);
    group.waitUntilApplied(member, index + 10);
  }

  @Test
  void usesOneAppendAndOneResponsePerFollowerForBatch() {
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 4, 4));
    cluster.runFor(200);
    assertThat(cluster.sentEnvelopes).filteredOn(sent -> !sent.message().isControl()).hasSize(4);
  }

  @Test
  void requestsSyncOfNewEntriesBeforeApplyingCommittedOnes() {
    cluster.dropFilter = envelope -> envelope.message() instanceof Heartbeat;
    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 1, 4));
    cluster.waitUntil(() -> follower.store.getPendingCount() == 0);
    List<Integer> pendingCounts = new ArrayList<>();
    follower.applyListener = _ -> pendingCounts.add(follower.store.getPendingCount());
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 1, 4) - 1);
    // The write of the second entry, and the callback of its sync.
    assertThat(pendingCounts).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({"80, 10", "75, 10", "50, 30", "0, 80"})
  void retainsMoreEntriesOnlyForLaggingFollower(long replicatedCount, long expectedCount) {
    StartupState startup = leader.disk.readStartupState();
    RaftLog log = new RaftLog(leader.store, startup, () -> {});
    long startIndex = log.getLastIndex();
    cluster.isolateMember(leader.id);
    for (long index = startIndex + 1; index <= startIndex + 80; index++) {
      log.appendEntry(new LogEntry(index, term, LogEntry.Type.COMMAND, new byte[36]));
    }
    log.requestSync();
    leader.store.completeOperations(Integer.MAX_VALUE);
    log.advanceAppliedIndex(log.getLastIndex());
    log.evictEntries(startIndex + replicatedCount, 8000);
    assertThat(log.getLastIndex() - log.getEntries().getBaseIndex()).isEqualTo(expectedCount);
  }

  @Test
  void appliesAndReplicatesEntriesWhosePayloadsAreNotLoaded() {
    cluster.isolateMember(follower.id);
    long index = cluster.proposeCommands(leader, 3 * SimulatedDisk.MAX_LOADED_ENTRY_COUNT, 40);
    cluster.waitUntilApplied(leader, index);
    assertThat(leader.disk.readStartupState().log().arePayloadsLoaded()).isFalse();

    cluster.listMembers().forEach(cluster::restartMember);
    cluster.unblockLinks();
    cluster.listMembers().forEach(member -> cluster.waitUntilApplied(member, index));
    cluster.waitUntil(() -> cluster.getMember(follower.id).replica.getDurableIndex() >= index);
    assertThat(cluster.installCount).isZero();
    assertThat(cluster.getMember(follower.id).disk.entries.get(index).payload()).hasSize(40);
  }

  @Test
  void commitsWithoutTheLeadersDisk() {
    leader.store.isStalled = true;
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);
    assertThat(leader.replica.getDurableIndex()).isLessThan(index);
  }

  @Test
  void commitsNothingUntilQuorumIsDurable() {
    leader.store.isStalled = true;
    follower.store.isStalled = true;
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(500);
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
    follower.store.isStalled = false;
    cluster.waitUntilApplied(leader, index);
  }

  @Test
  void commitsNoEntryOfEarlierTermByCountingReplicas() {
    cluster.dropFilter = envelope -> !envelope.message().isControl();
    long index = cluster.proposeCommands(leader, 1, 400);
    cluster.runFor(10);
    SimulatedMember restarted = cluster.restartMember(leader);
    cluster.dropFilter =
        envelope ->
            switch (envelope.message()) {
              case RaftMessage.VoteRequest _ -> envelope.senderId() != leader.id;
              case AppendRequest request ->
                  request.previousIndex() + request.entries().size() > index
                      && follower.replica.getLastIndex() == index;
              default -> false;
            };
    cluster.isolateMember(cluster.listOtherMembers(leader).getLast().id);
    cluster.runFor(1_000);
    assertThat(restarted.replica.getFollowerStatuses())
        .anyMatch(status -> status.matchIndex() == index);
    assertThat(restarted.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  void boundsInFlightBytesAndSendsLargeEntryAlone() {
    follower.store.isStalled = true;
    cluster.proposeCommands(leader, 100, 36);
    cluster.proposeCommands(leader, 1, 17 << 20);
    long index = cluster.proposeCommands(leader, 1, 36);
    cluster.runFor(500);
    assertThat(listBatchSizes()).containsExactly(3, 3, 3, 3);
    follower.store.isStalled = false;
    cluster.waitUntilApplied(follower, index);
    assertThat(listBatchSizes()).endsWith(1, 1);
    assertThat(leader.store.readCount).isPositive();
    assertThat(cluster.installCount).isZero();
  }

  /** Five appends are proposed in the time of one read. */
  @Test
  void catchesUpFromStoreWhileProposalsContinue() {
    SimulatedCluster group =
        new SimulatedCluster(
            1, 3, new RaftSettings(15_000_000, 40_000_000, 100, 10_000, 500, 100_000));
    SimulatedMember sender = group.waitForLeader();
    SimulatedMember receiver = group.listOtherMembers(sender).getFirst();
    group.minDiskDelayMillis = 5;
    group.maxDiskDelayMillis = 5;
    group.isolateMember(receiver.id);
    group.waitUntilApplied(sender, group.proposeCommands(sender, 200, 4));
    group.unblockLinks();

    for (int step = 0; step < 500; step++) {
      group.proposeCommands(sender, 1, 4);
      group.runFor(1);
    }

    assertThat(sender.replica.getLastIndex() - receiver.replica.getLastIndex())
        .as("the lag, which was 200 entries")
        .isLessThan(50);
    assertThat(group.installCount).isZero();
  }

  /** A window of {@code maxInFlightBytes} would be ten times the follower's backlog limit. */
  @Test
  void sendsEachEntryOnceIfBacklogLimitIsBelowInFlightLimit() {
    SimulatedCluster group =
        new SimulatedCluster(
            1, 3, new RaftSettings(15_000_000, 40_000_000, 100, 10_000, 100_000, 1_000));
    SimulatedMember sender = group.waitForLeader();
    SimulatedMember receiver = group.listOtherMembers(sender).getFirst();
    group.minDiskDelayMillis = 5;
    group.maxDiskDelayMillis = 5;
    group.sentEnvelopes.clear();

    group.waitUntilApplied(receiver, group.proposeCommands(sender, 200, 4));

    assertThat(group.listSentMessages(receiver.id, AppendRequest.class))
        .flatMap(AppendRequest::entries)
        .hasSize(200);
  }

  @Test
  void resendsNothingWhenHeartbeatsOvertakeAppends() {
    cluster.extraDataDelayMillis = 4 * SimulatedCluster.ELECTION_TIMEOUT_MILLIS;
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 2, 4));
    assertThat(listBatchSizes()).containsExactly(2);
  }

  @Test
  void resendsLostFinalAppend() {
    cluster.dropFilter = envelope -> envelope.message() instanceof AppendRequest;
    long index = cluster.proposeCommands(leader, 2, 4);
    cluster.runFor(10);
    cluster.dropFilter = _ -> false;
    cluster.waitUntilApplied(follower, index);
    assertThat(listBatchSizes()).containsExactly(2, 2);
  }

  @Test
  void skipsLongConflictWithFewRejections() {
    cluster.isolateMember(leader.id);
    cluster.proposeCommands(leader, 200, 4);
    cluster.waitUntil(() -> !leader.replica.isAcceptingProposals());
    SimulatedMember second = cluster.waitForLeader();
    long index = cluster.proposeCommands(second, 150, 4);
    cluster.runFor(500);
    cluster.restartMember(second);
    SimulatedMember third = cluster.waitForLeader();
    cluster.unblockLinks();
    cluster.waitUntilApplied(leader, index);
    assertThat(cluster.listSentMessages(third.id, AppendRejection.class)).hasSizeBetween(1, 3);
  }

  @Test
  void dropsAppendsWhileApplyIsBacklogged() {
    follower.isApplyBlocked = true;
    long index = cluster.proposeCommands(leader, 200, 36);
    cluster.runFor(1_000);
    assertThat(follower.replica.isBacklogged()).isTrue();
    assertThat(follower.replica.getLastIndex()).isLessThan(60);
    follower.isApplyBlocked = false;
    follower.replica.resumeApplying();
    cluster.waitUntilApplied(follower, index);
  }

  @Test
  void commitsNoUnverifiedEntryOnHeartbeat() {
    cluster.isolateMember(follower.id);
    follower.replica.handleMessage(leader.id, createAppend(term));
    follower.replica.handleMessage(9, new Heartbeat(term + 1, 2, 0, 0, false));
    assertThat(follower.replica.getLastIndex()).isEqualTo(2);
    assertThat(follower.replica.getCommitIndex()).isEqualTo(1);
  }

  @Test
  void acknowledgesNoReplacementEntryOnSyncOfTruncatedEntry() {
    cluster.isolateMember(follower.id);
    follower.store.isStalled = true;
    follower.replica.handleMessage(leader.id, createAppend(term));
    cluster.runFor(1);
    follower.replica.handleMessage(9, new Heartbeat(term + 1, 1, 0, 0, false));
    int earlierOperationCount = follower.store.getPendingCount();
    follower.replica.handleMessage(9, createAppend(term + 1));
    follower.store.completeOperations(earlierOperationCount);
    cluster.runFor(1);
    assertThat(cluster.listSentMessages(9, AppendResponse.class))
        .containsExactly(new AppendResponse(term + 1, follower.getAdmittedCredential(), 1));
  }

  @Test
  void acknowledgesNothingUntilTheTermIsDurable() {
    cluster.isolateMember(follower.id);
    follower.store.isStalled = true;
    follower.replica.handleMessage(9, new AppendRequest(term + 1, 1, 1, term, 1, List.of()));
    cluster.runFor(10);
    assertThat(cluster.listSentMessages(9, AppendResponse.class)).isEmpty();
    follower.store.isStalled = false;
    cluster.runFor(10);
    assertThat(cluster.listSentMessages(9, AppendResponse.class)).hasSize(1);
  }

  /** Returns an append of index 2, after the no-op of the first leader. */
  private AppendRequest createAppend(long entryTerm) {
    LogEntry entry = new LogEntry(2, entryTerm, LogEntry.Type.COMMAND, new byte[1]);
    return new AppendRequest(entryTerm, 1, 1, term, 1, List.of(entry));
  }

  private List<Integer> listBatchSizes() {
    return cluster.listSentMessages(follower.id, AppendRequest.class).stream()
        .map(request -> request.entries().size())
        .filter(size -> size > 0)
        .toList();
  }
}
