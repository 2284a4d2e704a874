package io.intervalkv.cli;

import static io.intervalkv.cli.Conditions.waitUntil;
import static io.intervalkv.cli.TransferFixture.TIMEOUT;
import static io.intervalkv.cli.TransferFixture.connect;
import static io.intervalkv.cli.TransferFixture.hasCheckpointedRows;
import static io.intervalkv.cli.TransferFixture.killProcess;
import static io.intervalkv.cli.TransferFixture.readRows;
import static io.intervalkv.cli.TransferFixture.runCommand;
import static io.intervalkv.cli.TransferFixture.runSuccessfully;
import static io.intervalkv.cli.TransferFixture.startCluster;
import static io.intervalkv.cli.TransferFixture.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferCommandsTest {
  private static final String[] NAMESPACES = {Key.DEFAULT_NAMESPACE, "bulk", "dépôt"};
  private static final TransactionOptions IDEMPOTENT =
      TransactionOptions.DEFAULT.withIdempotencyKey("booking", "order 1", new byte[] {1});
  private static final Map<Key, Value> ROWS = new HashMap<>();

  /** A page of 1,000 rows then takes 10 s, so the command cannot finish before it is killed. */
  private static final String LOW_RATE = "--max-rows-per-second=100";

  private static LocalCluster source;

  @TempDir Path directory;

  @BeforeAll
  static void loadSource() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 6000; index++) {
      byte[] value = new byte[index < 3 ? Limits.MAX_VALUE_BYTES : random.nextInt(20)];
      random.nextBytes(value);
      ROWS.put(
          Key.of(
              index < 3 ? "dépôt" : "bulk",
              ByteBuffer.allocate(4).putInt(index).array(),
              new byte[index % 3]),
          new Value.Bytes(value));
    }
    ROWS.put(Key.of(""), new Value.Bytes(new byte[0]));
    ROWS.put(Key.of("truck"), new Value.Counter(Long.MIN_VALUE + 1));
    ROWS.put(Key.of("deleted"), new Value.Counter(0));
    source = startCluster(1, 2);
    try (Database database = connect(source)) {
      database.runTransaction(
          transaction -> {
            ROWS.forEach(transaction::restoreRow);
            return true;
          });
      database.runTransaction(
          IDEMPOTENT,
          ResultCodec.STRING,
          transaction -> {
            transaction.add(Key.of("truck"), -1, Long.MIN_VALUE, 0);
            transaction.delete(Key.of("deleted"));
            return "first result";
          });
    }
    ROWS.put(Key.of("truck"), new Value.Counter(Long.MIN_VALUE));
    ROWS.remove(Key.of("deleted"));
  }

  @AfterAll
  static void stopSource() {
    source.close();
  }

  @Test
  void resumesKilledBackupAndKilledRestore() throws Exception {
    killAfterCheckpoint(directory.resolve("incomplete"), "backup", directory, LOW_RATE);
    runCommand(source, "backup", directory).assertError(ExitCode.FAILURE, "--resume");
    runCommand(source, "restore", directory, "--verify-only")
        .assertError(ExitCode.FAILURE, "incomplete");
    Key lateKey = Key.of("late");
    writeRow(source, lateKey, new Value.Counter(1));
    runSuccessfully(source, "backup", directory, "--resume");
    writeRow(source, lateKey, null);
    runCommand(source, "backup", directory).assertError(ExitCode.FAILURE, "complete backup");
    String prefix = readSegmentPrefix(directory);
    assertThat(directory.toFile().list())
        .contains("manifest.json", prefix + "rows-00000.bin", prefix + "rows-00001.bin")
        .allMatch(name -> name.matches("manifest.json|" + prefix + "rows-0000[01](-\\d{13})?.bin"));
    assertThat(runSuccessfully(source, "restore", directory, "--verify-only"))
        .startsWith("VALID row_count=" + (ROWS.size() + 1));

    try (LocalCluster target = startCluster(1, 3);
        Database database = connect(target)) {
      Process process = startCommand(target, "restore", directory, LOW_RATE);
      try {
        waitUntil(TIMEOUT, () -> hasRestoredBatch(target));
      } finally {
        killProcess(process);
      }
      long killMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      CommandResult status = runCommand(target, "status");
      assertThat(status.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(status.getStdout())
          .contains("incomplete restore of " + directory, "refuses applications", "--resume");
      runCommand(target, "restore", directory).assertError(ExitCode.FAILURE, "--resume");
      runCommand(target, "export", directory.resolve("export"))
          .assertError(ExitCode.FAILURE, "until its restore is complete");
      runCommand(target, "put", "key", "value")
          .assertError(ExitCode.UNAVAILABLE, "until its restore is complete");
      runSuccessfully(target, "restore", directory, "--resume", "--unthrottled");
      assertRows(database, ROWS);
      assertThat(database.beginSnapshotTransaction().getAllVersioned(List.copyOf(ROWS.keySet())))
          .map(VersionedValue::writeVersion)
          .as("the versions of the first batch, which the resumed run must not repeat")
          .anyMatch(version -> version < killMicros);
      assertThat(runSuccessfully(target, "status")).doesNotContain("incomplete");
      assertThat(database.runTransaction(IDEMPOTENT, ResultCodec.STRING, _ -> "second result"))
          .isEqualTo("first result");

      runCommand(target, "restore", directory)
          .assertError(ExitCode.FAILURE, "not empty", "new cluster");
      runCommand(target, "restore", directory, "--overwrite")
          .assertError(ExitCode.USAGE_ERROR, "--overwrite");
      assertRows(database, ROWS);
    }
  }

  @Test
  void resumesKilledExportAndKilledImport() throws Exception {
    Path file = directory.resolve("rows.jsonl");
    killAfterCheckpoint(directory.resolve("rows.jsonl.incomplete"), "export", file, LOW_RATE);
    assertThat(file).doesNotExist();
    runCommand(source, "export", file, "--resume", "--namespace=bulk")
        .assertError(ExitCode.FAILURE, "all namespaces");
    runSuccessfully(source, "export", file, "--resume");
    runCommand(source, "export", file).assertError(ExitCode.FAILURE, "already exists");
    assertThat(directory.toFile().list()).containsOnly("rows.jsonl");
    assertThat(Files.readAllLines(file).size()).isEqualTo(ROWS.size());

    try (LocalCluster target = startCluster(1, 3);
        Database database = connect(target)) {
      Key writtenKey =
          killAfterFirstBatch(target, database, "import", file, "--overwrite", LOW_RATE);
      byte[] content = Files.readAllBytes(file);
      Files.writeString(file, "\n", StandardOpenOption.APPEND);
      assertThat(runCommand(target, "import", file, "--resume").stderr())
          .contains("whose input was");
      Files.write(file, content);
      assertResumedOnce(target, database, writtenKey, file);
    }
  }

  @Test
  void writesNothingFromDamagedInput() throws Exception {
    Path backup = directory.resolve("backup");
    runSuccessfully(source, "backup", backup);
    Path segment = backup.resolve(readSegmentPrefix(backup) + "rows-00001.bin");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 10] ^= 1;
    Files.write(segment, bytes);
    Path file =
        Files.writeString(
            directory.resolve("rows"), "{\"partition\":\"k\",\"value\":\"\"}\n".repeat(5000) + "{");

    try (LocalCluster target = startCluster(1, 1);
        Database database = connect(target)) {
      assertThat(runCommand(target, "restore", backup).stderr())
          .contains("rows-00001.bin is damaged", "keeps the cluster locked", "--abandon");
      assertThat(runCommand(target, "status").exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      runSuccessfully(target, "restore", backup, "--abandon");
      CommandResult result = runCommand(target, "import", file);

      assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(result.stderr()).contains("line 5001: ");
      assertRows(database, Map.of());
      assertThat(runSuccessfully(target, "status", "--json"))
          .contains("\"incomplete_operations\":[]");
    }
  }

  @Test
  void importsLastLineOfKeyAndAbandonsInterruptedRuns() throws Exception {
    Path file =
        Files.write(
            directory.resolve("rows"),
            IntStream.range(0, 20_000)
                .mapToObj("{\"partition\":\"k\",\"counter\":%d}"::formatted)
                .toList());
    try (LocalCluster target = startCluster(1, 1);
        Database database = connect(target)) {
      killAfterFirstBatch(target, database, "import", file, "--skip-existing", LOW_RATE);
      runSuccessfully(target, "import", file, "--abandon");
      runCommand(target, "import", file, "--abandon")
          .assertError(ExitCode.FAILURE, "no incomplete import");
      assertThat(runCommand(target, "import", file).stderr()).contains("nothing was written");
      runSuccessfully(target, "import", file, "--overwrite", "--unthrottled");

      assertRows(database, Map.of(Key.of("k"), new Value.Counter(19_999)));
    }
    Path backup = directory.resolve("backup");
    killAfterCheckpoint(backup.resolve("incomplete"), "backup", backup, LOW_RATE);
    runSuccessfully(source, "backup", backup, "--abandon");

    assertThat(backup).isEmptyDirectory();
  }

  @Test
  void exportsSelectedNamespaceAndRefusesInvalidArguments() throws IOException {
    Path file = directory.resolve("rows");
    assertThat(runCommand(source, "export", file, "--namespace=intervalkv.x").exitCode())
        .isEqualTo(ExitCode.USAGE_ERROR);
    runCommand(source, "export", file, "--parallelism=0")
        .assertError(ExitCode.USAGE_ERROR, "--parallelism");
    runSuccessfully(source, "export", file, "--namespace=default");
    runCommand(source, "backup", directory).assertError(ExitCode.FAILURE, "not empty");

    assertThat(directory.toFile().list()).containsOnly("rows");
    assertThat(Files.readAllLines(file))
        .containsExactlyInAnyOrder(
            "{\"namespace\":\"default\",\"partition\":\"\",\"value\":\"\"}",
            "{\"namespace\":\"default\",\"partition\":\"truck\",\"counter\":-9223372036854775808}");
  }

  /** A resumed run must not repeat a committed batch, which would undo a later write. */
  private static void assertResumedOnce(
      LocalCluster target, Database database, Key writtenKey, Path file) {
    Map<Key, Value> expectedRows = new HashMap<>(ROWS);
    expectedRows.put(writtenKey, new Value.Counter(7));
    writeRow(target, writtenKey, new Value.Counter(7));
    runSuccessfully(target, "import", file, "--resume", "--overwrite", "--unthrottled");

    assertRows(database, expectedRows);
    assertThat(runSuccessfully(target, "status")).doesNotContain("incomplete");
  }

  /** The lock hides the rows, so this reads the progress in the command's log. */
  private static boolean hasRestoredBatch(LocalCluster target) throws IOException {
    try (var logFiles = Files.newDirectoryStream(target.getDirectory(), "command*.log")) {
      return Pattern.compile("restore: .*; [1-9]\\S* rows")
          .matcher(Files.readString(logFiles.iterator().next()))
          .find();
    }
  }

  private static void assertRows(Database database, Map<Key, Value> expectedRows) {
    assertThat(readRows(database, NAMESPACES)).isEqualTo(expectedRows);
  }

  private static void killAfterCheckpoint(Path workDirectory, Object... arguments)
      throws Exception {
    Process process = startCommand(source, arguments);
    try {
      waitUntil(TIMEOUT, () -> hasCheckpointedRows(workDirectory));
      runCommand(source, arguments).assertError(ExitCode.FAILURE, "another process");
    } finally {
      killProcess(process);
    }
  }

  /** Returns a key that the command has written. */
  private static Key killAfterFirstBatch(
      LocalCluster target, Database database, Object... arguments) throws Exception {
    Process process = startCommand(target, arguments);
    try {
      waitUntil(TIMEOUT, () -> !readRows(database, NAMESPACES).isEmpty());
    } finally {
      killProcess(process);
    }
    return readRows(database, NAMESPACES).keySet().iterator().next();
  }

  private static void writeRow(LocalCluster cluster, Key key, Value value) {
    try (Database database = connect(cluster)) {
      database.runTransaction(
          transaction -> {
            transaction.restoreRow(key, value);
            return true;
          });
    }
  }

  private static String readSegmentPrefix(Path backup) throws IOException {
    String manifest = Files.readString(backup.resolve("manifest.json"));
    Matcher matcher = Pattern.compile("\"segment_prefix\": \"([0-9a-f]{16}-)\"").matcher(manifest);
    assertThat(matcher.find()).as(manifest).isTrue();
    return matcher.group(1);
  }
}
