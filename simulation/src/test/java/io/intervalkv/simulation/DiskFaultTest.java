package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import io.intervalkv.storage.wal.DurablePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Disk faults on three nodes. A commit on shard 1 reaches only {@code faulty node}, whose disk then
 * loses it, and {@code holder}. {@code outsider} lacks it, and could elect a leader together with
 * the faulty node.
 */
class DiskFaultTest {
  private static final int SHARD_ID = 1;
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  enum Damage {
    NONE,
    EMPTY_DISK,
    VOLUME_ROLLBACK,
    DELETED_SEGMENTS,
    CORRUPT_NODE_RECORD
  }

  private SimulatedCluster cluster;
  private Database database;
  private Key key;
  private SimulatedNode faultyNode;
  private SimulatedNode holder;
  private SimulatedNode outsider;

  private SimulatedDisk volumeSnapshot;
  private DurablePosition faultyNodePosition = DurablePosition.START;
  private byte committedValue;

  @BeforeEach
  void startCluster() {
    startCluster(ClusterConfiguration.DEFAULT);
  }

  private void startCluster(ClusterConfiguration configuration) {
    cluster = SimulatedCluster.startCluster(1, configuration);
    database = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    key = ScriptedClusterFixture.findKey(database, SHARD_ID);
    faultyNode = cluster.findLeader(SHARD_ID).orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(faultyNode)).toList();
    holder = followers.getFirst();
    outsider = followers.getLast();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.source().equals(faultyNode.getMachine())) {
                faultyNodePosition = findSenderPosition(frame).orElse(faultyNodePosition);
              }
            });
    commitNextValue();
    advanceTime(Duration.ofMillis(100));
    backUpFaultyNode();
  }

  @ParameterizedTest
  @EnumSource(Damage.class)
  void servesAllCommitsSoonAfterRepeatedPowerLossOfAllNodes(Damage damage) {
    for (int round = 0; round < 4; round++) {
      backUpFaultyNode();
      commitNextValue();
      cluster.getNodes().forEach(SimulatedNode::cutPower);
      damageFaultyNode(damage);
      cluster.getNodes().forEach(SimulatedNode::start);
      advanceTime(Duration.ofSeconds(1));
      for (int shardId = 0; shardId <= cluster.getConfiguration().shardCount(); shardId++) {
        assertThat(cluster.findLeader(shardId)).as("the leader of shard %d", shardId).isPresent();
      }
      verifyRecovery();
    }
    if (damage == Damage.NONE) {
      assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
      assertThat(cluster.getServerEventCount("snapshots_installed")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource(value = Damage.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void withholdsVoteOfDamagedDiskWhileOtherHolderIsDown(Damage damage) {
    commitWithOutsiderAsWitness();
    holder.cutPower();
    damageFaultyNode(damage);
    faultyNode.start();
    verifyShardWaitsForHolder();
  }

  @Test
  void detectsRollbackAfterWitnessHasRestartedToo() {
    commitWithOutsiderAsWitness();
    // The witnessed position becomes durable with a batch of another shard.
    FrameRule appends = holdAppendsToOutsider();
    Transaction transaction = database.beginTransaction();
    transaction.put(ScriptedClusterFixture.findKey(database, 2), new byte[1]);
    cluster.waitForResult(transaction.commitAsync());
    advanceTime(Duration.ofMillis(20));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    appends.remove();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    faultyNode.start();
    outsider.start();
    verifyShardWaitsForHolder();
  }

  @Test
  void detectsDamagedLastBatchThatLooksLikeTornWrite() {
    commitWithOutsiderAsWitness();
    holder.cutPower();
    faultyNode.replaceDisk(faultyNode.getDisk());
    faultyNode.getDisk().logDirectories().getFirst().corruptLastWrite();
    // A power loss can take the end record, which is not synced.
    faultyNode.getDisk().logDirectories().getFirst().deleteFile("end");
    faultyNode.start();
    verifyShardWaitsForHolder();
    assertThat(cluster.getServerEventCount("old_disk_reports")).isPositive();
    assertThat(cluster.getScheduler().getTrace().getCount("node.rebuild")).isZero();
  }

  @Test
  void ignoresConfirmationAfterUnwitnessedDamageOfLastBatch() {
    outsider.cutPower();
    commitNextValue();
    holder.cutPower();
    faultyNode.replaceDisk(faultyNode.getDisk());
    faultyNode.getDisk().logDirectories().getFirst().eraseLastWrite(/* precedingBytes= */ 0);
    List<SimulatedNode> survivors = List.of(faultyNode, outsider);
    survivors.forEach(SimulatedNode::start);
    advanceTime(OBSERVATION_PERIOD);
    survivors.forEach(SimulatedNode::confirmDisk);
    verifyShardWaitsForHolder();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void refusesConfirmationAfterPowerLossAndDamageOfLastBatch(int restartCount) {
    eraseUnwitnessedCommitAfterPowerLoss();
    for (int count = 0; count < restartCount; count++) {
      restartFaultyNode(Duration.ofMillis(200));
    }
    confirmDisksOfSurvivors();
    verifyShardWaitsForHolder();
    assertThat(cluster.getServerEventCount(CounterNames.FALSE_CONFIRMATIONS)).isZero();
  }

  @Test
  void servesAfterDamageOfLastBatchOnceDataLossIsAccepted() {
    eraseUnwitnessedCommitAfterPowerLoss();
    confirmDisksOfSurvivors();
    assertThat(cluster.getNodes())
        .filteredOn(SimulatedNode::hasSuspectReplica)
        .containsExactly(faultyNode);
    faultyNode.confirmDiskAcceptingDataLoss();
    commitNextValue();
    verifyValue();

    // The admission has ended the suspicion.
    restartFaultyNode(OBSERVATION_PERIOD);
    faultyNode.confirmDisk();
    verifyValue();
  }

  @Test
  void servesAfterPowerLossThatDestroysTheTerminatorsOfAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().logDirectories().forEach(DiskFaultTest::eraseTerminators);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    verifyRecovery();
    assertThat(cluster.getServerEventCount(CounterNames.UNVERIFIED_LOG_TAILS))
        .isGreaterThanOrEqualTo(3);
  }

  @Test
  void withholdsVoteAfterUnwitnessedRestoreAlsoAfterSecondRestart() {
    outsider.cutPower();
    commitNextValue();
    holder.cutPower();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    faultyNode.start();
    advanceTime(Duration.ofMillis(100));
    restartFaultyNode(Duration.ofMillis(100));
    outsider.start();
    advanceTime(OBSERVATION_PERIOD);
    assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
    verifyShardWaitsForHolder();
  }

  @Test
  void servesWithOneDeadNodeOnlyAfterConfirmationOfEachRestart() {
    holder.cutPower();
    for (int round = 0; round < 2; round++) {
      commitNextValue();
      restartFaultyNode(OBSERVATION_PERIOD);
      assertThat(cluster.findLeader(SHARD_ID)).isEmpty();
      assertThat(cluster.getNodes())
          .filteredOn(SimulatedNode::isConfirmationRequired)
          .containsExactly(faultyNode);
      faultyNode.confirmDisk();
      advanceTime(Duration.ofSeconds(1));
      assertThat(cluster.findLeader(SHARD_ID)).isPresent();
      assertThat(faultyNode.isConfirmationRequired()).isFalse();
      verifyValue();
    }
  }

  /** Only the restarted node could collect all votes, and its log is behind. */
  @Test
  void servesAfterConfirmationOfRestartBesideBrokenLink() {
    faultyNode.kill();
    commitNextValue();
    advanceTime(Duration.ofSeconds(1));
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(holder.getMachine()), List.of(outsider.getMachine()), true, true));
    advanceTime(OBSERVATION_PERIOD);
    restartFaultyNode(OBSERVATION_PERIOD);
    assertThat(cluster.findLeader(SHARD_ID)).isEmpty();
    assertThat(faultyNode.isConfirmationRequired()).isTrue();

    faultyNode.confirmDisk();
    verifyValue();
    commitNextValue();
  }

  @Test
  void servesAfterPowerLossOfAllAndLossOfOneMachineOnceBothDisksAreConfirmed() {
    commitNextValue();
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    holder.loseMachine();
    cluster.getNodes().forEach(SimulatedNode::start);
    for (SimulatedNode node : List.of(faultyNode, outsider)) {
      advanceTime(OBSERVATION_PERIOD);
      assertThat(cluster.findLeader(ClusterMap.METADATA_SHARD_ID)).isEmpty();
      assertThat(cluster.findLeader(SHARD_ID)).isEmpty();
      assertThat(node.isConfirmationRequired()).isTrue();
      node.confirmDisk();
    }
    verifyValue();
    commitNextValue();
  }

  @ParameterizedTest
  @EnumSource(
      value = Damage.class,
      names = {"EMPTY_DISK", "VOLUME_ROLLBACK"})
  void ignoresConfirmationOfDiskThatIsKnownToLackData(Damage damage) {
    commitWithOutsiderAsWitness();
    holder.cutPower();
    damageFaultyNode(damage);
    restartFaultyNode(OBSERVATION_PERIOD);
    assertThat(faultyNode.isConfirmationRequired()).isFalse();
    faultyNode.confirmDisk();
    verifyShardWaitsForHolder();
  }

  @Test
  void reportsDiscardedCommitAfterFalseConfirmation() {
    outsider.cutPower();
    commitNextValue();
    holder.cutPower();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    List<SimulatedNode> survivors = List.of(faultyNode, outsider);
    survivors.forEach(SimulatedNode::start);
    advanceTime(OBSERVATION_PERIOD);
    survivors.forEach(SimulatedNode::confirmDisk);
    cluster.waitUntil("a leader", () -> cluster.findLeader(SHARD_ID).isPresent());
    long discardCount = cluster.getServerEventCount("log_tails_discarded");
    holder.start();
    cluster.waitUntilHealthy();
    assertThat(cluster.getServerEventCount("log_tails_discarded")).isGreaterThan(discardCount);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void reportsAConfirmationOnlyIfItWasFalse(boolean isRolledBack, boolean isRestarted) {
    outsider.cutPower();
    commitNextValue();
    commitNextValue();
    holder.cutPower();
    faultyNode.cutPower();
    damageFaultyNode(isRolledBack ? Damage.VOLUME_ROLLBACK : Damage.NONE);
    List.of(faultyNode, outsider).forEach(SimulatedNode::start);
    confirmDisksOfSurvivors();
    commitNextValue();
    if (isRestarted) {
      advanceTime(Duration.ofSeconds(1));
      restartFaultyNode(Duration.ofSeconds(1));
    }
    holder.start();
    cluster.waitUntilHealthy();
    assertThat(cluster.getServerEventCount(CounterNames.FALSE_CONFIRMATIONS) > 0)
        .isEqualTo(isRolledBack);
  }

  /** After a rollback of the volume, the peers of some loops may have seen no lost write. */
  @Test
  void refusesConfirmationOfAllLoopsIfTheLogOfOneIsOld() {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    startCluster(
        new ClusterConfiguration(
            List.of(2, 2, 2),
            defaults.shardCount(),
            defaults.replicationFactor(),
            defaults.networkLatency(),
            defaults.diskLatency(),
            defaults.rowCacheBytes(),
            defaults.tuning()));
    // The admissions after a restart write to the log of each loop.
    restartFaultyNode(OBSERVATION_PERIOD);
    holder.cutPower();
    faultyNode.kill();
    SimulatedDisk disk = faultyNode.getDisk();
    faultyNode.replaceDisk(
        new SimulatedDisk(
            disk.nodeDirectory(),
            List.of(volumeSnapshot.logDirectories().getFirst(), disk.logDirectories().getLast()),
            List.of(volumeSnapshot.engines().getFirst(), disk.engines().getLast())));
    faultyNode.start();
    confirmDisksOfSurvivors();
    assertThat(faultyNode.hasSuspectReplica()).isTrue();
    assertThat(cluster.getServerEventCount("replicas_confirmed")).isZero();
    holder.start();
    verifyRecovery();
  }

  /** A leader counts its own disk without telling anybody, so no position reveals this rollback. */
  @Test
  void keepsCommitThatRolledBackLeaderCountedWithoutWitness() {
    DurablePosition backupPosition = faultyNodePosition;
    FrameRule laterPositions =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.source().equals(faultyNode.getMachine())
                        && findSenderPosition(frame)
                            .filter(position -> position.compareTo(backupPosition) > 0)
                            .isPresent());
    FrameRule appends = holdAppendsToOutsider();
    commitNextValue();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    laterPositions.remove();
    appends.remove();
    FrameRule holderMessages =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.source().equals(holder.getMachine())
                        && frame.message() instanceof PeerFrame.RaftFrame);
    faultyNode.start();
    advanceTime(OBSERVATION_PERIOD);

    assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
    assertThat(findFaultyNodeRole()).contains(ReplicaStatus.Role.RECOVERING);
    assertThat(cluster.findLeader(SHARD_ID)).isEmpty();
    holderMessages.remove();
    verifyRecovery();
  }

  /** The disk may have lost a vote, and a second vote could give one term two leaders. */
  @Test
  void electsNoLeaderWithVoteOfRestartedProcess() {
    SimulatedNode voter = holder;
    SimulatedNode candidate = outsider;
    long term = findReplica(faultyNode).orElseThrow().term() + 1;
    List<Boolean> votes = new ArrayList<>();
    List<RaftMessage> heartbeats = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (findRaftMessage(frame, voter) instanceof RaftMessage.VoteResponse response
                  && frame.target().equals(candidate.getMachine())
                  && !response.isPreVote()) {
                votes.add(response.isGranted());
              } else if (findRaftMessage(frame, candidate)
                  instanceof RaftMessage.Heartbeat heartbeat) {
                heartbeats.add(heartbeat);
              }
            });
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                findRaftMessage(frame, faultyNode) != null
                    || findRaftMessage(frame, voter) instanceof RaftMessage.VoteRequest);
    // The candidate requests votes once its term is durable, which is after the voter's restart.
    candidate.getMachine().setDiskLatencyNanos(Duration.ofSeconds(1).toNanos());
    cluster.waitUntil("a candidate", () -> findReplica(candidate).orElseThrow().term() == term);
    voter.kill();
    voter.start();

    assertThat(votes).isEmpty();

    cluster.waitUntil("a vote", () -> !votes.isEmpty());
    advanceTime(OBSERVATION_PERIOD);
    assertThat(heartbeats).isEmpty();
    assertThat(findReplica(voter).orElseThrow().term()).isEqualTo(term);
  }

  /** Each restart writes to the log, and the verdict raises the incarnation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysOldAfterCrashesDuringCheck(boolean isVerdictReached) {
    commitWithOutsiderAsWitness();
    DurablePosition witnessedPosition = faultyNodePosition;
    holder.cutPower();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    FrameRule reports =
        cluster
            .getNetwork()
            .holdFrames(
                frame -> !isVerdictReached && frame.message() instanceof PeerFrame.DiskReport);
    for (long restartCount = 0; restartCount <= witnessedPosition.batchSequence(); restartCount++) {
      restartFaultyNode(Duration.ofMillis(400));
    }
    assertThat(cluster.getServerEventCount("old_disk_reports")).isEqualTo(isVerdictReached ? 1 : 0);
    reports.remove();
    verifyShardWaitsForHolder();
  }

  @Test
  void doesNotRecoverFromDeposedLeader() {
    SimulatedNode deposedLeader = faultyNode;
    faultyNode = outsider;
    outsider = deposedLeader;
    backUpFaultyNode();
    long deposedTerm = findReplica(outsider).orElseThrow().term();
    // The pause hides the next term, and does not count toward the leader's own timeouts.
    FrameRule messages =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.target().equals(outsider.getMachine())
                        && frame.message() instanceof PeerFrame.RaftFrame);
    outsider.getLoops().forEach(loop -> loop.pause(Duration.ofSeconds(2)));
    commitNextValue();
    holder.cutPower();
    damageFaultyNode(Damage.VOLUME_ROLLBACK);
    messages.remove();
    List<RaftMessage> acknowledgements = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.source().equals(faultyNode.getMachine())
                  && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                  && raftFrame.shardId() == SHARD_ID
                  && raftFrame.message() instanceof RaftMessage.AppendResponse response) {
                acknowledgements.add(response);
              }
            });
    faultyNode.start();
    verifyShardWaitsForHolder();
    assertThat(acknowledgements.getFirst().term()).isEqualTo(deposedTerm);
  }

  @ParameterizedTest
  @EnumSource(
      value = Fault.class,
      names = {"DISK_FULL", "SYNC_ERROR"})
  void continuesWithOneFailingDiskAndAcknowledgesNothingWithAll(Fault fault) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    // A new segment is not preallocated, so its next write needs space.
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    faultyNode.failDisk(fault, 0);
    commitNextValue();
    cluster.waitUntil("the disk error", () -> !faultyNode.isRunning());

    holder.failDisk(fault, 0);
    outsider.failDisk(fault, 0);
    Transaction transaction = database.beginTransaction();
    transaction.put(ScriptedClusterFixture.findKey(database, 2), new byte[100_000]);
    assertThat(cluster.waitForResult(transaction.commitAsync()).getStatus())
        .isNotEqualTo(CommitResult.Status.COMMITTED);

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    commitNextValue();
    // The pages of a failed sync are readable but not durable, unless recovery has rewritten them.
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    verifyRecovery();
    assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
  }

  @Test
  void formsNoSecondClusterAfterAllNodeRecordsAreCorrupt() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceDisk(node.getDisk());
      node.getDisk().nodeDirectory().corruptByte(NodeRecordFile.FILE_NAME, 10);
      node.getDisk().nodeDirectory().corruptByte(NodeRecordFile.COPY_NAME, 10);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceTime(OBSERVATION_PERIOD);
    assertThat(cluster.getScheduler().getTrace().getCount("node.rebuild")).isEqualTo(3);
    assertThat(cluster.getNodes())
        .allMatch(node -> node.isRunning() && node.getReplicas().isEmpty());
  }

  private void backUpFaultyNode() {

    volumeSnapshot = faultyNode.getDisk().copyBlocks();
  }

  private void damageFaultyNode(Damage damage) {
    switch (damage) {
      case NONE -> {}
      case EMPTY_DISK -> faultyNode.wipeDisk();

      case VOLUME_ROLLBACK -> faultyNode.replaceDisk(volumeSnapshot);
      case DELETED_SEGMENTS -> {
        faultyNode.replaceDisk(faultyNode.getDisk());
        InMemoryDirectory log = faultyNode.getDisk().logDirectories().getFirst();
        log.listFiles().stream().filter(name -> name.endsWith(".log")).forEach(log::deleteFile);
      }
      case CORRUPT_NODE_RECORD -> {
        faultyNode.replaceDisk(faultyNode.getDisk());
        faultyNode.getDisk().nodeDirectory().corruptByte(NodeRecordFile.FILE_NAME, 10);
        faultyNode.getDisk().nodeDirectory().corruptByte(NodeRecordFile.COPY_NAME, 10);
      }
    }
  }

  /** Leaves the faulty node and the outsider running, and the commit only on the holder. */
  private void eraseUnwitnessedCommitAfterPowerLoss() {
    outsider.cutPower();
    commitNextValue();
    holder.cutPower();
    faultyNode.cutPower();
    InMemoryDirectory log = faultyNode.getDisk().logDirectories().getFirst();
    log.eraseLastWrite(/* precedingBytes= */ 0);
    // A power loss can take the end record, which is not synced.
    log.deleteFile("end");
    List.of(faultyNode, outsider).forEach(SimulatedNode::start);
  }

  private void confirmDisksOfSurvivors() {
    advanceTime(OBSERVATION_PERIOD);
    List.of(faultyNode, outsider).forEach(SimulatedNode::confirmDisk);
    advanceTime(Duration.ofMillis(100));
  }

  /** Destroys the last written bytes of each segment, as the start of a torn write does. */
  private static void eraseTerminators(InMemoryDirectory log) {
    for (String name : log.listFiles().stream().filter(each -> each.endsWith(".log")).toList()) {
      try (StorageFile file = log.openFile(name)) {
        byte[] bytes = new byte[(int) file.getSizeBytes()];
        file.readBytes(0, bytes, 0, bytes.length);
        int offset = bytes.length - 1;
        while (bytes[offset] == 0) {
          offset--;
        }
        file.writeBytes(offset - Integer.BYTES, new byte[Integer.BYTES], 0, Integer.BYTES);
      }
    }
  }

  private void restartFaultyNode(Duration runDuration) {
    faultyNode.cutPower();
    faultyNode.start();
    advanceTime(runDuration);
  }

  private FrameRule holdAppendsToOutsider() {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.target().equals(outsider.getMachine())
                    && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.shardId() == SHARD_ID
                    && raftFrame.message() instanceof RaftMessage.AppendRequest);
  }

  private void commitWithOutsiderAsWitness() {
    FrameRule appends = holdAppendsToOutsider();
    commitNextValue();
    advanceTime(Duration.ofMillis(40));
    appends.remove();
  }

  private void commitNextValue() {
    byte[] value = {++committedValue};
    cluster.waitForResult(
        database.runTransactionAsync(
            transaction -> {
              transaction.put(key, value);
              return CompletableFuture.completedFuture(true);
            }));
  }

  private void verifyShardWaitsForHolder() {
    advanceTime(OBSERVATION_PERIOD);
    assertThat(findFaultyNodeRole()).contains(ReplicaStatus.Role.RECOVERING);
    assertThat(cluster.findLeader(SHARD_ID)).isEmpty();
    holder.start();
    verifyRecovery();
  }

  private void verifyRecovery() {
    cluster.waitUntilHealthy();
    verifyValue();
  }

  private void verifyValue() {
    Database reader = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    assertThat(cluster.waitForResult(reader.beginTransaction().getAsync(key)))
        .contains(new byte[] {committedValue});
  }

  private Optional<ReplicaStatus.Role> findFaultyNodeRole() {
    return findReplica(faultyNode).map(ReplicaStatus::role);
  }

  private static Optional<ReplicaStatus> findReplica(SimulatedNode node) {
    return node.getReplicas().stream().filter(replica -> replica.shardId() == SHARD_ID).findFirst();
  }

  private static @Nullable RaftMessage findRaftMessage(Frame frame, SimulatedNode sender) {
    return frame.source().equals(sender.getMachine())
            && frame.message() instanceof PeerFrame.RaftFrame raftFrame
            && raftFrame.shardId() == SHARD_ID
        ? raftFrame.message()
        : null;
  }

  private static Optional<DurablePosition> findSenderPosition(Frame frame) {
    return switch (frame.message()) {
      case PeerFrame.RaftFrame raftFrame -> Optional.of(raftFrame.senderPosition());
      case PeerFrame.DiskPosition update -> Optional.of(update.senderPosition());
      default -> Optional.empty();
    };
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }
}
