package io.intervalkv.storage.wal;

import io.intervalkv.storage.file.StorageFile;
import java.nio.ByteBuffer;

/** Reads ranges of one file through a read-ahead buffer. Blocking; used by one thread. */
final class SegmentReader {
  private static final int READ_AHEAD_BYTES = 128 << 10;

  private final StorageFile file;
  private final long endOffset;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferFileOffset;
  private int loadedBytes;

  /** Creates a reader that never reads at or after {@code endOffset}. */
  SegmentReader(StorageFile file, long endOffset) {
    this.file = file;
    this.endOffset = endOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Loads a range of the file and returns its offset in {@link #getBuffer}. */
  int loadRange(long fileOffset, int length) {
    if (fileOffset < bufferFileOffset || fileOffset + length > bufferFileOffset + loadedBytes) {
      loadedBytes = Math.max(length, (int) Math.min(READ_AHEAD_BYTES, endOffset - fileOffset));
      if (loadedBytes > buffer.capacity()) {
        buffer = ByteBuffer.allocate(loadedBytes);
      }
      bufferFileOffset = fileOffset;
      file.readBytes(fileOffset, getBuffer(), 0, loadedBytes);
    }
    return (int) (fileOffset - bufferFileOffset);
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
  byte[] getBuffer() {
    return buffer.array();
  }

  long getLong(int bufferOffset) {
    return buffer.getLong(bufferOffset);
  }
}
