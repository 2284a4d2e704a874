package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's key states, in bounded memory. A key that is not in the table has no holder, its
 * latest row is in the store, and its read version is at most {@code defaultReadVersion}.
 */
final class KeyTable {
  private static final int MAX_EVICTION_STEP_COUNT = 4;

  private final LeaderContext context;

  /** In access order. */
  private final LinkedHashMap<Key, KeyState> states = new LinkedHashMap<>(16, 0.75f, true);

  private long defaultReadVersion;
  private long usedBytes;

  KeyTable(LeaderContext context) {
    this.context = context;
    // Earlier leaders promised reads through their barriers, and ordered readers at commit
    // versions.
    this.defaultReadVersion = context.applied.getMaxVersion();
  }

  /** Returns the state of {@code key}, possibly not loaded. It stays until {@link #unpinState}. */
  KeyState pinState(Key key) {
    KeyState state = states.get(key);
    if (state == null) {
      state = new KeyState(key, defaultReadVersion);
      states.put(key, state);
      usedBytes += state.getSizeBytes();
    }
    state.pinCount++;
    return state;
  }

  void unpinState(KeyState state) {
    state.pinCount--;
    long maxBytes = context.loop.getRowCacheBytesPerLeader();
    for (int step = 0; step < MAX_EVICTION_STEP_COUNT && usedBytes > maxBytes; step++) {
      evictOldestState();
    }
  }

  /** Runs {@code callback} once the pinned {@code keyStates} are loaded, which may be at once. */
  void loadStates(KeyState[] keyStates, Runnable callback) {
    for (KeyState state : keyStates) {
      if (!state.isLoaded()) {
        context.inheritedBatch.runAfterWritten(() -> readLatestRows(keyStates, callback));
        return;
      }
    }
    callback.run();
  }

  /**
   * Makes a committed write the latest row, ahead of the store, which gets it from {@code batch}.
   */
  void installRow(KeyState state, long version, byte @Nullable [] value, CommandLog.Batch batch) {
    StoredRow row =
        value != null
                && value.length
                    > Math.max(context.settings.maxCachedValueBytes(), TaggedValues.COUNTER_BYTES)
            ? new StoredRow(version, value.length, null)
            : StoredRow.create(version, value);
    addLatestRow(state, row);
    state.unwrittenBatch = batch;
  }

  private void readLatestRows(KeyState[] keyStates, Runnable callback) {
    List<KeyState> missingStates = new ArrayList<>(keyStates.length);
    List<RowQuery> queries = new ArrayList<>(keyStates.length);
    for (KeyState state : keyStates) {
      if (!state.isLoaded()) {
        missingStates.add(state);
        queries.add(new RowQuery(state.key, Long.MAX_VALUE));
      }
    }
    context.state.readRows(
        queries,
        context.settings.maxCachedValueBytes(),
        Limits.MAX_VALUE_BYTES,
        rows -> {
          for (int index = 0; index < rows.size(); index++) {
            // A write that was installed during the lookup is newer than its result.
            if (!missingStates.get(index).isLoaded()) {
              addLatestRow(missingStates.get(index), rows.get(index));
            }
          }
          callback.run();
        });
  }

  private void addLatestRow(KeyState state, StoredRow row) {
    usedBytes -= state.getSizeBytes();
    state.addLatestRow(row);
    usedBytes += state.getSizeBytes();
  }

  private void evictOldestState() {
    KeyState state = states.firstEntry().getValue();
    if (state.pinCount > 0 || (state.unwrittenBatch != null && !state.unwrittenBatch.isWritten())) {
      states.putLast(state.key, state);
      return;
    }
    states.remove(state.key);
    usedBytes -= state.getSizeBytes();
    defaultReadVersion = Math.max(defaultReadVersion, state.readVersion);
  }
}
