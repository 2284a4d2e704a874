package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.SimilarPayloads.RECORD_BYTES;
import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RecoveredLog;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogCompressionTest {
  private static final LogSettings SETTINGS = new LogSettings(1 << 20, 1 << 20).withSectorBytes(8);
  private static final String FIRST_SEGMENT = "segment-0000000000000001.log";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final Set<Integer> lostGroupIds = new TreeSet<>();
  private WriteAheadLog log = scheduler.openLog(directory, SETTINGS, Map.of());
  private long lastIndex;
  private boolean areHashesShared;

  @Test
  void storesSimilarValuesInAFractionOfTheirSize() {
    List<LogEntry> entries = appendEntries(10, 100 * RECORD_BYTES, 1);

    assertThat(log.getWrittenBytes()).isLessThan(10 * 100 * RECORD_BYTES / 5);
    assertSameEntries(readEntries(1, Integer.MAX_VALUE), entries);
    reopenLog(directory, SETTINGS, 0);
    assertSameEntries(log.takeRecoveredLog(1).entries(), entries);
  }

  @Test
  void compressesNothingBeforeFormat7() {
    scheduler.formatVersion = 6;
    reopenLog(directory, SETTINGS, 0);
    List<LogEntry> entries = new ArrayList<>(appendEntries(10, 100 * RECORD_BYTES, 1));
    long plainBytes = log.getWrittenBytes();
    log.raiseFormatVersion(7);
    entries.addAll(appendEntries(10, 100 * RECORD_BYTES, 1));

    assertThat(plainBytes).isGreaterThan(10 * 100 * RECORD_BYTES);
    assertThat(log.getWrittenBytes() - plainBytes).isLessThan(10 * 100 * RECORD_BYTES / 5);
    reopenLog(directory, SETTINGS, 0);
    assertSameEntries(log.takeRecoveredLog(1).entries(), entries);
  }

  @Test
  void limitsReadsAndRecoveryByTheUncompressedSize() {
    appendEntries(10, 100 * RECORD_BYTES, 1);
    assertThat(readEntries(1, 250 * RECORD_BYTES)).hasSize(2);

    reopenLog(directory, SETTINGS.withMaxLoadedBytes(900 * RECORD_BYTES), 0);

    RecoveredLog recovered = log.takeRecoveredLog(1);
    assertThat(recovered.entries()).hasSize(10).allMatch(entry -> entry.payload().length == 0);
    assertThat(readEntries(1, 250 * RECORD_BYTES)).hasSize(2);
  }

  @Test
  void needsNoReleasedSegment() {
    LogSettings settings = new LogSettings(2048, 0).withSectorBytes(8);
    reopenLog(directory, settings, 0);
    List<LogEntry> entries = appendEntries(200, 2 * RECORD_BYTES, 1);
    log.reportFlushedIndex(1, 150);
    scheduler.runUntilIdle();
    assertThat(log.getLogStore(1).getBasePosition().index()).isGreaterThan(100);

    reopenLog(directory, settings, 150);

    assertSameEntries(log.takeRecoveredLog(1).entries(), entries.subList(150, 200));
  }

  /** With 3 applied entries, all bases are in entries that no replica needs by themselves. */
  @ParameterizedTest
  @CsvSource({"0,false", "3,false", "0,true"})
  void reportsTheLossOfAtMostOneGroupAfterAnyDamagedByte(int appliedIndex, boolean hasCollisions) {
    areHashesShared = hasCollisions;
    List<LogEntry> entries = appendEntries(8, RECORD_BYTES, 1, 2);
    // These batches show the last positions, and the extent of any damage before them.
    int endOffset = (int) log.getWrittenBytes();
    entries.addAll(appendEntries(2, RECORD_BYTES, 1, 2));
    log.close();
    int singleLossCount = 0;

    for (int offset = Segment.HEADER_BYTES; offset < endOffset; offset++) {
      InMemoryDirectory copy = directory.copyBlocks();
      copy.corruptByte(FIRST_SEGMENT, offset);
      reopenLog(copy, SETTINGS, appliedIndex);
      assertThat(lostGroupIds).as("offset %d", offset).hasSizeLessThan(2);
      singleLossCount += lostGroupIds.size();
      for (int groupId : List.of(1, 2)) {
        if (!lostGroupIds.contains(groupId)) {
          assertSameEntries(
              log.takeRecoveredLog(groupId).entries(), entries.subList(appliedIndex, 10));
        }
      }
    }

    assertThat(singleLossCount).isGreaterThan(2 * 3 * SimilarPayloads.VALUE_BYTES);
  }

  @Test
  void readsNoEntryWithADamagedBaseAndThenStoresWholeValues() {
    List<LogEntry> entries = appendEntries(4, RECORD_BYTES, 1);
    directory.corruptByte(FIRST_SEGMENT, Segment.HEADER_BYTES + BatchFormat.HEADER_BYTES + 100);

    assertSameEntries(readEntries(2, Integer.MAX_VALUE), entries.subList(1, 3));
    assertThat(log.getScrubber().hasDamagedSegment()).isTrue();
    List<LogEntry> laterEntries = appendEntries(6, RECORD_BYTES, 1);
    assertSameEntries(readEntries(5, Integer.MAX_VALUE), laterEntries);
  }

  /** The dictionaries range from none to one that never fills. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4096, 1 << 20})
  void restoresAnyPayloadWithAnyLayout(int dictionaryBytes) {
    reopenLog(directory, SETTINGS.limitDictionary(dictionaryBytes), 0);
    SplittableRandom random = new SplittableRandom(dictionaryBytes);
    log.setPayloadLayout(1, (payload, visitor) -> visitRandomFields(payload, visitor, random));
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 1; index <= 500; index++) {
      ByteBuffer payload = ByteBuffer.allocate(random.nextInt(3000));
      while (payload.remaining() >= Long.BYTES) {
        payload.putLong(random.nextInt(8) == 0 ? random.nextLong() >> random.nextInt(64) : 0);
      }
      entries.add(new LogEntry(index, 1, LogEntry.Type.COMMAND, payload.array()));
      log.getLogStore(1).appendEntry(entries.getLast());
      scheduler.runRandomTask(random);
    }
    scheduler.runUntilIdle();

    assertSameEntries(readEntries(1, Integer.MAX_VALUE), entries);
  }

  private static void visitRandomFields(
      byte[] payload, PayloadLayout.FieldVisitor visitor, SplittableRandom random) {
    for (int offset = 0; ; offset += random.nextBoolean() ? 0 : random.nextInt(100)) {
      int length = random.nextBoolean() ? Long.BYTES : random.nextInt(200);
      if (offset + length > payload.length) {
        return;
      } else if (length == Long.BYTES) {
        visitor.visitNumber(offset);
      } else {
        visitor.visitValue(random.nextInt(-20, 20), offset, length);
      }
      offset += length;
    }
  }

  /** Appends the same entries to each group, with one batch for each entry and group. */
  private List<LogEntry> appendEntries(int count, int payloadBytes, int... groupIds) {
    List<LogEntry> entries = new ArrayList<>();
    for (int addedCount = 0; addedCount < count; addedCount++) {
      entries.add(SimilarPayloads.createEntry(++lastIndex, 1, payloadBytes));
      for (int groupId : groupIds) {
        log.setPayloadLayout(groupId, SimilarPayloads.createLayout(areHashesShared ? 0 : groupId));
        log.getLogStore(groupId).appendEntry(entries.getLast());
        scheduler.runUntilIdle();
      }
    }
    return entries;
  }

  private List<LogEntry> readEntries(long firstIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    log.getLogStore(1).readEntries(firstIndex, Long.MAX_VALUE, maxBytes, entries::addAll);
    scheduler.runUntilIdle();
    return entries;
  }

  private void reopenLog(InMemoryDirectory source, LogSettings settings, int appliedIndex) {
    LogPosition applied = new LogPosition(appliedIndex, Math.min(appliedIndex, 1));
    Map<Integer, LogPosition> positions = Map.of(1, applied, 2, applied);
    lostGroupIds.clear();
    log = scheduler.openLog(source, settings, new TestRecoveryHost(positions, lostGroupIds));
  }
}
