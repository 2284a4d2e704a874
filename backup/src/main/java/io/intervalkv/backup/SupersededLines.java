package io.intervalkv.backup;

import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the lines of an import whose key has a later line. It reads the file once per window of
 * lines that it is asked about, and then retains one bit per line of that window. Thread-safe.
 */
final class SupersededLines {
  /** The search of a window holds about 150 bytes per line. */
  static final int WINDOW_LINE_COUNT = 1 << 19;

  interface RowVisitor {
    void visitRow(long lineNumber, Row row) throws IOException, InterruptedException;
  }

  interface RowSource {
    /** Visits all rows of the file in their order. */
    void visitRows(RowVisitor visitor) throws IOException, InterruptedException;
  }

  private final RowSource source;
  private final int windowLineCount;
  private final Map<Long, BitSet> supersededOffsetsByWindow = new HashMap<>();

  SupersededLines(RowSource source, int windowLineCount) {
    this.source = source;
    this.windowLineCount = windowLineCount;
  }

  /** Returns {@code batch} with only the lines that are the last ones of their keys. */
  synchronized ImportBatch removeSupersededLines(ImportBatch batch)
      throws IOException, InterruptedException {
    List<ImportBatch.Line> lines = new ArrayList<>();
    for (ImportBatch.Line line : batch.lines()) {
      long windowIndex = line.number() / windowLineCount;
      BitSet offsets = supersededOffsetsByWindow.get(windowIndex);
      if (offsets == null) {
        offsets = searchWindow(windowIndex * windowLineCount);
        supersededOffsetsByWindow.put(windowIndex, offsets);
      }
      if (!offsets.get((int) (line.number() % windowLineCount))) {
        lines.add(line);
      }
    }
    return new ImportBatch(batch.sequenceIndex(), batch.start(), batch.end(), lines);
  }

  private BitSet searchWindow(long firstLineNumber) throws IOException, InterruptedException {
    BitSet supersededOffsets = new BitSet();
    Map<ByteBuffer, Integer> offsetsByDigest = new HashMap<>();
    source.visitRows(
        (lineNumber, row) -> {
          long offset = lineNumber - firstLineNumber;
          if (offset >= 0) {
            ByteBuffer digest = computeDigest(row.key());
            Integer previousOffset =
                offset < windowLineCount
                    ? offsetsByDigest.put(digest, (int) offset)
                    : offsetsByDigest.remove(digest);
            if (previousOffset != null) {
              supersededOffsets.set(previousOffset);
            }
          }
        });
    return supersededOffsets;
  }

  /** Represents a key of up to 4 KiB. */
  private static ByteBuffer computeDigest(Key key) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(key.encodeToBytes()));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
