package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Visits one replica's entries in bounded steps that run one at a time. */
final class ReplicaScanner {
  interface EntryVisitor {
    void visitEntry(KeySpace keySpace, byte[] key, byte[] value);
  }

  private final ReplicaKeys keys;
  private @Nullable ArrayDeque<KeyRange> remainingRanges;

  ReplicaScanner(ReplicaKeys keys) {
    this.keys = keys;
  }

  /** Visits entries until their size reaches {@code targetBytes}. Returns true at the end. */
  boolean scanEntries(EngineSnapshot snapshot, int targetBytes, EntryVisitor visitor) {
    if (remainingRanges == null) {
      remainingRanges = new ArrayDeque<>(keys.findAllRanges(snapshot));
    }
    long visitedBytes = 0;
    while (!remainingRanges.isEmpty()) {
      KeyRange range = remainingRanges.removeFirst();
      try (EngineCursor cursor = snapshot.openCursor(range.keySpace())) {
        boolean isValid = cursor.seek(range.startKey(), range.endKey());
        for (; isValid; isValid = cursor.next()) {
          byte[] key = cursor.getKey();
          byte[] value = cursor.getValue();
          if (range.keySpace() == KeySpace.ROWS) {
            value = LargeEntries.resolveEntry(snapshot, key, value);
          }
          visitor.visitEntry(range.keySpace(), key, value);
          visitedBytes += key.length + value.length;
          if (visitedBytes >= targetBytes) {
            byte[] successorKey = Arrays.copyOf(key, key.length + 1);
            remainingRanges.addFirst(new KeyRange(range.keySpace(), successorKey, range.endKey()));
            return false;
          }
        }
      }
    }
    return true;
  }
}
