package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the states of a continuous backup that the test has written, without a cluster. */
class ChangeLogTest {
  private static final TransferSettings SETTINGS = TestData.createSettings(_ -> {});
  private static final long FIRST_VERSION = 100;
  private static final SnapshotToken TOKEN = new SnapshotToken(1, 2, FIRST_VERSION);
  private static final SegmentNames NAMES = new SegmentNames("");

  @TempDir Path directory;
  @TempDir Path temporaryDirectory;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Row> snapshotRows =
      List.copyOf(collectRows(TestData.generateRows(random, 50)).values());
  private ObjectStore store;
  private ChangeLog log;

  @BeforeEach
  void writeSnapshot() throws IOException {
    store = new DirectoryStore(directory);
    log = new ChangeLog(store, TOKEN, NAMES);
    BlockFormat.EncodedBlock block = BlockFormat.encodeRows(snapshotRows, 0);
    store.createObject(NAMES.formatRowsName(0, 0), block.bytes());
    FileSummary file = new FileSummary(snapshotRows.size(), block.bytes().length, block.checksum());
    JsonFiles.createObject(
        store, Manifest.OBJECT_NAME, new Manifest(TOKEN.toString(), "time", null, List.of(file)));
  }

  /** Each segment has changes above its watermark, which only later versions may include. */
  @Test
  void readsTheLastChangeOfEachKeyThroughAVersion() throws Exception {
    List<Change> changes = new ArrayList<>();
    for (long version = FIRST_VERSION + 1; version <= FIRST_VERSION + 400; version++) {
      Row row = TestData.generateRows(random, 1).getFirst();
      Key key = random.nextInt(4) == 0 ? row.key() : snapshotRows.get(random.nextInt(40)).key();
      changes.add(
          random.nextInt(3) == 0
              ? new Change(key, version, null)
              : new Change(key, version, row.value(), row.expiryTime()));
    }
    for (int index = 0; index < 4; index++) {
      writeSegment(
          index,
          changes.subList(100 * index, 100 * index + 100),
          FIRST_VERSION + 100L * index + 70);
    }

    for (int changeCount : new int[] {0, 1, 70, 71, 200, 370}) {
      Map<Key, Row> expectedRows = collectRows(snapshotRows);
      for (Change change : changes.subList(0, changeCount)) {
        expectedRows.compute(
            change.key(),
            (key, _) ->
                change.value() == null ? null : new Row(key, change.value(), change.expiryTime()));
      }
      assertThat(readRows(FIRST_VERSION + changeCount))
          .containsExactlyInAnyOrderElementsOf(expectedRows.values());
    }
    assertThat(BackupReader.verifyBackup(new BackupSource(store), SETTINGS).version())
        .isEqualTo(FIRST_VERSION + 370);
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void dividesALargePartitionIntoBlocks() throws Exception {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < 2500; index++) {
      Value value = new Value.Bytes(new byte[index < 10 ? 200_000 : 1]);
      changes.add(new Change(Key.of("large", "" + index), FIRST_VERSION + 1, value));
    }
    writeSegment(0, changes, FIRST_VERSION + 1);

    assertThat(readRows(FIRST_VERSION + 1))
        .map(Row::key)
        .hasSize(snapshotRows.size() + changes.size())
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesATimeOutsideTheBackup() throws IOException {
    assertRefused(FIRST_VERSION + 1, "covers only 1970-01-01T00:00:00.000100Z");
    writeSegment(0, List.of(), FIRST_VERSION + 10);

    for (long version : new long[] {FIRST_VERSION - 1, FIRST_VERSION + 11}) {
      assertRefused(version, "00:00:00.000100Z through 1970-01-01T00:00:00.000110Z");
    }
  }

  @Test
  void refusesOnlyTheVersionsThatNeedAMissingOrMisnamedSegment() throws Exception {
    for (int index = 0; index < 5; index++) {
      writeSegment(index, List.of(), FIRST_VERSION + index + 1);
    }
    Path path = directory.resolve("changes-0000000000002.bin");

    Files.copy(
        directory.resolve("changes-0000000000003.bin"), path, StandardCopyOption.REPLACE_EXISTING);
    assertRefused(FIRST_VERSION + 4, path + " is damaged");
    Files.delete(path);
    assertRefused(FIRST_VERSION + 3, path + " is missing");
    assertRefused(FIRST_VERSION + 5, path + " is missing");
    assertThat(readRows(FIRST_VERSION + 2)).hasSameSizeAs(snapshotRows);
  }

  @Test
  void detectsEachChangedByteAndEachTruncation() throws IOException {
    writeSegment(0, List.of(new Change(Key.of("a"), FIRST_VERSION + 1, null)), FIRST_VERSION + 1);
    Path path = directory.resolve("changes-0000000000000.bin");
    byte[] original = Files.readAllBytes(path);
    for (int offset = 0; offset < original.length; offset++) {
      byte[] changed = original.clone();
      changed[offset] ^= 1;
      for (byte[] content : List.of(changed, Arrays.copyOf(original, offset))) {
        Files.write(path, content);
        assertThatThrownBy(() -> log.visitChanges(0, _ -> {}))
            .hasMessageContaining(path + " is damaged");
      }
    }
  }

  @Test
  void decodesOrRefusesRandomlyChangedInput() {
    int refusalCount = 0;
    for (Row row : TestData.generateRows(random, 20_000)) {
      BinaryWriter writer = new BinaryWriter();
      BlockFormat.writeChange(writer, new Change(row.key(), 1, row.value(), row.expiryTime()));
      byte[] input = writer.toByteArray();
      input[random.nextInt(input.length)] = (byte) random.nextInt();
      try {
        var _ = BlockFormat.readChange(new BinaryReader(input));
      } catch (MalformedDataException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 19_999);
  }

  private static Map<Key, Row> collectRows(List<Row> rows) {
    Map<Key, Row> rowsByKey = new HashMap<>();
    rows.forEach(row -> rowsByKey.put(row.key(), row));
    return rowsByKey;
  }

  private void writeSegment(int index, List<Change> changes, long watermark) throws IOException {
    ChangeLog.SegmentWriter segment = log.createWriter(index);
    segment.addChanges(changes);
    FeedCursor.Position position = new FeedCursor.Position(new HashRange(0, 1), 1, 0, 0, watermark);
    segment.addTrailer(
        new FeedCursor(1, ChangeFeeds.ALL_NAMESPACES, FIRST_VERSION, List.of(position)));
    assertThat(segment.storeSegment()).isTrue();
  }

  private List<Row> readRows(long version) throws Exception {
    List<Row> rows = Collections.synchronizedList(new ArrayList<>());
    BackupSource source =
        new BackupSource(store, VersionTimes.convertToTime(version), temporaryDirectory);
    try (BackupReader reader = new BackupReader(source, SETTINGS)) {
      reader.verifyFiles(MachineShare.SINGLE);
      reader.visitVerifiedBlocks(
          "test",
          MachineShare.SINGLE,
          new long[reader.getFileCount()],
          (_, block) -> {
            assertThat(block.rows()).hasSizeLessThanOrEqualTo(1000);
            rows.addAll(block.rows());
          });
      assertThat(reader.createResult().rowCount()).isEqualTo(rows.size());
    }
    return rows;
  }

  private void assertRefused(long version, String expectedText) {
    assertThatThrownBy(() -> readRows(version))
        .isInstanceOf(TransferException.class)
        .hasMessageContaining(expectedText);
  }
}
