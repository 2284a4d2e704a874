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
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The states of the keys that a leader is working on. Any other key has no holder, its latest row
 * is in the store and perhaps in the {@link RowCache}, and the {@link ReadVersionTable} covers its
 * read version.
 */
public final class KeyTable {

  /**
   * Keeps {@code states} pinned, because the store does not have their rows of {@code batch} yet.
   */
  private record UnwrittenRows(CommandLog.Batch batch, List<KeyState> states) {}

  private static final class StateMap extends BucketMap<Key, KeyState> {
    @Override
    protected Key getKey(KeyState state) {
      return state.getKey();
    }

    @Override
    protected boolean hasKey(KeyState state, Key key) {
      return key.equals(state.getKey());
    }

    @Override
    protected int getHash(KeyState state) {
      return state.getKeyHash();
    }

    @Nullable KeyState findState(Key key) {
      return getValue(key.hashCode(), key);
    }
  }

  private final ShardState store;
  private final RowCache cache;
  private final int maxCachedValueBytes;
  private long cacheOwnerId;
  private final StateMap states = new StateMap();
  private final Deque<UnwrittenRows> unwrittenRows = new ArrayDeque<>();
  private final ReadVersionTable readVersions;

  /** Keeps the compiler from removing the first loop of {@link #unpinStates}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /**
   * Creates a table without states.
   *
   * @param cacheOwnerId each of its entries must be the latest applied row of its key
   * @param initialReadVersion covers the barriers of earlier leaders, and the commit versions of
   *     their readers
   */
  public KeyTable(
      ShardState store,
      RowCache cache,
      long cacheOwnerId,
      int maxCachedValueBytes,
      long initialReadVersion) {
    this.store = store;
    this.cache = cache;
    this.maxCachedValueBytes = maxCachedValueBytes;
    this.cacheOwnerId = cacheOwnerId;
    this.readVersions = new ReadVersionTable(initialReadVersion);
  }

  /** Returns for each slot a version that covers all promises, also those to intent owners. */
  public long[] copyReadVersions() {
    for (KeyState state : states.listValues(_ -> true)) {
      readVersions.raiseVersion(state.getKeyHash(), state.getReadVersion());
    }
    return readVersions.copySlots();
  }

  /** Replaces the initial read version with the previous leader's {@link #copyReadVersions}. */
  public void setReadVersions(long[] versions) {
    readVersions.setInheritedVersions(versions);
  }

  /** Returns a version that covers the promises which bind the owner of {@code claimedKeys}. */
  public long computeForeignReadVersion(List<Key> claimedKeys) {
    return claimedKeys.stream()
        .mapToLong(key -> Objects.requireNonNull(states.findState(key)).getForeignReadVersion())
        .max()
        .orElse(0);
  }

  /** Returns a version that covers all promises for the pinned {@code claimedKeys}. */
  public long computeReadVersion(List<Key> claimedKeys) {
    return claimedKeys.stream()
        .mapToLong(key -> Objects.requireNonNull(states.findState(key)).getReadVersion())
        .max()
        .orElse(0);
  }

  /**
   * Takes over the previous leader's {@link #computeForeignReadVersion}, for the keys whose intents
   * {@code ownerId} has acquired again. Must precede the first read or decision of this term.
   */
  public void inheritForeignReadVersion(List<Key> claimedKeys, long ownerId, long version) {
    for (Key key : claimedKeys) {
      KeyState state = states.findState(key);
      IntentLease lease = state == null ? null : state.getIntentLease();
      if (state != null && lease != null && lease.getOwnerId() == ownerId) {
        state.inheritForeignReadVersion(version);
      }
    }
  }

  /**
   * Leaves only applied rows under the cache owner id of the constructor. The operations that
   * outlive the term continue under another id.
   */
  public void close() {
    for (KeyState state : states.listValues(_ -> true)) {
      cache.releaseEntry(state);
      CommandLog.Batch batch = state.getInstallingBatch();
      if (batch != null && !batch.isWritten()) {
        cache.removeEntry(cacheOwnerId, state.getKey());
      }
    }
    cacheOwnerId = cache.createOwnerId();
  }

  /** Returns the state of {@code key}, possibly not loaded. It stays until {@link #unpinState}. */
  public KeyState pinState(Key key) {
    KeyState state = states.findState(key);
    if (state == null) {
      state = new KeyState(key, readVersions.getVersion(key.hashCode()));
      cache.loadRow(cacheOwnerId, state);
      if (!state.isLoaded() && !store.mayContainKey(key)) {
        state.loadFromStore(StoredRow.NONE);
      }
      states.addValue(state);
    }
    state.addPin();
    return state;
  }

  /**
   * Unpins the states whose rows are applied. It must be the last step in the application of an
   * entry, because reads of the store see that entry only after its end.
   */
  public void unpinAppliedRows() {
    while (!unwrittenRows.isEmpty() && unwrittenRows.getFirst().batch().isApplied()) {
      unpinStates(unwrittenRows.removeFirst().states());
    }
  }

  public void unpinState(KeyState state) {
    if (!state.removePin()) {
      // An intent or a hold can last for long, and no budget counts the values of their keys.
      cache.evictValue(cacheOwnerId, state);
      return;
    }
    states.removeValue(state);
    readVersions.raiseVersion(state.getKeyHash(), state.getReadVersion());
    if (state.needsCaching()) {
      cache.storeRow(cacheOwnerId, state);
    }
  }

  private void unpinStates(List<KeyState> writtenStates) {
    long sum = 0;
    for (KeyState state : writtenStates) {
      sum += prefetchRelease(state);
    }
    prefetchSum = sum;
    for (KeyState state : writtenStates) {
      unpinState(state);
    }
  }

  /** Returns the state that {@code key} probably has, without a cache miss. */
  public @Nullable KeyState findProbableState(Key key) {
    return states.findProbableValue(key.hashCode());
  }

  /** Loads the slots from which {@link #pinState} creates a state into the CPU cache. */
  public long prefetchRowSlots(Key key) {
    return readVersions.prefetchBucket(key.hashCode()) + cache.prefetchBucket(cacheOwnerId, key);
  }

  /** Like {@link #prefetchRowSlots}, for the row to which those slots lead. */
  public long prefetchRowHeader(Key key) {
    return cache.prefetchHeader(cacheOwnerId, key);
  }

  /** Loads what the decision of a holder of {@code state} uses into the CPU cache. */
  public long prefetchWrite(KeyState state) {
    if (state.getWriter() == null) {
      return readVersions.prefetchBucket(state.getKeyHash());
    }
    byte[] value = state.getWrittenValue();
    return cache.prefetchReplacement(cacheOwnerId, state)
        + (value == null ? 0 : RowCache.prefetchRange(value, 0, value.length));
  }

  /** Loads what {@link #unpinState} uses into the CPU cache. */
  public long prefetchRelease(KeyState state) {
    return state.prefetchFields() + readVersions.prefetchBucket(state.getKeyHash());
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
    int valueLength = value == null ? StoredRow.ABSENT : value.length;
    boolean isLarge = valueLength > Math.max(maxCachedValueBytes, TaggedValues.COUNTER_BYTES);
    cache.storeSuccessor(
        cacheOwnerId, state, new StoredRow(version, valueLength, isLarge ? null : value));
    state.setInstallingBatch(batch, TaggedValues.isExpiring(value));
    state.addPin();
    UnwrittenRows rows = unwrittenRows.peekLast();
    if (rows == null || !rows.batch().equals(batch)) {
      rows = new UnwrittenRows(batch, new ArrayList<>(rows == null ? 1 : rows.states().size()));
      unwrittenRows.add(rows);
    }
    rows.states().add(state);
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
            missingStates.get(index).loadFromStore(rows.get(index));
          }
          callback.run();
        });
  }
}
