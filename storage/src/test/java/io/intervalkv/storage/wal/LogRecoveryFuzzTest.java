package io.intervalkv.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import io.intervalkv.storage.memory.InMemoryDirectory;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Builds a log from the input, and opens it. The input is a sequence of steps that append records
 * in batches with valid checksums, which a fuzzer could not guess, or that damage a file. A log
 * whose tail is verified must end with the last appended batch.
 */
public class LogRecoveryFuzzTest {
  private static final LogSettings SETTINGS = new LogSettings(LogSettings.MIN_SEGMENT_BYTES, 0);
  private static final int GROUP_ID = 1;

  private final InMemoryDirectory directory = new InMemoryDirectory(1);
  private final ManualScheduler scheduler = new ManualScheduler();
  private LogPosition appliedPosition = LogPosition.START;
  private long sequence;

  /** Bytes from the input can form a terminator or a batch, which damage cannot. */
  private boolean hasChosenBytes;

  public static void fuzzerTestOneInput(byte[] input) {
    LogRecoveryFuzzTest test = new LogRecoveryFuzzTest();
    test.writeFiles(new BinaryReader(input));
    test.verifyRecovery();
  }

  private void writeFiles(BinaryReader input) {
    SegmentFiles files =
        new SegmentFiles(
            directory, new LogSettings(SETTINGS.segmentBytes(), 0), new SplittableRandom(1));
    files.finishRecovery(List.of());
    Segment segment = files.addSegment(false);
    try {
      for (int step = 0; step < 30; step++) {
        BinaryWriter batch = new BinaryWriter();
        BatchFormat.startBatch(batch);
        switch (input.readByte() % 8) {
          case 0 -> segment = files.addSegment(false);
          case 1 -> appliedPosition = new LogPosition(input.readByte(), input.readByte());
          case 2 -> {
            int fileOffset = input.readVarInt() % (int) segment.getFileBytes();
            byte[] bytes = input.readBytes();
            hasChosenBytes |= bytes.length > 0;
            if (bytes.length == 0) {
              // Erases the rest of the file.
              bytes = new byte[(int) segment.file.getSizeBytes() - fileOffset];
            }
            segment.file.writeBytes(fileOffset, bytes, 0, bytes.length);
          }
          case 3, 4 -> {
            LogEntry entry =
                new LogEntry(
                    input.readVarLong(), input.readVarLong(), LogEntry.Type.COMMAND, new byte[1]);
            LogRecords.writeEntry(batch, GROUP_ID, entry, input.readVarLong());
            appendBatch(segment, batch);
          }
          default -> {
            byte[] records = input.readBytes();
            batch.writeRawBytes(records, 0, records.length);
            appendBatch(segment, batch);
          }
        }
      }
    } catch (MalformedDataException _) {
      // The input has ended.
    }
    files.closeSegments();
  }

  private void appendBatch(Segment segment, BinaryWriter batch) {
    BatchFormat.endRecords(batch);
    BatchFormat.padBatch(batch, segment.alignSize(batch.getSize()));
    BatchFormat.sealBatch(batch, segment.salt, ++sequence);
    long fileOffset = segment.getEndOffset();
    segment.batchBytes += batch.getSize();
    BatchFormat.appendTerminator(batch, segment.salt, segment.alignmentBytes);
    segment.file.writeBytes(fileOffset, batch.getBuffer(), 0, batch.getSize());
  }

  private void verifyRecovery() {
    try (WriteAheadLog log =
        scheduler.openLog(directory, SETTINGS, Map.of(GROUP_ID, appliedPosition))) {
      long expectedIndex = appliedPosition.index();
      for (LogEntry entry : log.takeRecoveredLog(GROUP_ID).entries()) {
        assertThat(entry.index()).isEqualTo(++expectedIndex);
      }
      if (!log.hasUnverifiedTail() && !hasChosenBytes) {
        assertThat(log.getDurablePosition().batchSequence()).isEqualTo(sequence);
      }
      scheduler.runUntilIdle();
    } catch (CorruptStorageException | UnknownFormatVersionException _) {
      // These are the documented failures.
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/LogRecovery.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    fuzzerTestOneInput(HexFormat.of().parseHex(hexInput));
  }
}
