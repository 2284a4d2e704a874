package io.intervalkv.server.shard;

import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.PreloadPage;
import io.intervalkv.storage.state.StoredRow;
import java.util.concurrent.TimeUnit;

/**
 * Fills the {@link RowCache} of a new leader with a paced scan of its shard. A scanned row costs a
 * small fraction of a lookup. See journal/storage-layout.md.
 */
final class RowPreloader {
  private static final PageLimits PAGE_LIMITS = new PageLimits(512, 256 << 10);

  /** Applies to all leaders of a loop together. */
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LeaderContext context;
  private final RowCache cache;
  private final long startPosition;

  /** Bounds the work for pages that add nothing to the cache. */
  private long remainingPageCount;

  private RowPreloader(LeaderContext context) {
    this.context = context;
    this.cache = context.loop.getRowCache();
    this.startPosition = cache.getAppendPosition();
    this.remainingPageCount = 16 + 8 * cache.getCapacityBytes() / PAGE_LIMITS.targetBytes();
  }

  /** Starts after a delay, so that it adds no load to a failover or to a brief term. */
  static void startPreload(LeaderContext context) {
    context.schedule(
        context.settings.maintenanceInterval().toNanos(),
        () -> new RowPreloader(context).schedulePage(new byte[0]));
  }

  private void schedulePage(byte[] position) {
    long nowNanos = context.eventLoop.getMonotonicNanos();
    context.schedule(
        cache.reservePreloadDelay(nowNanos, PAGE_INTERVAL_NANOS),
        () -> context.state.preloadRows(position, PAGE_LIMITS, this::cacheRows));
  }

  private void cacheRows(PreloadPage page) {
    // Up to this limit, it evicts only entries that nobody has used for half of the ring.
    if (context.isStopped() || cache.isAboutToExpire(startPosition)) {
      return;
    }
    context.loop.countEvent("preloaded_pages");
    for (ScannedRow row : page.rows()) {
      if (row.value().length <= context.settings.maxCachedValueBytes()) {
        // A key with a write that is not applied yet is pinned, and so loaded.
        KeyState state = context.keys.pinState(row.key());
        if (!state.isLoaded()) {
          state.addLatestRow(StoredRow.createRow(row.writeVersion(), row.value()));
        }
        context.keys.unpinState(state);
      }
    }
    byte[] nextPosition = page.nextPosition();
    if (nextPosition != null && --remainingPageCount > 0) {
      schedulePage(nextPosition);
    }
  }
}
