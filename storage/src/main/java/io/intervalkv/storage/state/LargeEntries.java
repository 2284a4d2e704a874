package io.intervalkv.storage.state;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.CorruptStorageException;

/**
 * Keeps each large row entry in {@link KeySpace#LARGE_ROWS}, and under the same key in {@link
 * KeySpace#ROWS} only a stub with the length of its head, and from format 7 on the distance to its
 * oldest version. Lookups of a version and compactions of small rows then touch no large value.
 * Both entries are written and deleted in one batch.
 */
final class LargeEntries {
  private static final int MIN_ENTRY_BYTES = 4096;

  /** Two variable-length integers. The head of a large entry is much longer. */
  private static final int MAX_STUB_BYTES = 14;

  private LargeEntries() {}

  static void putEntry(EngineWriter batch, byte[] rowKey, byte[] entry, int formatVersion) {
    int lengthCode = entry.length < MIN_ENTRY_BYTES ? 0 : new BinaryReader(entry).readVarInt();
    // The stub of a tombstone or of a short value would look like a complete entry.
    if (lengthCode <= MAX_STUB_BYTES) {
      batch.put(KeySpace.ROWS, rowKey, entry);
      return;
    }
    BinaryWriter stub = new BinaryWriter(16);
    stub.writeVarLong(lengthCode);
    if (formatVersion >= FormatRange.VERSION_7) {
      stub.writeVarLong(VersionChain.computeVersionSpan(entry));
    }
    batch.put(KeySpace.ROWS, rowKey, stub.toByteArray());
    batch.put(KeySpace.LARGE_ROWS, rowKey, entry);
  }

  /** Like {@link #putEntry}, but the caller may reuse both writers after the call. */
  static void putEntryCopy(
      EngineWriter batch, BinaryWriter rowKey, BinaryWriter entry, int formatVersion) {
    if (entry.getSize() < MIN_ENTRY_BYTES) {
      batch.putCopy(KeySpace.ROWS, rowKey.getBuffer(), rowKey.getSize(), entry);
    } else {
      putEntry(batch, rowKey.toByteArray(), entry.toByteArray(), formatVersion);
    }
  }

  /** Deletes {@code entry}, which was read under {@code rowKey}. */
  static void deleteEntry(EngineWriter batch, byte[] rowKey, byte[] entry) {
    batch.delete(KeySpace.ROWS, rowKey);
    if (getStubValueLength(entry) > 0) {
      batch.delete(KeySpace.LARGE_ROWS, rowKey);
    }
  }

  /** Returns the value length of the head if {@code entry} is a stub, and otherwise 0. */
  static int getStubValueLength(byte[] entry) {
    if (entry.length > MAX_STUB_BYTES) {
      return 0;
    }
    BinaryReader reader = new BinaryReader(entry);
    int valueLength = reader.readVarInt() - 1;
    return valueLength > entry.length - reader.getPosition() ? valueLength : 0;
  }

  /**
   * Returns the oldest version of {@code entry}, which was read under {@code rowKey}, if it is a
   * stub that records it, and otherwise 0.
   */
  static long getStubMinVersion(byte[] rowKey, byte[] entry) {
    if (getStubValueLength(entry) == 0) {
      return 0;
    }
    BinaryReader reader = new BinaryReader(entry);
    reader.readVarInt();
    return reader.hasRemaining() ? RowFormat.getVersion(rowKey) - reader.readVarLong() : 0;
  }

  /** Returns the complete form of {@code entry}, which was read under {@code rowKey}. */
  static byte[] resolveEntry(EngineReader reader, byte[] rowKey, byte[] entry) {
    if (getStubValueLength(entry) == 0) {
      return entry;
    }
    byte[] largeEntry = reader.get(KeySpace.LARGE_ROWS, rowKey);
    if (largeEntry == null) {
      // Deleted since the stub was read: the read is below the gc version, or was cancelled by a
      // snapshot install. That install may also have written the entry again.
      if (reader.get(KeySpace.ROWS, rowKey) == null) {
        return VersionChain.TOMBSTONE_ENTRY;
      }
      largeEntry = reader.get(KeySpace.LARGE_ROWS, rowKey);
    }
    if (largeEntry == null) {
      throw new CorruptStorageException(reader.toString(), "a row stub has no large entry");
    }
    return largeEntry;
  }

  /** Returns whether any replica has large entries with this namespace hash. */
  static boolean hasEntries(EngineReader reader, int namespaceHash) {
    KeyRange range = RowFormat.createKeyRange(namespaceHash, new HashRange(0, 1L << Integer.SIZE));
    try (EngineCursor cursor = reader.openCursor(KeySpace.LARGE_ROWS)) {
      return cursor.seek(range.startKey(), range.endKey());
    }
  }
}
