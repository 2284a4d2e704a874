package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes that complete and abandon one backup, in random orders of their store calls. */
class BackupRaceTest extends ClusterFixture {
  private static final int SEED_COUNT = Integer.getInteger("backupSeedCount", 200);
  private static final TransferSettings SERIAL =
      new TransferSettings(1, 1e9, 1e9, true, TIMEOUT, _ -> {});

  /** A session that an abandonment may close. */
  private final Database sharedSession =
      createProxy(
          Database.class,
          (method, arguments) ->
              method.getName().equals("close") ? true : method.invoke(database, arguments));

  private enum Fault {
    NONE,
    LOST_REPLY,
    CRASH
  }

  /**
   * A store call that waits for its {@code fault}. One that has it already marks the end of its
   * process.
   */
  private record Step(int processIndex, CompletableFuture<Fault> fault) {}

  @BeforeEach
  void writeRows() {
    writeCounters(database, Map.of(Key.of("a"), 1L, Key.of("b"), 2L, Key.of("c"), 3L));
  }

  @Test
  void keepsEachCompleteBackupAndRemovesEachOtherOne() throws Exception {
    int completeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        completeCount += runRace(new SplittableRandom(seed)) ? 1 : 0;
      } catch (AssertionError | TransferException failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
    assertThat(completeCount).isBetween(1, SEED_COUNT - 1);
  }

  @Test
  void keepsEachCompleteBackupBesideDelayedCopiesOfRequests() throws Exception {
    int completeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        completeCount += runRaceWithDelayedRequests(new SplittableRandom(seed)) ? 1 : 0;
      } catch (AssertionError | TransferException failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
    assertThat(completeCount).isBetween(1, SEED_COUNT - 1);
  }

  @Test
  void completesNoBackupAfterTheListingOfAnAbandonment() throws Exception {
    ObjectStore store = new MemoryStore();
    Backup backup = Backup.startBackup(database, store, TIMEOUT, SERIAL);
    ObjectStore pausedStore =
        observeStore(
            store,
            "listObjects",
            () -> assertThatThrownBy(backup::completeBackup).hasMessageContaining("abandoned"));

    Backup.abandonBackup(() -> sharedSession, pausedStore, _ -> {});

    assertThat(store.listObjects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesNoSegmentOfALaterBackupAfterAPause(boolean isFinalized) throws Exception {
    Database session = isFinalized ? database : createUnfinalizedSession();
    ObjectStore store = new MemoryStore();
    BackupPlan plan = BackupPlan.createPlan(session, store, TIMEOUT, SERIAL);
    for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
      store.createObject(plan.getSegmentNames().formatRowsName(fileIndex, 0), new byte[1]);
    }
    ObjectStore pausedStore =
        observeStore(
            store,
            "deleteObject",
            () ->
                assertThatCode(
                        () -> {
                          Backup.abandonBackup(() -> sharedSession, store, _ -> {});
                          Backup.createBackup(session, store, TIMEOUT, STARTING);
                          Thread.sleep(1000);
                        })
                    .doesNotThrowAnyException());

    assertThatThrownBy(() -> Backup.abandonBackup(() -> sharedSession, pausedStore, _ -> {}))
        .hasMessageContaining("holds a complete one, which was kept");
    assertThat(BackupReader.verifyBackup(new BackupSource(store), SERIAL).rowCount()).isEqualTo(3);
  }

  @Test
  void deletesNoSegmentOfALaterBackupWithADelayedRequest() throws Exception {
    delayDeletionAcrossABackup(database);
  }

  @Test
  @ExpectedToFail(
      value = "release 0.3.0 reads only the segment names that all backups share",
      withExceptions = TransferException.class)
  void deletesNoSegmentOfALaterBackupBeforeTheFinalization() throws Exception {
    delayDeletionAcrossABackup(createUnfinalizedSession());
  }

  private void delayDeletionAcrossABackup(Database session) throws Exception {
    ObjectStore store = new MemoryStore();
    BackupPlan plan = BackupPlan.createPlan(session, store, TIMEOUT, SERIAL);
    store.createObject(plan.getSegmentNames().formatRowsName(0, 0), new byte[1]);
    List<String> delayedNames = new ArrayList<>();
    ObjectStore slowStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              if (method.getName().equals("deleteObject")
                  && SegmentNames.isSegmentName((String) arguments[0])) {
                delayedNames.add((String) arguments[0]);
                throw new InvocationTargetException(new IOException("no reply"));
              }
              return method.invoke(store, arguments);
            });
    assertThatThrownBy(() -> Backup.abandonBackup(() -> sharedSession, slowStore, _ -> {}))
        .hasMessageContaining("repeat the command");
    Backup.abandonBackup(() -> sharedSession, store, _ -> {});
    Backup.createBackup(session, store, TIMEOUT, STARTING);

    store.deleteObject(delayedNames.getFirst());

    assertThat(BackupReader.verifyBackup(new BackupSource(store), SERIAL).rowCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesABackupBesideTheDelayedRequestsOfAnEarlierOne(boolean isDeletion) throws Exception {
    ObjectStore store = new MemoryStore();
    DelayedRequests requests = new DelayedRequests(store);
    requests.recordAbandonedBackup(database, sharedSession);
    Backup backup = Backup.startBackup(database, store, TIMEOUT, SERIAL);

    requests.deliverRequests(isDeletion);

    assertThat(backup.getPlan().recordMachine(store, new MachineShare(2, 1))).isTrue();
    assertThat(backup.completeBackup().rowCount()).isEqualTo(3);
    assertThat(store.listObjects()).hasSize(4);
    requests.deliverRequests(isDeletion);
    assertThat(BackupReader.verifyBackup(new BackupSource(store), SERIAL).rowCount()).isEqualTo(3);
  }

  @Test
  void completesNoAbandonedBackupWhosePlanIsWrittenAgain() throws Exception {
    ObjectStore store = new MemoryStore();
    DelayedRequests requests = new DelayedRequests(store);
    BackupPlan plan =
        BackupPlan.createPlan(database, requests.getRecordingStore(), TIMEOUT, SERIAL);
    Backup.abandonBackup(() -> sharedSession, store, _ -> {});
    requests.deliverRequests(/* isDeletion= */ false);

    Manifest manifest = new Manifest(plan.snapshotToken(), "time", plan.segmentPrefix(), List.of());
    BackupOutcome.decideOutcome(store, plan.getPinId(), new BackupOutcome(manifest));

    assertThat(store.listObjects()).containsOnlyKeys(BackupPlan.OBJECT_NAME);
  }

  @Test
  void usesNoPinWhoseRecordHadARepeatedRequest() throws Exception {
    ObjectStore store = new MemoryStore();
    List<String> recordNames = new ArrayList<>();
    ObjectStore repeatingStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (!method.getName().equals("createObjectOnce")) {
                return result;
              }
              recordNames.add((String) arguments[0]);
              return recordNames.size() > 1;
            });

    BackupPlan plan = BackupPlan.createPlan(database, repeatingStore, TIMEOUT, SERIAL);

    assertThat(recordNames.indexOf(BackupPlan.formatPinRecordName(plan.getPinId()))).isOne();
  }

  @Test
  void writesFormat2UntilTheFinalization() throws Exception {
    ObjectStore store = new MemoryStore();
    Backup.startBackup(createUnfinalizedSession(), store, TIMEOUT, SERIAL);

    Backup.createBackup(database, store, TIMEOUT, RESUMING);

    assertThat(store.listObjects())
        .containsOnlyKeys("manifest.json", "rows-00000.bin", "rows-00001.bin", "rows-00002.bin");
    assertThat(new String(store.readRange("manifest.json", 0, 4096), StandardCharsets.UTF_8))
        .contains("\"format_version\": 2")
        .doesNotContain("segment_prefix");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesThePinOfABackupInAFullStore(boolean acceptsEmptyObjects) throws Exception {
    ObjectStore store = new MemoryStore();
    BackupPlan plan = BackupPlan.createPlan(database, store, TIMEOUT, SERIAL);
    store.createObject(plan.getSegmentNames().formatRowsName(0, 0), new byte[1]);
    ObjectStore fullStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              if (method.getName().equals("createObject")
                  && (!acceptsEmptyObjects || ((byte[]) arguments[1]).length > 0)) {
                throw new InvocationTargetException(new IOException("No space left on device"));
              }
              return method.invoke(store, arguments);
            });

    if (acceptsEmptyObjects) {
      Backup.abandonBackup(() -> sharedSession, fullStore, _ -> {});
      assertThat(store.listObjects()).isEmpty();
    } else {
      assertThatThrownBy(() -> Backup.abandonBackup(() -> sharedSession, fullStore, _ -> {}))
          .hasMessageContainingAll("No space left", "repeat the command");
    }
    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "fedcba9876543210-"})
  void abandonsSegmentsWithoutAPlan(String prefix) throws Exception {
    ObjectStore store = new MemoryStore();
    store.createObject(new SegmentNames(prefix).formatRowsName(1, 4096), new byte[1]);
    assertThatThrownBy(() -> Backup.createBackup(database, store, TIMEOUT, STARTING))
        .hasMessageContaining("--abandon");

    Backup.abandonBackup(() -> sharedSession, store, _ -> {});

    assertThat(store.listObjects()).isEmpty();
  }

  @Test
  void releasesThePinInACheckpointOfAnEarlierRelease() throws Exception {
    ObjectStore store = new MemoryStore();
    PinnedSnapshot snapshot = database.pinSnapshot(TIMEOUT);
    JsonFiles.createObject(
        store,
        ObjectStore.WORK_PREFIX + "checkpoint.json",
        new WorkDirectory.Checkpoint(snapshot.getToken().toString(), "all", List.of()));

    Backup.abandonBackup(() -> sharedSession, store, _ -> {});

    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
  }

  @Test
  void recordsAMachineOnceAlthoughTheReplyIsLost() throws IOException {
    ObjectStore store =
        interceptStore(new MemoryStore(), fault -> fault.complete(Fault.LOST_REPLY));

    BackupPlan plan = new BackupPlan("", null, List.of());

    assertThat(plan.recordMachine(store, new MachineShare(2, 1))).isTrue();
    assertThat(plan.recordMachine(store, new MachineShare(2, 1))).isFalse();
  }

  /** Returns whether the backup is complete. */
  private boolean runRace(SplittableRandom random) throws Exception {
    ObjectStore store = new MemoryStore();
    BlockingQueue<Step> steps = new LinkedBlockingQueue<>();
    AtomicBoolean isScheduled = new AtomicBoolean();
    int backupCount = random.nextInt(1, 3);
    int processCount = backupCount + random.nextInt(1, 3);
    List<Callable<?>> processes = new ArrayList<>();
    for (int index = 0; index < processCount; index++) {
      int processIndex = index;
      ObjectStore view =
          interceptStore(
              store,
              fault -> {
                var _ =
                    isScheduled.get()
                        ? steps.add(new Step(processIndex, fault))
                        : fault.complete(Fault.NONE);
              });
      processes.add(
          index < backupCount
              ? Backup.startBackup(database, view, TIMEOUT, SERIAL)::completeBackup
              : Executors.callable(() -> Backup.abandonBackup(() -> sharedSession, view, _ -> {})));
    }
    isScheduled.set(true);
    List<Future<?>> runs = new ArrayList<>();
    boolean hadManifest = runProcesses(random, steps, processes, store, runs);
    boolean isComplete =
        hadManifest || runs.subList(0, backupCount).stream().anyMatch(BackupRaceTest::isSuccess);
    boolean isAbandoned =
        runs.subList(backupCount, processCount).stream().anyMatch(BackupRaceTest::isSuccess);
    return checkFinalState(store, isComplete, isAbandoned);
  }

  /**
   * Backups also start during this race. Its last process delivers a second copy of the others'
   * writes and deletions, and of those of an abandoned backup.
   */
  private boolean runRaceWithDelayedRequests(SplittableRandom random) throws Exception {
    ObjectStore store = new MemoryStore();
    DelayedRequests requests = new DelayedRequests(store);
    requests.recordAbandonedBackup(database, sharedSession);
    BlockingQueue<Step> steps = new LinkedBlockingQueue<>();
    IntFunction<ObjectStore> createView =
        index ->
            interceptStore(
                requests.getRecordingStore(), fault -> steps.add(new Step(index, fault)));
    List<Callable<?>> processes = new ArrayList<>();
    int backupCount = random.nextInt(1, 4);
    for (int index = 0; index < backupCount + 2; index++) {
      ObjectStore view = createView.apply(index);
      int startStepCount = random.nextInt(30);
      boolean isBackup = index < backupCount;
      processes.add(
          () -> {
            for (int count = 0; count <= startStepCount; count++) {
              var _ = view.findSize(Manifest.OBJECT_NAME);
            }
            if (isBackup) {
              try {
                return Backup.createBackup(database, view, TIMEOUT, SERIAL);
              } catch (DatabaseException exception) {
                throw new TransferException("an abandonment has released the new pin", exception);
              }
            }
            Backup.abandonBackup(() -> sharedSession, view, _ -> {});
            return true;
          });
    }
    ObjectStore networkView = createView.apply(processes.size());
    SplittableRandom networkRandom = random.split();
    processes.add(
        () -> {
          for (int count = 0; count < 80; count++) {
            var _ = networkView.findSize(Manifest.OBJECT_NAME);
            if (count >= 20 && networkRandom.nextBoolean()) {
              requests.deliverRequest(networkRandom.nextInt(requests.getCount()));
            }
          }
          return true;
        });
    List<Future<?>> runs = new ArrayList<>();
    boolean hadManifest = runProcesses(random, steps, processes, store, runs);
    requests.deliverAllRequests(random);
    // A crashed backup keeps a pin that it has requested after the abandonment, until that expires.
    long clusterId = database.getClusterMap().getClusterId();
    for (PinDetails pin : database.getAdministration().getClusterStatus().pins()) {
      database.openSnapshot(new SnapshotToken(clusterId, pin.pinId(), 1)).release();
    }
    return checkFinalState(
        store,
        hadManifest || runs.subList(0, backupCount).stream().anyMatch(BackupRaceTest::isSuccess),
        /* isAbandoned= */ false);
  }

  /** Adds the results to {@code runs}, and returns whether the store ever had a manifest. */
  private static boolean runProcesses(
      SplittableRandom random,
      BlockingQueue<Step> steps,
      List<Callable<?>> processes,
      ObjectStore store,
      List<Future<?>> runs)
      throws InterruptedException, IOException {
    boolean hadManifest;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Callable<?> process : processes) {
        Step end = new Step(runs.size(), CompletableFuture.completedFuture(Fault.NONE));
        runs.add(
            executor.submit(
                () -> {
                  try {
                    return process.call();
                  } finally {
                    steps.add(end);
                  }
                }));
      }
      hadManifest = runSteps(random, steps, processes.size(), store);
    }
    assertThat(runs)
        .filteredOn(run -> !isSuccess(run))
        .map(Future::exceptionNow)
        .allMatch(
            failure -> failure instanceof TransferException || failure instanceof IOException);
    return hadManifest;
  }

  /** Runs one process at a time, and returns whether the store ever had a manifest. */
  private static boolean runSteps(
      SplittableRandom random, BlockingQueue<Step> steps, int processCount, ObjectStore store)
      throws InterruptedException, IOException {
    List<Step> pendingSteps = new ArrayList<>();
    for (int count = 0; count < processCount; count++) {
      pendingSteps.add(steps.take());
    }
    boolean[] isCrashed = new boolean[processCount];
    boolean hadManifest = false;
    int switchDivisor = 2 << random.nextInt(4);
    int processIndex = 0;
    for (int runningCount = processCount; runningCount > 0; ) {
      int selectedIndex = processIndex;
      Step step =
          pendingSteps.stream()
              .filter(pending -> pending.processIndex == selectedIndex)
              .findFirst()
              .orElse(null);
      if (step != null) {
        pendingSteps.remove(step);
        isCrashed[processIndex] |= random.nextInt(80) == 0;
        Fault fault = random.nextInt(4) == 0 ? Fault.LOST_REPLY : Fault.NONE;
        step.fault.complete(isCrashed[processIndex] ? Fault.CRASH : fault);
      }
      if (step != null || pendingSteps.isEmpty()) {
        // After a delay of 2 s, a process has a second thread, and a step may have no successor.
        Step nextStep = steps.poll(1, TimeUnit.SECONDS);
        if (nextStep != null && nextStep.fault.isDone()) {
          runningCount--;
        } else if (nextStep != null) {
          pendingSteps.add(nextStep);
        }
      }
      hadManifest |= store.findSize(Manifest.OBJECT_NAME).isPresent();
      if (step == null || random.nextInt(switchDivisor) == 0) {
        processIndex = random.nextInt(processCount);
      }
    }
    return hadManifest;
  }

  /** One more abandonment must remove all that is not part of a complete backup. */
  private boolean checkFinalState(ObjectStore store, boolean isComplete, boolean isAbandoned)
      throws IOException, InterruptedException {
    try {
      Backup.abandonBackup(() -> sharedSession, store, _ -> {});
    } catch (TransferException refusal) {
      assertThat(refusal).hasMessageContaining("there is no incomplete backup");
    }
    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
    if (!isComplete && store.findSize(Manifest.OBJECT_NAME).isEmpty()) {
      assertThat(store.listObjects()).isEmpty();
      return false;
    }
    assertThat(BackupReader.verifyBackup(new BackupSource(store), SERIAL).rowCount()).isEqualTo(3);
    assertThat(store.listObjects().keySet())
        .filteredOn(name -> !name.equals(Manifest.OBJECT_NAME))
        .allMatch(readNames(store)::containsName);
    assertThat(isAbandoned).isFalse();
    return true;
  }

  private static boolean isSuccess(Future<?> run) {
    return run.state() == Future.State.SUCCESS;
  }

  /** Before each request, waits until {@code scheduler} has selected its fault. */
  private static ObjectStore interceptStore(
      ObjectStore store, Consumer<CompletableFuture<Fault>> scheduler) {
    return createProxy(
        ObjectStore.class,
        (method, arguments) -> {
          if (method.getReturnType() == String.class) {
            return method.invoke(store, arguments);
          }
          CompletableFuture<Fault> fault = new CompletableFuture<>();
          scheduler.accept(fault);
          if (fault.join() == Fault.CRASH) {
            throw new TransferException("the process has crashed");
          }
          if (fault.join() == Fault.LOST_REPLY) {
            var _ = method.invoke(store, arguments);
          }
          return method.invoke(store, arguments);
        });
  }

  /** Runs {@code action} after the first call of {@code methodName}. */
  private static ObjectStore observeStore(ObjectStore store, String methodName, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return createProxy(
        ObjectStore.class,
        (method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (method.getName().equals(methodName) && !hasRun.getAndSet(true)) {
            action.run();
          }
          return result;
        });
  }
}
