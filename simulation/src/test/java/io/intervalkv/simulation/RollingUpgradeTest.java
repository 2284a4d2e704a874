package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.check.UpgradeChecker;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three nodes that have formed their cluster with the old release. */
class RollingUpgradeTest {
  private static final int OLD_VERSION = Releases.OLD.formats().maxVersion();
  private static final int NEW_VERSION = Releases.NEW.formats().maxVersion();
  private static final String REFUSAL_EVENT = "node.old_release_refused";

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT, Releases.OLD);
  private final SimulatedClient operator = cluster.startClient();
  private final UpgradeChecker checker = new UpgradeChecker(cluster);
  private final SimulatedNode follower =
      cluster.getNodes().stream()
          .filter(node -> !cluster.findLeader(0).orElseThrow().equals(node))
          .findFirst()
          .orElseThrow();

  @Test
  void reportsRepliesInTheEarlierFormatOnlyAfterTheFinalization() {
    Database oldSession = cluster.waitForResult(operator.connect(DatabaseOptions.DEFAULT));
    cluster.setReleaseSelector(() -> Releases.NEW);
    Database newSession =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    Runnable reads =
        () ->
            List.of(oldSession, newSession)
                .forEach(
                    session ->
                        cluster.waitForResult(
                            session
                                .beginSnapshotTransaction()
                                .scanAsync(ScanQuery.of(Key.of("key")))));
    reads.run();
    upgradeAllNodes();
    reads.run();
    assertThat(ToolAccess.getAccess(oldSession).hasReceivedEarlierFormat()).isFalse();

    requestFinalization();
    cluster.waitUntil("the finalization", () -> getFormat().activeVersion() == NEW_VERSION);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    reads.run();
    assertThat(oldSession.getClusterMap().getFormat().activeVersion()).isEqualTo(OLD_VERSION);
    assertThat(ToolAccess.getAccess(oldSession).hasUnconfirmedReplyFormat()).isTrue();
    assertThat(ToolAccess.getAccess(newSession).hasUnconfirmedReplyFormat()).isFalse();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    assertThat(ToolAccess.getAccess(oldSession).hasUnconfirmedReplyFormat()).isFalse();
    assertThat(ToolAccess.getAccess(oldSession).hasReceivedEarlierFormat()).isTrue();
    for (int count = 0; count < 2; count++) {
      cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
      reads.run();
    }

    assertThat(ToolAccess.getAccess(oldSession).hasReceivedEarlierFormat()).isTrue();
    assertThat(ToolAccess.getAccess(newSession).hasReceivedEarlierFormat()).isFalse();
  }

  @Test
  void refusesFinalizationWhileAMemberIsOld() {
    upgradeAllNodes();
    restartNode(follower, Releases.OLD);

    assertThat(requestFinalization().toString()).contains("1 of 3 members", "has the build old");
    assertThat(getFormat()).isEqualTo(new FormatState(OLD_VERSION));
  }

  @Test
  void cancelsFinalizationWithoutAConfirmationAndPermitsARollback() {
    upgradeAllNodes();
    follower.kill();

    assertThat(requestFinalization()).isInstanceOf(Reply.MapReply.class);
    cluster.waitUntil("two confirmations", () -> getFormat().confirmedNodeIds().size() == 2);
    cluster.waitUntil("the cancellation", () -> !getFormat().isFinalizing());
    follower.start();
    cluster.waitUntilHealthy();
    cluster.getNodes().forEach(node -> restartNode(node, Releases.OLD));

    assertThat(getFormat().activeVersion()).isEqualTo(OLD_VERSION);
    assertThat(countRefusals()).isZero();
  }

  @Test
  void cancelsFinalizationThatStartsBeforeTheReportOfARollback() {
    upgradeAllNodes();
    FrameRule reports = holdReports(follower);
    follower.getMachine().installRelease(Releases.OLD);
    follower.kill();
    follower.start();

    assertThat(requestFinalization()).isInstanceOf(Reply.MapReply.class);
    cluster.waitUntil("two confirmations", () -> getFormat().confirmedNodeIds().size() == 2);
    reports.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    assertThat(getFormat()).isEqualTo(new FormatState(OLD_VERSION));
    assertThat(follower.isRunningRelease(Releases.OLD)).isTrue();
  }

  @Test
  void ignoresTheConfirmationOfACancelledFinalization() {
    upgradeAllNodes();
    FrameRule reports = holdReports(follower);
    requestFinalization();
    cluster.waitUntil("the confirmation", () -> !reports.getHeldFrames().isEmpty());
    Request lateConfirmation = reports.getHeldFrames().getFirst().request().request();
    cluster.waitUntil("the cancellation", () -> !getFormat().isFinalizing());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    follower.kill();

    requestFinalization();
    cluster.waitForResult(operator.sendRequest(getMap(), 0, lateConfirmation));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    assertThat(getFormat().activeVersion()).isEqualTo(OLD_VERSION);
    assertThat(getFormat().confirmedNodeIds()).hasSize(2);
  }

  @Test
  void refusesAFinalizedDirectoryWithoutModifyingIt() {
    finalizeUpgrade();
    follower.kill();
    Map<String, ByteBuffer> expectedFiles = readFiles(follower.getDisk());

    follower.getMachine().installRelease(Releases.OLD);
    follower.start();
    cluster.waitUntil("the refusal", () -> countRefusals() == 1);

    assertThat(readFiles(follower.getDisk())).isNotEmpty().isEqualTo(expectedFiles);
  }

  @Test
  void stopsTheOldReleaseOnADiskFromBeforeTheFinalization() {
    SimulatedDisk backup = follower.getDisk().copyBlocks();
    finalizeUpgrade();

    follower.replaceDisk(backup);
    follower.getMachine().installRelease(Releases.OLD);
    follower.start();

    cluster.waitUntil("the refusal", () -> countRefusals() == 1);
    cluster.waitUntilHealthy();
  }

  @Test
  void addsNoNodeOfTheOldReleaseAfterTheFinalization() {
    finalizeUpgrade();

    cluster.addNode("zone4", 1);
    cluster.waitUntil("the refusal", () -> countRefusals() == 1);

    assertThat(getMap().getNodes()).hasSize(3);
  }

  private void finalizeUpgrade() {
    upgradeAllNodes();
    requestFinalization();
    cluster.waitUntil("all shards to log the new format", checker::haveAllShardsLoggedNewFormat);
    assertThat(cluster.getScheduler().getTrace().getCount("check.marked_directories")).isEqualTo(3);
  }

  private void upgradeAllNodes() {
    cluster.getNodes().forEach(node -> restartNode(node, Releases.NEW));
  }

  private void restartNode(SimulatedNode node, Release release) {
    node.getMachine().installRelease(release);
    node.kill();
    node.start();
    cluster.waitUntil(
        "the report of " + release,
        () -> node.findMember(getMap()).orElseThrow().release().equals(release));
    cluster.waitUntilHealthy();
  }

  private FrameRule holdReports(SimulatedNode node) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.isRequest(Request.ReportRelease.class)
                    && frame.source().equals(node.getMachine()));
  }

  private Reply requestFinalization() {
    Request.FinalizeUpgrade request = new Request.FinalizeUpgrade(NEW_VERSION);
    return cluster
        .waitForResult(operator.sendMembershipRequest(getMap(), request, Duration.ofSeconds(5)))
        .orElseThrow();
  }

  private long countRefusals() {
    return cluster.getScheduler().getTrace().getCount(REFUSAL_EVENT);
  }

  private ClusterMap getMap() {
    return cluster.findLatestMap().orElseThrow();
  }

  private FormatState getFormat() {
    return getMap().getFormat();
  }

  private static Map<String, ByteBuffer> readFiles(SimulatedDisk disk) {
    Map<String, ByteBuffer> contentsByName = new HashMap<>();
    List<InMemoryDirectory> directories = disk.listDirectories();
    for (int index = 0; index < directories.size(); index++) {
      for (String name : directories.get(index).listFiles()) {
        try (StorageFile file = directories.get(index).openFile(name)) {
          byte[] bytes = new byte[(int) file.getSizeBytes()];
          file.readBytes(0, bytes, 0, bytes.length);
          contentsByName.put(index + "/" + name, ByteBuffer.wrap(bytes));
        }
      }
    }
    return contentsByName;
  }
}
