package io.intervalkv.storage.state;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the hash codes of the keys that have a row or a tombstone in the engine. Blocks. */
final class KeyHashReader {
  /**
   * @param nextPosition the argument for the next page; null after the last page
   */
  record Page(int[] hashes, byte @Nullable [] nextPosition) {}

  private KeyHashReader() {}

  /**
   * @param position empty for the first page
   * @param maxStepCount limits the sum of the visited entries and namespaces
   */
  static Page readPage(
      StorageEngine engine, HashRange hashRange, byte[] position, int maxStepCount) {
    if (hashRange.start() == hashRange.end()) {
      return new Page(new int[0], null);
    }
    int[] hashes = new int[maxStepCount];
    int hashCount = 0;
    BinaryWriter scratch = new BinaryWriter();
    // The cursor of a snapshot does not fill the block cache.
    try (EngineSnapshot snapshot = engine.openSnapshot();
        EngineCursor cursor = snapshot.openCursor(KeySpace.ROWS)) {
      byte[] startKey =
          position.length > 0 ? position : RowFormat.encodePrefix(0, hashRange.start());
      for (int stepCount = 0; cursor.seek(startKey, RowFormat.END_KEY); ) {
        int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
        KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
        if (Arrays.compareUnsigned(startKey, range.startKey()) < 0) {
          startKey = range.startKey();
        }
        for (boolean isValid = cursor.seek(startKey, range.endKey());
            isValid;
            isValid = cursor.next()) {
          byte[] rowKey = cursor.getKey();
          hashes[hashCount++] = RowFormat.decodeKey(rowKey, scratch).hashCode();
          if (++stepCount == maxStepCount) {
            return new Page(
                Arrays.copyOf(hashes, hashCount),
                RowFormat.encodeRowKey(RowFormat.getUserKey(rowKey), 0));
          }
        }
        if (namespaceHash == -1) {
          break;
        }
        startKey = RowFormat.encodePrefix(namespaceHash + 1, hashRange.start());
        if (++stepCount == maxStepCount) {
          return new Page(Arrays.copyOf(hashes, hashCount), startKey);
        }
      }
    }
    return new Page(Arrays.copyOf(hashes, hashCount), null);
  }
}
