package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.Value;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.testkit.EmbeddedCluster;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends ClusterFixture {
  private static final Map<Key, Long> ROWS =
      LongStream.range(0, 3000)
          .boxed()
          .collect(Collectors.toMap(index -> Key.of("row" + index), index -> index));
  private static final TransactionOptions ORDER =
      TransactionOptions.DEFAULT.withIdempotencyKey("booking", "order 1", new byte[0]);

  @TempDir static Path backup;

  @BeforeAll
  static void createBackup() throws Exception {
    try (EmbeddedCluster source = EmbeddedCluster.start(1, 2);
        Database session = source.connect()) {
      writeCounters(session, ROWS);
      Backup.createBackup(session, new DirectoryStore(backup), TIMEOUT, STARTING);
    }
  }

  @Test
  void refusesApplicationsAndToolsAndWritesNoBatchTwice() throws Exception {
    Map<Key, Long> firstVersions = writeFirstBlock();
    Path file = Files.writeString(directory.resolve("rows"), "{\"partition\":\"k\",\"counter\":1}");

    assertThatThrownBy(() -> writeCounters(database, Map.of(Key.of("booking"), 1L)))
        .isInstanceOf(RestoreInProgressException.class);
    assertThatThrownBy(
            () ->
                Backup.createBackup(
                    database, new DirectoryStore(directory.resolve("backup")), TIMEOUT, STARTING))
        .hasMessageContaining("until its restore is complete");
    assertThatThrownBy(
            () -> Import.importRows(database, file, ExistingRowPolicy.OVERWRITE, STARTING))
        .hasMessageContaining("until its restore is complete");
    runConcurrently(() -> restoreBackup(backup, RESUMING));

    assertThat(readCounters()).isEqualTo(ROWS);
    assertThat(readVersions(database)).containsAllEntriesOf(firstVersions);
    assertNoProgressRows();
  }

  @Test
  void refusesApplicationsWhileItVerifiesTheBackup() throws Exception {
    ObjectStore store = new DirectoryStore(backup);
    AtomicInteger readCount = new AtomicInteger();
    ObjectStore observedStore =
        createProxy(
            ObjectStore.class,
            (method, arguments) -> {
              if (method.getName().equals("readRange")
                  && SegmentNames.isSegmentName((String) arguments[0])) {
                readCount.incrementAndGet();
                assertThatThrownBy(() -> database.beginTransaction().get(Key.of("row1")))
                    .isInstanceOf(RestoreInProgressException.class);
              }
              return method.invoke(store, arguments);
            });

    try (Database session = cluster.connect()) {
      Restore.restoreBackup(session, observedStore, STARTING);
    }

    assertThat(readCount).hasPositiveValue();
    assertThat(readCounters()).isEqualTo(ROWS);
  }

  @Test
  void writesNoRowOfADamagedBackupAndKeepsTheLock() throws Exception {
    ObjectStore store = new DirectoryStore(backup);
    ObjectStore damagedStore = new MemoryStore();
    for (String name : store.listObjects().keySet()) {
      byte[] content = store.readRange(name, 0, BlockFormat.MAX_BLOCK_BYTES);
      content[content.length - 10] ^= name.endsWith("rows-00001.bin") ? (byte) 1 : (byte) 0;
      damagedStore.createObject(name, content);
    }

    try (Database session = cluster.connect()) {
      assertThatThrownBy(() -> Restore.restoreBackup(session, damagedStore, STARTING))
          .hasMessageContainingAll("rows-00001.bin is damaged", "keeps the cluster locked");
      String backupId = Manifest.readManifest(store).computeBackupId();
      assertThat(ToolAccess.getAccess(session).createRestoreRun().joinWriting(backupId).join())
          .matches(RestoreRecord::isLocked);
      assertThat(readVersions(session)).isEmpty();
    }
  }

  @Test
  void reportsAnEarlierCompletionOnEachMachineAfterAComparison() throws Exception {
    restoreBackup(backup, STARTING);
    TransferSettings secondMachine = RESUMING.withMachine(new MachineShare(2, 1));

    assertThat(restoreBackup(backup, secondMachine).rowCount()).isEqualTo(ROWS.size());
    assertThat(restoreBackup(backup, STARTING.withMachine(new MachineShare(3, 2))).rowCount())
        .as("a machine without a file")
        .isEqualTo(ROWS.size());
    deleteRow(Key.of("row1"));
    assertThatThrownBy(() -> restoreBackup(backup, secondMachine))
        .hasMessageContaining("is absent");
  }

  @Test
  void completesAlthoughAMachineOfAnotherCountHasWrittenAllBlocksOfAFile() throws Exception {
    ObjectStore store = new DirectoryStore(backup);
    TransferSettings serial = new TransferSettings(1, 1e9, 1e9, true, TIMEOUT, _ -> {});
    AtomicInteger transactionCount = new AtomicInteger();
    try (Database session = cluster.connect();
        Database otherSession = cluster.connect();
        BackupReader reader = new BackupReader(new BackupSource(store), STARTING)) {
      RestoreRun run = ToolAccess.getAccess(session).createRestoreRun();
      RestoreRecord record = run.beginWriting(reader.computeBackupId(), "/backup", false).join();
      ToolAccess.getAccess(otherSession)
          .createRestoreRun()
          .joinWriting(reader.computeBackupId())
          .join();
      Database slowSession =
          interceptTransactions(
              session,
              () -> {
                if (transactionCount.incrementAndGet() == 1) {
                  assertThatCode(
                          () ->
                              new RestoreShare(otherSession, reader, STARTING)
                                  .writeFiles(Restore.createWriter(otherSession, STARTING, record)))
                      .doesNotThrowAnyException();
                }
              });

      try (BackupReader slowReader = new BackupReader(new BackupSource(store), serial)) {
        new RestoreShare(slowSession, slowReader, serial)
            .writeFiles(Restore.createWriter(slowSession, serial, record));
      }
      run.unlockCluster().join();
    }

    assertThat(transactionCount).hasValueGreaterThan(2);
    assertThat(readCounters()).isEqualTo(ROWS);
  }

  @Test
  void writesNothingAfterCompletionThroughAnotherPath() throws Exception {
    restoreBackup(backup, STARTING);
    writeCounters(database, Map.of(Key.of("later booking"), 1L));
    Map<Key, Long> versions = readVersions(database);

    restoreBackup(Files.createSymbolicLink(directory.resolve("link"), backup), RESUMING);
    assertThatThrownBy(() -> Restore.abandonRestore(database, STARTING))
        .hasMessageContaining("no incomplete restore");

    assertThat(readVersions(database)).isEqualTo(versions);
  }

  @Test
  void reportsNoEarlierRestoreIfOneRowDiffersFromTheBackup() throws Exception {
    restoreBackup(backup, STARTING);

    writeCounters(database, Map.of(Key.of("row2999"), -1L));
    assertThatThrownBy(() -> restoreBackup(backup, RESUMING))
        .isInstanceOf(TransferException.class)
        .hasMessageContainingAll("row2999", "has another value", "omit --resume");
    deleteRow(Key.of("row2999"));
    Map<Key, Long> versions = readVersions(database);
    assertThatThrownBy(() -> restoreBackup(backup, RESUMING))
        .hasMessageContainingAll("row2999", "is absent", "omit --resume");
    assertThat(readVersions(database)).isEqualTo(versions);

    writeCounters(database, Map.of(Key.of("row2999"), 2999L));
    assertThat(restoreBackup(backup, RESUMING).rowCount()).isEqualTo(ROWS.size());
  }

  @Test
  void namesADifferenceAmongValuesThatExceedTheReadLimit() throws Exception {
    List<Key> keys = LongStream.range(0, 12).mapToObj(index -> Key.of("bin", "" + index)).toList();
    writeCounters(database, keys.stream().collect(Collectors.toMap(key -> key, _ -> 1L)));
    Backup.createBackup(database, new DirectoryStore(directory), TIMEOUT, STARTING);
    keys.forEach(this::deleteRow);
    restoreBackup(directory, STARTING);
    for (Key key : keys) {
      database.runTransaction(
          transaction -> {
            transaction.put(key, new byte[1 << 20]);
            return true;
          });
    }

    assertThatThrownBy(() -> restoreBackup(directory, RESUMING))
        .hasMessageContaining("has another value");
  }

  @Test
  void reportsNoEarlierRestoreAfterAllItsRowsWereDeleted() throws Exception {
    Map<Key, Long> rows = Map.of(Key.of("booking"), 1L);
    writeCounters(database, rows);
    Backup.createBackup(database, new DirectoryStore(directory), TIMEOUT, STARTING);
    deleteRow(Key.of("booking"));
    restoreBackup(directory, STARTING);
    deleteRow(Key.of("booking"));

    assertThatThrownBy(() -> restoreBackup(directory, RESUMING))
        .hasMessageContaining("omit --resume");
    writeCounters(database, Map.of(Key.of("unrelated"), 1L));
    assertThatThrownBy(() -> restoreBackup(directory, RESUMING))
        .hasMessageContaining("omit --resume");
    deleteRow(Key.of("unrelated"));
    assertThat(readCounters()).isEmpty();

    restoreBackup(directory, STARTING);
    assertThat(readCounters()).isEqualTo(rows);
  }

  @Test
  void replaysARequestThatWasRepeatedBeforeAndDuringTheRestore() throws Exception {
    try (EmbeddedCluster source = EmbeddedCluster.start(1, 1);
        Database session = source.connect()) {
      writeCounters(session, Map.of(Key.of("slots"), 1L));
      bookSlot(session);
      Backup.createBackup(session, new DirectoryStore(directory), TIMEOUT, STARTING);
    }
    // The empty cluster has no counter, so this call leaves a fence row.
    assertThatThrownBy(() -> bookSlot(database)).isInstanceOf(CounterException.class);
    try (Database session = cluster.connect()) {
      String backupId = Manifest.readManifest(new DirectoryStore(directory)).computeBackupId();
      ToolAccess.getAccess(session)
          .createRestoreRun()
          .beginWriting(backupId, "/backup", false)
          .join();
    }
    assertThatThrownBy(() -> bookSlot(database))
        .isInstanceOf(UnsettledRequestException.class)
        .hasCauseInstanceOf(RestoreInProgressException.class);

    restoreBackup(directory, RESUMING);

    assertThat(bookSlot(database)).isEqualTo("booked");
    assertThat(database.beginTransaction().getCounter(Key.of("slots"))).hasValue(0);
  }

  @Test
  void refusesClusterWithOnlyTheResultOfARequest() {
    database.runTransaction(ORDER, ResultCodec.STRING, _ -> "");

    assertThatThrownBy(() -> restoreBackup(backup, STARTING)).hasMessageContaining("not empty");
  }

  @Test
  void refusesClusterWithARow() {
    writeCounters(database, Map.of(Key.of("booking"), 1L));

    for (TransferSettings settings : List.of(STARTING, RESUMING)) {
      assertThatThrownBy(() -> restoreBackup(backup, settings))
          .hasMessageEndingWith("restore into a new cluster");
    }

    assertThat(readCounters()).containsOnlyKeys(Key.of("booking"));
  }

  @Test
  void deletesRowsOfAbandonedRestore() throws Exception {
    writeFirstBlock();

    Restore.abandonRestore(database, STARTING);

    assertThat(readCounters()).isEmpty();
    assertNoProgressRows();
    restoreBackup(backup, STARTING);
    assertThat(readCounters()).isEqualTo(ROWS);
  }

  /** A shard that rejects a waiting prepare request reports only the reason, without a detail. */
  @Test
  void reportsTakeoverDuringACommit() {
    Database session =
        interceptTransactions(
            database,
            () -> {
              throw new RestoreInProgressException(
                  new CommitResult.Aborted(AbortReason.RESTORE_IN_PROGRESS, null, ""));
            });

    assertThatThrownBy(() -> Restore.restoreBackup(session, new DirectoryStore(backup), STARTING))
        .hasMessageContaining("another process");
    assertThatThrownBy(() -> Restore.abandonRestore(session, STARTING))
        .hasMessageContaining("another process");
  }

  /** {@link DatabaseUnavailableException} would mean that nothing was written. */
  @Test
  void reportsOutageDuringAbandonmentAsInterruption() throws Exception {
    writeFirstBlock();
    AtomicInteger transactionCount = new AtomicInteger();
    Database session =
        interceptTransactions(
            database,
            () -> {
              if (transactionCount.incrementAndGet() > 1) {
                throw new DatabaseUnavailableException("shard 1 has no leader");
              }
            });

    assertThatThrownBy(() -> Restore.abandonRestore(session, TestData.createSettings(_ -> {})))
        .isInstanceOf(TransferException.class)
        .hasMessageContainingAll("shard 1 has no leader", "--abandon");
  }

  /** A delayed attempt that has read the absent row stays invalid only while a row exists. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFenceOfFailedRequestAfterAbandonment(boolean isOverwritten) throws Exception {
    assertThatThrownBy(() -> bookSlot(database)).isInstanceOf(CounterException.class);
    Key fenceKey = Objects.requireNonNull(ORDER.idempotencyKey()).getRowKey();
    byte[] fence = database.beginTransaction().get(fenceKey).orElseThrow();
    try (Database session = cluster.connect()) {
      ToolAccess.getAccess(session).createRestoreRun().beginWriting("id", "/backup", false).join();
      if (isOverwritten) {
        session.runTransaction(
            transaction -> {
              transaction.restoreRow(fenceKey, new Value.Bytes(new byte[] {2, 0}));
              return true;
            });
      }
    }

    Restore.abandonRestore(database, STARTING);

    assertThat(database.beginTransaction().get(fenceKey)).hasValue(fence);
  }

  @Test
  void limitsRowRateOfAbandonment() throws Exception {
    restoreWithoutUnlocking();
    long startNanos = System.nanoTime();

    Restore.abandonRestore(database, new TransferSettings(4, 1000.0, 1e9, false, TIMEOUT, _ -> {}));

    // The first page, of at most 1,000 rows, has no delay.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(ROWS.size() - 1000));
  }

  /** On an almost full disk, a pin lasts 3 s. */
  @Test
  void finishesAbandonmentAlthoughEachPinEndsEarly() throws Exception {
    restoreWithoutUnlocking();
    AtomicInteger pinCount = new AtomicInteger();

    Restore.abandonRestore(limitPagesPerPin(1, pinCount::incrementAndGet), STARTING);

    assertThat(pinCount).hasValueGreaterThan(2);
    assertThat(readCounters()).isEmpty();
  }

  @Test
  void endsAbandonmentIfNoPinServesAPage() {
    restoreWithoutUnlocking();
    Database session = limitPagesPerPin(0, () -> {});

    assertThatThrownBy(() -> Restore.abandonRestore(session, TestData.createSettings(_ -> {})))
        .hasMessageContainingAll("the pin has ended", "--abandon");
  }

  @Test
  void deletesNoRowsOfApplicationsWithALaterPin() {
    restoreWithoutUnlocking();
    AtomicInteger pinCount = new AtomicInteger();
    Database session =
        limitPagesPerPin(
            0,
            () -> {
              if (pinCount.incrementAndGet() == 2) {
                try (Database otherSession = cluster.connect()) {
                  assertThatCode(() -> Restore.abandonRestore(otherSession, STARTING))
                      .doesNotThrowAnyException();
                  writeCounters(otherSession, ROWS);
                }
              }
            });

    assertThatThrownBy(() -> Restore.abandonRestore(session, STARTING))
        .hasMessageContaining("another process");

    assertThat(readCounters()).isEqualTo(ROWS);
  }

  /** Returns a session that runs {@code pinHook} before it creates a pin. */
  private Database limitPagesPerPin(int maxPageCount, Runnable pinHook) {
    return createProxy(
        Database.class,
        (method, arguments) -> {
          if (!method.getName().equals("pinSnapshot")) {
            return method.invoke(database, arguments);
          }
          pinHook.run();
          Object snapshot = method.invoke(database, arguments);
          AtomicInteger pageCount = new AtomicInteger();
          return createProxy(
              PinnedSnapshot.class,
              (snapshotMethod, snapshotArguments) -> {
                if (snapshotMethod.getName().equals("readPage")
                    && pageCount.incrementAndGet() > maxPageCount) {
                  throw new SnapshotTooOldException("the pin has ended");
                }
                return snapshotMethod.invoke(snapshot, snapshotArguments);
              });
        });
  }

  private void restoreWithoutUnlocking() {
    try (Database session = cluster.connect()) {
      ToolAccess.getAccess(session).createRestoreRun().beginWriting("id", "/backup", false).join();
      writeCounters(session, ROWS);
    }
  }

  /** Such a restore did not lock the cluster, so applications may have written its rows. */
  @Test
  void removesOnlyTheRecordOfARestoreWithoutLock() throws Exception {
    WriteJob job = new WriteJob("restore", backup.toString(), "the snapshot", "run");
    database.runTransaction(transaction -> ImportJobs.startJob(transaction, job));
    writeCounters(database, Map.of(Key.of("booking"), 1L));
    assertThatThrownBy(
            () -> Backup.createBackup(database, new DirectoryStore(directory), TIMEOUT, STARTING))
        .hasMessageContaining("incomplete restore");

    Restore.abandonRestore(database, STARTING);

    assertThat(readCounters()).containsOnlyKeys(Key.of("booking"));
    assertNoProgressRows();
  }

  @Test
  void givesOtherUsersNoAccessToBackupsExportsAndWorkFiles() throws Exception {
    Path existingDirectory = Files.createDirectory(directory.resolve("existing"));
    Files.setPosixFilePermissions(existingDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));

    Backup.createBackup(database, new DirectoryStore(existingDirectory), TIMEOUT, STARTING);
    Backup.createBackup(
        database, new DirectoryStore(directory.resolve("new/backup")), TIMEOUT, STARTING);
    Export.exportRows(database, directory.resolve("rows"), List.of(), TIMEOUT, STARTING);
    try (WorkDirectory work = WorkDirectory.lockDirectory(directory.resolve("incomplete"))) {
      work.writeCheckpoint(new WorkDirectory.Checkpoint("token", "all rows", List.of()));
    }

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths)
          .hasSizeGreaterThan(10)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  private static String bookSlot(Database session) {
    return session.runTransaction(
        ORDER,
        ResultCodec.STRING,
        transaction -> {
          transaction.add(Key.of("slots"), -1, 0, 1);
          return "booked";
        });
  }

  private TransferResult restoreBackup(Path input, TransferSettings settings) throws Exception {
    try (Database session = cluster.connect()) {
      return Restore.restoreBackup(session, new DirectoryStore(input), settings);
    }
  }

  /** Leaves the state of a restore that was killed after one batch, and returns its versions. */
  private Map<Key, Long> writeFirstBlock() throws Exception {
    try (Database session = cluster.connect()) {
      String backupId = Manifest.readManifest(new DirectoryStore(backup)).computeBackupId();
      RestoreRecord record =
          ToolAccess.getAccess(session)
              .createRestoreRun()
              .beginWriting(backupId, "/backup", false)
              .join();
      byte[] segment =
          Files.readAllBytes(
              backup.resolve(readNames(new DirectoryStore(backup)).formatRowsName(0, 0)));
      RestoreShare.writeBlock(
          Restore.createWriter(session, STARTING, record),
          0,
          BlockFormat.decodeBlock(ByteBuffer.wrap(segment), 0, 0));
      Map<Key, Long> versions = readVersions(session);
      assertThat(versions).hasSize(1000);
      return versions;
    }
  }
}
