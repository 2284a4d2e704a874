package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftLogStore;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import io.intervalkv.storage.file.local.LocalDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteAheadLogTest {
  private static final LogSettings SETTINGS =
      new LogSettings(1024, 2048).withMaxLoadedBytes(Long.MAX_VALUE);
  private static final int GROUP_ID = 7;
  private static final String FIRST_SEGMENT = "segment-0000000000000001.log";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final List<LogEntry> appendedEntries = new ArrayList<>();
  private WriteAheadLog log = openLog(directory, LogPosition.START);

  @Test
  void batchesOneIterationAndEverythingThatArrivesDuringASync() {
    List<String> events = new ArrayList<>();
    log.getLogStore(1).appendEntry(createEntry(1, 1, 10));
    log.getLogStore(2).saveHardState(new HardState(1, 2));
    scheduler.runLoopTasks();
    log.runAfterDurable(() -> events.add("first"));
    for (int index = 2; index < 5; index++) {
      log.getLogStore(1).appendEntry(createEntry(index, 1, 10));
      scheduler.runLoopTasks();
    }
    log.runAfterDurable(() -> events.add("second"));
    scheduler.nowNanos += 800;
    assertThat(scheduler.syncExecutor.tasks).hasSize(1);
    assertThat(log.getInFlightSyncNanos()).isEqualTo(800);
    assertThat(log.getPendingBytes()).isGreaterThan(40);
    assertThat(events).isEmpty();

    scheduler.syncExecutor.runTasks();
    scheduler.runLoopTasks();
    assertThat(events).containsExactly("first");
    assertThat(log.getSmoothedSyncNanos()).isEqualTo(800);

    scheduler.runUntilIdle();
    log.runAfterDurable(() -> events.add("idle"));
    assertThat(events).containsExactly("first", "second");
    scheduler.runUntilIdle();
    assertThat(events).containsExactly("first", "second", "idle");
    assertThat(log.getSyncCount()).isEqualTo(2);
    assertThat(log.getPendingBytes()).isZero();
    assertThat(log.getInFlightSyncNanos()).isZero();
  }

  @Test
  void sharesOneSyncAmongTheEntriesOfADeferral() {
    log.deferSyncs(scheduler.nowNanos + 1_000_000);
    assertThat(appendToGroups(3, 1, 1, 2)).containsExactly(0L, 0L, 0L, 0L);
    long syncCount = log.getSyncCount();
    log.deferSyncs(0);
    scheduler.runUntilIdle();
    assertThat(log.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(appendToGroups(1, 2)).containsExactly(1L, 2L);
  }

  @Test
  void reportsDurabilityOnlyAfterTheDeferredSync() {
    log.deferSyncs(scheduler.nowNanos + 1_000_000);
    assertThat(appendToGroups(1, 2)).containsExactly(0L, 0L);
    List<String> events = new ArrayList<>();
    log.runAfterDurable(() -> events.add("durable"));
    scheduler.runUntilIdle();
    assertThat(events).isEmpty();
    scheduler.advanceTime(800_000);
    scheduler.runUntilIdle();
    assertThat(events).containsExactly("durable");
    assertThat(appendToGroups(1)).containsExactly(1L);
  }

  /** Appends entries 0.1 ms apart, and returns the count of this call's syncs after each. */
  private List<Long> appendToGroups(int... groupIds) {
    long startCount = log.getSyncCount();
    List<Long> syncCounts = new ArrayList<>();
    for (int groupId : groupIds) {
      log.getLogStore(groupId).appendEntry(createEntry(1, 1, 10));
      scheduler.runUntilIdle();
      syncCounts.add(log.getSyncCount() - startCount);
      scheduler.advanceTime(100_000);
    }
    return syncCounts;
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void neverRetriesOrReportsAFailedBatch(Fault fault) {
    List<String> events = new ArrayList<>();
    directory.injectFault(fault, 0);
    log.getLogStore(GROUP_ID).appendEntry(createEntry(1, 1, 10));
    log.runAfterDurable(() -> events.add("failed"));
    assertThatThrownBy(scheduler::runUntilIdle).isInstanceOf(StorageIoException.class);
    directory.clearFault();
    log.getLogStore(GROUP_ID).appendEntry(createEntry(2, 1, 10));
    log.runAfterDurable(() -> events.add("later"));
    scheduler.runUntilIdle();
    assertThat(events).isEmpty();
    assertThat(log.getDurablePosition()).isEqualTo(DurablePosition.START);
  }

  @Test
  void detectsEveryDamagedByteBeforeTheLastBatch() {
    appendEntries(8, 200);
    log = openLog(directory, LogPosition.START);
    log.getLogStore(GROUP_ID).saveHardState(new HardState(2, 1));
    scheduler.runSyncs();
    int detectedCount = 0;
    for (String name : directory.listFiles()) {
      for (int offset = 0; offset < readFile(name).length; offset++) {
        InMemoryDirectory copy = directory.copyBlocks();
        copy.corruptByte(name, offset);
        try {
          // Damage in unused space or in the last batch loses no entry.
          assertSameEntries(recoverEntries(copy, LogPosition.START), appendedEntries);
        } catch (CorruptStorageException _) {
          detectedCount++;
        }
      }
    }
    assertThat(detectedCount).isGreaterThan(8 * 200);
  }

  @Test
  void distinguishesATornTailFromDamageInsideTheLastSegment() {
    appendEntry(100);
    scheduler.runSyncs();
    int secondBatchOffset = readFile(FIRST_SEGMENT).length - SETTINGS.sectorBytes();
    InMemoryDirectory copy = directory.copyBlocks();
    appendEntry(100);
    scheduler.runSyncs();
    byte[] content = readFile(FIRST_SEGMENT);
    copy.openFile(FIRST_SEGMENT).writeBytes(0, content, 0, secondBatchOffset + 100);
    assertSameEntries(recoverEntries(copy, LogPosition.START), appendedEntries.subList(0, 1));

    directory.corruptByte(FIRST_SEGMENT, SETTINGS.sectorBytes() + 50);
    assertThatThrownBy(() -> openLog(directory, LogPosition.START))
        .isInstanceOf(CorruptStorageException.class)
        .hasMessageContaining(FIRST_SEGMENT);
  }

  @Test
  void ignoresABatchInsideTheValueOfATornBatch() {
    for (int paddingBytes = 0; paddingBytes < SETTINGS.sectorBytes(); paddingBytes++) {
      BinaryWriter batch = new BinaryWriter();
      BatchFormat.startBatch(batch);
      LogRecords.writeIncarnation(batch, 5);
      BatchFormat.endRecords(batch);
      BatchFormat.sealBatch(batch, 12345, 2);
      byte[] payload = new byte[paddingBytes + batch.getSize()];
      System.arraycopy(batch.getBuffer(), 0, payload, paddingBytes, batch.getSize());
      InMemoryDirectory otherDirectory = new InMemoryDirectory(paddingBytes);
      openLog(otherDirectory, LogPosition.START)
          .getLogStore(GROUP_ID)
          .appendEntry(new LogEntry(1, 1, LogEntry.Type.COMMAND, payload));
      scheduler.runSyncs();
      otherDirectory.corruptByte(FIRST_SEGMENT, SETTINGS.sectorBytes());
      otherDirectory.corruptByte(FIRST_SEGMENT, SETTINGS.sectorBytes() + 1);
      otherDirectory.deleteFile(EndRecordFile.NAME);
      assertThat(recoverEntries(otherDirectory, LogPosition.START)).isEmpty();
    }
  }

  @Test
  void detectsEveryMissingSegmentAndRebuildsAMissingManifest() {
    appendEntries(12, 200);
    assertThat(directory.listFiles()).hasSizeGreaterThan(4);
    for (String name : directory.listFiles()) {
      InMemoryDirectory copy = directory.copyBlocks();
      copy.deleteFile(name);
      if (name.equals(SegmentFiles.MANIFEST_NAME) || name.equals(EndRecordFile.NAME)) {
        assertSameEntries(recoverEntries(copy, LogPosition.START), appendedEntries);
        continue;
      }
      assertThatThrownBy(() -> openLog(copy, LogPosition.START))
          .isInstanceOf(CorruptStorageException.class)
          .hasMessageContaining(name);
    }
  }

  @Test
  void refusesAnUnknownFormatVersionWithoutModifyingFiles() {
    appendEntries(2, 200);
    byte[] header =
        new FileFormat(SegmentFormat.FORMAT.magic(), 4)
            .encodeEnvelope(writer -> writer.writeRawBytes(new byte[20], 0, 20));
    directory.openFile(FIRST_SEGMENT).writeBytes(0, header, 0, header.length);
    // Any modification would throw StorageIoException instead.
    directory.injectFault(Fault.IO_ERROR, 0);
    assertThatThrownBy(() -> openLog(directory, LogPosition.START))
        .isInstanceOf(UnknownFormatVersionException.class)
        .hasMessageContainingAll(FIRST_SEGMENT, "format version 4", "supports version 3");
  }

  @Test
  void logsHighestWitnessedPositionWithNextBatch() {
    appendEntries(1, 10);
    long syncCount = log.getSyncCount();
    log.getWitnessedPosition(5).advanceTo(new DurablePosition(2, 1));
    log.getWitnessedPosition(5).advanceTo(new DurablePosition(1, 9));
    scheduler.runUntilIdle();
    assertThat(log.getSyncCount()).isEqualTo(syncCount);

    appendEntries(1, 10);
    assertThat(
            openLog(directory.copyBlocks(), LogPosition.START)
                .getWitnessedPosition(5)
                .getPosition())
        .isEqualTo(new DurablePosition(2, 1));
  }

  @Test
  void recoversVoteFloor() {
    HardState state = new HardState(9, 2, 7);
    log.getLogStore(77).saveHardState(state);
    appendEntries(1, 10);
    assertThat(openLog(directory.copyBlocks(), LogPosition.START).takeRecoveredLog(77).hardState())
        .isEqualTo(state);
  }

  @Test
  void truncatesOnlyFlushedEntriesAndKeepsTheHardState() {
    log.setIncarnation(3);
    log.saveCheckState(new byte[] {7});
    log.getWitnessedPosition(5).advanceTo(new DurablePosition(1, 9));
    log.getLogStore(1).saveHardState(new HardState(9, 2));
    appendEntries(40, 200);
    assertThat(log.isTruncationBlocked()).isTrue();
    assertSameEntries(readEntries(1, 40, Integer.MAX_VALUE), appendedEntries);
    assertSameEntries(readEntries(3, 40, 500), appendedEntries.subList(2, 4));

    log.reportFlushedIndex(GROUP_ID, 40);
    scheduler.runUntilIdle();
    assertThat(log.isTruncationBlocked()).isFalse();
    assertThat(readEntries(1, 40, 0)).isEmpty();
    assertSameEntries(readEntries(36, 40, 0), appendedEntries.subList(35, 36));
    WriteAheadLog reopenedLog =
        openLog(directory.copyBlocks(), appendedEntries.getLast().getPosition());
    assertThat(reopenedLog.getCheckState()).containsExactly(7);
    assertThat(reopenedLog.getWitnessedPosition(5).getPosition())
        .isEqualTo(new DurablePosition(1, 9));
    assertThat(directory.listFiles())
        .filteredOn(name -> !name.equals(EndRecordFile.NAME))
        .hasSizeLessThanOrEqualTo(6);

    assertThatThrownBy(() -> openLog(directory, new LogPosition(5, 1)))
        .isInstanceOf(CorruptStorageException.class)
        .hasMessageContaining("applied through index 5");
    log = openLog(directory, new LogPosition(40, 1));
    assertThat(log.takeRecoveredLog(1).hardState()).isEqualTo(new HardState(9, 2));
    assertThat(log.getDurablePosition()).isEqualTo(new DurablePosition(3, 40));
  }

  @Test
  void keepsTheLastSegmentThatHoldsACheckpoint() {
    log.getLogStore(GROUP_ID).saveHardState(new HardState(9, 2));
    appendEntries(1, 10);
    log = scheduler.openLog(directory, new LogSettings(1024, 0), Map.of());
    log.reportFlushedIndex(GROUP_ID, 1);
    scheduler.runUntilIdle();
    log = openLog(directory, new LogPosition(1, 1));
    assertThat(log.takeRecoveredLog(GROUP_ID).hardState()).isEqualTo(new HardState(9, 2));
  }

  @Test
  void keepsDivergentEntriesUntilTheirResetIsDurable() {
    log.getLogStore(1).appendEntry(createEntry(1, 1, 10));
    appendEntries(40, 200);
    LogPosition snapshot = new LogPosition(3, 2);
    log = openLog(directory, snapshot);
    log.reportFlushedIndex(1, 1);
    scheduler.runUntilIdle();
    log =
        scheduler.openLog(
            directory, SETTINGS, Map.of(GROUP_ID, snapshot, 1, new LogPosition(1, 1)));
    assertThat(log.takeRecoveredLog(GROUP_ID).entries()).isEmpty();
  }

  @Test
  void doesNotRecycleASegmentDuringARead() {
    appendEntries(40, 200);
    List<LogEntry> entries = new ArrayList<>();
    log.getLogStore(GROUP_ID).readEntries(1, 40, Integer.MAX_VALUE, entries::addAll);
    Runnable readTask = scheduler.backgroundExecutor.tasks.removeLast();
    log.reportFlushedIndex(GROUP_ID, 40);
    scheduler.runUntilIdle();
    readTask.run();
    scheduler.runUntilIdle();
    assertSameEntries(entries, appendedEntries);
    assertThat(readEntries(1, 40, 0)).isEmpty();
  }

  @Test
  void detectsADamagedEntryWhenReadingIt() {
    appendEntries(2, 200);
    directory.corruptByte(FIRST_SEGMENT, 150);
    assertThat(readEntries(1, 2, 0)).isEmpty();
    assertThat(log.getScrubber().hasDamagedSegment()).isTrue();
  }

  @Test
  void leavesPayloadsBeyondTheLimitInTheFiles() {
    for (int index = 1; index <= 5; index++) {
      appendedEntries.add(new LogEntry(index, 1, LogEntry.Type.COMMAND, new byte[200]));
      for (int groupId = 1; groupId <= 3; groupId++) {
        log.getLogStore(groupId).appendEntry(appendedEntries.getLast());
      }
    }
    LogEntry membership = new LogEntry(6, 1, LogEntry.Type.MEMBERSHIP, new byte[7]);
    log.getLogStore(3).appendEntry(membership);
    scheduler.runUntilIdle();

    log = scheduler.openLog(directory, SETTINGS.withMaxLoadedBytes(1500), Map.of());
    assertSameEntries(log.takeRecoveredLog(1).entries(), appendedEntries);
    assertThat(log.takeRecoveredLog(2).arePayloadsLoaded()).isFalse();
    assertThat(log.takeRecoveredLog(3).entries())
        .map(entry -> entry.payload().length)
        .containsExactly(0, 0, 0, 0, 0, 7);
  }

  @Test
  void failsAtADamagedEntryThatWasNeverLoaded() {
    appendEntries(2, 200);
    log = scheduler.openLog(directory, SETTINGS.withMaxLoadedBytes(0), Map.of());
    assertSameEntries(readEntries(1, 2, 1000), appendedEntries);
    directory.corruptByte(FIRST_SEGMENT, 150);
    assertThatThrownBy(() -> readEntries(1, 2, 0)).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void resetsADivergentLogWithoutAdvancingTheDurablePosition() {
    appendEntries(5, 10);
    DurablePosition position = log.getDurablePosition();
    for (LogPosition applied : List.of(new LogPosition(3, 2), new LogPosition(9, 2))) {
      log = openLog(directory, applied);
      assertThat(log.takeRecoveredLog(GROUP_ID).entries()).isEmpty();
      assertThat(readEntries(1, 5, 1000)).isEmpty();
      assertThat(log.getDurablePosition()).isEqualTo(position);
    }
  }

  @Test
  void reportsALowerPositionOnAnOldDisk() {
    appendEntries(2, 10);
    InMemoryDirectory oldDirectory = directory.copyBlocks();
    log.getLogStore(GROUP_ID).saveHardState(new HardState(2, 1));
    scheduler.runUntilIdle();
    DurablePosition position =
        DurablePosition.decode(new BinaryReader(log.getDurablePosition().encodeToBytes()));
    assertThat(openLog(oldDirectory, LogPosition.START).getDurablePosition()).isLessThan(position);
    assertThat(new DurablePosition(1, 0)).isGreaterThan(position);
  }

  @Test
  void rejectsInvalidCalls() {
    RaftLogStore store = log.getLogStore(GROUP_ID);
    assertThatThrownBy(() -> store.appendEntry(createEntry(2, 1, 0)))
        .isInstanceOf(InvariantViolationError.class);
    assertThatThrownBy(() -> log.setIncarnation(0)).isInstanceOf(IllegalArgumentException.class);
    log.removeGroup(GROUP_ID);
    assertThat(log.getGroupIds()).isEmpty();
    assertThatThrownBy(() -> store.appendEntry(createEntry(1, 1, 0)))
        .isInstanceOf(InvariantViolationError.class);
  }

  @Test
  void runsNoTaskOrCallbackAfterClose() {
    List<String> events = new ArrayList<>();
    appendEntry(10);
    log.runAfterDurable(() -> events.add("durable"));
    scheduler.runLoopTasks();
    log.close();
    scheduler.runUntilIdle();
    assertThat(events).isEmpty();
  }

  @Test
  void readsNoRecordsOfOtherGroups() {
    InMemoryDirectory sharedDirectory = new InMemoryDirectory(2);
    log = scheduler.openLog(sharedDirectory, new LogSettings(1 << 20, 1 << 20), Map.of());
    for (int index = 1; index <= 20; index++) {
      appendEntry(500);
      appendEntry(500);
      for (int groupId = 0; groupId < GROUP_ID; groupId++) {
        log.getLogStore(groupId).appendEntry(createEntry(index, 1, 1000));
      }
      scheduler.runUntilIdle();
    }
    long startBytes = sharedDirectory.getReadBytes();

    assertSameEntries(readEntries(1, 40, Integer.MAX_VALUE), appendedEntries);

    assertThat(sharedDirectory.getReadBytes() - startBytes).isBetween(40L * 500, 40L * 520);
  }

  @Test
  void recoversRecycledSegmentsAndLargeEntriesFromLocalFiles(@TempDir Path path) {
    LocalDirectory localDirectory = LocalDirectory.openDirectory(path.resolve("logs/loop-0"));
    log = openLog(localDirectory, LogPosition.START);
    for (int index = 1; index <= 60; index++) {
      appendEntries(1, 200);
      log.reportFlushedIndex(GROUP_ID, index);
    }
    assertThat(localDirectory.listFiles())
        .hasSizeLessThanOrEqualTo(7)
        .doesNotContain(FIRST_SEGMENT);
    appendEntries(1, 17 << 20);
    appendEntries(2, 200);
    assertSameEntries(readEntries(61, 63, 1000), appendedEntries.subList(60, 61));
    log.close();
    assertSameEntries(
        recoverEntries(localDirectory, new LogPosition(60, 1)), appendedEntries.subList(60, 63));
  }

  private WriteAheadLog openLog(StorageDirectory logDirectory, LogPosition applied) {
    return scheduler.openLog(logDirectory, SETTINGS, Map.of(GROUP_ID, applied));
  }

  private List<LogEntry> recoverEntries(StorageDirectory logDirectory, LogPosition applied) {
    try (WriteAheadLog recoveredLog = openLog(logDirectory, applied)) {
      return recoveredLog.takeRecoveredLog(GROUP_ID).entries();
    }
  }

  private void appendEntry(int payloadBytes) {
    appendedEntries.add(createEntry(appendedEntries.size() + 1L, 1, payloadBytes));
    log.getLogStore(GROUP_ID).appendEntry(appendedEntries.getLast());
  }

  /** Appends each entry in a batch of its own. */
  private void appendEntries(int entryCount, int payloadBytes) {
    for (int index = 0; index < entryCount; index++) {
      appendEntry(payloadBytes);
      scheduler.runUntilIdle();
    }
  }

  private List<LogEntry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<List<LogEntry>> results = new ArrayList<>();
    log.getLogStore(GROUP_ID).readEntries(firstIndex, lastIndex, maxBytes, results::add);
    assertThat(results).isEmpty();
    scheduler.runUntilIdle();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private byte[] readFile(String name) {
    try (StorageFile file = directory.openFile(name)) {
      byte[] bytes = new byte[(int) file.getSizeBytes()];
      file.readBytes(0, bytes, 0, bytes.length);
      return bytes;
    }
  }
}
