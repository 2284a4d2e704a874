package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.RecoveryChecker;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica of the only data shard is incomplete, and its repair makes no progress. */
class SlowRepairTest {
  private static final int SHARD_ID = 1;
  private static final Key KEY = Key.of("shipment");
  private static final String MARKER = "an unsecured value";

  /** Fills a segment, which can thus be released before the entries that follow it. */
  private static final byte[] VALUE = createValue();

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private Database database;
  private SimulatedNode complete;
  private SimulatedNode incomplete;
  private SimulatedNode absent;
  private FrameRule rangeQueries;

  private static byte[] createValue() {
    byte[] value = new byte[12 << 10];
    new SplittableRandom(2).nextBytes(value);
    byte[] marker = MARKER.getBytes(StandardCharsets.UTF_8);
    System.arraycopy(marker, 0, value, value.length - marker.length, marker.length);
    return value;
  }

  private static ClusterConfiguration createConfiguration() {
    ClusterConfiguration base = ClusterConfiguration.DEFAULT;
    return new ClusterConfiguration(
        base.loopCounts(),
        1,
        3,
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        SnapshotProgressTest.createConfiguration()
            .tuning()
            .withMembership(MembershipSettings.DEFAULT));
  }

  private void startRepair(Release release) {
    cluster = SimulatedCluster.startCluster(1, createConfiguration(), release);
    client = cluster.startClient();
    database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
    complete = cluster.getNodes().get(0);
    incomplete = cluster.getNodes().get(1);
    absent = cluster.getNodes().get(2);
    rangeQueries =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RepairRequest request
                        && request.shardId() == SHARD_ID
                        && !request.query().isSnapshotQuery()
                        && frame.source().equals(incomplete.getMachine()));
    RecoveryChecker.startChecks(cluster);
    incomplete.kill();
    writeFiller();
    writeFiller();
    incomplete.start();
    cluster.waitUntil("a repair", () -> hasRole(incomplete, ReplicaStatus.Role.REPAIRING));
    advanceSeconds(1);
  }

  @Test
  void survivesTheLossOfAMovesTarget() {
    startRepair(Releases.DEFAULT);
    Partition partition = isolateNode(absent);
    writeFiller();
    writeValue(VALUE);
    SimulatedNode target = cluster.addNode(complete.getConfig().zone(), 1);
    cluster.waitUntil("the join", target::isRecovered);
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    Request.SetNodeState drain =
        new Request.SetNodeState(
            complete.findMember(map).orElseThrow().nodeId(), NodeState.DRAINING);
    cluster.waitForResult(client.sendMembershipRequest(map, drain, Duration.ofSeconds(5)));
    cluster.waitUntil("a copy", () -> hasRole(target, ReplicaStatus.Role.FOLLOWER));
    advanceSeconds(3);
    assertThat(hasRole(complete, ReplicaStatus.Role.LEADER)).isTrue();

    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil("the end of the drain", () -> complete.getReplicas().isEmpty());

    assertRecoveryWithout(target);
  }

  /** A restart skips the damaged entry, and the next one finds no trace of it in the log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void survivesTheLossOfADiskWithABadSector(int restartCount) {
    startRepair(Releases.DEFAULT);
    Partition partition = damageUnsecuredEntry(restartCount);

    // The only holder of the entry does not answer at first.
    FrameRule entryRequests =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame raftFrame
                        && raftFrame.message() instanceof RaftMessage.EntryRequest);
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(5);
    assertThat(entryRequests.getHeldFrames()).isNotEmpty();
    entryRequests.remove();
    advanceSeconds(5);

    assertRecoveryWithout(complete);
  }

  @Test
  void commitsOnlyDeletionsWithAnIncompleteReplicaThatLacksSpace() {
    startRepair(Releases.DEFAULT);
    writeValue(new byte[1]);
    setFreeBytes(0);
    absent.kill();
    advanceSeconds(3);

    assertThat(commitValue(new byte[2])).isNotInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(KEY)))
        .contains(new byte[1]);
    Transaction deletion = database.beginTransaction();
    deletion.delete(KEY);
    assertThat(cluster.waitForResult(deletion.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(KEY))).isEmpty();

    setFreeBytes(1L << 40);
    writeValue(new byte[1]);
  }

  @Test
  void servesAfterARestartBesideAnIncompleteReplicaThatLacksSpace() {
    startRepair(Releases.DEFAULT);
    setFreeBytes(0);
    advanceSeconds(3);

    complete.kill();
    complete.start();

    cluster.waitUntil("the admission", complete::isRecovered);
    writeValue(new byte[1]);
  }

  @Test
  void discardsTheUnrepairedRowsOfAReplicaThatLacksSpace() {
    startRepair(Releases.DEFAULT);
    writeFiller();
    advanceSeconds(11);
    MemoryEngine engine = incomplete.getDisk().engines().getFirst();
    assertThat(engine.listKeys(KeySpace.ROWS)).isNotEmpty();

    setFreeBytes(0);
    cluster.waitUntil("the deletion", () -> engine.listKeys(KeySpace.ROWS).isEmpty());

    setFreeBytes(1L << 40);
    rangeQueries.remove();
    cluster.waitUntilHealthy();
    new ReplicaComparator(cluster).waitForConvergence();
  }

  @Test
  void remembersAGapInThePreviousFormat() {
    startRepair(Releases.OLD);
    Partition partition = damageUnsecuredEntry(/* restartCount= */ 2);

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(5);

    assertRecoveryWithout(complete);
  }

  /** Returns the partition that isolates the member that lacks the entry. */
  private Partition damageUnsecuredEntry(int restartCount) {
    Partition partition = isolateNode(absent);
    writeFiller();
    writeValue(VALUE);
    // The state must include the entry, or a restart would lose the replica's log.
    advanceSeconds(11);
    writeFiller();
    corruptMarker();
    for (int count = 0; count < restartCount; count++) {
      var _ = complete.drainLeaderships();
      advanceSeconds(1);
      complete.kill();
      complete.start();
      cluster.waitUntil("a leader", () -> hasRole(complete, ReplicaStatus.Role.LEADER));
      // The damaged segment is released once all shards have flushed its entries.
      advanceSeconds(11);
      writeFiller();
    }
    return partition;
  }

  /** The incomplete replica cannot campaign by itself, and alone knows the term of the history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheLossOfAConfirmedLeader(boolean isFormatOld) {
    startRepair(isFormatOld ? Releases.OLD : Releases.DEFAULT);
    writeValue(VALUE);
    advanceSeconds(1);
    Partition partition = isolateNode(absent);
    complete.kill();
    complete.start();
    cluster.waitUntil("the wait for a confirmation", complete::isConfirmationRequired);
    advanceSeconds(1);
    complete.confirmDiskAcceptingDataLoss();
    cluster.waitUntil("a leader", () -> hasRole(complete, ReplicaStatus.Role.LEADER));
    advanceSeconds(1);

    complete.kill();
    advanceSeconds(1);
    cluster.getNetwork().removePartition(partition);

    assertRecoveryWithout(complete);
  }

  private void assertRecoveryWithout(SimulatedNode lost) {
    assertThat(hasRole(incomplete, ReplicaStatus.Role.REPAIRING)).isTrue();
    lost.wipeDisk();
    lost.start();
    rangeQueries.remove();
    cluster.waitUntilHealthy();
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(KEY))).contains(VALUE);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void corruptMarker() {
    complete.markDamaged(/* isLatent= */ true);
    InMemoryDirectory log = complete.getDisk().logDirectories().getFirst();
    for (String name : log.listFiles()) {
      try (StorageFile file = log.openFile(name)) {
        byte[] bytes = new byte[(int) file.getSizeBytes()];
        file.readBytes(0, bytes, 0, bytes.length);
        int start = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(MARKER);
        for (int offset = 0; start >= 0 && offset < MARKER.length(); offset++) {
          log.corruptByte(name, start + offset);
        }
      }
    }
  }

  private Partition isolateNode(SimulatedNode node) {
    Partition partition =
        new Partition(
            List.of(node.getMachine()),
            cluster.listMachines().stream()
                .filter(machine -> !machine.equals(node.getMachine()))
                .toList(),
            true,
            false);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }

  private static boolean hasRole(SimulatedNode node, ReplicaStatus.Role role) {
    return node.getReplicas().stream()
        .anyMatch(replica -> replica.shardId() == SHARD_ID && replica.role() == role);
  }

  private void setFreeBytes(long freeBytes) {
    incomplete.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(freeBytes, 1L << 40));
  }

  private void writeValue(byte[] value) {
    assertThat(commitValue(value)).isInstanceOf(CommitResult.Committed.class);
  }

  private CommitResult commitValue(byte[] value) {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY, value);
    return cluster.waitForResult(transaction.commitAsync());
  }

  /** Writes more than the log retains without need, and than a leader keeps in memory. */
  private void writeFiller() {
    for (int index = 0; index < 40; index++) {
      byte[] value = new byte[4_000];
      random.nextBytes(value);
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("filler" + index), value);
      cluster.waitForResult(transaction.commitAsync());
    }
    advanceSeconds(2);
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }
}
