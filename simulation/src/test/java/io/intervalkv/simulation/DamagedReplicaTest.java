package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the states and logs of single replicas, on three nodes with one loop each. */
class DamagedReplicaTest {
  private static final List<Integer> SHARD_IDS = List.of(1, 2, 3);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final Database database =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private int commitCount;

  @BeforeEach
  void storeValues() {
    commitValues();
    readAllStates();
  }

  @Test
  void rebuildsOnlyTheDamagedReplicaOfEachNodeWithoutARestart() {
    long startCount = getStartCount();
    SHARD_IDS.forEach(shardId -> corruptState(nodes.get(shardId - 1), shardId));
    readAllStates();

    verifyRecovery();
    assertThat(cluster.getServerEventCount("snapshots_installed")).isEqualTo(SHARD_IDS.size());
    assertThat(getStartCount()).isEqualTo(startCount);
  }

  /** The damage of this engine outlasts the entries, like that of a table. */
  @Test
  void repairsADamagedBlockWithoutSpaceForARewrite() {
    corruptStateWithoutSpace(/* isInTable= */ true);

    assertThat(nodes.getFirst().getReplicas())
        .noneMatch(replica -> replica.role() == ReplicaStatus.Role.DAMAGED);
    verifyRecovery();
    assertThat(cluster.getServerEventCount("snapshots_installed")).isOne();
  }

  @Test
  void repeatsNoSnapshotWhileARewriteWaitsForSpace() {
    corruptStateWithoutSpace(/* isInTable= */ false);
    assertThat(cluster.getServerEventCount("snapshots_installed")).isLessThanOrEqualTo(1);
    commitValues();
    nodes.getFirst().cutPower();
    nodes.getFirst().start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    nodes.getFirst().getDisk().engines().getFirst().setMaxCopyShare(1);

    verifyRecovery();
  }

  /** The damaged replica votes, but drops all appends beyond its backlog. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "1, false", "2, false"})
  void servesAfterARestartBesideAReplicaThatWaitsForARewrite(int nodeIndex, boolean isCleanStop) {
    corruptStateWithoutSpace(/* isInTable= */ false);
    for (int count = 0; count < 40; count++) {
      cluster.waitForResult(
          database.runTransactionAsync(
              transaction -> {
                transaction.put(ScriptedClusterFixture.findKey(database, 2), new byte[1 << 20]);
                return CompletableFuture.completedFuture(true);
              }));
    }
    SimulatedNode node = nodes.get(nodeIndex);

    if (isCleanStop) {
      cluster.waitForResult(node.drainLeaderships());
    }
    node.kill();
    node.start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    if (!isCleanStop) {
      node.confirmDisk();
    }
    commitValues();

    nodes.getFirst().getDisk().engines().getFirst().setMaxCopyShare(1);
    verifyRecovery();
  }

  /** The replicas that have left the damaged node are deleted only after its repair. */
  @Test
  void rebuildsOnAnotherNodeWhileARewriteWaitsForSpace() {
    SimulatedNode damagedNode = nodes.getFirst();
    corruptStateWithoutSpace(/* isInTable= */ false);
    ClusterMap firstMap = damagedNode.listMaps().getFirst();
    String zone = damagedNode.findMember(firstMap).orElseThrow().zone();
    SimulatedNode lostNode = cluster.addNode(zone, 1);
    cluster.waitUntil("the join", lostNode::isRecovered);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));
    ClusterMap map = damagedNode.listMaps().getFirst();
    int lostNodeId = lostNode.findMember(map).orElseThrow().nodeId();
    assertThat(map.listHostedShards(lostNodeId)).isNotEmpty();

    lostNode.cutPower();
    cluster.getScheduler().advanceTime(MembershipSettings.DEFAULT.rebuildDelay().plusSeconds(30));
    cluster.addNode(zone, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    assertThat(damagedNode.listMaps().getFirst().listHostedShards(lostNodeId)).isEmpty();
  }

  private void corruptStateWithoutSpace(boolean isInTable) {
    nodes.getFirst().getDisk().engines().getFirst().setDamageInTables(isInTable);
    nodes.getFirst().getDisk().engines().getFirst().setMaxCopyShare(0.9);
    corruptState(nodes.getFirst(), 2);
    for (int count = 0; count < 4; count++) {
      readAllStates();
      cluster.getScheduler().advanceTime(Duration.ofSeconds(count < 3 ? 31 : 1));
    }
  }

  @Test
  void scrubFindsDamageThatNothingReads() {
    corruptState(nodes.getFirst(), 2);
    nodes.getLast().getDisk().engines().getFirst().corruptFilter();

    verifyRecovery();
    assertThat(cluster.getServerEventCount(CounterNames.STATE_REWRITES)).isEqualTo(2);
    assertThat(cluster.getServerEventCount("snapshots_installed")).isOne();
  }

  @Test
  void nextScrubPassCoversARewrittenDatabase() {
    corruptState(nodes.getFirst(), 2);
    readAllStates();
    cluster.waitUntilHealthy();
    assertThat(cluster.getServerEventCount(CounterNames.SCRUB_COMPLETION_MICROS)).isZero();

    nodes.getFirst().getDisk().engines().getFirst().corruptFilter();
    // This ends after the first pass, and before the second.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));

    assertThat(cluster.getServerEventCount(CounterNames.STATE_REWRITES)).isEqualTo(2);
  }

  @Test
  void reportsNoCompleteScrubPassUntilTheStateIsRepaired() {
    nodes.forEach(node -> node.getDisk().engines().getFirst().setMaxCopyShare(0.9));
    nodes.forEach(node -> node.getDisk().engines().getFirst().corruptFilter());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(90));
    assertThat(cluster.getServerEventCount(CounterNames.DAMAGED_STORES)).isEqualTo(nodes.size());
    assertThat(cluster.getServerEventCount(CounterNames.SCRUBBED_BYTES)).as("logs").isPositive();
    assertThat(cluster.getServerEventCount(CounterNames.SCRUB_COMPLETION_MICROS)).isZero();

    nodes.getFirst().getDisk().engines().getFirst().setMaxCopyShare(1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(90));

    assertThat(cluster.getServerEventCount(CounterNames.SCRUB_COMPLETION_MICROS)).isPositive();
  }

  @Test
  void scrubProgressSurvivesARestart() {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    long completionSum = cluster.getServerEventCount(CounterNames.SCRUB_COMPLETION_MICROS);
    assertThat(completionSum).isPositive();
    nodes.forEach(SimulatedNode::cutPower);
    nodes.forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    // The count includes the stopped processes.
    assertThat(cluster.getServerEventCount(CounterNames.SCRUB_COMPLETION_MICROS))
        .isEqualTo(2 * completionSum);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromOneIntactStateWhoseLogIsBehind(boolean isRestarted) {
    Machine intactMachine = nodes.getLast().getMachine();
    FrameRule frames =
        cluster.getNetwork().holdFrames(frame -> frame.target().equals(intactMachine));
    commitValues();
    nodes.subList(0, 2).forEach(node -> corruptState(node, 1));
    readAllStates();
    (isRestarted ? nodes : List.of(nodes.getLast())).forEach(SimulatedNode::kill);
    frames.remove();
    nodes.forEach(SimulatedNode::start);

    verifyRecovery();
  }

  @Test
  void recoversWhileAnotherNodeIsReplaced() {
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    SimulatedNode replacedNode = nodes.get((nodes.indexOf(leader) + 1) % nodes.size());
    replacedNode.wipeDisk();
    corruptState(leader, 1);
    readAllStates();
    commitValues();
    replacedNode.start();

    verifyRecovery();
  }

  @Test
  void recoversFromDamagedLogEntriesOfDifferentShardsOnAllNodes() {
    // The states may already hold the earlier values, and then need none of their entries.
    commitValues();
    cluster.getScheduler().advanceTime(Duration.ofMillis(200));
    nodes.forEach(SimulatedNode::kill);
    SHARD_IDS.forEach(shardId -> corruptLogEntry(nodes.get(shardId - 1), shardId));
    for (SimulatedNode node : nodes) {
      node.start();
      InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
      cluster.waitUntil(
          "the copy of the log that has lost entries",
          () -> log.listFiles().stream().anyMatch(name -> name.startsWith("damaged-")));
    }

    verifyRecovery();
  }

  @Test
  void servesOtherShardsAfterAMajorityHasLostABatchOfOneShard() {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    Transaction transaction = database.beginTransaction();
    String value = "value of the erased batch";
    transaction.put(
        ScriptedClusterFixture.findKey(database, 1), value.getBytes(StandardCharsets.UTF_8));
    cluster.waitForResult(transaction.commitAsync());
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    nodes.forEach(SimulatedNode::kill);
    nodes.subList(0, 2).forEach(node -> eraseBatchThroughValue(node, value));
    nodes.forEach(SimulatedNode::start);

    cluster.waitUntil(
        "the leaders of the other shards",
        () -> cluster.findLeader(2).isPresent() && cluster.findLeader(3).isPresent());
    assertThat(
            cluster.waitForResult(
                database.beginTransaction().getAsync(ScriptedClusterFixture.findKey(database, 2))))
        .contains(formatValue(2).getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void keepsDamagedLogUntilItsReplicaHasCaughtUp() {
    // The states may already hold the earlier values, and then need none of their entries.
    commitValues();
    cluster.getScheduler().advanceTime(Duration.ofMillis(200));
    SimulatedNode node = nodes.getFirst();
    InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
    nodes.forEach(SimulatedNode::kill);
    corruptLogEntry(node, 1);
    List<String> copyNames =
        log.listFiles().stream()
            .filter(name -> name.endsWith(".log"))
            .map(name -> "damaged-" + name)
            .toList();
    for (int startCount = 0; startCount < 2; startCount++) {
      node.start();
      cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
      assertThat(log.listFiles()).containsAll(copyNames);
      node.cutPower();
    }

    nodes.forEach(SimulatedNode::start);
    verifyRecovery();
    cluster.waitUntil(
        "the deletion of the copy", () -> log.listFiles().stream().noneMatch(copyNames::contains));
  }

  /** Each node loses a batch that its peers have witnessed, unless it corrects the bit. */
  @Test
  void recoversFromAFlippedBitInTheLastBatchOfTwoNodes() {
    nodes.subList(0, 2).forEach(SimulatedNode::kill);
    for (SimulatedNode node : nodes.subList(0, 2)) {
      node.getDisk().logDirectories().getFirst().flipBitOfLastWrite();
      node.start();
    }

    verifyRecovery();
  }

  @Test
  void runningNodesLoseNothingWithOneEntryDamagedInAllLogs() {
    nodes.forEach(node -> corruptLogEntry(node, 1));
    cluster.getScheduler().advanceTime(SimulatedCluster.PROGRESS_TIMEOUT);
    nodes.forEach(SimulatedNode::cutPower);
    nodes.forEach(SimulatedNode::start);

    verifyRecovery();
  }

  @Test
  void countsRepairedLogDamageButNoPowerLoss() {
    nodes.forEach(SimulatedNode::cutPower);
    nodes.forEach(SimulatedNode::start);
    verifyRecovery();
    commitValues();
    cluster.getScheduler().advanceTime(Duration.ofMillis(200));
    assertThat(cluster.getServerEventCount(CounterNames.DAMAGE_DETECTIONS)).isZero();

    corruptLogEntry(nodes.getFirst(), 1);
    cluster.getScheduler().advanceTime(Duration.ofMinutes(1));

    assertThat(cluster.getServerEventCount(CounterNames.DAMAGED_STORES)).isZero();
    assertThat(cluster.getServerEventCount(CounterNames.DAMAGE_DETECTIONS)).isPositive();
  }

  /** The marker of the lost state is not flushed, so each start must detect the loss again. */
  @Test
  void recoversFromALostStateDespiteCrashesBeforeItsSnapshot() {
    for (int index = 0; index < 40; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(ScriptedClusterFixture.findKey(database, 1), new byte[20_000]);
      cluster.waitForResult(transaction.commitAsync());
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    }
    commitValues();
    SimulatedNode node = nodes.getFirst();
    node.kill();
    FrameRule frames =
        cluster.getNetwork().holdFrames(frame -> frame.target().equals(node.getMachine()));
    for (int startCount = 0; startCount < 2; startCount++) {
      // The second empty engine stands for a crash that loses all unflushed writes.
      SimulatedDisk disk = node.getDisk();
      node.replaceDisk(
          new SimulatedDisk(
              disk.nodeDirectory(), disk.logDirectories(), List.of(new MemoryEngine())));
      node.start();
      cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
      assertThat(node.getReplicas())
          .filteredOn(replica -> replica.shardId() == 1)
          .singleElement()
          .matches(
              replica ->
                  replica.role() == ReplicaStatus.Role.DAMAGED && replica.appliedIndex() > 0);
      node.cutPower();
    }
    frames.remove();
    node.start();

    verifyRecovery();
  }

  @Test
  void servesNothingAfterAllLogsWereEmptied() {
    nodes.forEach(SimulatedNode::kill);
    for (SimulatedNode node : nodes) {
      InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
      log.listFiles().forEach(log::deleteFile);
      node.replaceDisk(
          new SimulatedDisk(
              node.getDisk().nodeDirectory(), List.of(log), List.of(new MemoryEngine())));
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      nodes.forEach(SimulatedNode::start);
      cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
      assertThat(nodes)
          .flatMap(SimulatedNode::getReplicas)
          .isNotEmpty()
          .allMatch(replica -> replica.role() == ReplicaStatus.Role.RECOVERING);
      nodes.forEach(SimulatedNode::cutPower);
    }
  }

  private long getStartCount() {
    return cluster.getScheduler().getTrace().getCount("node.start");
  }

  private static void corruptState(SimulatedNode node, int shardId) {
    MemoryEngine engine = node.getDisk().engines().getFirst();
    engine.corruptEntry(
        KeySpace.METADATA,
        engine.listKeys(KeySpace.METADATA).stream()
            .filter(key -> key.length > Integer.BYTES && ByteBuffer.wrap(key).getInt() == shardId)
            .toList()
            .getLast());
  }

  private void corruptLogEntry(SimulatedNode node, int shardId) {
    InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
    int damagedCount = 0;
    for (String name : log.listFiles()) {
      try (StorageFile file = log.openFile(name)) {
        int offset = readContent(file).indexOf(formatValue(shardId));
        if (offset >= 0) {
          log.corruptByte(name, offset);
          damagedCount++;
        }
      }
    }
    assertThat(damagedCount).isPositive();
  }

  /** Overwrites a batch with zeros, from the salt in its header up to {@code value}. */
  private static void eraseBatchThroughValue(SimulatedNode node, String value) {
    int saltOffset = 2 * Integer.BYTES + Long.BYTES;
    InMemoryDirectory log = node.getDisk().logDirectories().getFirst();
    int erasedCount = 0;
    for (String name : log.listFiles()) {
      try (StorageFile file = log.openFile(name)) {
        String content = readContent(file);
        int endOffset = content.indexOf(value);
        if (endOffset >= 0) {
          int startOffset =
              content.lastIndexOf(
                  content.substring(saltOffset, saltOffset + Long.BYTES), endOffset);
          file.writeBytes(startOffset, new byte[endOffset], 0, endOffset - startOffset);
          erasedCount++;
        }
      }
    }
    assertThat(erasedCount).isOne();
  }

  private static String readContent(StorageFile file) {
    byte[] content = new byte[(int) file.getSizeBytes()];
    file.readBytes(0, content, 0, content.length);
    return new String(content, StandardCharsets.ISO_8859_1);
  }

  /** Does what {@code status --verify-replicas} does. */
  private void readAllStates() {
    nodes.forEach(node -> node.computeChecksums((_, _) -> {}));
    cluster.getScheduler().advanceTime(Duration.ofMillis(200));
  }

  private String formatValue(int shardId) {
    return "value " + commitCount + " of shard " + shardId;
  }

  private void commitValues() {
    commitCount++;
    cluster.waitForResult(
        database.runTransactionAsync(
            transaction -> {
              SHARD_IDS.forEach(
                  shardId ->
                      transaction.put(
                          ScriptedClusterFixture.findKey(database, shardId),
                          formatValue(shardId).getBytes(StandardCharsets.UTF_8)));
              return CompletableFuture.completedFuture(true);
            }));
  }

  private void verifyRecovery() {
    cluster.waitUntilHealthy();
    Database reader = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (int shardId : SHARD_IDS) {
      assertThat(
              cluster.waitForResult(
                  reader
                      .beginTransaction()
                      .getAsync(ScriptedClusterFixture.findKey(reader, shardId))))
          .contains(formatValue(shardId).getBytes(StandardCharsets.UTF_8));
    }
    new ReplicaComparator(cluster).waitForConvergence();
  }
}
