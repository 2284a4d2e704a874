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
 * A map for the few hundred entries that a leader has in flight. It allocates nothing per entry,
 * and its arrays stay small enough for the CPU cache, also after a bulk load. A lookup compares the
 * one-byte tags of a bucket in one step, and dereferences only a key whose tag matches.
 *
 * <p>The entries that a full bucket cannot take go to a {@link LinkedHashMap}, so any number of
 * entries or collisions costs about as much as it does there.
 */
public final class BucketMap<K, V> {
  private static final int BUCKET_COUNT_BITS = 8;
  private static final int BUCKET_SLOT_COUNT = Long.BYTES;
  private static final int EMPTY_TAG = 0;
  private static final int MAX_TAG = 0xFF;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final int BUCKET_COUNT = 1 << BUCKET_COUNT_BITS;

  // All maps read these arrays until their first entry, so that an unused map allocates none.
  private static final long[] EMPTY_TAGS = new long[BUCKET_COUNT];
  private static final int[] EMPTY_COUNTS = new int[BUCKET_COUNT];
  private static final @Nullable Object[] EMPTY_ENTRIES =
      new Object[2 * BUCKET_SLOT_COUNT * BUCKET_COUNT];

  /** For each bucket, one byte per slot. */
  private long[] tags = EMPTY_TAGS;

  private int[] overflowCounts = EMPTY_COUNTS;

  /** The key and then the value of each slot. */
  private @Nullable Object[] entries = EMPTY_ENTRIES;

  private final Map<K, V> overflow = new LinkedHashMap<>();
  private int size;

  /** Spares a lookup the cache misses on the overflow structures, which are usually empty. */
  private int overflowSize;

  public boolean isEmpty() {
    return size == 0;
  }

  public @Nullable V getValue(K key) {
    int hash = mixHash(key.hashCode());
    int slot = findSlot(hash, key);
    if (slot >= 0) {
      return getSlotValue(slot);
    }
    return overflowSize == 0 || overflowCounts[getBucket(hash)] == 0 ? null : overflow.get(key);
  }

  /** Loads the bucket of a key with {@code hashCode} into the CPU cache. */
  public long prefetchBucket(int hashCode) {
    int bucket = getBucket(mixHash(hashCode));
    int firstIndex = 2 * BUCKET_SLOT_COUNT * bucket;
    return tags[bucket] + (equals(entries[firstIndex]) ? 1 : 0);
  }

  /**
   * Adds the value that a key with {@code hashCode} probably has to {@code values}, and returns
   * whether there is one. Dereferences neither the key nor the value.
   */
  boolean collectProbableValue(int hashCode, List<V> values) {
    int hash = mixHash(hashCode);
    long matches = matchTag(getBucket(hash), getTag(hash));
    return matches != 0 && values.add(getSlotValue(getFirstSlot(getBucket(hash), matches)));
  }

  /** Adds an entry for {@code key}, which must have none. */
  @SuppressWarnings("ReferenceEquality") // Only the shared array must not be written.
  public void addEntry(K key, V value) {
    if (getValue(key) != null) {
      throw new InvariantViolationError("second entry for " + key);
    }
    if (tags == EMPTY_TAGS) {
      tags = EMPTY_TAGS.clone();
      overflowCounts = EMPTY_COUNTS.clone();
      entries = new Object[EMPTY_ENTRIES.length];
    }
    size++;
    int hash = mixHash(key.hashCode());
    int bucket = getBucket(hash);
    long matches = matchTag(bucket, EMPTY_TAG);
    if (matches != 0) {
      setSlot(getFirstSlot(bucket, matches), getTag(hash), key, value);
    } else {
      overflowSize++;
      overflowCounts[bucket]++;
      overflow.put(key, value);
    }
  }

  /** Removes the entry of {@code key}, which must have one. */
  public void removeEntry(K key) {
    int hash = mixHash(key.hashCode());
    int slot = findSlot(hash, key);
    if (slot >= 0) {
      setSlot(slot, EMPTY_TAG, null, null);
    } else if (overflow.remove(key) != null) {
      overflowSize--;
      overflowCounts[getBucket(hash)]--;
    } else {
      throw new InvariantViolationError("no entry for " + key);
    }
    size--;
  }

  /** Returns a copy of the selected values, in a deterministic order. */
  public List<V> listValues(Predicate<? super V> isSelected) {
    List<V> values = new ArrayList<>();
    if (isEmpty()) {
      return values;
    }
    for (int bucket = 0; bucket < tags.length; bucket++) {
      for (long matches = matchTag(bucket, EMPTY_TAG) ^ HIGH_BITS;
          matches != 0;
          matches &= matches - 1) {
        V value = getSlotValue(getFirstSlot(bucket, matches));
        if (isSelected.test(value)) {
          values.add(value);
        }
      }
    }
    overflow.values().stream().filter(isSelected).forEach(values::add);
    return values;
  }

  /** Returns -1 if the bucket does not have {@code key}. */
  private int findSlot(int hash, K key) {
    int bucket = getBucket(hash);
    for (long matches = matchTag(bucket, getTag(hash)); matches != 0; matches &= matches - 1) {
      int slot = getFirstSlot(bucket, matches);
      if (Objects.equals(key, entries[2 * slot])) {
        return slot;
      }
    }
    return -1;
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
    return (V) Objects.requireNonNull(entries[2 * slot + 1]);
  }

  private void setSlot(int slot, int tag, @Nullable K key, @Nullable V value) {
    int bucket = slot / BUCKET_SLOT_COUNT;
    int shift = slot % BUCKET_SLOT_COUNT * Byte.SIZE;
    tags[bucket] = (tags[bucket] & ~((long) MAX_TAG << shift)) | ((long) tag << shift);
    entries[2 * slot] = key;
    entries[2 * slot + 1] = value;
  }

  /** Returns a Fibonacci hash, whose high bits depend on all bits of {@code hashCode}. */
  private static int mixHash(int hashCode) {
    return hashCode * 0x9E3779B9;
  }

  private static int getBucket(int hash) {
    return hash >>> (Integer.SIZE - BUCKET_COUNT_BITS);
  }

  private static int getTag(int hash) {
    return Math.max(
        EMPTY_TAG + 1, (hash >>> (Integer.SIZE - BUCKET_COUNT_BITS - Byte.SIZE)) & MAX_TAG);
  }
}
