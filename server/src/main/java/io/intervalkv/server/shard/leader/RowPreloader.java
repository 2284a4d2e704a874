package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.KeyState;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.PreloadPage;
import io.intervalkv.storage.state.ShardState;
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

  private final LoopContext loopContext;
  private final LeaderTerm term;
  private final ShardSettings settings;
  private final ShardState store;
  private final RowCache cache;
  private final KeyTable keys;
  private long startPosition;

  /** Bounds the work for pages that add nothing to the cache. */
  private long remainingPageCount;

  RowPreloader(
      LoopContext loopContext,
      LeaderTerm term,
      ShardSettings settings,
      ShardState store,
      RowCache cache,
      KeyTable keys) {
    this.loopContext = loopContext;
    this.term = term;
    this.settings = settings;
    this.store = store;
    this.cache = cache;
    this.keys = keys;
    this.remainingPageCount = 16 + 8 * cache.getCapacityBytes() / PAGE_LIMITS.targetBytes();
  }

  /** Starts after a delay, so that it adds no load to a failover or to a brief term. */
  void schedulePreload() {
    term.scheduleTask(
        settings.maintenanceInterval().toNanos(),
        () -> {
          startPosition = cache.getAppendPosition();
          schedulePage(new byte[0]);
        });
  }

  private void schedulePage(byte[] position) {
    long nowNanos = term.getMonotonicNanos();
    term.scheduleTask(
        cache.reservePreloadDelay(nowNanos, PAGE_INTERVAL_NANOS),
        () -> store.preloadRows(position, PAGE_LIMITS, this::cacheRows));
  }

  private void cacheRows(PreloadPage page) {
    // Up to this limit, it evicts only entries that nobody has used for half of the ring.
    if (term.hasEnded() || cache.isAboutToExpire(startPosition)) {
      return;
    }
    loopContext.countEvent("preloaded_pages");
    for (ScannedRow row : page.rows()) {
      if (row.value().length <= settings.maxCachedValueBytes()) {
        // A key with a write that is not applied yet is pinned, and so loaded.
        KeyState state = keys.pinState(row.key());
        state.loadFromStore(StoredRow.createRow(row.writeVersion(), row.value()));
        keys.unpinState(state);
      }
    }
    byte[] nextPosition = page.nextPosition();
    if (nextPosition != null && --remainingPageCount > 0) {
      schedulePage(nextPosition);
    }
  }
}
