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
 * Records the last synced batch outside the segments, so that recovery does not mistake its damage
 * for a torn write. The record is current after a stop or a crash of the process. It is synced only
 * when the log opens and closes, so after a power loss it is a lower bound. Blocking.
 */
final class EndRecordFile {
  static final String NAME = "end";

  private static final FileFormat FORMAT = new FileFormat(0x494B5645, 1); // "IKVE"

  /**
   * @param syncedSequence the log was durable through this batch
   * @param isFinal whether no later batch was ever reported as durable
   */
  record EndRecord(long syncedSequence, boolean isFinal) implements Encodable {
    static final EndRecord UNKNOWN = new EndRecord(0, false);

    static EndRecord decode(BinaryReader reader) {
      return new EndRecord(reader.readNonNegativeLong(), reader.readBoolean());
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(syncedSequence);
      writer.writeBoolean(isFinal);
    }
  }

  private final StorageDirectory directory;
  private final AtomicFile atomicFile;
  private @Nullable StorageFile file;
  private long syncedSequence;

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

  /** Replaces the file. The log must be durable through {@code lastSequence}. */
  void openFile(long lastSequence) {
    atomicFile.writeContent(new EndRecord(lastSequence, false));
    file = directory.openFile(NAME);
    syncedSequence = lastSequence;
  }

  /** Follows the sync of the batch {@code sequence}, and precedes its callbacks. */
  void recordSync(long sequence) {
    syncedSequence = sequence;
    writeRecord(Objects.requireNonNull(file), false);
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
    byte[] bytes = FORMAT.encodeEnvelope(new EndRecord(syncedSequence, isFinal));
    openFile.writeBytes(0, bytes, 0, bytes.length);
  }
}
