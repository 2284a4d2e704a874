package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.AtomicFile;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages a log whose batches each hold the entries of several groups. */
class LogDamageTest {
  private static final LogSettings SETTINGS = new LogSettings(1024, 1 << 20);
  private static final List<Integer> GROUP_IDS = List.of(1, 2, 3);
  private static final int ENTRY_COUNT = 8;
  private static final int PAYLOAD_BYTES = 60;
  private static final int ENTRY_HEADER_BYTES = 7;
  private static final HardState HARD_STATE = new HardState(1, 2);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final Set<Integer> lostGroupIds = new TreeSet<>();
  private WriteAheadLog log = scheduler.openLog(directory, SETTINGS, Map.of());

  @BeforeEach
  void appendEntries() {
    GROUP_IDS.forEach(groupId -> log.getLogStore(groupId).saveHardState(HARD_STATE));
    scheduler.runUntilIdle();
    for (int offset = 0; offset < ENTRY_COUNT; offset++) {
      for (int groupId : GROUP_IDS) {
        log.getLogStore(groupId).appendEntry(createEntries(groupId).get(offset));
      }
      scheduler.runUntilIdle();
    }
    appendUnrelatedBatch();
  }

  @Test
  void eachGroupIsCompleteOrReportedAfterAnyDamagedByte() {
    for (String name : directory.listFiles()) {
      for (int offset = 0; offset < readFile(name).length(); offset++) {
        InMemoryDirectory copy = directory.copyBlocks();
        copy.corruptByte(name, offset);
        reopenLog(copy, 0);
        List<Integer> intactIds =
            GROUP_IDS.stream().filter(id -> !lostGroupIds.contains(id)).toList();
        intactIds.forEach(this::assertComplete);
        appendUnrelatedBatch();

        reopenLog(copy, 0);
        assertThat(lostGroupIds).as("second loss at %s:%d", name, offset).isEmpty();
        intactIds.forEach(this::assertComplete);
      }
    }
  }

  @Test
  void correctsEachFlippedBitOfEachBatch() {
    for (String name : directory.listFiles()) {
      String content = readFile(name);
      for (int offset : listBatchByteOffsets(name)) {
        for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
          InMemoryDirectory copy = directory.copyBlocks();
          copy.flipBit(name, offset, bitIndex);
          reopenLog(copy, 0);

          assertThat(lostGroupIds).as("%s:%d, bit %d", name, offset, bitIndex).isEmpty();
          GROUP_IDS.forEach(this::assertComplete);
          assertThat(readFile(copy, name)).isEqualTo(content);
        }
      }
    }
  }

  /** The batch's checksum alone would attribute this damage to one bit of the first entry. */
  @Test
  void rejectsACorrectionThatLeavesAnEntryDamaged() {
    findPayload(
        createEntries(1).getFirst(),
        (name, payloadOffset) -> {
          int batchOffset = payloadOffset - ENTRY_HEADER_BYTES - BatchFormat.HEADER_BYTES;
          byte[] batch = new byte[getBatchBytes(name, batchOffset)];
          directory.flipBit(name, payloadOffset, 0);
          try (StorageFile file = directory.openFile(name)) {
            file.readBytes(batchOffset, batch, 0, batch.length);
            ByteBuffer.wrap(batch).putInt(BatchFormat.computeChecksum(batch, 0, batch.length));
            file.writeBytes(batchOffset, batch, 0, batch.length);
          }
          directory.flipBit(name, payloadOffset, 1);
        });

    reopenLog(directory, 0);
    assertThat(lostGroupIds).contains(1);
  }

  @Test
  void damagedEntryLosesOnlyItsGroupAndNothingOnceItIsFlushed() {
    for (LogEntry entry : createEntries(2)) {
      InMemoryDirectory copy = directory.copyBlocks();
      corruptPayload(copy, entry);
      reopenLog(copy.copyBlocks(), 0);
      assertThat(lostGroupIds).containsExactly(2);
      assertThat(log.takeRecoveredLog(2).hardState()).isEqualTo(HARD_STATE);

      if (entry.index() < ENTRY_COUNT) {
        reopenLog(copy, entry.index());
        assertThat(lostGroupIds).isEmpty();
        assertSameEntries(
            log.takeRecoveredLog(2).entries(),
            createEntries(2).subList((int) entry.index(), ENTRY_COUNT));
      }
    }
  }

  /** The damaged id is that of group 1, whose later entry shows that it has lost nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsGroupWhoseLastEntryHasADamagedGroupId(boolean isIndexDamaged) {
    LogEntry entry = createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES);
    appendBatch(2, entry);
    appendBatch(1, createEntry(ENTRY_COUNT + 1, 1, PAYLOAD_BYTES));
    byte[] idAndIndex = {1, (byte) (isIndexDamaged ? 99 : entry.index())};
    overwriteRecord(entry, 1, idAndIndex);

    reopenLog(directory, 0);
    assertThat(lostGroupIds).isEqualTo(isIndexDamaged ? Set.of(2, 3) : Set.of(2));
  }

  /** A follower that catches up stores entries and snapshots of terms before its current one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHardStateOfSkippedBatchIfTheLogContinuesInAnEarlierTerm(boolean isReset) {
    HardState hardState = new HardState(7, 3, 7);
    log.getLogStore(2).saveHardState(hardState);
    LogEntry skippedEntry = createEntry(ENTRY_COUNT + 1, 1, PAYLOAD_BYTES);
    appendBatch(1, skippedEntry);
    if (isReset) {
      log.getLogStore(2).resetLog(new LogPosition(ENTRY_COUNT, 2));
      scheduler.runUntilIdle();
    } else {
      appendBatch(2, createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES));
    }
    byte[] unknownRecordType = {99};
    overwriteRecord(skippedEntry, 0, unknownRecordType);

    reopenLog(directory, ENTRY_COUNT);
    assertThat(lostGroupIds).containsExactly(1);
    assertThat(log.takeRecoveredLog(2).hardState()).isEqualTo(hardState);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsDamagedLastBatchAfterStopAndAfterKill(boolean isClosed) {
    LogEntry entry = createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES);
    appendBatch(2, entry);
    if (isClosed) {
      log.close();
      directory.simulatePowerLoss();
    }
    InMemoryDirectory copy = directory.copyBlocks();
    corruptPayload(copy, entry);
    reopenLog(copy, 0);
    assertThat(lostGroupIds).containsExactly(2);

    overwriteRecord(entry, -BatchFormat.HEADER_BYTES, new byte[2 * PAYLOAD_BYTES]);
    reopenLog(directory, 0);
    assertThat(lostGroupIds).containsExactly(2);
    assertComplete(1);
    assertComplete(3);
  }

  @Test
  void reportsLastBatchThatIsDamagedAfterARecovery() {
    LogEntry entry = createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES);
    appendBatch(2, entry);
    directory.deleteFile(EndRecordFile.NAME);
    reopenLog(directory, 0);
    directory.simulatePowerLoss();
    corruptPayload(directory, entry);
    reopenLog(directory, 0);
    assertThat(lostGroupIds).containsExactly(2);
  }

  @Test
  void losesNothingToAFlippedBitInAnySegmentHeader() {
    for (String name : listSegmentNames()) {
      for (int bitIndex = 0; bitIndex < Segment.HEADER_BYTES * Byte.SIZE; bitIndex++) {
        InMemoryDirectory copy = directory.copyBlocks();
        copy.flipBit(name, bitIndex / Byte.SIZE, bitIndex % Byte.SIZE);
        reopenLog(copy, 0);
        assertThat(lostGroupIds).as("%s, bit %d", name, bitIndex).isEmpty();
        GROUP_IDS.forEach(this::assertComplete);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNothingToADestroyedSpareSegmentAfterACheckOrAStop(boolean isClosed) {
    String spareName = listSegmentNames().getLast();
    assertThat(listBatchByteOffsets(spareName)).isEmpty();
    IntStream.range(0, Segment.HEADER_BYTES)
        .forEach(offset -> directory.corruptByte(spareName, offset));
    if (isClosed) {
      log.close();
    } else {
      log.getScrubber().checkFileNames(() -> {});
      scheduler.runUntilIdle();
    }
    reopenLog(directory, 0);
    assertThat(lostGroupIds).isEmpty();
    GROUP_IDS.forEach(this::assertComplete);
  }

  @Test
  void eachGroupIsCompleteOrReportedAfterAnyUnreadableFile() {
    for (String name : directory.listFiles()) {
      InMemoryDirectory copy = directory.copyBlocks();
      copy.makeUnreadable(name, 1);
      reopenLog(copy, 0);
      assertThat(name.endsWith(".log") || lostGroupIds.isEmpty()).as(name).isTrue();
      GROUP_IDS.stream().filter(id -> !lostGroupIds.contains(id)).forEach(this::assertComplete);
    }
  }

  @Test
  void losesOnlyTheGroupsOfABatchWithADestroyedHeader() {
    LogEntry entry = createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES);
    appendBatch(2, entry);
    overwriteRecord(entry, -BatchFormat.HEADER_BYTES, new byte[BatchFormat.HEADER_BYTES]);
    reopenLog(directory, 0);
    assertThat(lostGroupIds).containsExactly(2);
  }

  /** Each step writes one batch, with a record of one kind. One or two batches are then erased. */
  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void losesExactlyTheGroupsThatErasedBatchesMayConcern(int erasedCount, boolean isLast) {
    record Step(List<Integer> groupIds, Consumer<WriteAheadLog> action) {}
    List<Step> steps =
        List.of(
            new Step(List.of(1), each -> each.getLogStore(1).saveHardState(new HardState(5, 3))),
            new Step(List.of(2), each -> each.getLogStore(2).resetLog(LogPosition.START)),
            new Step(
                List.of(1, 3),
                each ->
                    List.of(1, 3)
                        .forEach(id -> each.getLogStore(id).appendEntry(createEntry(1, 2, 8)))),
            new Step(GROUP_IDS, each -> each.saveCheckState(new byte[1])),
            new Step(GROUP_IDS, each -> each.setIncarnation(7)),
            new Step(
                List.of(),
                each ->
                    IntStream.range(0, 97)
                        .forEach(
                            index -> each.getLogStore(100 + index).saveHardState(HARD_STATE))));
    for (Step step : steps) {
      InMemoryDirectory target = new InMemoryDirectory(1);
      LogSettings settings = new LogSettings(1 << 20, 1 << 20);
      log = scheduler.openLog(target, settings, Map.of());
      GROUP_IDS.forEach(id -> log.getLogStore(id).appendEntry(createEntry(1, 1, 8)));
      scheduler.runUntilIdle();
      step.action.accept(log);
      scheduler.runUntilIdle();
      for (int count = 0; count < erasedCount - (isLast ? 1 : 0); count++) {
        appendUnrelatedBatch();
      }
      long sequence = log.getDurablePosition().batchSequence();
      byte[] zeros = new byte[erasedCount * settings.sectorBytes()];
      try (StorageFile file = target.openFile(listSegmentNames().getFirst())) {
        file.writeBytes(2L * settings.sectorBytes(), zeros, 0, zeros.length);
      }

      boolean isConfined = step.groupIds.size() < GROUP_IDS.size();
      // The second start precedes any write.
      for (int startCount = 0; startCount < (isConfined ? 2 : 1); startCount++) {
        reopenLog(target, 0);
        assertThat(lostGroupIds).containsExactlyElementsOf(isConfined ? step.groupIds : GROUP_IDS);
        if (isConfined) {
          assertThat(log.getDurablePosition().batchSequence()).isEqualTo(sequence);
        }
      }
    }
  }

  @Test
  void losesNoOtherGroupToConsecutiveErasedBatches() {
    eraseBatchesOfOtherGroups(/* batchCount= */ 2, /* groupCount= */ 1);
    assertThat(lostGroupIds).isEmpty();
  }

  @Test
  void losesNoOtherGroupToAnErasedBatchOfManyGroups() {
    eraseBatchesOfOtherGroups(/* batchCount= */ 1, /* groupCount= */ 97);
    assertThat(lostGroupIds).isEmpty();
  }

  @Test
  void readsASummaryOfAnEarlierRelease() {
    BatchSummary summary = BatchSummary.decode(new BinaryReader(new byte[] {2, 7, 9}));

    assertThat(summary.coversBatches(1)).isTrue();
    assertThat(summary.coversBatches(2)).isFalse();
    assertThat(summary.listGroups(1)).containsExactly(7, 9);
    assertThat(BatchSummary.decode(new BinaryReader(new byte[481])).coversBatches(1)).isFalse();
  }

  /** Batch {@code index} has a record of the group {@code GROUP_IDS.get(index)} only. */
  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "0,3", "1,2", "1,3", "2,3"})
  void losesOnlyTheGroupsInARunOfErasedBatches(int startIndex, int endIndex) {
    InMemoryDirectory target = new InMemoryDirectory(1);
    LogSettings settings = new LogSettings(1 << 20, 1 << 20);
    log = scheduler.openLog(target, settings, Map.of());
    GROUP_IDS.forEach(id -> log.getLogStore(id).appendEntry(createEntry(1, 1, 8)));
    scheduler.runUntilIdle();
    for (int groupId : GROUP_IDS) {
      log.getLogStore(groupId).appendEntry(createEntry(2, 1, 8));
      scheduler.runUntilIdle();
    }
    byte[] zeros = new byte[(endIndex - startIndex) * settings.sectorBytes()];
    try (StorageFile file = target.openFile(listSegmentNames().getFirst())) {
      file.writeBytes((2L + startIndex) * settings.sectorBytes(), zeros, 0, zeros.length);
    }

    reopenLog(target, 0);
    assertThat(lostGroupIds).containsExactlyElementsOf(GROUP_IDS.subList(startIndex, endIndex));
  }

  @Test
  void encodesTheSummariesOfFormat6AsLists() {
    BatchSummary.Builder builder = new BatchSummary.Builder();
    builder.addGroup(3);
    var _ = builder.finishSingleBatch();
    builder.addGroup(7);
    builder.addGroup(9);
    BinaryWriter writer = new BinaryWriter();
    builder.finishSingleBatch().encode(writer);

    assertThat(writer.toByteArray()).containsExactly(2, 7, 9);
    IntStream.range(0, 97).forEach(builder::addGroup);
    assertThat(builder.finishSingleBatch()).isSameAs(BatchSummary.UNKNOWN);
  }

  @Test
  void readsAnEndRecordThatFollowsALargerOne() {
    EndRecordFile endFile = new EndRecordFile(new InMemoryDirectory(1));
    endFile.openFile(0, EndRecordFile.EndRecord.UNKNOWN);
    BatchSummary.Builder builder = new BatchSummary.Builder();
    IntStream.range(0, 1000).forEach(builder::addGroup);

    endFile.recordSync(1, 0, builder.finishBatch());
    assertThat(endFile.readRecord().summary().listGroups(1)).hasSize(1000);
    endFile.recordSync(2, 0, BatchSummary.UNKNOWN);
    assertThat(endFile.readRecord().syncedSequence()).isEqualTo(2);
  }

  private void eraseBatchesOfOtherGroups(int batchCount, int groupCount) {
    InMemoryDirectory target = new InMemoryDirectory(1);
    LogSettings settings = new LogSettings(1 << 20, 1 << 20);
    log = scheduler.openLog(target, settings, Map.of());
    GROUP_IDS.forEach(id -> log.getLogStore(id).appendEntry(createEntry(1, 1, 8)));
    scheduler.runUntilIdle();
    for (int count = 0; count < batchCount; count++) {
      IntStream.range(100, 100 + groupCount)
          .forEach(groupId -> log.getLogStore(groupId).saveHardState(HARD_STATE));
      scheduler.runUntilIdle();
    }
    appendUnrelatedBatch();
    byte[] zeros = new byte[batchCount * settings.sectorBytes()];
    try (StorageFile file = target.openFile(listSegmentNames().getFirst())) {
      file.writeBytes(2L * settings.sectorBytes(), zeros, 0, zeros.length);
    }
    reopenLog(target, 0);
  }

  @Test
  void ignoresASummaryOfAnotherSegment() {
    LogEntry entry = createEntry(ENTRY_COUNT + 1, 2, PAYLOAD_BYTES);
    appendBatch(2, entry);
    overwriteRecord(entry, -BatchFormat.HEADER_BYTES, new byte[BatchFormat.HEADER_BYTES]);
    EndRecordFile endFile = new EndRecordFile(directory);
    EndRecordFile.EndRecord end = endFile.readRecord();
    endFile.openFile(end.syncedSequence(), end);
    endFile.recordSync(end.syncedSequence(), end.salt() + 1, end.summary());

    reopenLog(directory, 0);
    assertThat(lostGroupIds).containsExactlyElementsOf(GROUP_IDS);
  }

  @Test
  void readsEndRecordOfVersion1() {
    new AtomicFile(directory, EndRecordFile.NAME, new FileFormat(0x494B5645, 1))
        .writeContent(
            writer -> {
              writer.writeLong(log.getDurablePosition().batchSequence());
              writer.writeBoolean(true);
            });

    reopenLog(directory, 0);
    assertThat(log.hasUnverifiedTail()).isFalse();
    GROUP_IDS.forEach(this::assertComplete);
  }

  /** Version 1 has no end record, and aligns batches to 8 bytes. */
  @ParameterizedTest
  @CsvSource({"false,0", "true,0", "false,545096707", "false,-5", "false,8192"})
  void opensSegmentOfVersion1(boolean isHeaderDamaged, int fingerprint) {
    long salt = 77;
    BinaryWriter content = new BinaryWriter();
    byte[] header =
        new FileFormat(SegmentFormat.FORMAT.magic(), 1)
            .encodeEnvelope(
                writer -> {
                  writer.writeLong(1);
                  writer.writeLong(salt);
                  writer.writeInt(fingerprint);
                });
    content.writeRawBytes(isHeaderDamaged ? new byte[header.length] : header, 0, header.length);
    for (LogEntry entry : createEntries(1)) {
      BinaryWriter batch = new BinaryWriter();
      BatchFormat.startBatch(batch);
      LogRecords.writeEntry(batch, 1, entry, entry.index() == 1 ? 0 : 1);
      BatchFormat.endRecords(batch);
      BatchFormat.sealBatch(batch, salt, entry.index());
      content.writeRawBytes(batch.getBuffer(), 0, batch.getSize());
    }
    InMemoryDirectory oldDirectory = new InMemoryDirectory(2);
    oldDirectory
        .createFile(listSegmentNames().getFirst())
        .writeBytes(0, content.getBuffer(), 0, content.getSize());
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      reopenLog(oldDirectory, 0);
      if (!isHeaderDamaged) {
        assertThat(log.getScrubber().hasDamagedSegment()).isFalse();
      }
      assertThat(lostGroupIds).isEmpty();
      assertComplete(1);
      appendUnrelatedBatch();
      oldDirectory.simulatePowerLoss();
    }
  }

  @Test
  void emptiedDirectoryLosesAllGroups() {
    directory.listFiles().forEach(directory::deleteFile);
    reopenLog(directory, 0);
    assertThat(lostGroupIds).containsExactlyElementsOf(GROUP_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ENTRY_COUNT - 1})
  void scrubReleasesADamagedSegment(int entryOffset) {
    scrubLog(ScrubPosition.START);
    assertThat(log.getScrubber().hasDamagedSegment()).isFalse();
    corruptPayload(directory, createEntries(2).get(entryOffset));
    scrubLog(ScrubPosition.START);
    assertRepairedByFlush();
  }

  @Test
  void openLogReplacesDeletedSegments() {
    listSegmentNames().forEach(directory::deleteFile);
    // The second check finds the segment that was already prepared.
    for (int checkCount = 0; checkCount < 2; checkCount++) {
      log.getScrubber().checkFileNames(() -> {});
      scheduler.runUntilIdle();
      appendUnrelatedBatch();
    }
    assertRepairedByFlush();
  }

  @Test
  void scrubPassEndsAlthoughTheLogGrowsFaster() {
    List<ScrubStep> steps = new ArrayList<>(List.of(new ScrubStep(0, ScrubPosition.START)));
    for (int index = 1; steps.getLast().nextPosition() != null; index++) {
      assertThat(index).as("step count").isLessThan(20);
      log.getLogStore(9).appendEntry(createEntry(index, 1, SETTINGS.segmentBytes()));
      scheduler.runUntilIdle();
      log.getScrubber().scrubFile(steps.getLast().nextPosition(), steps::add);
      scheduler.runUntilIdle();
    }
  }

  private void assertRepairedByFlush() {
    log.getScrubber().checkFileNames(() -> {});
    scheduler.runUntilIdle();
    assertThat(log.getScrubber().hasDamagedSegment()).isTrue();
    assertThat(log.isTruncationBlocked()).isTrue();
    GROUP_IDS.forEach(groupId -> log.reportFlushedIndex(groupId, ENTRY_COUNT));
    scheduler.runUntilIdle();
    assertThat(log.getScrubber().hasDamagedSegment()).isFalse();

    reopenLog(directory, ENTRY_COUNT);
    assertThat(lostGroupIds).isEmpty();
    assertThat(log.getScrubber().hasDamagedSegment()).isFalse();
    assertThat(log.takeRecoveredLog(2).hardState()).isEqualTo(HARD_STATE);
  }

  private void scrubLog(@Nullable ScrubPosition position) {
    if (position != null) {
      log.getScrubber().scrubFile(position, step -> scrubLog(step.nextPosition()));
      scheduler.runUntilIdle();
    }
  }

  private void appendUnrelatedBatch() {
    log.getLogStore(9).saveHardState(HARD_STATE);
    scheduler.runUntilIdle();
  }

  private void appendBatch(int groupId, LogEntry entry) {
    log.getLogStore(groupId).appendEntry(entry);
    scheduler.runUntilIdle();
  }

  private void assertComplete(int groupId) {
    assertSameEntries(log.takeRecoveredLog(groupId).entries(), createEntries(groupId));
  }

  private void reopenLog(InMemoryDirectory logDirectory, long appliedIndex) {
    Map<Integer, LogPosition> positions = new TreeMap<>();
    GROUP_IDS.forEach(
        groupId ->
            positions.put(groupId, new LogPosition(appliedIndex, appliedIndex == 0 ? 0 : groupId)));
    lostGroupIds.clear();
    log = scheduler.openLog(logDirectory, SETTINGS, new TestRecoveryHost(positions, lostGroupIds));
  }

  /** The term is the group id, which gives each group distinct payloads. */
  private static List<LogEntry> createEntries(int groupId) {
    return IntStream.rangeClosed(1, ENTRY_COUNT)
        .mapToObj(index -> createEntry(index, groupId, PAYLOAD_BYTES))
        .toList();
  }

  private void corruptPayload(InMemoryDirectory target, LogEntry entry) {
    findPayload(entry, (name, offset) -> target.corruptByte(name, offset + entry.index()));
  }

  private void overwriteRecord(LogEntry entry, int recordOffset, byte[] bytes) {
    findPayload(
        entry,
        (name, offset) -> {
          try (StorageFile file = directory.openFile(name)) {
            file.writeBytes(offset - ENTRY_HEADER_BYTES + recordOffset, bytes, 0, bytes.length);
          }
        });
  }

  /** Passes the file name and the offset of the payload of {@code entry} to {@code action}. */
  private void findPayload(LogEntry entry, ObjIntConsumer<String> action) {
    for (String name : directory.listFiles()) {
      int offset = readFile(name).indexOf(new String(entry.payload(), StandardCharsets.ISO_8859_1));
      if (offset >= 0) {
        action.accept(name, offset);
      }
    }
  }

  private List<String> listSegmentNames() {
    return directory.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
  }

  /** Returns the offset of each byte of each batch, without the padding. */
  private List<Integer> listBatchByteOffsets(String name) {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < readFile(name).length(); offset += SETTINGS.sectorBytes()) {
      IntStream.range(offset, offset + getBatchBytes(name, offset)).forEach(offsets::add);
    }
    return offsets;
  }

  /** Returns 0 unless a valid batch starts at {@code offset}. */
  private int getBatchBytes(String name, int offset) {
    try (StorageFile file = directory.openFile(name)) {
      SegmentReader reader = new SegmentReader(file, file.getSizeBytes());
      BatchFormat.Batch batch =
          BatchFormat.readBatch(
              reader, BatchFormat.readSalt(reader, SETTINGS.sectorBytes()), offset);
      return batch == null || batch.isTerminator() ? 0 : batch.sizeBytes();
    }
  }

  private String readFile(String name) {
    return readFile(directory, name);
  }

  private static String readFile(InMemoryDirectory source, String name) {
    try (StorageFile file = source.openFile(name)) {
      byte[] bytes = new byte[(int) file.getSizeBytes()];
      file.readBytes(0, bytes, 0, bytes.length);
      return new String(bytes, StandardCharsets.ISO_8859_1);
    }
  }
}
