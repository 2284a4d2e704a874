package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that {@code init --for-restore} has formed. */
class InitialLockTest {
  private static final Key KEY = Key.of("bin");

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Scheduler(1, new Trace(null)), ClusterConfiguration.DEFAULT);

  @BeforeEach
  void formCluster() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitForResult(
        cluster.initializeCluster(
            cluster.listAddresses(), Duration.ofMinutes(1), /* isRestoreRequired= */ true));
  }

  @Test
  void refusesApplicationsFromItsFormationUntilARestoreCompletes() {
    assertApplicationRefused();
    cluster.addNode("zone1", 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    assertApplicationRefused();
    assertThat(cluster.waitForResult(connect().getClusterStatusAsync()).nodes())
        .flatMap(report -> report.status().replicas())
        .filteredOn(
            replica -> replica.shardId() > 0 && replica.role() == ReplicaDetails.Role.LEADER)
        .isNotEmpty()
        .allMatch(replica -> replica.restoreLock() != null);

    restoreBackup("monday");

    assertThat(cluster.waitForResult(connect().beginTransaction().getAsync(KEY))).isPresent();
  }

  @Test
  void staysLockedAfterAnAbandonmentUntilAnotherBackupIsRestored() {
    assertThat(cluster.waitForResult(createRun().beginDeleting()).isAwaitingBackup()).isTrue();
    assertApplicationRefused();
    cluster.waitForResult(createRun().beginWriting("damaged", "/damaged", false));

    RestoreRun abandonment = createRun();
    assertThat(cluster.waitForResult(abandonment.beginDeleting()).phase())
        .isEqualTo(RestoreRecord.Phase.DELETING);
    for (int repetition = 0; repetition < 2; repetition++) {
      cluster.waitForResult(abandonment.unlockCluster());
      assertApplicationRefused();
    }

    restoreBackup("monday");
    assertThat(cluster.waitForResult(connect().beginTransaction().getAsync(KEY))).isPresent();
  }

  /** These are the records with which the tool of release 0.3.0 abandons a restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysLockedAfterARecordThatUnlocksTheEmptyCluster(boolean hasStarted) {
    if (hasStarted) {
      cluster.waitForResult(createRun().beginWriting("damaged", "/damaged", false));
    }
    RestoreRecord record = cluster.waitForResult(createRun().beginDeleting());
    Request request =
        new Request.UpdateRestore(
            new RestoreRecord(
                record.sequenceNumber() + 1,
                RestoreRecord.Phase.NONE,
                record.jobId(),
                1,
                0,
                record.backupId(),
                record.path()));

    cluster.waitForResult(cluster.startClient().sendRequest(connect().getClusterMap(), 1, request));

    assertApplicationRefused();
    restoreBackup("monday");
  }

  private void restoreBackup(String backupId) {
    Database session = connect();
    RestoreRun run = ToolAccess.getAccess(session).createRestoreRun();
    cluster.waitForResult(run.beginWriting(backupId, "/" + backupId, false));
    Transaction transaction = session.beginTransaction();
    transaction.put(KEY, new byte[1]);
    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
    assertApplicationRefused();
    cluster.waitForResult(run.unlockCluster());
  }

  private void assertApplicationRefused() {
    Database session = connect();
    for (int shardId = 1; shardId <= session.getClusterMap().getDataShards().size(); shardId++) {
      CompletableFuture<?> read =
          session.beginTransaction().getAsync(ScriptedClusterFixture.findKey(session, shardId));
      cluster.waitUntil("the read has ended", read::isDone);
      assertThatThrownBy(read::get).hasCauseInstanceOf(RestoreInProgressException.class);
    }
  }

  private RestoreRun createRun() {
    return ToolAccess.getAccess(connect()).createRestoreRun();
  }

  private Database connect() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }
}
