package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Administration;
import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** States that last too short a time for a test to kill a command in them. */
class InterruptionTest {
  private static final Duration PIN_DURATION = Duration.ofMinutes(1);
  private static final TransferSettings RESUMING = createResumingSettings(_ -> {});

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(1, 2);
  @AutoClose private final Database database = CLUSTER.connect();

  @TempDir Path directory;

  @Test
  void finishesBackupThatEndedAfterItsManifest() throws Exception {
    TransferResult result =
        Backup.createBackup(database, new DirectoryStore(directory), PIN_DURATION, RESUMING);
    Manifest manifest = Manifest.readManifest(new DirectoryStore(directory));
    Path workDirectory = directory.resolve("incomplete");
    writePlan(manifest.snapshotToken(), List.of());

    assertThat(Backup.createBackup(database, new DirectoryStore(directory), PIN_DURATION, RESUMING))
        .isEqualTo(result);
    assertThat(workDirectory).isEmptyDirectory();

    writePlan(createToken().toString(), List.of());
    assertThatThrownBy(
            () ->
                Backup.createBackup(
                    database, new DirectoryStore(directory), PIN_DURATION, RESUMING))
        .hasMessageContaining("already holds a complete backup");
  }

  @Test
  void finishesExportThatEndedBeforeOrAfterItsRename() throws Exception {
    Path file = directory.resolve("rows");
    Path workDirectory = directory.resolve("rows.incomplete");
    for (Path content : List.of(workDirectory.resolve("rows.partial"), file)) {
      Files.deleteIfExists(file);
      // The pin is not needed any more, so the version may be one that no shard retains.
      SnapshotToken token = new SnapshotToken(createToken().clusterId(), 1, 1);
      writeLastCheckpoint(
          workDirectory, token.toString(), "all namespaces", List.of(new FileSummary(1, 3, 0)));
      Files.writeString(content, "{}\n");

      assertThat(Export.exportRows(database, file, List.of(), PIN_DURATION, RESUMING).rowCount())
          .isEqualTo(1);
      assertThat(file).hasContent("{}\n");
      assertThat(workDirectory).doesNotExist();
    }
  }

  /** An export of a backup writes no checkpoint. */
  @Test
  void abandonsTheRowsOfAnExportWithoutACheckpoint() throws Exception {
    Path workDirectory = Files.createDirectory(directory.resolve("rows.incomplete"));
    Files.writeString(workDirectory.resolve("rows.partial"), "{}\n");

    Export.abandonExport(() -> database, directory.resolve("rows"), _ -> {});

    assertThat(workDirectory).doesNotExist();
  }

  /** The session learns of the finalization only after its first pages. */
  @Test
  void storesNoRowThatMayLackItsExpiryTime() {
    ThreadLocal<AtomicInteger> checkCount = ThreadLocal.withInitial(AtomicInteger::new);
    Object access =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Administration.class, ToolAccess.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "hasUnconfirmedReplyFormat" -> checkCount.get().incrementAndGet() == 1;
                  case "hasReceivedEarlierFormat" -> checkCount.get().get() > 1;
                  default -> method.invoke(database.getAdministration(), arguments);
                });
    Database session =
        ClusterFixture.createProxy(
            Database.class,
            (method, arguments) ->
                method.getName().equals("getAdministration")
                    ? access
                    : method.invoke(database, arguments));

    assertThatThrownBy(
            () ->
                Backup.createBackup(session, new DirectoryStore(directory), PIN_DURATION, RESUMING))
        .hasMessageContaining("upgrade the proxy");
    assertThat(directory).isDirectoryNotContaining("glob:**.bin");
  }

  @Test
  void failsBackupWhosePinWasReleased() throws Exception {
    try (PinnedSnapshot snapshot = database.pinSnapshot(PIN_DURATION)) {
      writePlan(snapshot.getToken().toString(), snapshot.createCursorsForAllNamespaces());
    }

    assertThatThrownBy(
            () ->
                Backup.createBackup(
                    database, new DirectoryStore(directory), PIN_DURATION, RESUMING))
        .hasMessageContainingAll("has expired or was ended", "--abandon");
    assertThat(directory.resolve(Manifest.OBJECT_NAME)).doesNotExist();
  }

  /** The position of a batch from the changed file would hide its rows from the resumed run. */
  @Test
  void importsNoRowOfAFileThatChangedAfterItsVerification() throws Exception {
    String original = "{\"partition\":\"changed\",\"counter\":1}\n".repeat(3000);
    Path file = Files.writeString(directory.resolve("rows"), original);
    String contentId = new JsonLinesReader(file, _ -> {}).visitLines(1, new IgnoringVisitor());
    database.runTransaction(
        transaction -> ImportJobs.startJob(transaction, WriteJob.createImport(file, contentId)));
    // A resumed import logs that between its two passes.
    TransferSettings changingSettings =
        createResumingSettings(
            line -> {
              if (line.startsWith("resuming")) {
                writeFile(file, original.replace('1', '2'));
              }
            });

    assertThatThrownBy(
            () -> Import.importRows(database, file, ExistingRowPolicy.REFUSE, changingSettings))
        .hasMessageContaining("has changed");
    assertThat(database.beginSnapshotTransaction().getCounter(Key.of("changed"))).isEmpty();

    writeFile(file, original);
    Import.importRows(database, file, ExistingRowPolicy.REFUSE, RESUMING);
    assertThat(database.beginSnapshotTransaction().getCounter(Key.of("changed"))).hasValue(1);
  }

  private void writePlan(String token, List<EnumerationCursor> cursors) throws IOException {
    BackupPlan plan = new BackupPlan(token, null, cursors.stream().map(Object::toString).toList());
    ObjectStore store = new DirectoryStore(directory);
    JsonFiles.createObject(
        store,
        BackupPlan.formatPinRecordName(plan.getPinId()),
        new SnapshotPins.RequestedPin(SnapshotToken.parse(token).clusterId(), plan.getPinId()));
    JsonFiles.createObject(store, BackupPlan.OBJECT_NAME, plan);
  }

  private SnapshotToken createToken() {
    try (PinnedSnapshot snapshot = database.pinSnapshot(PIN_DURATION)) {
      return snapshot.getToken();
    }
  }

  private static void writeLastCheckpoint(
      Path path, String token, String selection, List<FileSummary> files) throws IOException {
    try (WorkDirectory workDirectory = WorkDirectory.lockDirectory(path)) {
      workDirectory.writeCheckpoint(
          new WorkDirectory.Checkpoint(
              token,
              selection,
              files.stream().map(summary -> new OutputFile.State(summary, List.of())).toList()));
    }
  }

  private static void writeFile(Path file, String content) {
    try {
      Files.writeString(file, content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static TransferSettings createResumingSettings(Consumer<String> log) {
    return new TransferSettings(2, 1e9, 1e9, /* isResumeAllowed= */ true, PIN_DURATION, log);
  }

  private static final class IgnoringVisitor implements JsonLinesReader.LineVisitor {
    @Override
    public void visitRow(long lineNumber, Row row) {}

    @Override
    public void visitError(long lineNumber, String message) {}
  }
}
