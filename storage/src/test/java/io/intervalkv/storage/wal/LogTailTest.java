package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens logs after a power loss that has reverted the end record. A log must hold each acknowledged
 * entry, or report that it may not.
 */
class LogTailTest {
  private static final int SECTOR_BYTES = 512;
  private static final LogSettings SETTINGS =
      new LogSettings(10 * SECTOR_BYTES, 1 << 20).withSectorBytes(SECTOR_BYTES);
  private static final int GROUP_ID = 1;

  /** Fills several segments, so that each position in a segment holds the last batch once. */
  private static final int MAX_ENTRY_COUNT = 16;

  enum Damage {
    ZEROED_SECTOR,
    GARBLED_SECTOR,
    ZEROED_TAIL,
    TRUNCATED_FILE
  }

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final Set<Integer> lostGroupIds = new TreeSet<>();
  private final WriteAheadLog log = scheduler.openLog(directory, SETTINGS, Map.of());
  private final byte[] initialEndRecord = readFile(directory, EndRecordFile.NAME);
  private int entryCount;

  @ParameterizedTest
  @EnumSource(Damage.class)
  void reportsEachLossOfAnAcknowledgedEntry(Damage damage) {
    int undetectedLossCount = 0;
    while (entryCount < MAX_ENTRY_COUNT) {
      appendEntry();
      for (String name : listSegmentNames(directory)) {
        for (int offset = 0; offset < readFile(directory, name).length; offset += SECTOR_BYTES) {
          InMemoryDirectory copy = copyAfterPowerLoss();
          damageFile(copy, name, offset, damage);
          WriteAheadLog reopenedLog = openLog(copy);
          if (lostGroupIds.isEmpty() && countEntries(reopenedLog) < entryCount) {
            undetectedLossCount++;
            assertThat(reopenedLog.hasUnverifiedTail())
                .as("%s:%d with entryCount=%d", name, offset, entryCount)
                .isTrue();
          }
        }
      }
    }
    assertThat(undetectedLossCount).isGreaterThanOrEqualTo(MAX_ENTRY_COUNT);
  }

  @Test
  void verifiesTheTailAfterRepeatedPowerLossesBetweenWrites() {
    while (entryCount < MAX_ENTRY_COUNT) {
      appendEntry();
      InMemoryDirectory copy = copyAfterPowerLoss();
      for (int startCount = 0; startCount < 3; startCount++) {
        WriteAheadLog reopenedLog = openLog(copy);
        assertThat(reopenedLog.hasUnverifiedTail()).isFalse();
        assertThat(countEntries(reopenedLog)).isEqualTo(entryCount);
        copy.simulatePowerLoss();
      }
    }
  }

  @Test
  void correctsEachFlippedBitOfATerminator() {
    appendEntry();
    for (int bitIndex = 0; bitIndex < BatchFormat.HEADER_BYTES * Byte.SIZE; bitIndex++) {
      InMemoryDirectory copy = copyAfterPowerLoss();
      long offset = 2L * SECTOR_BYTES + bitIndex / Byte.SIZE;
      copy.flipBit(listSegmentNames(copy).getFirst(), offset, bitIndex % Byte.SIZE);
      assertThat(openLog(copy).hasUnverifiedTail()).as("bitIndex=%d", bitIndex).isFalse();
      assertThat(lostGroupIds).isEmpty();
    }
  }

  /** The write has two sectors of the batch and a terminator. Each bit of the mask persists one. */
  @ParameterizedTest
  @ValueSource(ints = {0b000, 0b001, 0b010, 0b011, 0b100, 0b101, 0b110, 0b111})
  void losesNothingToATornWrite(int sectorMask) {
    appendEntry();
    appendEntry();
    String name = listSegmentNames(directory).get(1);
    InMemoryDirectory copy = copyAfterPowerLoss();
    int[] changedOffsets = listSectorsOfNextWrite(name);
    assertThat(changedOffsets).hasSize(3);
    try (StorageFile file = copy.openFile(name)) {
      for (int index = 0; index < changedOffsets.length; index++) {
        if ((sectorMask & (1 << index)) != 0) {
          int offset = changedOffsets[index];
          file.writeBytes(offset, readFile(directory, name), offset, SECTOR_BYTES);
        }
      }
    }

    WriteAheadLog reopenedLog = openLog(copy);
    assertThat(lostGroupIds).isEmpty();
    assertThat(countEntries(reopenedLog)).isEqualTo((sectorMask & 0b011) == 0b011 ? 3 : 2);
    boolean isOldTerminatorIntact = (sectorMask & 0b001) == 0;
    assertThat(reopenedLog.hasUnverifiedTail())
        .isEqualTo(!isOldTerminatorIntact && sectorMask != 0b111);
  }

  /** The erased batch is the first of its segment, which recovery frees. */
  @Test
  void reportsAnUnverifiedTailAfterEachInterruptedRecovery() {
    appendEntry();
    appendEntry();
    boolean isInterrupted = true;
    for (int successCount = 0; isInterrupted; successCount++) {
      InMemoryDirectory copy = copyAfterPowerLoss();
      damageFile(copy, listSegmentNames(copy).get(1), SECTOR_BYTES, Damage.ZEROED_TAIL);
      copy.injectFault(Fault.IO_ERROR, successCount);
      try {
        openLog(copy).close();
        isInterrupted = false;
      } catch (StorageIoException exception) {
        assertThat(exception).hasMessageContaining("injected");
      }
      copy.clearFault();
      copy.simulatePowerLoss();
      assertThat(openLog(copy).hasUnverifiedTail()).as("successCount=%d", successCount).isTrue();
    }
  }

  @Test
  void reportsAnUnverifiedTailAcrossCleanStopsUntilABatchIsDurable() {
    appendEntry();
    InMemoryDirectory copy = copyAfterPowerLoss();
    damageFile(copy, listSegmentNames(copy).getFirst(), 2 * SECTOR_BYTES, Damage.ZEROED_TAIL);
    for (int startCount = 0; startCount < 3; startCount++) {
      try (WriteAheadLog reopenedLog = openLog(copy)) {
        assertThat(reopenedLog.hasUnverifiedTail()).isTrue();
      }
    }
    openLog(copy).saveCheckState(new byte[1]);
    scheduler.runUntilIdle();
    copy.simulatePowerLoss();
    assertThat(openLog(copy).hasUnverifiedTail()).isFalse();
  }

  @Test
  void verifiesTheTailAfterACleanStopWithoutItsTerminator() {
    appendEntry();
    log.close();
    damageFile(
        directory, listSegmentNames(directory).getFirst(), 2 * SECTOR_BYTES, Damage.ZEROED_TAIL);
    assertThat(openLog(directory).hasUnverifiedTail()).isFalse();
  }

  @Test
  void reportsAnUnverifiedTailIfTheLastSegmentsAndTheManifestAreMissing() {
    appendEntry();
    appendEntry();
    InMemoryDirectory copy = copyAfterPowerLoss();
    listSegmentNames(copy).stream().skip(1).forEach(copy::deleteFile);
    copy.deleteFile(SegmentFiles.MANIFEST_NAME);
    WriteAheadLog reopenedLog = openLog(copy);
    assertThat(countEntries(reopenedLog)).isEqualTo(1);
    assertThat(reopenedLog.hasUnverifiedTail()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsAnUnverifiedTailOnlyIfTheStateIsAheadOfTheLog(int appliedIndex) {
    appendEntry();
    log.close();
    WriteAheadLog reopenedLog =
        scheduler.openLog(directory, SETTINGS, Map.of(GROUP_ID, new LogPosition(appliedIndex, 1)));
    assertThat(reopenedLog.hasUnverifiedTail()).isEqualTo(appliedIndex > entryCount);
  }

  /** The batches alternate between one sector and two. */
  private void appendEntry() {
    appendEntry(entryCount % 2 == 0 ? 20 : SECTOR_BYTES);
  }

  private void appendEntry(int payloadBytes) {
    log.getLogStore(GROUP_ID).appendEntry(createEntry(++entryCount, 1, payloadBytes));
    scheduler.runUntilIdle();
  }

  private int[] listSectorsOfNextWrite(String name) {
    byte[] before = readFile(directory, name);
    appendEntry(SECTOR_BYTES);
    byte[] after = readFile(directory, name);
    return IntStream.range(0, before.length)
        .filter(offset -> before[offset] != after[offset])
        .map(offset -> offset - offset % SECTOR_BYTES)
        .distinct()
        .toArray();
  }

  private InMemoryDirectory copyAfterPowerLoss() {
    InMemoryDirectory copy = directory.copyBlocks();
    replaceFile(copy, EndRecordFile.NAME, initialEndRecord);
    return copy;
  }

  private WriteAheadLog openLog(InMemoryDirectory target) {
    lostGroupIds.clear();
    return scheduler.openLog(
        target, SETTINGS, new TestRecoveryHost(Map.of(GROUP_ID, LogPosition.START), lostGroupIds));
  }

  private static int countEntries(WriteAheadLog reopenedLog) {
    return reopenedLog.takeRecoveredLog(GROUP_ID).entries().size();
  }

  private static void damageFile(InMemoryDirectory target, String name, int offset, Damage damage) {
    byte[] bytes = readFile(target, name);
    switch (damage) {
      case ZEROED_SECTOR -> Arrays.fill(bytes, offset, offset + SECTOR_BYTES, (byte) 0);
      case GARBLED_SECTOR -> {
        byte[] sector = new byte[SECTOR_BYTES];
        new SplittableRandom(offset).nextBytes(sector);
        System.arraycopy(sector, 0, bytes, offset, SECTOR_BYTES);
      }
      case ZEROED_TAIL -> Arrays.fill(bytes, offset, bytes.length, (byte) 0);
      case TRUNCATED_FILE -> bytes = Arrays.copyOf(bytes, offset);
    }
    replaceFile(target, name, bytes);
  }

  private static List<String> listSegmentNames(InMemoryDirectory source) {
    return source.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
  }

  private static byte[] readFile(InMemoryDirectory source, String name) {
    try (StorageFile file = source.openFile(name)) {
      byte[] bytes = new byte[(int) file.getSizeBytes()];
      file.readBytes(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  private static void replaceFile(InMemoryDirectory target, String name, byte[] bytes) {
    try (StorageFile file = target.createFile(name)) {
      file.writeBytes(0, bytes, 0, bytes.length);
      file.syncData();
    }
    target.syncDirectory();
  }
}
