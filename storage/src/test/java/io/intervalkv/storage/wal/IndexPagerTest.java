package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two groups retain all their entries, as while one member is down and another is repaired. */
class IndexPagerTest {
  private static final int MAX_INDEX_BYTES = 64 << 10;
  private static final LogSettings SETTINGS =
      new LogSettings(1 << 20, 0).limitIndex(MAX_INDEX_BYTES);
  private static final List<Integer> GROUP_IDS = List.of(1, 2);
  private static final int ENTRY_COUNT = 100_000;
  private static final int BATCH_ENTRY_COUNT = 100;

  /** Includes the references to pages. An index of all entries has 4 MiB. */
  private static final int MAX_MEMORY_BYTES = 4 * MAX_INDEX_BYTES;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(0);
  private final Set<Integer> lostGroupIds = new HashSet<>();
  private WriteAheadLog log = scheduler.openLog(directory, SETTINGS, Map.of());

  @Test
  void boundsTheIndexAndReadsAllEntries() {
    appendEntries(1, ENTRY_COUNT);
    assertThat(log.countIndexBytes()).isLessThan(MAX_MEMORY_BYTES);
    verifyEntries();
  }

  @Test
  void boundsTheIndexAfterARestart() {
    appendEntries(1, ENTRY_COUNT);
    restartLog();
    assertThat(log.countIndexBytes()).isLessThan(MAX_MEMORY_BYTES);
    verifyEntries();
  }

  @Test
  void writesNoPageInFormat6AndShrinksTheIndexAfterTheUpgrade() {
    scheduler.formatVersion = FormatRange.VERSION_7 - 1;
    log = scheduler.openLog(directory, SETTINGS, Map.of());
    appendEntries(1, ENTRY_COUNT - 1000);
    assertThat(log.countIndexBytes()).isGreaterThan((long) ENTRY_COUNT * GroupLog.ENTRY_BYTES);
    log.raiseFormatVersion(FormatRange.VERSION_7);
    appendEntries(ENTRY_COUNT - 999, ENTRY_COUNT);
    assertThat(log.countIndexBytes()).isLessThan(MAX_MEMORY_BYTES);
    verifyEntries();
  }

  @Test
  void releasesTheIndexWithTheSegments() {
    log = scheduler.openLog(directory, new LogSettings(64 << 10, 0), Map.of());
    appendEntries(1, ENTRY_COUNT);
    GROUP_IDS.forEach(groupId -> log.reportFlushedIndex(groupId, ENTRY_COUNT));
    scheduler.runUntilIdle();
    assertThat(log.countIndexBytes()).isLessThan(MAX_MEMORY_BYTES);
  }

  /** With one page per read, a follower could receive entries more slowly than they are added. */
  @Test
  void readsTheEntriesOfSeveralPagesAtOnce() {
    log = scheduler.openLog(directory, SETTINGS.limitIndex(1), Map.of());
    appendEntries(1, 1000);
    List<LogEntry> entries = new ArrayList<>();

    log.getLogStore(1).readEntries(1, Long.MAX_VALUE, 1 << 20, entries::addAll);
    scheduler.runUntilIdle();

    assertSameEntries(
        entries,
        LongStream.rangeClosed(1, 1000).mapToObj(index -> createIndexedEntry(1, index)).toList());
  }

  @Test
  void reportsADamagedPageAndRecoversItsEntries() {
    appendEntries(1, ENTRY_COUNT);
    damageFirstPage();
    assertThat(readEntries(1)).isEmpty();
    assertThat(log.getScrubber().isSegmentReleaseDue()).isTrue();
    restartLog();
    assertThat(lostGroupIds).isEmpty();
    assertThat(log.countIndexBytes()).isLessThan(MAX_MEMORY_BYTES);
    verifyEntries();
  }

  /** Damages two bytes, because recovery corrects one bit. */
  private void damageFirstPage() {
    // The record's type and group. After two bytes of length follow the first index and the count.
    String pattern = "\\x0E\\x01[\\x80-\\xFF].\\x01[\\x80-\\xFF][\\x01-\\x08]";
    for (String name : directory.listFiles()) {
      byte[] bytes = new byte[(int) directory.openFile(name).getSizeBytes()];
      directory.openFile(name).readBytes(0, bytes, 0, bytes.length);
      Matcher matcher =
          Pattern.compile(pattern, Pattern.DOTALL)
              .matcher(new String(bytes, StandardCharsets.ISO_8859_1));
      if (matcher.find()) {
        directory.corruptByte(name, matcher.end() + 10);
        directory.corruptByte(name, matcher.end() + 20);
        return;
      }
    }
    throw new AssertionError("no segment has the first page of group 1");
  }

  private void appendEntries(long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      for (int groupId : GROUP_IDS) {
        log.getLogStore(groupId).appendEntry(createIndexedEntry(groupId, index));
      }
      if (index % BATCH_ENTRY_COUNT == 0) {
        scheduler.runUntilIdle();
      }
    }
  }

  private static LogEntry createIndexedEntry(int groupId, long index) {
    return createEntry(index, groupId, (int) (index % 7));
  }

  private void restartLog() {
    directory.simulatePowerLoss();
    Map<Integer, LogPosition> appliedPositions =
        Map.of(1, new LogPosition(ENTRY_COUNT / 2, 1), 2, LogPosition.START);
    log =
        scheduler.openLog(
            directory, SETTINGS, new TestRecoveryHost(appliedPositions, lostGroupIds));
  }

  private void verifyEntries() {
    for (int groupId : GROUP_IDS) {
      assertSameEntries(
          readEntries(groupId),
          LongStream.rangeClosed(1, ENTRY_COUNT)
              .mapToObj(index -> createIndexedEntry(groupId, index))
              .toList());
    }
  }

  /** Returns the entries from the first one up to one that cannot be read. */
  private List<LogEntry> readEntries(int groupId) {
    List<LogEntry> entries = new ArrayList<>();
    int previousCount;
    do {
      previousCount = entries.size();
      log.getLogStore(groupId)
          .readEntries(previousCount + 1, Long.MAX_VALUE, 10_000, entries::addAll);
      scheduler.runUntilIdle();
    } while (entries.size() > previousCount);
    return entries;
  }
}
