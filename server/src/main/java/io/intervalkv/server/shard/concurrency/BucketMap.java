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
 * hashes of one bucket, and dereferences only a key whose hash matches.
 *
 * <p>The entries that a full bucket cannot take go to a {@link LinkedHashMap}, so any number of
 * entries or collisions costs about as much as it does there.
 */
public final class BucketMap<K, V> {
  private static final int BUCKET_COUNT_BITS = 7;

  /**
   * The length of a bucket in {@link #hashes}: one element per slot, and then its overflow count.
   */
  private static final int BUCKET_LENGTH = 8;

  private static final int BUCKET_SLOT_COUNT = BUCKET_LENGTH - 1;
  private static final int EMPTY_HASH = 0;

  private final int[] hashes = new int[BUCKET_LENGTH << BUCKET_COUNT_BITS];

  /** The key and then the value of each slot. */
  private final @Nullable Object[] entries = new Object[2 * hashes.length];

  private final Map<K, V> overflow = new LinkedHashMap<>();
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  public @Nullable V getValue(K key) {
    int hash = computeHash(key);
    int slot = findSlot(hash, key);
    if (slot >= 0) {
      return getSlotValue(slot);
    }
    return hashes[getOverflowCountIndex(hash)] == 0 ? null : overflow.get(key);
  }

  /** Adds an entry for {@code key}, which must have none. */
  public void addEntry(K key, V value) {
    if (getValue(key) != null) {
      throw new InvariantViolationError("second entry for " + key);
    }
    size++;
    int hash = computeHash(key);
    int countIndex = getOverflowCountIndex(hash);
    for (int slot = getFirstSlot(hash); slot < countIndex; slot++) {
      if (hashes[slot] == EMPTY_HASH) {
        setSlot(slot, hash, key, value);
        return;
      }
    }
    hashes[countIndex]++;
    overflow.put(key, value);
  }

  /** Removes the entry of {@code key}, which must have one. */
  public void removeEntry(K key) {
    int hash = computeHash(key);
    int slot = findSlot(hash, key);
    if (slot >= 0) {
      setSlot(slot, EMPTY_HASH, null, null);
    } else if (overflow.remove(key) != null) {
      hashes[getOverflowCountIndex(hash)]--;
    } else {
      throw new InvariantViolationError("no entry for " + key);
    }
    size--;
  }

  /** Returns a copy of the selected values, in a deterministic order. */
  public List<V> listValues(Predicate<? super V> isSelected) {
    List<V> values = new ArrayList<>();
    for (int slot = 0; slot < hashes.length; slot++) {
      V value = getSlotValue(slot);
      if (value != null && isSelected.test(value)) {
        values.add(value);
      }
    }
    overflow.values().stream().filter(isSelected).forEach(values::add);
    return values;
  }

  /** Returns -1 if the bucket does not have {@code key}. */
  private int findSlot(int hash, K key) {
    int firstSlot = getFirstSlot(hash);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SLOT_COUNT; slot++) {
      if (hashes[slot] == hash && Objects.equals(key, entries[2 * slot])) {
        return slot;
      }
    }
    return -1;
  }

  @SuppressWarnings("unchecked") // Only setSlot writes the array.
  private @Nullable V getSlotValue(int slot) {
    return (V) entries[2 * slot + 1];
  }

  private void setSlot(int slot, int hash, @Nullable K key, @Nullable V value) {
    hashes[slot] = hash;
    entries[2 * slot] = key;
    entries[2 * slot + 1] = value;
  }

  /** Returns a Fibonacci hash that differs from {@link #EMPTY_HASH}. */
  private static int computeHash(Object key) {
    return (key.hashCode() * 0x9E3779B9) | 1;
  }

  private static int getFirstSlot(int hash) {
    return (hash >>> (Integer.SIZE - BUCKET_COUNT_BITS)) * BUCKET_LENGTH;
  }

  private static int getOverflowCountIndex(int hash) {
    return getFirstSlot(hash) + BUCKET_SLOT_COUNT;
  }
}
