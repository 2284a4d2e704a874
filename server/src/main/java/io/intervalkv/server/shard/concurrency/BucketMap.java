package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.InvariantViolationError;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map for the values that a leader has in flight, each of which contains its key. It allocates
 * nothing per entry, and its arrays follow the number of entries, so that they stay in the CPU
 * cache. A lookup compares the one-byte tags of a bucket in one step, and dereferences only a value
 * whose tag matches. A removal dereferences none.
 *
 * <p>The entries that a full bucket cannot take go to a {@link LinkedHashMap}, so any number of
 * entries or collisions costs about as much as it does there.
 */
public abstract class BucketMap<K, V> {
  private static final int MIN_BUCKET_COUNT = 4;

  /** Bounds the time of a resize. */
  private static final int MAX_BUCKET_COUNT = 1024;

  /** With more entries per bucket on average, over 2% of the buckets would overflow. */
  private static final int MAX_MEAN_ENTRY_COUNT = 4;

  /** The arrays shrink only if the size has stayed low for this many removals per bucket. */
  private static final int SHRINK_REMOVAL_COUNT = 64;

  private static final int BUCKET_SLOT_COUNT = Long.BYTES;
  private static final int EMPTY_TAG = 0;
  private static final int MAX_TAG = 0xFF;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** For each bucket, one byte per slot. The length is a power of two. */
  private long[] tags = new long[MIN_BUCKET_COUNT];

  private @Nullable Object[] values = new Object[MIN_BUCKET_COUNT * BUCKET_SLOT_COUNT];
  private final Map<K, V> overflow = new LinkedHashMap<>();
  private int size;

  /** Spares a lookup the cache miss on {@link #overflow}, which is usually empty. */
  private int overflowSize;

  // Both count from the last check for shrinking.
  private int removalCount;
  private int maxSize;

  protected abstract K getKey(V value);

  /** Returns whether {@code value} has {@code key}. */
  protected abstract boolean hasKey(V value, K key);

  /** Returns the hash of the key of {@code value}, as the callers of the lookups compute it. */
  protected abstract int getHash(V value);

  public final boolean isEmpty() {
    return size == 0;
  }

  /** Returns the value of {@code key}, whose hash is {@code hash}, or null. */
  public final @Nullable V getValue(int hash, K key) {
    int bucket = getBucket(hash);
    for (long matches = matchTag(bucket, getTag(hash)); matches != 0; matches &= matches - 1) {
      V value = getSlotValue(getFirstSlot(bucket, matches));
      if (hasKey(value, key)) {
        return value;
      }
    }
    return overflowSize == 0 ? null : overflow.get(key);
  }

  /** Returns the value that a key with {@code hash} probably has, without dereferencing it. */
  public final @Nullable V findProbableValue(int hash) {
    int bucket = getBucket(hash);
    long matches = matchTag(bucket, getTag(hash));
    return matches == 0 ? null : getSlotValue(getFirstSlot(bucket, matches));
  }

  /** Adds {@code value}, whose key must have no entry. */
  public final void addValue(V value) {
    int hash = getHash(value);
    if (getValue(hash, getKey(value)) != null) {
      throw new InvariantViolationError("second entry for " + getKey(value));
    }
    if (size >= MAX_MEAN_ENTRY_COUNT * tags.length && tags.length < MAX_BUCKET_COUNT) {
      resizeArrays(2 * tags.length);
    }
    maxSize = Math.max(maxSize, ++size);
    insertValue(hash, value);
  }

  private void insertValue(int hash, V value) {
    int bucket = getBucket(hash);
    long matches = matchTag(bucket, EMPTY_TAG);
    if (matches != 0) {
      setSlot(getFirstSlot(bucket, matches), getTag(hash), value);
    } else {
      overflowSize++;
      overflow.put(getKey(value), value);
    }
  }

  /** Removes {@code value}, which must be in this map. */
  public final void removeValue(V value) {
    int slot = findSlot(value);
    if (slot >= 0) {
      setSlot(slot, EMPTY_TAG, null);
    } else if (overflow.remove(getKey(value), value)) {
      overflowSize--;
    } else {
      throw new InvariantViolationError("no entry for " + getKey(value));
    }
    size--;
    if (++removalCount >= SHRINK_REMOVAL_COUNT * tags.length) {
      shrinkArrays();
    }
  }

  /** Returns -1 if the bucket of {@code value} does not have it. */
  @SuppressWarnings("ReferenceEquality") // Another comparison would dereference the values.
  private int findSlot(V value) {
    int hash = getHash(value);
    int bucket = getBucket(hash);
    for (long matches = matchTag(bucket, getTag(hash)); matches != 0; matches &= matches - 1) {
      int slot = getFirstSlot(bucket, matches);
      if (values[slot] == value) {
        return slot;
      }
    }
    return -1;
  }

  private void shrinkArrays() {
    int bucketCount = tags.length;
    while (bucketCount > MIN_BUCKET_COUNT && maxSize < MAX_MEAN_ENTRY_COUNT * bucketCount / 2) {
      bucketCount /= 2;
    }
    if (bucketCount < tags.length) {
      resizeArrays(bucketCount);
    }
    removalCount = 0;
    maxSize = size;
  }

  private void resizeArrays(int bucketCount) {
    List<V> allValues = listValues(_ -> true);
    tags = new long[bucketCount];
    values = new Object[bucketCount * BUCKET_SLOT_COUNT];
    overflow.clear();
    overflowSize = 0;
    allValues.forEach(value -> insertValue(getHash(value), value));
  }

  /** Returns a copy of the selected values, in a deterministic order. */
  public final List<V> listValues(Predicate<? super V> isSelected) {
    List<V> selectedValues = new ArrayList<>();
    if (isEmpty()) {
      return selectedValues;
    }
    for (int bucket = 0; bucket < tags.length; bucket++) {
      for (long matches = matchTag(bucket, EMPTY_TAG) ^ HIGH_BITS;
          matches != 0;
          matches &= matches - 1) {
        V value = getSlotValue(getFirstSlot(bucket, matches));
        if (isSelected.test(value)) {
          selectedValues.add(value);
        }
      }
    }
    overflow.values().stream().filter(isSelected).forEach(selectedValues::add);
    return selectedValues;
  }

  /** Returns the high bit of each byte of the bucket that equals {@code tag}. */
  private long matchTag(int bucket, int tag) {
    long differences = tags[bucket] ^ (tag * LOW_BITS);
    return ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
  }

  private static int getFirstSlot(int bucket, long matches) {
    return bucket * BUCKET_SLOT_COUNT + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
  }

  @SuppressWarnings("unchecked") // Only setSlot writes the array.
  private V getSlotValue(int slot) {
    return (V) Objects.requireNonNull(values[slot]);
  }

  private void setSlot(int slot, int tag, @Nullable V value) {
    int bucket = slot / BUCKET_SLOT_COUNT;
    int shift = slot % BUCKET_SLOT_COUNT * Byte.SIZE;
    tags[bucket] = (tags[bucket] & ~((long) MAX_TAG << shift)) | ((long) tag << shift);
    values[slot] = value;
  }

  /** Returns a Fibonacci hash, whose high bits depend on all bits of {@code hash}. */
  private static long mixHash(int hash) {
    return hash * 0x9E3779B97F4A7C15L;
  }

  private int getBucket(int hash) {
    return (int) (mixHash(hash) >>> Integer.SIZE) & (tags.length - 1);
  }

  private static int getTag(int hash) {
    return Math.max(EMPTY_TAG + 1, (int) (mixHash(hash) >>> (Long.SIZE - Byte.SIZE)));
  }
}
