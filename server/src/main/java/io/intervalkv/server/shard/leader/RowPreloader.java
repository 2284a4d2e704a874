package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.PreloadPage;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Fills the {@link RowCache} with a paced scan of one shard. A scanned row costs a small fraction
 * of a lookup. See journal/storage-layout.md.
 */
final class RowPreloader {
  private static final PageLimits PAGE_LIMITS = new PageLimits(512, 256 << 10);

  /** Applies to all replicas of a loop together. */
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds how long the scan of a large shard delays a transfer of leadership. */
  private static final long MAX_WARMUP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ShardContext context;
  private final ScopedEventLoop loop;
  private final ShardSettings settings;
  private final ShardState store;
  private final RowCache cache;
  private final BiConsumer<Key, StoredRow> rowConsumer;
  private final long warmupEndNanos;
  private boolean isFinished;
  private long startPosition;

  /** Bounds the work for pages that add nothing to the cache. */
  private long remainingPageCount;

  RowPreloader(
      ShardContext context,
      ShardSettings settings,
      ShardState store,
      BiConsumer<Key, StoredRow> rowConsumer) {
    this.context = context;
    this.loop = new ScopedEventLoop(context.getEventLoop(), "a row preloader");
    this.settings = settings;
    this.store = store;
    this.cache = context.getRowCache();
    this.rowConsumer = rowConsumer;
    this.warmupEndNanos = loop.getMonotonicNanos() + MAX_WARMUP_NANOS;
    this.remainingPageCount = 16 + 8 * cache.getCapacityBytes() / PAGE_LIMITS.targetBytes();
  }

  /** Starts after a delay, so that it adds no load to a failover or to a brief term. */
  void schedulePreload() {
    loop.schedule(
        settings.maintenanceInterval().toNanos(),
        () -> {
          startPosition = cache.getAppendPosition();
          schedulePage(new byte[0]);
        });
  }

  void stopPreload() {
    loop.close();
    isFinished = true;
  }

  boolean isCacheWarm() {
    return isFinished || loop.getMonotonicNanos() >= warmupEndNanos;
  }

  private void schedulePage(byte[] position) {
    loop.schedule(
        cache.reservePreloadDelay(loop.getMonotonicNanos(), PAGE_INTERVAL_NANOS),
        () -> store.preloadRows(position, PAGE_LIMITS, this::cacheRows));
  }

  private void cacheRows(PreloadPage page) {
    // Up to this limit, it evicts only entries that nobody has used for half of the ring.
    isFinished |= cache.isAboutToExpire(startPosition);
    if (isFinished) {
      return;
    }
    context.countEvent("preloaded_pages");
    for (ScannedRow row : page.rows()) {
      if (row.value().length <= settings.maxCachedValueBytes()) {
        rowConsumer.accept(row.key(), StoredRow.createRow(row.writeVersion(), row.value()));
      }
    }
    byte[] nextPosition = page.nextPosition();
    if (nextPosition != null && --remainingPageCount > 0) {
      schedulePage(nextPosition);
    } else {
      isFinished = true;
    }
  }
}
