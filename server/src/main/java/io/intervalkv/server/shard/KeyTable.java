package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The states of the keys that a leader is working on. Any other key has no holder, its latest row
 * is in the store and perhaps in the {@link RowCache}, and its slot covers its read version.
 */
final class KeyTable {
  private static final int READ_VERSION_SLOT_COUNT = 4096;

  /** Keeps {@code state} pinned, because the store does not have the row of {@code batch} yet. */
  private record UnwrittenRow(KeyState state, CommandLog.Batch batch) {}

  private final LeaderContext context;
  private final RowCache cache;
  private final long cacheOwnerId;
  private final Map<Key, KeyState> states = new HashMap<>();
  private final Deque<UnwrittenRow> unwrittenRows = new ArrayDeque<>();
  private final long[] readVersions = new long[READ_VERSION_SLOT_COUNT];

  KeyTable(LeaderContext context) {
    this.context = context;
    this.cache = context.loop.getRowCache();
    this.cacheOwnerId = cache.createOwnerId();
    // Earlier leaders promised reads through their barriers, and ordered readers at commit
    // versions.
    Arrays.fill(readVersions, context.applied.getMaxVersion());
  }

  private static int getSlot(Key key) {
    return key.hashCode() & (READ_VERSION_SLOT_COUNT - 1);
  }

  /** Returns the state of {@code key}, possibly not loaded. It stays until {@link #unpinState}. */
  KeyState pinState(Key key) {
    while (!unwrittenRows.isEmpty() && unwrittenRows.getFirst().batch().isWritten()) {
      unpinState(unwrittenRows.removeFirst().state());
    }
    KeyState state = states.get(key);
    if (state == null) {
      state = new KeyState(key, readVersions[getSlot(key)]);
      cache.loadState(cacheOwnerId, state);
      states.put(key, state);
    }
    state.pinCount++;
    return state;
  }

  void unpinState(KeyState state) {
    if (--state.pinCount > 0) {
      return;
    }
    states.remove(state.key);
    int slot = getSlot(state.key);
    readVersions[slot] = Math.max(readVersions[slot], state.readVersion);
    if (state.isLoaded() && !state.isCached) {
      cache.storeState(cacheOwnerId, state);
    }
  }

  /** Runs {@code callback} once the pinned {@code keyStates} are loaded, which may be at once. */
  void loadStates(KeyState[] keyStates, Runnable callback) {
    for (KeyState state : keyStates) {
      if (!state.isLoaded()) {
        readLatestRows(keyStates, callback);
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
            : StoredRow.createRow(version, value);
    state.addLatestRow(row);
    state.unwrittenBatch = batch;
    state.pinCount++;
    unwrittenRows.add(new UnwrittenRow(state, batch));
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
              missingStates.get(index).addLatestRow(rows.get(index));
            }
          }
          callback.run();
        });
  }
}
