package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.List;

/**
 * Finds in the store the version that overwrote one read, like {@link
 * RowCache#findSuccessorVersion}. The cache of a new leader can lack the older versions of a key.
 *
 * <p>The versions of a key are applied in ascending order. So the store may lack the latest ones,
 * but has no gap above the garbage collection version.
 */
final class SuccessorLookup {
  private final ShardState store;
  private final VersionBounds bounds;
  private final KeyAccess access;
  private final Runnable completion;
  private long lowestLaterVersion = RowCache.CURRENT;
  private int laterVersionCount;
  private boolean isObservedRowFound;

  SuccessorLookup(ShardState store, VersionBounds bounds, KeyAccess access, Runnable completion) {
    this.store = store;
    this.bounds = bounds;
    this.access = access;
    this.completion = completion;
  }

  /** Returns the version that overwrote the read, or {@link RowCache#STALE}. */
  long getSuccessorVersion() {
    return isObservedRowFound && laterVersionCount > 0 ? lowestLaterVersion : RowCache.STALE;
  }

  /** Reads the key's rows from the latest one to the observed one, and runs the completion. */
  void readOlderRows() {
    store.readRows(
        List.of(new RowQuery(access.key(), lowestLaterVersion - 1)),
        /* maxValueBytes= */ 0,
        /* maxTotalBytes= */ 0,
        rows -> handleRow(rows.getFirst()));
  }

  private void handleRow(StoredRow row) {
    // The floor may have risen during the read, and the rows at or below it may be collected.
    long maxVersion = Math.max(access.observedVersion(), bounds.getVoteFloorVersion());
    if (row.version() <= maxVersion) {
      isObservedRowFound =
          lowestLaterVersion > maxVersion
              && RowCache.isObservedRow(
                  row.version(), row.valueLength() == StoredRow.ABSENT, access.observedVersion());
      completion.run();
    } else if (++laterVersionCount > RowCache.OLDER_VERSION_COUNT) {
      completion.run();
    } else {
      lowestLaterVersion = row.version();
      readOlderRows();
    }
  }
}
