package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;

/** The checksum that identifies the records before a position in a feed. Format 6 has none. */
public final class FeedChecksums {
  /** That of a position which format 6 has stored or transferred. */
  public static final int NO_CHECKSUM = 0;

  private FeedChecksums() {}

  /** Returns whether a reader's {@code cursorChecksum} proves that it has read other records. */
  public static boolean isConflicting(int cursorChecksum, int storedChecksum) {
    return cursorChecksum != NO_CHECKSUM && cursorChecksum != storedChecksum;
  }

  public static void writeChecksum(int checksum, BinaryWriter writer) {
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      writer.writeInt(checksum);
    }
  }

  public static int readChecksum(BinaryReader reader) {
    return reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readInt() : NO_CHECKSUM;
  }
}
