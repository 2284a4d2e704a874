package io.intervalkv.backup;

import static io.intervalkv.backup.ExistingRowPolicy.OVERWRITE;
import static io.intervalkv.backup.ExistingRowPolicy.REFUSE;
import static io.intervalkv.backup.ExistingRowPolicy.SKIP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

    assertThat(Import.importRows(database, file, OVERWRITE, RESUMING).rowCount())
        .isEqualTo(ROWS.size());
    Files.writeString(file, "\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> Import.importRows(database, file, OVERWRITE, RESUMING))
        .hasMessageContaining("without --resume");

    assertThat(readVersions(database)).isEqualTo(versions);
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
    CRC32C checksum = new CRC32C();
    checksum.update(Files.readAllBytes(file));
    WriteJob job =
        WriteJob.createImport(
            file, "%d bytes with CRC-32C %08x".formatted(Files.size(file), checksum.getValue()));
    database.runTransaction(transaction -> ImportJobs.startJob(transaction, job));
    new ImportWriter(new BatchWriter(database, STARTING, job.runId()), job, REFUSE)
        .writeBatch(
            new Batch(ImportBatcher.getSequenceIndex(LAST_KEY), 0, 1000, rows.subList(0, 1000)));
  }
}
