package io.intervalkv.simulation;

import static io.intervalkv.simulation.ScriptedClusterFixture.VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.transport.Handshake;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Nine nodes in three zones form three disjoint groups, whose wall clocks and oscillators differ.
 * Two sessions exchange no token, and use the two groups that do not host the metadata shard.
 */
class ClusterTimeTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int NODE_COUNT = 9;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new Scheduler(1, new Trace(null)),
          ClusterConfiguration.DEFAULT
              .withSize(NODE_COUNT, 3)
              .withLatency(Duration.ofNanos(200_000)));
  private List<SimulatedNode> hosts = List.of();
  private List<Key> keys = List.of();
  private List<Database> sessions = List.of();
  private int versionQueryCount;
  private int trialCount;

  @ParameterizedTest
  @ValueSource(longs = {5000, -20_000, 3_000_000, -HOUR_MICROS})
  void keepsOrderWithoutVersionQueriesUnderAnyConstantSkew(long skewMicros) {
    startCluster(skewMicros);

    runTrials(Duration.ofSeconds(5));

    assertThat(versionQueryCount).isZero();
    assertThat(listUncertaintiesMicros())
        .hasSize(NODE_COUNT)
        .allMatch(micros -> micros > 0 && micros < 2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysSynchronizedWhileTheReferenceFailsOver(boolean isPowerLoss) {
    startCluster(-3_000_000);
    for (int round = 0; round < 3; round++) {
      SimulatedNode reference = cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow();
      if (isPowerLoss) {
        reference.cutPower();
      } else {
        reference.kill();
      }
      runTrials(Duration.ofSeconds(7));
      reference.start();
      cluster.waitUntilHealthy();
    }

    assertThat(versionQueryCount).isZero();
  }

  /** The loss is that of a virtual machine whose pause is too short for an election. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSnapshotsFreshAfterARawClockHasLostTime(boolean isReference) {
    startCluster(0);
    Key otherKey = keys.getLast();
    int shardId =
        isReference
            ? ClusterMap.METADATA_SHARD_ID
            : sessions.getFirst().getClusterMap().findShard(otherKey.getHashPosition()).shardId();
    for (int round = 0; round < 3; round++) {
      runTrials(Duration.ofMillis(300));
      cluster.findLeader(shardId).orElseThrow().getMachine().advanceClocks(-30_000);
      for (int trial = 0; trial < 200; trial++) {
        assertSnapshotIsFresh(
            keys.get(trial % 2), keys.get(1 - trial % 2), () -> SnapshotFreshness.FIRST_READ);
      }
      cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
      waitUntilSynchronized();
    }
  }

  /** Without the metadata shard, neither the leader nor its followers are synchronized. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void commitsInOrderAfterALeadersRawClockHasLostTime(boolean isReferenceDown, boolean hasRead) {
    startCluster(0);
    if (isReferenceDown) {
      hosts.forEach(SimulatedNode::kill);
      cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    }
    Key key = keys.getLast();
    for (int round = 0; round < 5; round++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(437));
      commitPut(sessions.getLast(), key);
      cluster.getScheduler().advanceTime(Duration.ofMillis(7));
      long version = commitPut(sessions.getFirst(), keys.getFirst());
      // Only a synchronized leader excludes errors that are smaller than the drift.
      cluster.getScheduler().advanceTime(Duration.ofMillis(isReferenceDown ? 2 : 0));
      loseRawTime(findLeader(key));
      if (hasRead) {
        // This version bounds a commit that defers the read.
        Transaction transaction = sessions.getLast().beginTransaction();
        assertThat(cluster.waitForResult(transaction.getAllVersionedAsync(List.of(key))))
            .allMatch(row -> row.validThrough() > version);
      } else {
        assertThat(commitPut(sessions.getLast(), key)).isGreaterThan(version);
      }
    }
  }

  @Test
  void staysSynchronizedWhileTheReferencesRawClockLosesTime() {
    startCluster(0);
    // A reference without bounds starts a survey. Only a session's queries show a doubt.
    List<Machine> hostMachines = hosts.stream().map(SimulatedNode::getMachine).toList();
    cluster
        .getNetwork()
        .addObserver(
            frame ->
                versionQueryCount -=
                    frame.isRequest(Request.GetFreshVersion.class)
                            && hostMachines.contains(frame.source())
                        ? 1
                        : 0);
    for (int round = 0; round < 3; round++) {
      loseRawTime(cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow());
      runTrials(Duration.ofSeconds(6));
    }

    assertThat(versionQueryCount).isZero();
  }

  enum Role {
    LEADER,
    FOLLOWER,
    HOST,
    REFERENCE
  }

  /** The second group gets no sample for 3 s, so it keeps its lease of the time before the jump. */
  @ParameterizedTest
  @CsvSource({
    "LEADER, 10", "LEADER, 500", "LEADER, 2000",
    "FOLLOWER, 10", "FOLLOWER, 500", "FOLLOWER, 2000",
    "HOST, 10", "HOST, 500", "HOST, 2000",
    "REFERENCE, 10", "REFERENCE, 500", "REFERENCE, 2000"
  })
  void keepsOrderAfterOneRawClockHasJumpedForward(Role role, int jumpMillis) {
    startCluster(0);
    List<Machine> secondGroup = listReplicaMachines(keys.getLast());
    for (int delayMillis : List.of(0, 30, 200, 700)) {
      runTrials(Duration.ofMillis(300));
      FrameRule samples =
          cluster
              .getNetwork()
              .holdFrames(
                  frame ->
                      frame.purpose() == Handshake.Purpose.TIME
                          && secondGroup.contains(frame.target()));
      cluster.getScheduler().schedule(Duration.ofSeconds(3).toNanos(), samples::releaseFrames);
      findNode(role).getMachine().advanceClocks(jumpMillis * 1000L);
      cluster.getScheduler().advanceTime(Duration.ofMillis(delayMillis));

      // The leases end after 3 s. Commits are then in doubt until the next grant, but no snapshot.
      long version = commitPut(sessions.getFirst(), keys.getFirst());
      assertThat(commitPut(sessions.getLast(), keys.getLast())).isGreaterThan(version);
      long endNanos = cluster.getScheduler().getNowNanos() + Duration.ofSeconds(12).toNanos();
      for (int trial = 0; cluster.getScheduler().getNowNanos() < endNanos; trial++) {
        assertSnapshotIsFresh(keys.get(trial % 2), keys.get(1 - trial % 2));
        cluster.getScheduler().advanceTime(Duration.ofMillis(37));
      }

      waitUntilSynchronized();
      assertThat(measureCommitNanos()).isLessThan(5_000_000);
    }
  }

  /** The next leader reports the vote, so no reader may have seen the abort. */
  @Test
  void holdsTheKeysOfAWithdrawnVoteUntilItsAbortCommits() {
    startCluster(0);
    Key key = keys.getLast().withSort(VALUE);
    commitPut(sessions.getFirst(), keys.getLast());
    commitPut(sessions.getLast(), keys.getLast());
    cluster.getScheduler().advanceTime(Duration.ofMillis(7));
    SimulatedNode leader = findLeader(key);
    loseRawTime(leader);
    FrameRule acknowledgements =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame
                        && frame.target() == leader.getMachine());
    Transaction writer = sessions.getLast().beginTransaction();
    writer.put(key, VALUE);
    CompletableFuture<CommitResult> commit = writer.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(2));
    var read = sessions.getFirst().beginTransaction().getAsync(key);
    cluster.getScheduler().advanceTime(Duration.ofMillis(2));
    FrameRule entries =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame
                        && frame.source() == leader.getMachine());
    acknowledgements.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofMillis(5));
    assertThat(commit).isNotDone();
    assertThat(read).isNotDone();

    leader.cutPower();
    entries.remove();
    assertThat(cluster.waitForResult(commit)).isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.waitForResult(read)).isPresent();
  }

  @Test
  void commitsAndReportsTheDoubtWithoutTheMetadataShard() {
    startCluster(3_000_000);
    long commitNanos = measureCommitNanos();
    hosts.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(60));
    assertThat(listUncertaintiesMicros()).hasSize(6).containsOnly(0L);
    assertThat(measureCommitNanos()).isLessThanOrEqualTo(commitNanos + 1_000_000);

    // The others restart too, and so have only the logged time.
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !hosts.contains(node)).toList();
    long version = commitPut(sessions.getFirst(), keys.getFirst());
    others.forEach(SimulatedNode::kill);
    others.forEach(SimulatedNode::start);
    assertThat(commitPut(sessions.getLast(), keys.getLast())).isGreaterThan(version);

    hosts.forEach(SimulatedNode::start);
    waitUntilSynchronized();
    runTrials(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderBetweenSeparatedGroupsWithoutTheMetadataShard(boolean hasRestart) {
    startCluster(0);
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    slowDownOscillators(group);
    hosts.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    if (hasRestart) {
      group.forEach(SimulatedNode::kill);
      group.forEach(SimulatedNode::start);
      cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    }
    separateNodes(group);

    runTrialsOfCommits(Duration.ofSeconds(15));

    assertThat(listUncertaintiesMicros()).hasSize(6).containsOnly(0L);
    assertThat(measureCommitNanos()).isLessThan(80_000_000);
  }

  /** Each read waits for the previous write's version, which takes longer than a usual intent. */
  @Test
  void updatesAHotKeyWithoutAbortsInHoldover() {
    startCluster(0);
    hosts.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(22));
    Key key = keys.getLast();

    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Transaction transaction = sessions.get(index % 2).beginTransaction();
      commits.add(
          transaction
              .getForUpdateAsync(key)
              .thenCompose(
                  _ -> {
                    transaction.put(key, VALUE);
                    return transaction.commitAsync();
                  }));
    }

    assertThat(commits)
        .map(cluster::waitForResult)
        .hasOnlyElementsOfType(CommitResult.Committed.class);
  }

  /** The second group gets no sample in the first 3 s after the restart. */
  @Test
  void continuesTheTimeOfOtherNodesAfterARestartOfTheMetadataShard() {
    startCluster(0);
    hosts.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    List<Machine> secondGroup = listReplicaMachines(keys.getLast());
    FrameRule samples =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.purpose() == Handshake.Purpose.TIME
                        && secondGroup.contains(frame.target()));
    hosts.forEach(SimulatedNode::start);

    runTrialsOfCommits(Duration.ofSeconds(3));
    assertThat(listUncertaintiesMicros()).filteredOn(micros -> micros > 0).hasSize(6);
    samples.releaseFrames();
    runTrialsOfCommits(Duration.ofSeconds(5));

    assertThat(listUncertaintiesMicros()).allMatch(micros -> micros > 0 && micros < 2000);
  }

  /** Each new reference moves the time forward by its uncertainty, and the wall clocks steer it. */
  @Test
  void keepsOrderWithAGroupThatIsCutOffWhileTheReferenceFailsOver() {
    startCluster(0);
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    slowDownOscillators(group);
    setAllClocks(500_000);
    for (SimulatedNode source : hosts) {
      hosts.forEach(
          target -> source.getMachine().setOneWayDelayNanos(target.getMachine(), 1_300_000));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    separateNodes(group);

    for (int round = 0; round < 4; round++) {
      SimulatedNode reference = cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow();
      reference.kill();
      runTrialsOfCommits(Duration.ofSeconds(1));
      reference.start();
      runTrialsOfCommits(Duration.ofSeconds(5));
    }
  }

  @Test
  void asksAllShardsForSnapshotsWhileOneGroupGetsNoTime() {
    startCluster(20_000);
    List<Machine> group = listReplicaMachines(keys.getFirst());
    FrameRule samples =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.purpose() == Handshake.Purpose.TIME && group.contains(frame.target()));
    // The lower bounds of that group fall behind by more than the time of a commit.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(60));

    assertSnapshotIsFresh(keys.getFirst(), keys.getLast());
    assertThat(versionQueryCount).isZero();
    assertSnapshotIsFresh(keys.getLast(), keys.getFirst());
    assertThat(versionQueryCount).isPositive();
    assertThat(listUncertaintiesMicros()).filteredOn(micros -> micros == 0).hasSize(3);

    samples.releaseFrames();
    waitUntilSynchronized();
    runTrials(Duration.ofSeconds(1));
  }

  @Test
  void followsALastingStepOfTheWallClocksWithFreshSnapshots() {
    startCluster(0);
    setAllClocks(HOUR_MICROS);
    for (int trial = 0; trial < 800; trial++) {
      assertSnapshotIsFresh(keys.get(trial % 2), keys.get(1 - trial % 2));
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    }
    long wallClockMicros = hosts.getFirst().getMachine().getWallClockMicros();
    assertThat(commitPut(sessions.getFirst(), keys.getFirst()) - wallClockMicros)
        .isBetween(-20_000L, 20_000L);

    // The cluster time stays ahead, which neither the order nor the reported offsets show.
    setAllClocks(0);
    runTrials(Duration.ofSeconds(3));
    assertThat(cluster.waitForResult(sessions.getFirst().getClusterStatusAsync()).nodes())
        .allMatch(node -> Math.abs(node.status().loops().getFirst().clockOffsetMicros()) < 5000);
  }

  @Test
  void keepsOrderAcrossARestartOfAllNodesWithEarlierClocks() {
    startCluster(0);
    cluster.getScheduler().advanceTime(Duration.ofMillis(1900));
    long version = commitPut(sessions.getFirst(), keys.getFirst());
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    setAllClocks(-HOUR_MICROS);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(commitPut(sessions.getLast(), keys.getLast())).isGreaterThan(version);
    waitUntilSynchronized();
    runTrials(Duration.ofSeconds(1));
  }

  @Test
  void startsNoTimeBelowTheVersionsOfShardsThatTheNewReferenceCannotReach() {
    startCluster(0);
    hosts.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));
    List<Machine> isolated = listReplicaMachines(keys.getFirst());
    List<Machine> others =
        cluster.getNodes().stream()
            .map(SimulatedNode::getMachine)
            .filter(machine -> !isolated.contains(machine))
            .toList();
    List<Machine> secondGroup = listReplicaMachines(keys.getLast());
    // The second group restarts too, so no reachable node remembers the time of the first.
    List<SimulatedNode> restarted =
        cluster.getNodes().stream()
            .filter(node -> secondGroup.contains(node.getMachine()))
            .toList();
    restarted.forEach(SimulatedNode::kill);
    Partition partition = new Partition(isolated, others, true, true);
    cluster.getNetwork().addPartition(partition);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));
    setAllClocks(-HOUR_MICROS);
    hosts.forEach(SimulatedNode::start);
    restarted.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(listUncertaintiesMicros()).hasSize(NODE_COUNT).containsOnly(0L);

    cluster.getNetwork().removePartition(partition);
    waitUntilSynchronized();
    runTrials(Duration.ofSeconds(1));
  }

  /** A step of the wall clocks, or an earlier start after a survey, lets the cluster time lead. */
  @Test
  void startsNoTimeBelowANodeThatKeptRunningWhileItWasCutOff() {
    startCluster(0);
    SimulatedNode survivor = cluster.addNode("zone0", 1);
    survivor.start();
    cluster.waitUntil(
        "a tenth node", () -> cluster.findLatestMap().orElseThrow().getNodes().size() > NODE_COUNT);
    setAllClocks(-5_000_000);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    waitUntilSynchronized();
    long version = commitPut(sessions.getFirst(), keys.getFirst());
    long versionMicros = cluster.getScheduler().getNowNanos() / 1000;
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> node != survivor).toList();
    separateNodes(List.of(survivor));
    others.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    others.forEach(SimulatedNode::start);

    long newVersion = commitPut(sessions.getLast(), keys.getLast());

    long survivorMicros = version + cluster.getScheduler().getNowNanos() / 1000 - versionMicros;
    assertThat(newVersion - survivorMicros).isBetween(0L, 300_000L);
  }

  @Test
  void synchronizesAfterARestartOfAllNodesWhileAShardIsDown() {
    startCluster(0);
    List<SimulatedNode> deadGroup = listReplicaNodes(findShardId(keys.getFirst()));
    long version = commitPut(sessions.getFirst(), keys.getFirst());
    cluster.getNodes().forEach(SimulatedNode::kill);

    cluster.getNodes().stream()
        .filter(node -> !deadGroup.contains(node))
        .forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(6));

    assertThat(listUncertaintiesMicros()).hasSize(6).doesNotContain(0L);
    assertThat(commitPut(sessions.getLast(), keys.getLast())).isGreaterThan(version);
  }

  /** The first grant of the second reference commits, but no node gets a sample of its epoch. */
  @Test
  void synchronizesAfterAnUnpublishedGrantWhileAShardIsDown() {
    startCluster(0);
    listReplicaNodes(findShardId(keys.getFirst())).forEach(SimulatedNode::kill);
    FrameRule samples =
        cluster.getNetwork().holdFrames(frame -> frame.purpose() == Handshake.Purpose.TIME);
    for (int round = 0; round < 2; round++) {
      SimulatedNode reference = cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow();
      reference.kill();
      cluster.getScheduler().advanceTime(Duration.ofMillis(round == 0 ? 700 : 0));
      reference.start();
      cluster.getScheduler().advanceTime(Duration.ofMillis(round == 0 ? 4500 : 0));
    }

    samples.remove();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(listUncertaintiesMicros()).hasSize(6).doesNotContain(0L);
  }

  @Test
  void failsOverWithoutASecondWaitForTheTime() {
    startCluster(0);
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    cluster.getNodes().forEach(SimulatedNode::kill);
    group.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(15));
    commitPut(sessions.getLast(), keys.getLast());

    findLeader(keys.getLast()).kill();
    long startNanos = cluster.getScheduler().getNowNanos();
    commitPut(sessions.getLast(), keys.getLast());

    assertThat(cluster.getScheduler().getNowNanos() - startNanos).isLessThan(1_000_000_000);
  }

  @Test
  void servesASessionThatIsAheadOfARestartedGroup() {
    startCluster(0);
    assertRestartedGroupServes();
  }

  @Test
  @ExpectedToFail(
      value = "only the metadata shard logs the lead over the wall clocks",
      withExceptions = AssertionError.class)
  void servesThatSessionAfterTheWallClocksHaveSteppedBack() {
    startCluster(0);
    setAllClocks(-30_000_000);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    assertRestartedGroupServes();
  }

  private void assertRestartedGroupServes() {
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    separateNodes(group);
    group.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(12));
    group.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    long version = commitPut(sessions.getFirst(), keys.getFirst());

    assertThat(commitPut(sessions.getFirst(), keys.getLast())).isGreaterThan(version);

    // The second session gets the time only from that group, which has caught up.
    long startNanos = cluster.getScheduler().getNowNanos();
    commitPut(sessions.getLast(), keys.getLast());
    assertThat(cluster.getScheduler().getNowNanos() - startNanos).isLessThan(1_000_000_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MICROS})
  void continuesFromTheWallClocksOfAGroupThatRestartsAlone(long errorOfOneClockMicros) {
    startCluster(0);
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));
    group.getFirst().getMachine().setClockOffsetMicros(errorOfOneClockMicros);
    group.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    long version = commitPut(sessions.getLast(), keys.getLast());

    assertThat(version - group.getLast().getMachine().getWallClockMicros())
        .isBetween(-100_000L, 0L);
  }

  /** The reference cannot tell this group from one that has stayed down. */
  @Test
  @ExpectedToFail(
      value = "no running node knows the time that the stopped group has logged",
      withExceptions = AssertionError.class)
  void startsAboveAStoppedGroupThatContinuedFromLeadingWallClocks() {
    startCluster(0);
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    cluster.getNodes().forEach(SimulatedNode::kill);
    group.forEach(node -> node.getMachine().setClockOffsetMicros(8_000_000));
    group.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    long version = commitPut(sessions.getLast(), keys.getLast());
    group.forEach(SimulatedNode::kill);

    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !group.contains(node)).toList();
    others.forEach(SimulatedNode::start);
    cluster.waitUntil(
        "synchronized nodes",
        () ->
            others.stream()
                .allMatch(node -> node.findClusterClock().orElseThrow().getLatestMicros() > 0));

    assertThat(commitPut(sessions.getFirst(), keys.getFirst())).isGreaterThan(version);
  }

  /** The first group has correct bounds in holdover, and only it hears the restarted group. */
  @Test
  @ExpectedToFail(value = "wall clocks end the holdover", withExceptions = AssertionError.class)
  void keepsOrderInHoldoverBesideARestartedGroupWithLeadingWallClocks() {
    startCluster(0);
    Key hostKey =
        IntStream.rangeClosed(1, 3)
            .filter(shardId -> listReplicaNodes(shardId).equals(hosts))
            .mapToObj(shardId -> ScriptedClusterFixture.findKey(sessions.getFirst(), shardId))
            .findFirst()
            .orElseThrow();
    List<SimulatedNode> group = listReplicaNodes(findShardId(keys.getLast()));
    Partition partition =
        new Partition(
            listReplicaMachines(keys.getFirst()), listReplicaMachines(keys.getLast()), true, true);
    cluster.getNetwork().addPartition(partition);
    separateNodes(hosts);
    group.forEach(SimulatedNode::kill);
    group.forEach(node -> node.getMachine().setClockOffsetMicros(1_000_000));
    group.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    cluster.getNetwork().removePartition(partition);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(8));

    long version = commitPut(sessions.getFirst(), keys.getFirst());

    assertThat(commitPut(sessions.getLast(), hostKey)).isGreaterThan(version);
  }

  @Test
  void servesAfterARestartBetweenTheFirstLeaseAndTheFirstLoggedTime() {
    SimulatedCluster threeNodes =
        new SimulatedCluster(new Scheduler(1, new Trace(null)), ClusterConfiguration.DEFAULT);
    FrameRule elections =
        threeNodes
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame raftFrame
                        && raftFrame.shardId() != ClusterMap.METADATA_SHARD_ID);
    threeNodes.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = threeNodes.initializeCluster();
    threeNodes.getScheduler().advanceTime(Duration.ofSeconds(3));
    threeNodes.getNodes().forEach(SimulatedNode::kill);
    elections.remove();
    threeNodes.getNodes().forEach(SimulatedNode::start);

    threeNodes.waitUntilHealthy();
    threeNodes.waitUntil(
        "synchronized leaders",
        () -> threeNodes.getNodes().stream().noneMatch(SimulatedNode::isLeadingWithTimeInDoubt));
    SimulatedClient client = threeNodes.startClient();
    Transaction transaction =
        threeNodes.waitForResult(client.connect(DatabaseOptions.DEFAULT)).beginTransaction();
    transaction.put(Key.of("key"), VALUE);
    CommitResult result = threeNodes.waitForResult(transaction.commitAsync());
    assertThat(
            ((CommitResult.Committed) result).version() - client.getMachine().getWallClockMicros())
        .isBetween(-20_000L, 20_000L);
  }

  @Test
  void addsNoWaitToTheReplicationRoundBetweenDistantZones() {
    startCluster(20_000);
    for (SimulatedNode source : cluster.getNodes()) {
      for (SimulatedNode target : cluster.getNodes()) {
        if (!source.getConfig().zone().equals(target.getConfig().zone())) {
          source.getMachine().setOneWayDelayNanos(target.getMachine(), 5_000_000);
        }
      }
    }
    // The samples from before the delay become useless.
    runTrials(Duration.ofSeconds(30));

    assertThat(listUncertaintiesMicros()).allMatch(micros -> micros > 0 && micros < 12_000);
    assertThat(IntStream.range(0, 50).mapToLong(_ -> measureCommitNanos()).average().orElseThrow())
        .isLessThan(13e6);
  }

  private void startCluster(long skewMicros) {
    for (int index = 0; index < NODE_COUNT; index++) {
      SimulatedNode node = cluster.getNodes().get(index);
      cluster.setZone(node, "zone" + index % 3);
      node.getMachine().setClockOffsetMicros(index / 3 * skewMicros);
      node.getMachine().setDriftPpm(index % 2 == 0 ? 150 : -150);
      node.start();
    }
    CompletableFuture<Long> _ = cluster.initializeCluster();
    cluster.waitUntilHealthy();
    sessions =
        IntStream.range(0, 2)
            .mapToObj(
                _ -> cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)))
            .toList();
    hosts = listReplicaNodes(ClusterMap.METADATA_SHARD_ID);
    keys =
        IntStream.rangeClosed(1, 3)
            .filter(shardId -> listReplicaNodes(shardId).stream().noneMatch(hosts::contains))
            .mapToObj(shardId -> ScriptedClusterFixture.findKey(sessions.getFirst(), shardId))
            .toList();
    assertThat(keys).hasSize(2);
    cluster
        .getNetwork()
        .addObserver(
            frame -> versionQueryCount += frame.isRequest(Request.GetFreshVersion.class) ? 1 : 0);
  }

  private void separateNodes(List<SimulatedNode> side) {
    List<Machine> machines = side.stream().map(SimulatedNode::getMachine).toList();
    List<Machine> others =
        cluster.getNodes().stream()
            .map(SimulatedNode::getMachine)
            .filter(machine -> !machines.contains(machine))
            .toList();
    cluster.getNetwork().addPartition(new Partition(machines, others, true, true));
  }

  /** Gives {@code slowNodes} the lowest tolerated rate, and all other nodes the highest. */
  private void slowDownOscillators(List<SimulatedNode> slowNodes) {
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setDriftPpm(slowNodes.contains(node) ? -150 : 150));
  }

  private int findShardId(Key key) {
    return sessions.getFirst().getClusterMap().findShard(key.getHashPosition()).shardId();
  }

  private List<SimulatedNode> listReplicaNodes(int shardId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicas().stream().anyMatch(status -> status.shardId() == shardId))
        .toList();
  }

  /** The monotonic clock is excluded, because it must not go back. */
  private static void loseRawTime(SimulatedNode node) {
    node.getMachine().advanceClocks(-30_000);
    node.getMachine().slewClocks(30_000);
  }

  /** The leader and the follower are those of the first key. */
  private SimulatedNode findNode(Role role) {
    SimulatedNode leader = findLeader(keys.getFirst());
    SimulatedNode reference = cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow();
    List<Machine> group = listReplicaMachines(keys.getFirst());
    return cluster.getNodes().stream()
        .filter(
            node ->
                switch (role) {
                  case LEADER -> node == leader;
                  case FOLLOWER -> node != leader && group.contains(node.getMachine());
                  case HOST -> node != reference && hosts.contains(node);
                  case REFERENCE -> node == reference;
                })
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode findLeader(Key key) {
    int shardId = sessions.getFirst().getClusterMap().findShard(key.getHashPosition()).shardId();
    return cluster.findLeader(shardId).orElseThrow();
  }

  private List<Machine> listReplicaMachines(Key key) {
    int shardId = sessions.getFirst().getClusterMap().findShard(key.getHashPosition()).shardId();
    return listReplicaNodes(shardId).stream().map(SimulatedNode::getMachine).toList();
  }

  private void setAllClocks(long offsetMicros) {
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(offsetMicros));
  }

  /** Returns the uncertainty that each running node reports in its status. */
  private List<Long> listUncertaintiesMicros() {
    return cluster.waitForResult(sessions.getFirst().getClusterStatusAsync()).nodes().stream()
        .filter(report -> report.status() != null)
        .map(report -> report.status().loops().getFirst().timeUncertaintyMicros())
        .toList();
  }

  private void waitUntilSynchronized() {
    cluster.waitUntilHealthy();
    cluster.waitUntil(
        "synchronized leaders",
        () -> cluster.getNodes().stream().noneMatch(SimulatedNode::isLeadingWithTimeInDoubt));
  }

  /** Checks the order of snapshots and of commits, in both directions between the two groups. */
  private void runTrials(Duration duration) {
    long endNanos = cluster.getScheduler().getNowNanos() + duration.toNanos();
    for (int trial = 0; cluster.getScheduler().getNowNanos() < endNanos; trial++) {
      Key writtenKey = keys.get(trial % 2);
      Key otherKey = keys.get(1 - trial % 2);
      assertSnapshotIsFresh(writtenKey, otherKey);
      long version = commitPut(sessions.getFirst(), writtenKey);
      assertThat(commitPut(sessions.getLast(), otherKey)).isGreaterThan(version);
      cluster.getScheduler().advanceTime(Duration.ofMillis(37));
    }
  }

  /** Each session uses only one group, so no session version orders the commits. */
  private void runTrialsOfCommits(Duration duration) {
    long endNanos = cluster.getScheduler().getNowNanos() + duration.toNanos();
    long previousVersion = 0;
    for (int trial = 0; cluster.getScheduler().getNowNanos() < endNanos; trial++) {
      long version = commitPut(sessions.get(trial % 2), keys.get(trial % 2));
      assertThat(version).isGreaterThan(previousVersion);
      previousVersion = version;
    }
  }

  /**
   * Relies on the cluster time wherever there is one. A default snapshot would be fresh with any.
   */
  private void assertSnapshotIsFresh(Key partition, Key firstKey) {
    assertSnapshotIsFresh(
        partition,
        firstKey,
        () ->
            findLeader(firstKey).isLeadingWithTimeInDoubt()
                ? SnapshotFreshness.SESSION_START
                : SnapshotFreshness.FIRST_READ);
  }

  private void assertSnapshotIsFresh(
      Key partition, Key firstKey, Supplier<SnapshotFreshness> freshness) {
    Key writtenKey =
        partition.withSort(Integer.toString(++trialCount).getBytes(StandardCharsets.UTF_8));
    commitPut(sessions.getFirst(), writtenKey);
    SnapshotTransaction snapshot =
        sessions.getLast().beginSnapshotTransaction(TransactionOptions.DEFAULT, freshness.get());
    cluster.waitForResult(snapshot.getAsync(firstKey));
    assertThat(cluster.waitForResult(snapshot.getAsync(writtenKey))).isPresent();
  }

  private long measureCommitNanos() {
    commitPut(sessions.getFirst(), keys.getLast());
    cluster.getScheduler().advanceTime(Duration.ofMillis(37));
    long startNanos = cluster.getScheduler().getNowNanos();
    commitPut(sessions.getFirst(), keys.getLast());
    return cluster.getScheduler().getNowNanos() - startNanos;
  }

  /** Repeats an attempt whose id a step of the cluster time has made too old. */
  private long commitPut(Database session, Key key) {
    for (int attemptCount = 1; ; attemptCount++) {
      Transaction transaction = session.beginTransaction();
      transaction.put(key, VALUE);
      CommitResult result = cluster.waitForResult(transaction.commitAsync());
      if (result instanceof CommitResult.Committed committed) {
        return committed.version();
      }
      assertThat(attemptCount).as("attempts until %s", result).isLessThan(3);
    }
  }
}
