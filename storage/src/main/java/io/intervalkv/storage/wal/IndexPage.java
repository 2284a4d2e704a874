package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;

/** The addresses and sizes of consecutive entries of one group. */
final class IndexPage {
  /** Each entry has three varints. */
  private static final int MIN_ENCODED_ENTRY_BYTES = 3;

  final long firstIndex;
  final long[] addresses;
  final int[] recordSizes;
  final int[] uncompressedSizes;

  IndexPage(long firstIndex, int entryCount) {
    this.firstIndex = firstIndex;
    addresses = new long[entryCount];
    recordSizes = new int[entryCount];
    uncompressedSizes = new int[entryCount];
  }

  long getLastIndex() {
    return firstIndex + addresses.length - 1;
  }

  int getOffset(long index) {
    return Math.toIntExact(index - firstIndex);
  }

  long countUncompressedBytes() {
    return Arrays.stream(uncompressedSizes).asLongStream().sum();
  }

  /**
   * Returns the encoding for a record at {@code recordAddress}. It has only distances, because each
   * recovery assigns new addresses.
   */
  byte[] encodeToBytes(long recordAddress) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeVarLong(firstIndex);
    writer.writeVarLong(addresses.length);
    long nextAddress = recordAddress;
    for (int offset = addresses.length - 1; offset >= 0; offset--) {
      writer.writeVarLong(recordSizes[offset]);
      writer.writeVarLong(uncompressedSizes[offset] - recordSizes[offset]);
      writer.writeVarLong(nextAddress - addresses[offset] - recordSizes[offset]);
      nextAddress = addresses[offset];
    }
    return writer.toByteArray();
  }

  static IndexPage decode(byte[] bytes, long recordAddress) {
    BinaryReader reader = new BinaryReader(bytes);
    long firstIndex = reader.readVarLong();
    int entryCount = reader.readVarInt();
    if (firstIndex < 1
        || entryCount < 1
        || entryCount > reader.getRemainingBytes() / MIN_ENCODED_ENTRY_BYTES
        || firstIndex > Long.MAX_VALUE - entryCount) {
      throw new MalformedDataException(
          "index page has firstIndex=%d and entryCount=%d".formatted(firstIndex, entryCount));
    }
    IndexPage page = new IndexPage(firstIndex, entryCount);
    long nextAddress = recordAddress;
    for (int offset = entryCount - 1; offset >= 0; offset--) {
      page.recordSizes[offset] = reader.readVarInt();
      page.uncompressedSizes[offset] = page.recordSizes[offset] + reader.readVarInt();
      nextAddress -= reader.readVarLong() + page.recordSizes[offset];
      page.addresses[offset] = nextAddress;
    }
    reader.requireEnd();
    return page;
  }
}
