package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the keys with the most conflicts, in bounded memory (Misra-Gries). A count is low by at
 * most 1/65 of all conflicts, and covers the last 5 to 10 seconds.
 */
final class ContentionTracker {
  private static final int MAX_TRACKED_KEY_COUNT = 64;
  private static final int REPORTED_KEY_COUNT = 5;

  private final TumblingWindows<Map<Key, Long>> windows;

  ContentionTracker(EventLoop eventLoop) {
    this.windows = new TumblingWindows<>(eventLoop, LinkedHashMap::new);
  }

  void recordConflict(Key key) {
    Map<Key, Long> counts = windows.getCurrent();
    counts.merge(key, 1L, Long::sum);
    if (counts.size() > MAX_TRACKED_KEY_COUNT) {
      counts.replaceAll((_, count) -> count - 1);
      counts.values().removeIf(count -> count == 0);
    }
  }

  List<ContendedKey> getContendedKeys() {
    Map<Key, Long> counts = new TreeMap<>(windows.getCurrent());
    windows.getPrevious().forEach((key, count) -> counts.merge(key, count, Long::sum));
    return counts.entrySet().stream()
        .map(entry -> new ContendedKey(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(ContendedKey::conflictCount).reversed())
        .limit(REPORTED_KEY_COUNT)
        .toList();
  }
}
