package io.intervalkv.client.internal.transaction;

import io.intervalkv.protocol.Key;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The fences that a session has written or read, and that therefore precede its later calls. No
 * clock can date the start of a call, because the machine may be suspended. Thread-safe.
 */
final class KnownFences {
  static final int MAX_FENCE_COUNT = 10_000;

  private static final Map<Long, KnownFences> SHARED_BY_CLUSTER_ID = new ConcurrentHashMap<>();

  private final Map<Key, Long> versionsByRowKey =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** A fence commits at its preferred version or above, so no later one is below this version. */
  private long minPreferredVersion;

  /** Returns the instance of all shared sessions, since a repetition may reach any of them. */
  static KnownFences getSharedInstance(long clusterId) {
    return SHARED_BY_CLUSTER_ID.computeIfAbsent(clusterId, id -> new KnownFences());
  }

  synchronized void addFence(Key rowKey, long version) {
    versionsByRowKey.merge(rowKey, version, Math::max);
    if (versionsByRowKey.size() > MAX_FENCE_COUNT) {
      Iterator<Long> versions = versionsByRowKey.values().iterator();
      versions.next();
      versions.remove();
    }
  }

  synchronized void raiseMinPreferredVersion(long version) {
    minPreferredVersion = Math.max(minPreferredVersion, version);
  }

  /**
   * Returns the highest version of a fence at {@code rowKey} that precedes a call that begins now.
   *
   * <p>That includes all fences below {@link #minPreferredVersion}. Otherwise a caller that
   * connects for each repetition, or whose fence is always evicted, could never commit.
   */
  synchronized long getPrecedingVersion(Key rowKey) {
    return Math.max(versionsByRowKey.getOrDefault(rowKey, 0L), minPreferredVersion - 1);
  }
}
