package io.intervalkv.cli.monitoring;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.runtime.TokenBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Selects the keys that become metric labels. Each label creates a time series, and hot keys change
 * all the time, so a node names at most 5 keys at once, and after the first 5 one new key a minute.
 */
final class ContendedKeyLabels {
  private static final int MAX_KEY_COUNT = 5;
  static final long MIN_CONFLICT_COUNT = 20;

  private final TokenBucket newKeyBucket = new TokenBucket(Duration.ofMinutes(1), MAX_KEY_COUNT);

  /** The keys that already have a series, the least recently selected first. */
  private final SequencedSet<Key> namedKeys = new LinkedHashSet<>();

  synchronized List<ContendedKey> selectKeys(List<ContendedKey> candidates, long nowNanos) {
    List<ContendedKey> selectedKeys = new ArrayList<>();
    for (ContendedKey candidate :
        candidates.stream()
            .filter(contended -> contended.conflictCount() >= MIN_CONFLICT_COUNT)
            .sorted(Comparator.comparingLong(ContendedKey::conflictCount).reversed())
            .limit(MAX_KEY_COUNT)
            .toList()) {
      if (namedKeys.contains(candidate.key()) || newKeyBucket.tryAcquireToken(nowNanos)) {
        namedKeys.addLast(candidate.key());
        selectedKeys.add(candidate);
      }
    }
    while (namedKeys.size() > 2 * MAX_KEY_COUNT) {
      namedKeys.removeFirst();
    }
    return selectedKeys;
  }
}
