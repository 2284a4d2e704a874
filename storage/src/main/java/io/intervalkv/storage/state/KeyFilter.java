package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves without a lookup that a key has no row in one replica, until its data is discarded.
 * Confined to the event loop. See journal/key-filter.md.
 *
 * <p>A <em>build</em> adds each row that is applied after its start to an empty {@link
 * BloomFilter}. Once the engine has all earlier rows, a scan adds those. So a finished build has
 * every key, and only a finished build answers. It cannot forget deleted keys, so another build
 * replaces it when they have filled its memory.
 */
final class KeyFilter {
  /** A page takes about as long as the read of a large value, which shares its thread. */
  private static final int MAX_PAGE_STEP_COUNT = 1024;

  private static final int PAGES_PER_FILTER = 128;

  /** Applies to all replicas of a store together, whose scans then take a tenth of a core. */
  private static final long DELAY_NANOS_PER_STEP = TimeUnit.MICROSECONDS.toNanos(10);

  private static final long DAMAGE_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Bounds the work of rebuilds by that of the deletes which make them useful. */
  private static final int MAX_SCANNED_ENTRIES_PER_DELETE = 4;

  /** The first filter reaches the memory limit in three steps. */
  private static final int INITIAL_SIZE_DIVISOR = 512;

  private final StateStore store;
  private final HashRange hashRange;
  private final ArrayPrefetcher prefetcher = new ArrayPrefetcher();

  /** The result of the last finished build, or null. */
  private @Nullable BloomFilter completeFilter;

  /** The filter of the running build, or null. */
  private @Nullable BloomFilter partialFilter;

  /** The running build lacks the rows up to this index; {@link Long#MAX_VALUE} once it scans. */
  private long missingIndex = Long.MAX_VALUE;

  private boolean isAwaitingRetry;

  // Both count from the start of the last build.
  private long scannedEntryCount;
  private long deleteCount;

  private boolean isCancelled;

  KeyFilter(StateStore store, HashRange hashRange) {
    this.store = store;
    this.hashRange = hashRange;
  }

  /** Returns false only if no applied entry has left a row or a tombstone of {@code key}. */
  boolean mayContainKey(Key key) {
    return completeFilter == null || completeFilter.mayContainHash(key.hashCode());
  }

  /** Prepares {@link #addRow}, so that the cache misses of several rows overlap. */
  void prefetchRow(int keyHash) {
    if (completeFilter != null) {
      completeFilter.prefetchWord(keyHash, prefetcher);
    }
  }

  /** Must receive each applied row. {@code keyHash} is the {@link Key#hashCode} of its key. */
  void addRow(int keyHash, boolean isDelete) {
    deleteCount += isDelete ? 1 : 0;
    if (completeFilter != null) {
      completeFilter.addHash(keyHash);
    }
    if (partialFilter != null) {
      partialFilter.addHash(keyHash);
    }
  }

  /**
   * Starts or continues a build if one is due, before the rows of an entry are added.
   *
   * @param appliedIndex that of the previous entry
   * @param storedIndex the engine has the rows of the entries up to this one
   */
  void startEntry(long appliedIndex, long storedIndex) {
    long maxBytes = computeMaxBytes();
    if (completeFilter != null && completeFilter.getSizeBytes() > 2 * maxBytes + Long.BYTES) {
      // The store has gained so many replicas that this one exceeds its whole share.
      completeFilter = null;
    }
    if (partialFilter == null && isBuildDue()) {
      BloomFilter filter =
          new BloomFilter(
              completeFilter == null ? maxBytes / INITIAL_SIZE_DIVISOR : maxBytes,
              this::computeMaxBytes);
      if (appliedIndex == 0) {
        completeFilter = filter;
      } else {
        partialFilter = filter;
        missingIndex = appliedIndex;
      }
      scannedEntryCount = 0;
      deleteCount = 0;
    }
    if (partialFilter != null && storedIndex >= missingIndex) {
      missingIndex = Long.MAX_VALUE;
      scanPage(partialFilter, new byte[0]);
    }
  }

  /** Returns the limit of one filter. A replica has two during a rebuild. */
  private long computeMaxBytes() {
    return store.getSettings().getMaxKeyFilterBytes() / store.getReplicas().size() / 2;
  }

  private boolean isBuildDue() {
    return (completeFilter == null
            || (completeFilter.isFull()
                && deleteCount > scannedEntryCount / MAX_SCANNED_ENTRIES_PER_DELETE))
        && !isAwaitingRetry;
  }

  /** Ends the running scan. The filter must not be used any more. */
  void cancelScan() {
    isCancelled = true;
  }

  private void scanPage(BloomFilter filter, byte[] position) {
    if (isCancelled) {
      return;
    }
    int maxStepCount = Math.clamp(computeMaxBytes() / PAGES_PER_FILTER, 2, MAX_PAGE_STEP_COUNT);
    store
        .getBackgroundExecutor()
        .submit(
            () ->
                CheckedReads.runRead(
                    () ->
                        KeyHashReader.readPage(
                            store.getEngine(), hashRange, position, maxStepCount),
                    page -> addPage(filter, page, maxStepCount),
                    _ -> abandonBuild()),
            completion -> {
              if (!isCancelled) {
                completion.run();
              }
            });
  }

  private void addPage(BloomFilter filter, KeyHashReader.Page page, int stepCount) {
    for (int hash : page.hashes()) {
      filter.addHash(hash);
    }
    scannedEntryCount += page.hashes().length;
    byte[] nextPosition = page.nextPosition();
    if (nextPosition == null) {
      completeFilter = filter;
      partialFilter = null;
      return;
    }
    long delayNanos = DELAY_NANOS_PER_STEP * stepCount * store.getReplicas().size();
    store.getLoop().schedule(delayNanos, () -> scanPage(filter, nextPosition));
  }

  /** The filter is optional. A request or the scrub reports the damage. */
  private void abandonBuild() {
    partialFilter = null;
    isAwaitingRetry = true;
    store.getLoop().schedule(DAMAGE_RETRY_NANOS, () -> isAwaitingRetry = false);
  }
}
