package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuousBackupTest extends ClusterFixture {
  private static final Key KEPT = Key.of("kept");
  private static final Key CHANGED = Key.of("changed");
  private static final Key DELETED = Key.of("deleted");
  private static final Key EXPIRING = Key.of("expiring");
  private static final Key LATE = Key.of("late");

  @Test
  void restoresTimesAcrossAPauseFailedWritesAndASecondProcess() throws Exception {
    ObjectStore store = new DirectoryStore(directory.resolve("backup"));
    writeCounters(database, Map.of(KEPT, 1L, CHANGED, 1L, DELETED, 1L));
    try (WorkerPool pool = new WorkerPool(1)) {
      waitUntilStored(startBackup(pool, store), getSessionTime());
    }
    writeCounters(database, Map.of(CHANGED, 2L));
    deleteRow(DELETED);
    database.runTransaction(
        transaction -> {
          transaction.put(EXPIRING, new byte[0], Duration.ofDays(1));
          return true;
        });
    Instant expiryTime = database.beginSnapshotTransaction().getVersioned(EXPIRING).expiryTime();
    assertThat(expiryTime).isAfter(Instant.now().plus(Duration.ofHours(23)));
    Instant pauseTime = getSessionTime();
    try (WorkerPool pool = new WorkerPool(2)) {
      List<BackupRun> runs =
          List.of(startBackup(pool, store), startBackup(pool, createFailingStore(store)));
      waitUntilStored(runs.getFirst(), pauseTime);
      writeCounters(database, Map.of(CHANGED, 3L, LATE, 3L));
      for (BackupRun run : runs) {
        waitUntilStored(run, getSessionTime());
      }
    }

    Path file = directory.resolve("rows");
    BackupExport.exportRows(new BackupSource(store), file, key -> !key.equals(KEPT), STARTING);
    assertThat(Files.readAllLines(file))
        .containsExactlyInAnyOrder(
            "{\"namespace\":\"default\",\"partition\":\"expiring\",\"value\":\"\",\"expiry_time\":\"%s\"}"
                .formatted(expiryTime),
            "{\"namespace\":\"default\",\"partition\":\"changed\",\"counter\":3}",
            "{\"namespace\":\"default\",\"partition\":\"late\",\"counter\":3}");
    try (EmbeddedCluster target = EmbeddedCluster.start(1, 2);
        Database session = target.connect()) {
      BackupSource source = new BackupSource(store, pauseTime, directory);
      assertThat(Restore.restoreBackup(session, source, STARTING).rowCount()).isEqualTo(3);
      assertThat(readVersions(session)).containsOnlyKeys(KEPT, CHANGED, EXPIRING);
      assertThat(session.beginSnapshotTransaction().getVersioned(EXPIRING).expiryTime())
          .isEqualTo(expiryTime);
      assertThat(session.beginSnapshotTransaction().getCounter(CHANGED)).hasValue(2);
      assertThatThrownBy(() -> new ContinuousBackup(session, store, STARTING).runBackup(TIMEOUT))
          .hasMessageContaining("another cluster");
    }

    database.getFeeds().deleteFeed(ChangeFeeds.ALL_NAMESPACES);
    assertThatThrownBy(() -> new ContinuousBackup(database, store, STARTING).runBackup(TIMEOUT))
        .hasMessageContainingAll("cannot continue", "there is no feed");
  }

  @Test
  void writesFormat3AlsoBeforeTheFinalization() throws Exception {
    ObjectStore store = new MemoryStore();
    ContinuousBackup backup = new ContinuousBackup(createUnfinalizedSession(), store, STARTING);
    try (WorkerPool pool = new WorkerPool(1)) {
      waitUntilStored(startBackup(pool, backup), getSessionTime());
    }

    assertThat(new String(store.readRange("manifest.json", 0, 4096), StandardCharsets.UTF_8))
        .contains("\"format_version\": 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsNoChangesToABackupOfFormat2(boolean isComplete) throws Exception {
    ObjectStore store = new MemoryStore();
    database.getFeeds().createFeed(ChangeFeeds.ALL_NAMESPACES, TIMEOUT.multipliedBy(10));
    Backup snapshot = Backup.startBackup(createUnfinalizedSession(), store, TIMEOUT, STARTING);
    if (isComplete) {
      snapshot.completeBackup();
    }
    Map<String, Long> objects = store.listObjects();

    try (WorkerPool pool = new WorkerPool(1)) {
      assertThat(startBackup(pool, store).result())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("format 2");
    }

    assertThat(store.listObjects()).isEqualTo(objects);
    snapshot.completeBackup();
  }

  /**
   * The other process runs just before this one stores its plan, up to its own plan or manifest.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesTheBackupOfAProcessThatOvertakesItsStart(boolean isOtherComplete) throws Exception {
    ObjectStore store = new DirectoryStore(directory);
    ObjectStore slowStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              if (method.getName().equals("createObject")
                  && arguments[0].equals(BackupPlan.OBJECT_NAME)) {
                assertThatCode(
                        () -> {
                          Backup other = Backup.startBackup(database, store, TIMEOUT, RESUMING);
                          assertThat(database.getAdministration().getClusterStatus().pins())
                              .hasSize(2);
                          if (isOtherComplete) {
                            other.completeBackup();
                          }
                        })
                    .doesNotThrowAnyException();
              }
              return method.invoke(store, arguments);
            });
    try (WorkerPool pool = new WorkerPool(1)) {
      BackupRun run = startBackup(pool, slowStore);
      waitUntilStored(run, Instant.EPOCH);
      writeCounters(database, Map.of(LATE, 1L));
      waitUntilStored(run, getSessionTime());
    }

    assertThat(BackupReader.verifyBackup(new BackupSource(store), STARTING).rowCount()).isOne();
    assertThat(BackupPlan.findPlan(store)).isEmpty();
    assertThat(database.getAdministration().getClusterStatus().pins()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoGapAfterItsVolumeWasUnmounted(boolean isMountPoint) throws Exception {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    Path emptyDirectory = Files.createDirectory(directory.resolve("empty"));
    Path mountPoint = Files.createSymbolicLink(directory.resolve("mount"), volume);
    ObjectStore store = new DirectoryStore(isMountPoint ? mountPoint : mountPoint.resolve("week"));
    Semaphore failures = new Semaphore(0);
    // The volume changes between two segments, so that no write spans both directories.
    AtomicBoolean isUnmountDue = new AtomicBoolean();
    ObjectStore observedStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (method.getName().equals("createObject") && isUnmountDue.getAndSet(false)) {
                replaceLink(mountPoint, emptyDirectory);
              }
              return result;
            });
    TransferSettings settings =
        new TransferSettings(
            4,
            1e9,
            1e9,
            false,
            TIMEOUT,
            line -> failures.release(line.contains("no longer") ? 1 : 0));
    try (WorkerPool pool = new WorkerPool(1)) {
      BackupRun run = startBackup(pool, observedStore, settings);
      waitUntilStored(run, Instant.EPOCH);
      isUnmountDue.set(true);
      assertThat(failures.tryAcquire(2, TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      writeCounters(database, Map.of(LATE, 1L));
      replaceLink(mountPoint, volume);
      waitUntilStored(run, getSessionTime());
    }

    assertThat(emptyDirectory).isEmptyDirectory();
    assertThat(BackupReader.verifyBackup(new BackupSource(store), STARTING).rowCount()).isOne();
  }

  @Test
  void refusesToContinueBehindAMissingSegment() throws Exception {
    ObjectStore store = new MemoryStore();
    try (WorkerPool pool = new WorkerPool(1)) {
      BackupRun run = startBackup(pool, store);
      waitUntilStored(run, Instant.EPOCH);
      while (store.findSize(readNames(store).formatChangesName(2)).isEmpty()) {
        writeCounters(database, Map.of(CHANGED, 1L));
        waitUntilStored(run, getSessionTime());
      }
    }
    store.deleteObject(readNames(store).formatChangesName(1));

    try (WorkerPool pool = new WorkerPool(1)) {
      assertThat(startBackup(pool, store).result())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("changes-0000000000001.bin is missing");
    }
  }

  @Test
  void completesItsSnapshotAfterAnOutageOfTheStore() throws Exception {
    writeCounters(database, Map.of(KEPT, 1L));
    ObjectStore store = new MemoryStore();
    AtomicInteger writeCount = new AtomicInteger();
    ObjectStore failingStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              if (method.getName().equals("createObject")
                  && ((String) arguments[0]).contains("rows-")
                  && writeCount.incrementAndGet() <= 5) {
                throw new InvocationTargetException(new IOException("unavailable"));
              }
              return method.invoke(store, arguments);
            });

    try (WorkerPool pool = new WorkerPool(1)) {
      waitUntilStored(startBackup(pool, failingStore), Instant.EPOCH);
    }

    assertThat(BackupReader.verifyBackup(new BackupSource(store), STARTING).rowCount()).isOne();
  }

  private static void replaceLink(Path link, Path target) {
    assertThatCode(
            () ->
                Files.move(
                    Files.createSymbolicLink(link.resolveSibling("next"), target),
                    link,
                    StandardCopyOption.ATOMIC_MOVE))
        .doesNotThrowAnyException();
  }

  private record BackupRun(ContinuousBackup backup, Future<?> result) {}

  private BackupRun startBackup(WorkerPool pool, ObjectStore store) {
    return startBackup(pool, store, STARTING);
  }

  private BackupRun startBackup(WorkerPool pool, ObjectStore store, TransferSettings settings) {
    return startBackup(pool, new ContinuousBackup(database, store, settings));
  }

  private BackupRun startBackup(WorkerPool pool, ContinuousBackup backup) {
    return new BackupRun(
        backup,
        pool.submitCall(
            () -> {
              backup.runBackup(TIMEOUT);
              return true;
            }));
  }

  /** Reports each second write as failed, although it has an effect. */
  private static ObjectStore createFailingStore(ObjectStore store) {
    AtomicInteger writeCount = new AtomicInteger();
    return createProxy(
        ObjectStore.class,
        (method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (method.getName().equals("createObject") && writeCount.getAndIncrement() % 2 == 0) {
            throw new InvocationTargetException(new IOException("no reply"));
          }
          return result;
        });
  }

  private Instant getSessionTime() {
    return VersionTimes.convertToTime(database.getSessionToken().version());
  }

  private static void waitUntilStored(BackupRun run, Instant time) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!run.backup().isRestorable()
        || run.backup().findStoredTime().orElseThrow().isBefore(time)) {
      if (run.result().isDone()) {
        run.result().get();
      }
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
      Thread.sleep(20);
    }
  }
}
