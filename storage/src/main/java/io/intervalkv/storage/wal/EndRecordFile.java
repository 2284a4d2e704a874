package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.storage.file.AtomicFile;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records the last synced batch outside the segments. It proves that a missing batch was lost,
 * which a missing terminator only makes possible. The record is current after a stop or a crash of
 * the process. With other replicas, it is synced only when the log opens and closes, so after a
 * power loss it is a lower bound. Blocking.
 */
final class EndRecordFile {
  static final String NAME = "end";

  private static final FileFormat FORMAT = new FileFormat(0x494B5645, 1, 2); // "IKVE"

  /**
   * Keeps the file within a sector of 512 bytes. A summary of over 90 groups can exceed it, and a
   * power loss can then leave a damaged file instead of an earlier record.
   */
  private static final int MIN_BODY_BYTES = 498;

  /**
   * @param syncedSequence the log was durable through this batch
   * @param isFinal whether no later batch was ever reported as durable
   * @param salt that of the batch's segment
   * @param summary ends with the batch
   */
  record EndRecord(long syncedSequence, boolean isFinal, long salt, BatchSummary summary)
      implements Encodable {
    static final EndRecord UNKNOWN = new EndRecord(0, false, 0, BatchSummary.UNKNOWN);

    static EndRecord decode(BinaryReader reader) {
      long syncedSequence = reader.readNonNegativeLong();
      boolean isFinal = reader.readBoolean();
      // Version 1 ends here.
      if (!reader.hasRemaining()) {
        return new EndRecord(syncedSequence, isFinal, 0, BatchSummary.UNKNOWN);
      }
      EndRecord record =
          new EndRecord(syncedSequence, isFinal, reader.readLong(), BatchSummary.decode(reader));
      reader.skipBytes(reader.getRemainingBytes());
      return record;
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(syncedSequence);
      writer.writeBoolean(isFinal);
      writer.writeLong(salt);
      summary.encode(writer);
    }

    EndRecord withFinality(boolean newIsFinal) {
      return new EndRecord(syncedSequence, newIsFinal, salt, summary);
    }
  }

  private final StorageDirectory directory;
  private final AtomicFile atomicFile;
  private @Nullable StorageFile file;
  private EndRecord lastRecord = EndRecord.UNKNOWN;
  private boolean isEachRecordSynced;

  /** Its size never decreases, because the file is overwritten in place. */
  private byte[] padding = new byte[MIN_BODY_BYTES];

  EndRecordFile(StorageDirectory directory) {
    this.directory = directory;
    atomicFile = new AtomicFile(directory, NAME, FORMAT);
  }

  /** Returns {@link EndRecord#UNKNOWN} if the file is missing or damaged. */
  EndRecord readRecord() {
    try {
      return atomicFile.readContent(EndRecord::decode).orElse(EndRecord.UNKNOWN);
    } catch (CorruptStorageException _) {
      return EndRecord.UNKNOWN;
    }
  }

  /**
   * Replaces the file. The log must be durable through {@code lastSequence}.
   *
   * @param stored the result of {@link #readRecord}, whose summary the next recovery may need again
   */
  void openFile(long lastSequence, EndRecord stored) {
    lastRecord =
        stored.syncedSequence == lastSequence
            ? stored.withFinality(false)
            : new EndRecord(lastSequence, false, 0, BatchSummary.UNKNOWN);
    atomicFile.writeContent(writer -> encodeBody(lastRecord, writer));
    file = directory.openFile(NAME);
  }

  /** Is for a log whose damaged last batch no other replica could tell from a torn write. */
  void syncEachRecord() {
    isEachRecordSynced = true;
  }

  /** Follows the sync of the batch {@code sequence}, and precedes its callbacks. */
  void recordSync(long sequence, long salt, BatchSummary summary) {
    lastRecord = new EndRecord(sequence, false, salt, summary);
    StorageFile openFile = Objects.requireNonNull(file);
    writeRecord(openFile, false);
    if (isEachRecordSynced) {
      openFile.syncData();
    }
  }

  /** Makes the record durable and closes the file, if it is open. No batch may follow. */
  void closeFile(boolean isFinal) {
    try (StorageFile openFile = file) {
      file = null;
      if (openFile != null) {
        writeRecord(openFile, isFinal);
        openFile.syncData();
      }
    }
  }

  private void writeRecord(StorageFile openFile, boolean isFinal) {
    byte[] bytes =
        FORMAT.encodeEnvelope(writer -> encodeBody(lastRecord.withFinality(isFinal), writer));
    openFile.writeBytes(0, bytes, 0, bytes.length);
  }

  private void encodeBody(EndRecord record, BinaryWriter writer) {
    int startOffset = writer.getSize();
    record.encode(writer);
    int recordBytes = writer.getSize() - startOffset;
    if (recordBytes > padding.length) {
      padding = new byte[recordBytes];
    }
    writer.writeRawBytes(padding, 0, padding.length - recordBytes);
  }
}
