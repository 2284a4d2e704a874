package io.intervalkv.client.internal.transaction;

import io.intervalkv.protocol.Key;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The fences that a session has written or read, and that therefore precede its later calls. No
 * clock can date the start of a call, because the machine may be suspended. Lock-free, because
 * loops share it with virtual threads.
 */
final class KnownFences {
  static final int MAX_FENCE_COUNT = 10_000;

  private static final Map<Long, KnownFences> SHARED_BY_CLUSTER_ID = new ConcurrentSkipListMap<>();

  private record Fence(Key rowKey, long version, long useNumber) {}

  private final ConcurrentMap<Key, Fence> fencesByRowKey = new ConcurrentSkipListMap<>();

  /** The order of eviction. After a race it also has a replaced fence, until that is the first. */
  private final ConcurrentSkipListMap<Long, Fence> fencesByUseNumber =
      new ConcurrentSkipListMap<>();

  private final AtomicLong lastUseNumber = new AtomicLong();
  private final AtomicInteger fenceCount = new AtomicInteger();

  /** A fence commits at its preferred version or above, so no later one is below this version. */
  private final AtomicLong minPreferredVersion = new AtomicLong();

  /** Returns the instance of all shared sessions, since a repetition may reach any of them. */
  static KnownFences getSharedInstance(long clusterId) {
    return SHARED_BY_CLUSTER_ID.computeIfAbsent(clusterId, id -> new KnownFences());
  }

  void addFence(Key rowKey, long version) {
    Fence previous;
    Fence fence;
    do {
      previous = fencesByRowKey.get(rowKey);
      long maxVersion = previous == null ? version : Math.max(previous.version, version);
      fence = new Fence(rowKey, maxVersion, lastUseNumber.incrementAndGet());
    } while (previous == null
        ? fencesByRowKey.putIfAbsent(rowKey, fence) != null
        : !fencesByRowKey.replace(rowKey, previous, fence));
    fencesByUseNumber.put(fence.useNumber, fence);
    if (previous != null) {
      fencesByUseNumber.remove(previous.useNumber);
    } else if (fenceCount.incrementAndGet() > MAX_FENCE_COUNT) {
      evictFence();
    }
  }

  private void evictFence() {
    for (Map.Entry<Long, Fence> entry; (entry = fencesByUseNumber.pollFirstEntry()) != null; ) {
      if (fencesByRowKey.remove(entry.getValue().rowKey, entry.getValue())) {
        fenceCount.decrementAndGet();
        return;
      }
    }
  }

  void raiseMinPreferredVersion(long version) {
    minPreferredVersion.accumulateAndGet(version, Math::max);
  }

  /**
   * Returns the highest version of a fence at {@code rowKey} that precedes a call that begins now.
   *
   * <p>That includes all fences below {@link #minPreferredVersion}. Otherwise a caller that
   * connects for each repetition, or whose fence is always evicted, could never commit.
   */
  long getPrecedingVersion(Key rowKey) {
    Fence fence = fencesByRowKey.get(rowKey);
    if (fence != null) {
      addFence(rowKey, fence.version); // A use postpones the eviction.
    }
    return Math.max(fence == null ? 0 : fence.version, minPreferredVersion.get() - 1);
  }
}
