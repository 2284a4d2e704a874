package io.intervalkv.backup;

import static io.intervalkv.backup.ExistingRowPolicy.OVERWRITE;
import static io.intervalkv.backup.ExistingRowPolicy.REFUSE;
import static io.intervalkv.backup.ExistingRowPolicy.SKIP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ImportTest extends ClusterFixture {
  /** One partition, so that the rows form three batches of one sequence. */
  private static final List<Row> ROWS =
      IntStream.range(0, 3000).mapToObj(index -> createRow(index, index)).toList();

  private static final Key LAST_KEY = ROWS.getLast().key();

  @Test
  void changesExistingRowOnlyIfAsked() throws Exception {
    Path file = writeFile(ROWS);
    writeCounters(database, Map.of(LAST_KEY, -1L));

    assertThatThrownBy(() -> Import.importRows(database, file, REFUSE, STARTING))
        .hasMessageContainingAll("2999", "nothing was written");
    assertThat(readCounters()).isEqualTo(Map.of(LAST_KEY, -1L));
    assertNoProgressRows();

    Import.importRows(database, file, SKIP, STARTING);
    assertThat(readCounters()).hasSize(ROWS.size()).containsEntry(LAST_KEY, -1L);

    Import.importRows(database, file, OVERWRITE, STARTING);
    assertThat(readCounters()).isEqualTo(collectCounters(ROWS));

    Map<Key, Long> versions = readVersions(database);
    Import.importRows(database, file, REFUSE, STARTING);
    assertThat(readVersions(database)).isEqualTo(versions);
  }

  @Test
  void omitsTheComparisonOnlyIfAllNamespacesOfTheFileAreEmpty() {
    NamespaceCheck check = new NamespaceCheck();
    ROWS.forEach(check::addRow);
    Key otherKey = LAST_KEY.withNamespace("other");
    writeCounters(database, Map.of(otherKey, 1L));
    assertThat(check.mayHaveRows(database)).isFalse();

    check.addRow(new Row(otherKey, new Value.Counter(2)));
    assertThat(check.mayHaveRows(database)).isTrue();
  }

  @Test
  void keepsRowsThatWereWrittenAfterItsStart() throws Exception {
    List<Row> rows =
        IntStream.range(0, 3000).mapToObj(index -> createRow(index % 2000, index)).toList();
    Path file = writeFile(rows);
    writeFirstBatch(file, rows);
    // The import has not reached the first key, and has a second line for the other.
    Map<Key, Long> liveRows = Map.of(rows.get(1500).key(), -1L, rows.get(5).key(), -2L);
    writeCounters(database, liveRows);

    assertThatThrownBy(() -> Import.importRows(database, file, REFUSE, RESUMING))
        .hasMessageContainingAll("1500", "--resume", "--skip-existing");
    Import.importRows(database, file, SKIP, RESUMING);

    Map<Key, Long> expectedCounters = collectCounters(rows);
    expectedCounters.putAll(liveRows);
    assertThat(readCounters()).isEqualTo(expectedCounters);
  }

  @Test
  void writesLastLineOfRandomlyRepeatedKeys() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<Row> rows =
        random.ints(8000, 0, 3000).mapToObj(index -> createRow(index, random.nextInt(3))).toList();

    Import.importRows(database, writeFile(rows), REFUSE, STARTING);

    assertThat(readCounters()).isEqualTo(collectCounters(rows));
    assertNoProgressRows();
  }

  @Test
  void resumesConcurrentlyThroughAnotherPathWithoutRepeatingABatch() throws Exception {
    Path file = writeFile(ROWS);
    writeFirstBatch(file, ROWS);
    Map<Key, Long> firstVersions = readVersions(database);
    Path copy = Files.copy(file, directory.resolve("copy"));

    assertThatThrownBy(() -> Import.importRows(database, copy, OVERWRITE, STARTING))
        .hasMessageContaining("incomplete import of " + file);
    runConcurrently(() -> Import.importRows(database, copy, OVERWRITE, RESUMING));

    assertThat(readCounters()).isEqualTo(collectCounters(ROWS));
    assertThat(readVersions(database)).containsAllEntriesOf(firstVersions);
    assertNoProgressRows();
  }

  @Test
  void resumesNeitherCompleteImportNorChangedFile() throws Exception {
    Path file = writeFile(ROWS);
    Import.importRows(database, file, REFUSE, STARTING);
    deleteRow(LAST_KEY);
    Map<Key, Long> versions = readVersions(database);

    for (ExistingRowPolicy policy : ExistingRowPolicy.values()) {
      assertThatThrownBy(() -> Import.importRows(database, file, policy, RESUMING))
          .hasMessageContainingAll("2999", "is absent", "omit --resume");
    }
    Files.writeString(file, "\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> Import.importRows(database, file, OVERWRITE, RESUMING))
        .hasMessageContaining("without --resume");

    assertThat(readVersions(database)).isEqualTo(versions);
  }

  @Test
  void reportsCompleteImportOnlyWhileRowsMatchTheFile() throws Exception {
    List<Row> rows =
        IntStream.range(0, 3000).mapToObj(index -> createRow(index % 2000, index)).toList();
    Path file = writeFile(rows);
    Import.importRows(database, file, REFUSE, STARTING);
    for (ExistingRowPolicy policy : ExistingRowPolicy.values()) {
      assertThat(Import.importRows(database, file, policy, RESUMING).rowCount()).isEqualTo(3000);
    }
    // This is the value of a superseded line.
    writeCounters(database, collectCounters(List.of(rows.get(777))));
    Map<Key, Long> versions = readVersions(database);

    for (ExistingRowPolicy policy : List.of(REFUSE, OVERWRITE)) {
      assertThatThrownBy(() -> Import.importRows(database, file, policy, RESUMING))
          .hasMessageContainingAll("777", "another value", "omit --resume");
    }
    assertThat(Import.importRows(database, file, SKIP, RESUMING).rowCount()).isEqualTo(3000);

    assertThat(readVersions(database)).isEqualTo(versions);
    assertNoProgressRows();
  }

  @Test
  void comparesOnlyTheLastLineOfAKey() throws Exception {
    List<Row> rows =
        IntStream.range(0, 3000).mapToObj(index -> createRow(index % 2000, index)).toList();
    Path file = writeFile(rows);
    Import.importRows(database, file, REFUSE, STARTING);
    Map<Key, Long> versions = readVersions(database);

    Import.importRows(database, file, REFUSE, STARTING);
    assertThat(readVersions(database)).isEqualTo(versions);

    writeCounters(database, collectCounters(List.of(rows.get(777))));
    assertThatThrownBy(() -> Import.importRows(database, file, REFUSE, STARTING))
        .hasMessageContainingAll("777", "nothing was written");
  }

  @Test
  void continuesImportWithoutKeyListsOnlyByOverwriting() throws Exception {
    // The first 500 lines are superseded in the last batch.
    List<Row> rows =
        IntStream.range(0, 3000).mapToObj(index -> createRow(index % 2500, index)).toList();
    Path file = writeFile(rows);
    // Release 0.1.0 stored only the position with a batch.
    new BatchWriter(database, STARTING, startJob(file).runId())
        .writeBatch(
            createFirstBatch(rows),
            List.of(),
            transaction ->
                rows.subList(0, 1000)
                    .forEach(row -> transaction.restoreRow(row.key(), row.value())));
    assertOnlyOverwritingResumes(file);

    Database interruptedSession =
        interceptTransactions(
            database,
            () -> {
              if (readCounters().size() > 1000) {
                throw new DatabaseException("injected failure");
              }
            });
    assertThatThrownBy(() -> Import.importRows(interruptedSession, file, OVERWRITE, RESUMING))
        .hasMessageContaining("injected failure");
    assertOnlyOverwritingResumes(file);

    Import.importRows(database, file, OVERWRITE, RESUMING);
    assertThat(readCounters()).isEqualTo(collectCounters(rows));
    assertNoProgressRows();
  }

  @Test
  void boundsTheExistingValuesThatOneTransactionReads() throws Exception {
    List<Row> rows = ROWS.subList(0, 100);
    List<Row> existingRows = writeValues(rows.subList(40, 80), 1 << 20);
    AtomicLong maxReadBytes = new AtomicLong();

    Import.importRows(observeReads(maxReadBytes), writeFile(rows), SKIP, STARTING);

    assertThat(maxReadBytes.get()).isBetween(1L << 20, 16L << 20);
    assertThat(readVersions(database)).hasSize(rows.size());
    for (Row row : existingRows) {
      assertThat(database.beginTransaction().get(row.key()).orElseThrow()).hasSize(1 << 20);
    }
    assertNoProgressRows();
  }

  @Test
  void chargesExistingValuesToTheRateOfReads() throws Exception {
    Row row = ROWS.getFirst();
    writeValues(List.of(row), 1 << 20);
    double mibPerHour = 1.0 / 3600;
    Throttle writeThrottle = new Throttle(1e9, mibPerHour);
    Throttle readThrottle = new Throttle(1e9, mibPerHour);

    new BatchWriter(database, STARTING, "job", writeThrottle, readThrottle)
        .writeBatch(new Batch(0, 0, 1, List.of(row)), List.of(row.key()), _ -> {});

    long halfHourNanos = Duration.ofMinutes(30).toNanos();
    assertThat(writeThrottle.reserveBatch(0, 0, System.nanoTime())).isLessThan(halfHourNanos);
    assertThat(readThrottle.reserveBatch(0, 0, System.nanoTime())).isGreaterThan(halfHourNanos);
  }

  @Test
  void limitsByteRateOfTheComparison() throws Exception {
    // Each row is a batch. The last one differs, so only the comparison runs.
    List<Row> rows = new ArrayList<>(writeValues(ROWS.subList(0, 7), 1 << 19));
    rows.set(6, ROWS.get(6));
    Path file = writeFile(rows);
    TransferSettings settings = new TransferSettings(4, 1e9, 1.0, false, TIMEOUT, _ -> {});
    long startNanos = System.nanoTime();

    assertThatThrownBy(() -> Import.importRows(database, file, REFUSE, settings))
        .hasMessageContaining("nothing was written");

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(2500));
  }

  private void assertOnlyOverwritingResumes(Path file) {
    Map<Key, Long> versions = readVersions(database);
    for (ExistingRowPolicy policy : List.of(REFUSE, SKIP)) {
      assertThatThrownBy(() -> Import.importRows(database, file, policy, RESUMING))
          .hasMessageContainingAll("0.1.0", "--resume --overwrite");
    }
    assertThat(readVersions(database)).isEqualTo(versions);
  }

  /** Gives the keys of {@code rows} values of {@code valueBytes}, and returns the new rows. */
  private List<Row> writeValues(List<Row> rows, int valueBytes) {
    Value value = new Value.Bytes(new byte[valueBytes]);
    for (Row row : rows) {
      database.runTransaction(
          transaction -> {
            transaction.restoreRow(row.key(), value);
            return true;
          });
    }
    return rows.stream().map(row -> new Row(row.key(), value)).toList();
  }

  /** Returns a session that records the greatest size of the values that one read returns. */
  private Database observeReads(AtomicLong maxReadBytes) {
    UnaryOperator<Object> sizeRecorder =
        result -> {
          if (result instanceof List<?> rows) {
            long readBytes =
                rows.stream()
                    .map(row -> ((VersionedValue) row).typedValue())
                    .mapToLong(value -> value instanceof Value.Bytes(byte[] data) ? data.length : 0)
                    .sum();
            maxReadBytes.accumulateAndGet(readBytes, Math::max);
          }
          return result;
        };
    return createProxy(
        Database.class,
        (method, arguments) -> {
          if (method.getName().equals("runTransaction")) {
            @SuppressWarnings("unchecked")
            var body = (Function<Transaction, Object>) arguments[arguments.length - 1];
            Function<Transaction, Object> observedBody =
                transaction ->
                    body.apply(
                        createProxy(
                            Transaction.class,
                            (read, keys) -> sizeRecorder.apply(read.invoke(transaction, keys))));
            arguments[arguments.length - 1] = observedBody;
          }
          return method.invoke(database, arguments);
        });
  }

  private static Row createRow(int keyIndex, long value) {
    return new Row(Key.of("partition", Integer.toString(keyIndex)), new Value.Counter(value));
  }

  private static Map<Key, Long> collectCounters(List<Row> rows) {
    Map<Key, Long> counters = new HashMap<>();
    rows.forEach(row -> counters.put(row.key(), ((Value.Counter) row.value()).value()));
    return counters;
  }

  private Path writeFile(List<Row> rows) throws IOException {
    return Files.writeString(
        directory.resolve("rows"), StandardCharsets.UTF_8.decode(JsonLineEncoder.encodeRows(rows)));
  }

  /** Leaves the state of an import that was killed after one batch. */
  private void writeFirstBatch(Path file, List<Row> rows) throws Exception {
    WriteJob job = startJob(file);
    new ImportWriter(new BatchWriter(database, STARTING, job.runId()), job, REFUSE)
        .writeBatch(createFirstBatch(rows));
  }

  private static Batch createFirstBatch(List<Row> rows) {
    return new Batch(ImportBatcher.getSequenceIndex(LAST_KEY), 0, 1000, rows.subList(0, 1000));
  }

  private WriteJob startJob(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(Files.readAllBytes(file));
    WriteJob job =
        WriteJob.createImport(
            file, "%d bytes with CRC-32C %08x".formatted(Files.size(file), checksum.getValue()));
    return database.runTransaction(transaction -> ImportJobs.startJob(transaction, job));
  }
}
