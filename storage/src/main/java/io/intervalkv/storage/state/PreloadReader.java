package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Arrays;
import java.util.List;

/** Reads the engine's latest rows of one replica, one namespace hash after the other. Blocks. */
final class PreloadReader {
  /** A page with larger values on average ends the preload of its namespace. */
  static final int MAX_MEAN_VALUE_BYTES = 4096;

  private PreloadReader() {}

  static PreloadPage readPage(
      StorageEngine engine,
      DeletedRangeIndex deletedRanges,
      HashRange hashRange,
      byte[] position,
      PageLimits limits) {
    // The cursor of a snapshot does not fill the block cache.
    try (EngineSnapshot snapshot = engine.openSnapshot();
        EngineCursor cursor =
            new SkippingCursor(snapshot.openCursor(KeySpace.ROWS), deletedRanges, Long.MAX_VALUE);
        RangeReader reader = new RangeReader(snapshot, deletedRanges, Long.MAX_VALUE, limits)) {
      if (hashRange.start() == hashRange.end() || !cursor.seek(position, RowFormat.END_KEY)) {
        return new PreloadPage(List.of(), null);
      }
      int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
      KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
      if (Arrays.compareUnsigned(position, range.startKey()) > 0) {
        range = new KeyRange(KeySpace.ROWS, position, range.endKey());
      }
      RowPage page = reader.readRange(range, null, false);
      long valueBytes = page.rows().stream().mapToLong(row -> row.value().length).sum();
      Key lastKey = page.lastKey();
      if (lastKey != null && valueBytes <= (long) MAX_MEAN_VALUE_BYTES * page.rows().size()) {
        return new PreloadPage(
            page.rows(), RowFormat.encodeRowKey(RowFormat.encodeUserKey(lastKey), 0));
      }
      return new PreloadPage(
          page.rows(), namespaceHash == -1 ? null : RowFormat.encodePrefix(namespaceHash + 1, 0));
    }
  }
}
