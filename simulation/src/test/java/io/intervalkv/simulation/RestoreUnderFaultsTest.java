package io.intervalkv.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.RestoreRecord.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameFaults;
import io.intervalkv.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Concurrent processes start, resume and abandon a restore, and are killed, while an application
 * books and nodes and frames fail.
 */
class RestoreUnderFaultsTest {
  private static final long SEED_COUNT = Long.getLong("restoreSeedCount", 40);
  private static final int STEP_COUNT = 60;
  private static final int BATCH_ROW_COUNT = 2;

  /** Each row of the backup is a counter of 0. The application counts its bookings in the first. */
  private static final List<Key> BACKUP_KEYS =
      IntStream.range(0, 8).mapToObj(index -> Key.of("row" + index)).toList();

  @Test
  void givesTheStateOfTheBackupOrLeavesTheClusterUnchanged() {
    assertThat(LongStream.range(0, SEED_COUNT).mapToObj(RestoreUnderFaultsTest::runSeed))
        .as("whether the restore of each seed completed")
        .contains(true, false);
  }

  private static boolean runSeed(long seed) {
    try {
      return new Scenario(seed).runScenario();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed=" + seed + ": " + failure, failure);
    }
  }

  private static final class Scenario {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Database application;
    private final List<CompletableFuture<?>> applicationCalls = new ArrayList<>();
    private final List<SimulatedClient> restoreClients = new ArrayList<>();
    private final List<Key> bookingKeys = new ArrayList<>();
    private final List<Key> acknowledgedKeys = new ArrayList<>();
    private final List<Integer> observedRowCounts = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();

    Scenario(long seed) {
      cluster = SimulatedCluster.startCluster(seed, ClusterConfiguration.DEFAULT);
      scheduler = cluster.getScheduler();
      random = scheduler.createRandom();
      application = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    }

    /** Returns whether a restore completed. */
    boolean runScenario() {
      cluster
          .getNetwork()
          .setFrameFaults(new FrameFaults(0.001, 0.05, 0.01, 0.001, drawNanos(100)));
      int firstBookingStep = random.nextInt(random.nextBoolean() ? 4 : STEP_COUNT);
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step == 0 || random.nextInt(10) == 0) {
          startRestoreProcess(/* isAbandoning= */ step > 0 && random.nextInt(4) == 0);
        }
        if (random.nextInt(15) == 0) {
          restartNode();
        }
        applicationCalls.add(recordFailure(readRows(application.beginTransaction())));
        if (step >= firstBookingStep) {
          applicationCalls.add(recordFailure(bookKey(Key.of("booking" + step))));
        }
        scheduler.advanceTime(Duration.ofNanos(drawNanos(step < 4 ? 30 : 100)));
      }
      restoreClients.forEach(Scenario::killIfRunning);
      cluster.getNetwork().setFrameFaults(FrameFaults.NONE);
      cluster.waitUntilHealthy();
      if (isBeingAbandoned()) {
        cluster.waitForResult(runRestore(cluster.startClient(), /* isAbandoning= */ true));
      }
      CompletableFuture<RestoreRecord> lastRestore = runRestore(cluster.startClient(), false);
      cluster.waitForResult(recordFailure(lastRestore));
      applicationCalls.forEach(cluster::waitForResult);
      boolean isComplete = !lastRestore.isCompletedExceptionally();
      if (!isComplete) {
        assertThat(lastRestore.exceptionNow()).hasMessageContaining("not empty");
      }
      verifyState(isComplete);
      return isComplete;
    }

    private boolean isBeingAbandoned() {
      // Lets the delayed frames of the killed processes arrive.
      scheduler.advanceTime(Duration.ofSeconds(1));
      return cluster.getNodes().stream()
          .flatMap(node -> node.getReplicas().stream())
          .map(ReplicaStatus::restoreLock)
          .anyMatch(lock -> lock != null && lock.phase() == Phase.DELETING);
    }

    private void verifyState(boolean isComplete) {
      List<VersionedValue> rows = readPresentRows(BACKUP_KEYS);
      List<VersionedValue> bookings = readPresentRows(bookingKeys);
      assertThat(failures).allMatch(DatabaseException.class::isInstance);
      assertThat(observedRowCounts).isSubsetOf(0, BACKUP_KEYS.size());
      assertThat(acknowledgedKeys).isSubsetOf(bookings.stream().map(VersionedValue::key).toList());
      assertThat(rows).hasSize(isComplete ? BACKUP_KEYS.size() : 0);
      if (isComplete) {
        assertThat(bookings)
            .allMatch(booking -> booking.writeVersion() > rows.getLast().writeVersion());
        assertThat(rows.getFirst().counter())
            .hasValue(
                bookings.stream().mapToLong(booking -> booking.counter().orElseThrow()).sum());
      } else {
        assertThat(bookings).isNotEmpty();
      }
    }

    private List<VersionedValue> readPresentRows(List<Key> keys) {
      return selectPresentRows(
          cluster.waitForResult(application.beginTransaction().getAllVersionedAsync(keys)));
    }

    private static List<VersionedValue> selectPresentRows(List<VersionedValue> rows) {
      return rows.stream().filter(row -> row.typedValue() != null).toList();
    }

    private CompletableFuture<List<VersionedValue>> readRows(Transaction transaction) {
      return transaction
          .getAllVersionedAsync(BACKUP_KEYS)
          .thenApply(Scenario::selectPresentRows)
          .thenApply(
              rows -> {
                observedRowCounts.add(rows.size());
                return rows;
              });
    }

    /** A blind booking has the value 0. Any other has 1, and is counted if the backup is there. */
    private CompletableFuture<?> bookKey(Key key) {
      bookingKeys.add(key);
      boolean isBlind = random.nextBoolean();
      return application
          .runTransactionAsync(
              transaction -> {
                transaction.restoreRow(key, new Value.Counter(isBlind ? 0 : 1));
                return isBlind ? completedFuture(true) : countBooking(transaction);
              })
          .thenRun(() -> acknowledgedKeys.add(key));
    }

    private CompletableFuture<Boolean> countBooking(Transaction transaction) {
      return readRows(transaction)
          .thenApply(
              rows -> {
                if (!rows.isEmpty()) {
                  long bookingCount = rows.getFirst().counter().orElseThrow();
                  transaction.restoreRow(
                      rows.getFirst().key(), new Value.Counter(bookingCount + 1));
                }
                return true;
              });
    }

    private void startRestoreProcess(boolean isAbandoning) {
      SimulatedClient client = cluster.startClient();
      restoreClients.add(client);
      var _ = recordFailure(runRestore(client, isAbandoning));
      if (random.nextBoolean()) {
        scheduler.schedule(drawNanos(300), () -> killIfRunning(client));
      }
    }

    private static CompletableFuture<RestoreRecord> runRestore(
        SimulatedClient client, boolean isAbandoning) {
      return client
          .connect(DatabaseOptions.DEFAULT)
          .thenCompose(
              session -> {
                RestoreRun run = ToolAccess.getAccess(session).createRestoreRun();
                return (isAbandoning
                        ? run.beginDeleting()
                        : run.beginWriting("id", "/backup", true))
                    .thenCompose(
                        record ->
                            record.isLocked()
                                ? writeBatches(session, record.phase())
                                    .thenCompose(_ -> run.unlockCluster())
                                : completedFuture(record));
              });
    }

    /** Uses no positions, so that only the nodes keep a replaced run from writing. */
    private static CompletableFuture<Boolean> writeBatches(Database session, Phase phase) {
      Value value = phase == Phase.DELETING ? null : new Value.Counter(0);
      CompletableFuture<Boolean> result = completedFuture(true);
      for (int start = 0; start < BACKUP_KEYS.size(); start += BATCH_ROW_COUNT) {
        List<Key> keys = BACKUP_KEYS.subList(start, start + BATCH_ROW_COUNT);
        result = result.thenCompose(_ -> writeKeys(session, keys, value));
      }
      return result;
    }

    private static CompletableFuture<Boolean> writeKeys(
        Database session, List<Key> keys, Value value) {
      return session.runTransactionAsync(
          transaction -> {
            keys.forEach(key -> transaction.restoreRow(key, value));
            return completedFuture(true);
          });
    }

    private void restartNode() {
      SimulatedNode node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      if (node.isRunning()) {
        node.cutPower();
        scheduler.schedule(drawNanos(500), node::start);
      }
    }

    private static void killIfRunning(SimulatedClient client) {
      if (client.isRunning()) {
        client.kill();
      }
    }

    private CompletableFuture<?> recordFailure(CompletableFuture<?> call) {
      return call.exceptionally(
          error -> {
            failures.add(error instanceof CompletionException ? error.getCause() : error);
            return null;
          });
    }

    private long drawNanos(int maxMillis) {
      return random.nextLong(1, TimeUnit.MILLISECONDS.toNanos(maxMillis));
    }
  }
}
