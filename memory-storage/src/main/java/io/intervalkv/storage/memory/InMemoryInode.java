package io.intervalkv.storage.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The content of one {@link InMemoryDirectory} file, in the page cache and on the disk. */
final class InMemoryInode {
  private static final int SECTOR_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent")
  private record UnsyncedWrite(int fileOffset, byte[] bytes) {}

  /** A byte array that grows with zeros. */
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    void extendTo(int minSize) {
      if (minSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(minSize, 2 * bytes.length));
      }
      size = Math.max(size, minSize);
    }

    void writeBytes(int fileOffset, byte[] source, int offset, int length) {
      extendTo(fileOffset + length);
      System.arraycopy(source, offset, bytes, fileOffset, length);
    }

    void copyFrom(Content source) {
      bytes = Arrays.copyOf(source.bytes, source.size);
      size = source.size;
    }
  }

  private final Content cached = new Content();
  private final Content durable = new Content();
  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();

  /** Each read of the byte at this offset fails, unless it is negative. */
  long unreadableOffset = -1;

  int getSizeBytes() {
    return cached.size;
  }

  void readBytes(int fileOffset, byte[] destination, int offset, int length) {
    System.arraycopy(cached.bytes, fileOffset, destination, offset, length);
  }

  void writeBytes(int fileOffset, byte[] source, int offset, int length) {
    cached.writeBytes(fileOffset, source, offset, length);
    // As in the page cache, a write replaces an unsynced one of the same range.
    if (!unsyncedWrites.isEmpty()
        && unsyncedWrites.getLast().fileOffset() == fileOffset
        && unsyncedWrites.getLast().bytes().length == length) {
      unsyncedWrites.removeLast();
    }
    unsyncedWrites.add(
        new UnsyncedWrite(fileOffset, Arrays.copyOfRange(source, offset, offset + length)));
  }

  void syncData() {
    for (UnsyncedWrite write : unsyncedWrites) {
      durable.writeBytes(write.fileOffset(), write.bytes(), 0, write.bytes().length);
    }
    unsyncedWrites.clear();
  }

  /** Loses, persists or tears each unsynced write. The page cache keeps all of them. */
  void syncPartially(RandomGenerator random) {
    for (UnsyncedWrite write : unsyncedWrites) {
      double persistProbability = random.nextInt(3) / 2.0;
      int endOffset = write.fileOffset() + write.bytes().length;
      if (random.nextBoolean()) {
        durable.extendTo(endOffset);
      }
      int offset = write.fileOffset();
      while (offset < endOffset) {
        int length = Math.min(SECTOR_BYTES - offset % SECTOR_BYTES, endOffset - offset);
        if (random.nextDouble() < persistProbability) {
          durable.writeBytes(offset, write.bytes(), offset - write.fileOffset(), length);
        }
        offset += length;
      }
    }
    unsyncedWrites.clear();
  }

  void simulatePowerLoss(RandomGenerator random) {
    syncPartially(random);
    cached.copyFrom(durable);
  }

  void corruptByte(int fileOffset, int mask) {
    cached.bytes[Objects.checkIndex(fileOffset, cached.size)] ^= (byte) mask;
    if (fileOffset < durable.size) {
      durable.bytes[fileOffset] ^= (byte) mask;
    }
  }

  void eraseFrom(int fileOffset) {
    for (Content content : List.of(cached, durable)) {
      Arrays.fill(content.bytes, Math.min(fileOffset, content.size), content.size, (byte) 0);
    }
  }

  /** Returns a file whose durable content is what a reader of this file sees. */
  InMemoryInode copyInode() {
    InMemoryInode copy = new InMemoryInode();
    copy.cached.copyFrom(cached);
    copy.durable.copyFrom(cached);
    return copy;
  }
}
