package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of the keys that a leader is working on. Any other key has no holder, its latest row
 * is in the store and perhaps in the {@link RowCache}, and its slot covers its read version.
 */
public final class KeyTable {
  private static final int READ_VERSION_SLOT_COUNT = 4096;

  /** Keeps {@code state} pinned, because the store does not have the row of {@code batch} yet. */
  private record UnwrittenRow(KeyState state, CommandLog.Batch batch) {}

  private final ShardState store;
  private final RowCache cache;
  private final int maxCachedValueBytes;
  private final long cacheOwnerId;
  private final BucketMap<Key, KeyState> states = new BucketMap<>();
  private final Deque<UnwrittenRow> unwrittenRows = new ArrayDeque<>();
  private final long[] readVersions = new long[READ_VERSION_SLOT_COUNT];

  /**
   * Creates a table without states.
   *
   * @param initialReadVersion covers the barriers of earlier leaders, and the commit versions of
   *     their readers
   */
  public KeyTable(
      ShardState store, RowCache cache, int maxCachedValueBytes, long initialReadVersion) {
    this.store = store;
    this.cache = cache;
    this.maxCachedValueBytes = maxCachedValueBytes;
    this.cacheOwnerId = cache.createOwnerId();
    Arrays.fill(readVersions, initialReadVersion);
  }

  private static int getSlot(Key key) {
    return key.hashCode() & (READ_VERSION_SLOT_COUNT - 1);
  }

  /** Returns the state of {@code key}, possibly not loaded. It stays until {@link #unpinState}. */
  public KeyState pinState(Key key) {
    while (!unwrittenRows.isEmpty() && unwrittenRows.getFirst().batch().isWritten()) {
      unpinState(unwrittenRows.removeFirst().state());
    }
    KeyState state = states.getValue(key);
    if (state == null) {
      state = new KeyState(key, readVersions[getSlot(key)]);
      cache.loadRow(cacheOwnerId, state);
      states.addEntry(key, state);
    }
    state.addPin();
    return state;
  }

  public void unpinState(KeyState state) {
    if (!state.removePin()) {
      return;
    }
    states.removeEntry(state.getKey());
    int slot = getSlot(state.getKey());
    readVersions[slot] = Math.max(readVersions[slot], state.getReadVersion());
    if (state.needsCaching()) {
      cache.storeRow(cacheOwnerId, state);
    }
  }

  /** Returns the cache, which may have the values of loaded states. */
  public RowCache getCache() {
    return cache;
  }

  public static boolean areLoaded(KeyState[] keyStates) {
    for (KeyState state : keyStates) {
      if (!state.isLoaded()) {
        return false;
      }
    }
    return true;
  }

  /** Runs {@code callback} once the pinned {@code keyStates} are loaded, which may be at once. */
  public void loadStates(KeyState[] keyStates, Runnable callback) {
    if (areLoaded(keyStates)) {
      callback.run();
    } else {
      readLatestRows(keyStates, callback);
    }
  }

  /**
   * Makes a committed write the latest row, ahead of the store, which gets it from {@code batch}.
   */
  void installRow(KeyState state, long version, byte @Nullable [] value, CommandLog.Batch batch) {
    StoredRow row =
        value != null && value.length > Math.max(maxCachedValueBytes, TaggedValues.COUNTER_BYTES)
            ? new StoredRow(version, value.length, null)
            : StoredRow.createRow(version, value);
    state.installRow(row, batch);
    state.addPin();
    unwrittenRows.add(new UnwrittenRow(state, batch));
  }

  private void readLatestRows(KeyState[] keyStates, Runnable callback) {
    List<KeyState> missingStates = new ArrayList<>(keyStates.length);
    List<RowQuery> queries = new ArrayList<>(keyStates.length);
    for (KeyState state : keyStates) {
      if (!state.isLoaded()) {
        missingStates.add(state);
        queries.add(new RowQuery(state.getKey(), Long.MAX_VALUE));
      }
    }
    store.readRows(
        queries,
        maxCachedValueBytes,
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
