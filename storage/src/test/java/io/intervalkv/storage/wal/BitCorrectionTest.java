package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Distinguishes one flipped bit from other damage with the same CRC-32C syndrome. */
class BitCorrectionTest {
  private static final LogSettings SETTINGS = new LogSettings(1 << 20, 1 << 20);
  private static final int GROUP_ID = 1;
  private static final int LARGE_PAYLOAD_BYTES = 20_000;
  private static final int BATCH_OFFSET = SETTINGS.sectorBytes();

  /** An offset in the batch that lies inside the payload of its entry. */
  private static final int PAYLOAD_OFFSET = 50;

  private static final long REFLECTED_CRC32C_GENERATOR = 0x1_05EC_76F1L;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final Set<Integer> lostGroupIds = new TreeSet<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsEntryWhoseDamageHasTheSyndromeOfOneBit(boolean hasSecondChecksum) {
    writeBatch(LARGE_PAYLOAD_BYTES, hasSecondChecksum);
    injectDamageWithTheSyndromeOfOneBit();

    assertThat(recoverEntries()).isEmpty();
    assertThat(lostGroupIds).containsExactly(GROUP_ID);
  }

  @Test
  void discardsTornBatchWithTheSyndromeOfOneBit() {
    writeBatch(LARGE_PAYLOAD_BYTES, /* hasSecondChecksum= */ true);
    directory.deleteFile(EndRecordFile.NAME);
    injectDamageWithTheSyndromeOfOneBit();

    assertThat(recoverEntries()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20000,50", "400,50", "20000,2", "20000,6", "20000,23"})
  void correctsOneBit(int payloadBytes, int offsetInBatch) {
    LogEntry entry = writeBatch(payloadBytes, /* hasSecondChecksum= */ true);
    directory.flipBit(getSegmentName(), BATCH_OFFSET + offsetInBatch, 3);

    assertSameEntries(recoverEntriesWithoutReplicas(), List.of(entry));
  }

  /** The releases without a second checksum wrote no end record. */
  @ParameterizedTest
  @CsvSource({"20000,50,true", "20000,50,false", "400,50,true", "400,50,false", "400,2,false"})
  void refusesOneBitWithoutASecondChecksum(
      int payloadBytes, int offsetInBatch, boolean hasEndRecord) {
    writeBatch(payloadBytes, /* hasSecondChecksum= */ false);
    if (!hasEndRecord) {
      directory.deleteFile(EndRecordFile.NAME);
    }
    directory.flipBit(getSegmentName(), BATCH_OFFSET + offsetInBatch, 3);

    assertThatThrownBy(this::recoverEntriesWithoutReplicas)
        .isInstanceOf(CorruptStorageException.class);
    assertThat(recoverEntries()).isEmpty();
    assertThat(lostGroupIds).containsExactly(GROUP_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesZeroedSectorWithTheSyndromeOfOneBitIfItCannotBeRebuilt(boolean hasSecondChecksum) {
    LogEntry entry = createEntry(1, 1, LARGE_PAYLOAD_BYTES);
    Arrays.fill(entry.payload(), 0, 512, (byte) 0);
    ByteBuffer.wrap(entry.payload())
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(256, REFLECTED_CRC32C_GENERATOR - 1);
    writeBatch(entry, hasSecondChecksum);
    try (StorageFile file = directory.openFile(getSegmentName())) {
      file.writeBytes(BATCH_OFFSET + PAYLOAD_OFFSET, new byte[400], 0, 400);
    }

    assertThatThrownBy(this::recoverEntriesWithoutReplicas)
        .isInstanceOf(CorruptStorageException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, LARGE_PAYLOAD_BYTES})
  void refusesAnyOtherDamageWithoutASecondChecksumIfItCannotBeRebuilt(int payloadBytes) {
    writeBatch(payloadBytes, /* hasSecondChecksum= */ false);
    injectDamageWithTheSyndromeOfOneBit();

    assertThatThrownBy(this::recoverEntriesWithoutReplicas)
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void correctsLargeEntryOfZeros() {
    LogEntry entry = createEntry(1, 1, LARGE_PAYLOAD_BYTES);
    Arrays.fill(entry.payload(), (byte) 0);
    writeBatch(entry, /* hasSecondChecksum= */ true);
    directory.flipBit(getSegmentName(), BATCH_OFFSET + PAYLOAD_OFFSET, 3);

    assertSameEntries(recoverEntriesWithoutReplicas(), List.of(entry));
  }

  private List<LogEntry> recoverEntriesWithoutReplicas() {
    return scheduler
        .openLog(directory, SETTINGS, Map.of(GROUP_ID, LogPosition.START))
        .takeRecoveredLog(GROUP_ID)
        .entries();
  }

  private LogEntry writeBatch(int payloadBytes, boolean hasSecondChecksum) {
    return writeBatch(createEntry(1, 1, payloadBytes), hasSecondChecksum);
  }

  private LogEntry writeBatch(LogEntry entry, boolean hasSecondChecksum) {
    scheduler.openLog(directory, SETTINGS, Map.of()).getLogStore(GROUP_ID).appendEntry(entry);
    scheduler.runUntilIdle();
    if (!hasSecondChecksum) {
      BinaryWriter batch = new BinaryWriter();
      BatchFormat.startBatch(batch);
      LogRecords.writeEntry(batch, GROUP_ID, entry, 0);
      BatchFormat.endRecords(batch);
      BatchFormat.sealBatch(batch, new EndRecordFile(directory).readRecord().salt(), 1);
      try (StorageFile file = directory.openFile(getSegmentName())) {
        file.writeBytes(BATCH_OFFSET, batch.getBuffer(), 0, batch.getSize());
      }
    }
    return entry;
  }

  /** The generator has the syndrome 0, so all its bits but one have the syndrome of that one. */
  private void injectDamageWithTheSyndromeOfOneBit() {
    BitSet.valueOf(new long[] {REFLECTED_CRC32C_GENERATOR}).stream()
        .skip(1)
        .forEach(
            bitIndex ->
                directory.flipBit(
                    getSegmentName(),
                    BATCH_OFFSET + PAYLOAD_OFFSET + bitIndex / Byte.SIZE,
                    bitIndex % Byte.SIZE));
  }

  private List<LogEntry> recoverEntries() {
    RecoveryHost host = new TestRecoveryHost(Map.of(GROUP_ID, LogPosition.START), lostGroupIds);
    return scheduler.openLog(directory, SETTINGS, host).takeRecoveredLog(GROUP_ID).entries();
  }

  private String getSegmentName() {
    return directory.listFiles().stream()
        .filter(name -> name.endsWith(".log"))
        .findFirst()
        .orElseThrow();
  }
}
