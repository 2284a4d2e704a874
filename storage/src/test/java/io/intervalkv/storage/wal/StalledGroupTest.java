package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RecoveredLog;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups flush nothing, while a third one writes many times the retained bytes. */
@ParameterizedClass(name = "maxIndexBytes={0}")
@ValueSource(longs = {Long.MAX_VALUE, 256})
class StalledGroupTest {
  private static final int ACTIVE_GROUP_ID = 9;
  private static final int PAYLOAD_BYTES = 200;
  private static final HardState HARD_STATE = new HardState(1000, 2);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Map<Integer, List<LogEntry>> stalledEntries = new TreeMap<>();
  private final Map<Integer, LogPosition> appliedPositions = new TreeMap<>();
  private InMemoryDirectory directory = new InMemoryDirectory(0);
  private final LogSettings settings;
  private WriteAheadLog log;

  StalledGroupTest(long maxIndexBytes) {
    settings = new LogSettings(1024, 2048).limitIndex(maxIndexBytes);
    log = scheduler.openLog(directory, settings, Map.of());
  }

  @Test
  void boundsTheLog() {
    createStalledGroups(0);
    for (int index = 0; index < 1000; index++) {
      appendActiveEntry();
      scheduler.runUntilIdle();
      assertThat(directory.listFiles()).hasSizeLessThan(30);
    }
    verifyReads();
    restartAndVerify();
  }

  @Test
  void boundsTheLogAlthoughTheStalledEntriesAreDamaged() {
    createStalledGroups(0);
    offerEntryCaches();
    for (String name : directory.listFiles()) {
      if (name.endsWith(".log")) {
        directory.corruptByte(name, PAYLOAD_BYTES);
      }
    }
    for (int index = 0; index < 300; index++) {
      appendActiveEntry();
      scheduler.runUntilIdle();
      assertThat(directory.listFiles()).hasSizeLessThan(30);
    }
    verifyReads();
    restartAndVerify();
  }

  /** A replica that waits for a snapshot stores entries, but applies none. */
  @Test
  void boundsTheLogAlthoughAStalledGroupKeepsAppending() {
    createStalledGroups(0);
    offerEntryCaches();
    SplittableRandom random = new SplittableRandom(0);
    for (int index = 0; index < 300; index++) {
      appendStalledEntry(1);
      for (int count = 0; count < 4; count++) {
        appendActiveEntry();
        runRandomTasks(random, 60);
      }
      assertThat(directory.listFiles()).hasSizeLessThan(60);
    }
    verifyReads();
    restartAndVerify();
  }

  @Test
  void keepsAllEntriesThroughCrashesWhileTheGroupsGrow() {
    for (int seed = 0; seed < 50; seed++) {
      createStalledGroups(seed);
      SplittableRandom random = new SplittableRandom(seed);
      for (int step = 0; step < 400; step++) {
        offerEntryCaches();
        appendActiveEntry();
        runRandomTasks(random, random.nextInt(30));
        switch (random.nextInt(50)) {
          case 0 -> {
            scheduler.runSyncs();
            restartAndVerify();
          }
          case 1, 2 -> replaceLastEntry(random.nextInt(1, 3));
          case 3 -> flushFirstEntry(random.nextInt(1, 3));
          case 4, 5, 6, 7, 8, 9, 10, 11 -> appendStalledEntry(random.nextInt(1, 3));
          default -> {}
        }
      }
      verifyReads();
      restartAndVerify();
    }
  }

  @Test
  void keepsAllEntriesThroughCrashesAndChangesDuringACopy() {
    for (int seed = 0; seed < 100; seed++) {
      createStalledGroups(seed);
      SplittableRandom random = new SplittableRandom(seed);
      for (int step = 0; step < 400; step++) {
        appendActiveEntry();
        for (int taskCount = random.nextInt(30); taskCount > 0; taskCount--) {
          scheduler.runRandomTask(random);
        }
        switch (random.nextInt(100)) {
          case 0, 1, 2 -> restartAndVerify();
          case 3 -> verifyReads();
          case 4 -> replaceLastEntry(random.nextInt(1, 3));
          case 5 -> flushFirstEntry(random.nextInt(1, 3));
          default -> {}
        }
      }
      restartAndVerify();
    }
  }

  private void createStalledGroups(long seed) {
    directory = new InMemoryDirectory(seed);
    log = scheduler.openLog(directory, settings, Map.of());
    appliedPositions.put(ACTIVE_GROUP_ID, LogPosition.START);
    for (int groupId = 1; groupId <= 2; groupId++) {
      appliedPositions.put(groupId, LogPosition.START);
      log.getLogStore(groupId).saveHardState(HARD_STATE);
      List<LogEntry> entries = new ArrayList<>();
      stalledEntries.put(groupId, entries);
      for (int index = 1; index <= 10; index++) {
        entries.add(createEntry(index, groupId + index / 4, PAYLOAD_BYTES));
        log.getLogStore(groupId).appendEntry(entries.getLast());
        scheduler.runUntilIdle();
      }
    }
  }

  private void appendActiveEntry() {
    LogEntry entry =
        createEntry(appliedPositions.get(ACTIVE_GROUP_ID).index() + 1, 1, PAYLOAD_BYTES);
    log.getLogStore(ACTIVE_GROUP_ID).appendEntry(entry);
    appliedPositions.put(ACTIVE_GROUP_ID, entry.getPosition());
    log.reportFlushedIndex(ACTIVE_GROUP_ID, entry.index());
    log.relocateStalledEntries();
  }

  private void runRandomTasks(SplittableRandom random, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      scheduler.runRandomTask(random);
    }
  }

  private void offerEntryCaches() {
    stalledEntries.forEach(
        (groupId, entries) ->
            log.getLogStore(groupId)
                .setEntryCache(index -> entries.get((int) (index - entries.getFirst().index()))));
  }

  private void appendStalledEntry(int groupId) {
    List<LogEntry> entries = stalledEntries.get(groupId);
    entries.add(createEntry(entries.getLast().index() + 1, entries.getLast().term(), 1));
    log.getLogStore(groupId).appendEntry(entries.getLast());
  }

  private void replaceLastEntry(int groupId) {
    List<LogEntry> entries = stalledEntries.get(groupId);
    LogEntry replaced = entries.removeLast();
    entries.add(createEntry(replaced.index(), replaced.term() + 1, PAYLOAD_BYTES));
    log.getLogStore(groupId).appendEntry(entries.getLast());
    scheduler.runSyncs();
  }

  private void flushFirstEntry(int groupId) {
    List<LogEntry> entries = stalledEntries.get(groupId);
    if (entries.size() > 1) {
      LogPosition position = entries.removeFirst().getPosition();
      appliedPositions.put(groupId, position);
      log.reportFlushedIndex(groupId, position.index());
    }
  }

  /** The reads overlap a running copy. */
  private void verifyReads() {
    Map<Integer, List<LogEntry>> results = new TreeMap<>();
    stalledEntries.forEach(
        (groupId, entries) ->
            log.getLogStore(groupId)
                .readEntries(
                    entries.getFirst().index(),
                    entries.getFirst().index(),
                    1,
                    stored -> results.put(groupId, stored)));
    scheduler.runUntilIdle();
    stalledEntries.forEach(
        (groupId, entries) -> assertSameEntries(results.get(groupId), entries.subList(0, 1)));
  }

  private void restartAndVerify() {
    directory.simulatePowerLoss();
    log = scheduler.openLog(directory, settings, appliedPositions);
    stalledEntries.forEach(
        (groupId, entries) -> {
          RecoveredLog recovered = log.takeRecoveredLog(groupId);
          assertThat(recovered.hardState()).isEqualTo(HARD_STATE);
          assertSameEntries(recovered.entries(), entries);
        });
  }
}
