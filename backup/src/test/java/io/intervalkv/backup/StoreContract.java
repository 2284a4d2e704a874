package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Backups and restores by several machines, for each kind of {@link ObjectStore}. */
abstract class StoreContract extends ClusterFixture {
  /** Each of the three shards needs two segments. */
  private static final int ROW_COUNT = 110;

  private static final int VALUE_BYTES = 256 << 10;

  /** Returns the same, initially empty location throughout one test. */
  abstract ObjectStore openStore();

  @Test
  void neverReplacesAnObject() throws IOException {
    try (ObjectStore store = openStore()) {
      assertThat(store.findSize("object")).isEmpty();
      assertThat(store.createObject("object", new byte[] {1, 2, 3})).isTrue();
      assertThat(store.createObject("object", new byte[] {4})).isFalse();
      assertThat(store.readRange("object", 1, 5)).containsExactly(2, 3);
      assertThat(store.listObjects()).isEqualTo(Map.of("object", 3L));
      store.deleteObject("object");
      store.deleteObject("object");
      assertThat(store.listObjects()).isEmpty();
    }
  }

  @Test
  void abandonsABackup() throws Exception {
    try (ObjectStore store = openStore()) {
      BackupPlan plan = BackupPlan.createPlan(database, store, TIMEOUT, STARTING);
      BackupOutcome.decideOutcome(store, plan.getPinId(), BackupOutcome.ABANDONED);
      assertThat(BackupOutcome.isAbandoned(store, plan)).isTrue();

      Backup.abandonBackup(cluster::connect, store, _ -> {});

      assertThat(store.listObjects()).isEmpty();
    }
  }

  void prepareRaces(ObjectStore store) throws Exception {}

  /** The races overlap, because a server can delay the losers of each for seconds. */
  @Test
  void createsAnObjectOnlyOnceAmongConcurrentWriters() throws Exception {
    try (ObjectStore store = openStore();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      prepareRaces(store);
      List<Future<List<Future<Boolean>>>> races = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        String name = "object" + index;
        CyclicBarrier barrier = new CyclicBarrier(8);
        Callable<Boolean> writer =
            () -> {
              barrier.await();
              return store.createObject(name, new byte[1]);
            };
        races.add(executor.submit(() -> executor.invokeAll(Collections.nCopies(8, writer))));
      }
      for (Future<List<Future<Boolean>>> race : races) {
        assertThat(race.get()).filteredOn(Future::resultNow).hasSize(1);
      }
    }
  }

  @Test
  void restoresWithTwoMachinesWhatThreeHaveCopied() throws Exception {
    writeDocuments();
    // Machine 2 never starts, and machine 1 runs twice.
    List<TransferResult> results =
        getResults(
            runConcurrently(
                List.of(() -> runBackup(3, 0), () -> runBackup(3, 1), () -> runBackup(3, 1))));
    assertThat(Set.copyOf(results))
        .singleElement()
        .extracting(TransferResult::rowCount)
        .isEqualTo((long) ROW_COUNT);
    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
    try (ObjectStore store = openStore()) {
      assertThat(store.listObjects().keySet())
          .hasSizeGreaterThan(4)
          .allMatch(
              name ->
                  (SegmentNames.isSegmentName(name) && name.contains("rows-"))
                      || name.equals(Manifest.OBJECT_NAME));
    }

    try (EmbeddedCluster target = EmbeddedCluster.start(1, 2);
        Database session = target.connect()) {
      assertThat(
              getResults(
                  runConcurrently(
                      List.of(
                          () -> runRestore(target, 0, STARTING),
                          () -> runRestore(target, 1, STARTING)))))
          .containsOnly(results.getFirst());
      assertDocuments(session);
    }
  }

  @Test
  void completesAFirstBackupOnTwoMachines() throws Exception {
    writeDocuments();
    List<Future<TransferResult>> runs =
        runConcurrently(List.of(() -> runBackup(2, 0, STARTING), () -> runBackup(2, 1, STARTING)));
    assertThat(getResults(runs))
        .extracting(TransferResult::rowCount)
        .containsExactly((long) ROW_COUNT, (long) ROW_COUNT);
  }

  @Test
  void writesNoRowWhileTheShareOfAnotherMachineIsDamaged() throws Exception {
    writeDocuments();
    runBackup(1, 0);
    try (ObjectStore store = openStore();
        EmbeddedCluster target = EmbeddedCluster.start(1, 2);
        Database session = target.connect()) {
      SegmentNames names = readNames(store);
      String name =
          names.formatRowsName(1, store.findSize(names.formatRowsName(1, 0)).orElseThrow());
      byte[] original = store.readRange(name, 0, BlockFormat.MAX_BLOCK_BYTES);
      store.deleteObject(name);
      assertThatThrownBy(() -> runRestore(target, 0, STARTING))
          .hasMessageContaining(name + " is missing");
      assertThat(readVersions(session)).as("the cluster is not locked").isEmpty();

      byte[] damaged = original.clone();
      damaged[damaged.length / 2] ^= 1;
      store.createObject(name, damaged);
      List<String> log = new CopyOnWriteArrayList<>();
      TransferSettings stoppingSettings =
          new TransferSettings(
              4,
              1e9,
              1e9,
              false,
              TIMEOUT,
              line -> {
                log.add(line);
                if (line.startsWith("waiting")) {
                  throw new IllegalStateException("killed");
                }
              });
      List<Future<TransferResult>> runs =
          runConcurrently(
              List.of(
                  () -> runRestore(target, 0, stoppingSettings),
                  () -> runRestore(target, 1, STARTING)));
      assertThat(runs.get(1).exceptionNow()).hasMessageContaining(name + " is damaged");
      assertThat(log).contains("waiting for the verification of --machine-index [1]");
      try (Database inspector = target.connect()) {
        ToolAccess.getAccess(inspector)
            .createRestoreRun()
            .joinWriting(Manifest.readManifest(store).computeBackupId())
            .join();
        assertThat(readVersions(inspector)).isEmpty();
      }

      store.deleteObject(name);
      store.createObject(name, original);
      getResults(
          runConcurrently(
              List.of(
                  () -> runRestore(target, 1, RESUMING), () -> runRestore(target, 0, RESUMING))));
      assertDocuments(session);
    }
  }

  @Test
  void joinsNoEarlierRunWithoutResume() throws Exception {
    try (ObjectStore store = openStore()) {
      BackupPlan.createPlan(database, store, TIMEOUT, STARTING);
      writeCounters(database, Map.of(Key.of("later"), 1L));
      TransferSettings lateSettings =
          TestData.createSettings(_ -> {}).withMachine(new MachineShare(2, 1));
      assertThatThrownBy(() -> Backup.createBackup(database, store, TIMEOUT, lateSettings))
          .hasMessageContainingAll("more than --retry-seconds ago", "--resume");
      TransferSettings repeatedSettings = STARTING.withMachine(new MachineShare(2, 1));
      assertThatThrownBy(() -> Backup.createBackup(database, store, TIMEOUT, repeatedSettings))
          .hasMessageContaining("has joined before");
    }
  }

  @Test
  void completesNoBackupWithoutMachineZeroOrResume() throws Exception {
    try (ObjectStore store = openStore()) {
      BackupPlan.createPlan(database, store, TIMEOUT, STARTING);
      writeCounters(database, Map.of(Key.of("later"), 1L));
      MachineShare machine = new MachineShare(2, 1);
      TransferSettings settings =
          new TransferSettings(4, 1e9, 1e9, false, Duration.ofSeconds(10), _ -> {})
              .withMachine(machine);
      assertThatThrownBy(
              () -> Backup.createBackup(database, store, TIMEOUT, Duration.ZERO, settings))
          .hasMessageContainingAll("--machine-index 0 has not completed", "--resume");
      assertThat(store.findSize(Manifest.OBJECT_NAME)).isEmpty();

      TransferResult result =
          Backup.createBackup(database, store, TIMEOUT, RESUMING.withMachine(machine));
      assertThat(result.rowCount()).as("the snapshot precedes the write").isZero();
    }
  }

  @Test
  void refusesAMachineWhoseCoordinatorDoesNotStart() {
    TransferSettings settings =
        TestData.createSettings(_ -> {}).withMachine(new MachineShare(2, 1));
    try (ObjectStore store = openStore()) {
      assertThatThrownBy(() -> Backup.createBackup(database, store, TIMEOUT, settings))
          .hasMessageContaining("--machine-index 0 has not started");
    }
  }

  private TransferResult runBackup(int machineCount, int machineIndex) throws Exception {
    return runBackup(machineCount, machineIndex, RESUMING);
  }

  private TransferResult runBackup(int machineCount, int machineIndex, TransferSettings settings)
      throws Exception {
    try (ObjectStore store = openStore();
        Database session = cluster.connect()) {
      // The machines that join poll for the plan, which the delay keeps until they have seen it.
      return Backup.createBackup(
          session,
          store,
          TIMEOUT,
          Duration.ofSeconds(3),
          settings.withMachine(new MachineShare(machineCount, machineIndex)));
    }
  }

  private TransferResult runRestore(
      EmbeddedCluster target, int machineIndex, TransferSettings settings) throws Exception {
    try (ObjectStore store = openStore();
        Database session = target.connect()) {
      return Restore.restoreBackup(
          session, store, settings.withMachine(new MachineShare(2, machineIndex)));
    }
  }

  private static List<Future<TransferResult>> runConcurrently(List<Callable<TransferResult>> calls)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      return executor.invokeAll(calls, TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static List<TransferResult> getResults(List<Future<TransferResult>> runs)
      throws Exception {
    List<TransferResult> results = new ArrayList<>();
    for (Future<TransferResult> run : runs) {
      results.add(run.get());
    }
    return results;
  }

  private void writeDocuments() {
    for (int index = 0; index < ROW_COUNT; index++) {
      int documentIndex = index;
      database.runTransaction(
          transaction -> {
            transaction.put(Key.of("document" + documentIndex), createValue(documentIndex));
            return true;
          });
    }
  }

  private static void assertDocuments(Database session) {
    assertThat(readVersions(session)).hasSize(ROW_COUNT);
    for (int index = 0; index < ROW_COUNT; index++) {
      byte[] value =
          session.beginSnapshotTransaction().get(Key.of("document" + index)).orElseThrow();
      assertThat(Arrays.mismatch(value, createValue(index))).isEqualTo(-1);
    }
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(index).nextBytes(value);
    return value;
  }
}
