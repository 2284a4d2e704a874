package io.intervalkv.client.internal;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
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
  private long maxEvictedVersion;

  /** Returns the instance of all shared sessions, since a repetition may reach any of them. */
  static KnownFences getSharedInstance(long clusterId) {
    return SHARED_BY_CLUSTER_ID.computeIfAbsent(clusterId, id -> new KnownFences());
  }

  synchronized void addFence(Key rowKey, long version) {
    versionsByRowKey.merge(rowKey, version, Math::max);
    if (versionsByRowKey.size() > MAX_FENCE_COUNT) {
      Iterator<Long> versions = versionsByRowKey.values().iterator();
      maxEvictedVersion = Math.max(maxEvictedVersion, versions.next());
      versions.remove();
    }
  }

  /**
   * Returns the highest version of a fence at {@code rowKey} that precedes a call that begins now.
   *
   * <p>That includes fences from long before {@code connectMicros} or an evicted fence. Otherwise a
   * caller that connects for each repetition, or whose fence is always evicted, could never commit.
   */
  synchronized long getPrecedingVersion(Key rowKey, long connectMicros) {
    return Math.max(
        versionsByRowKey.getOrDefault(rowKey, 0L),
        Math.max(connectMicros, maxEvictedVersion) - Limits.MAX_CLOCK_LEAD_MICROS);
  }
}
