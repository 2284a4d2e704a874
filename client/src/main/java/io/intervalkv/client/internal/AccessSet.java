package io.intervalkv.client.internal;

import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys and buffered writes of one attempt. A lock instead of the event loop guards them, so
 * that a write and a limit check need no thread hand-off.
 */
final class AccessSet {
  private final Map<Key, KeyEntry> entriesByKey = new LinkedHashMap<>();
  private long sizeBytes;
  private boolean hasWrites;
  private boolean isSealed;

  /** Registers a read of {@code keys}, or of none of them if that exceeds a limit. */
  synchronized ReadCall addReads(List<Key> keys) {
    checkNotSealed();
    ReadCall call = new ReadCall(keys.size());
    int oldKeyCount = entriesByKey.size();
    long newSizeBytes = sizeBytes;
    int index = 0;
    try {
      for (Key key : keys) {
        KeyEntry entry = entriesByKey.get(Objects.requireNonNull(key, "key"));
        if (entry == null) {
          newSizeBytes += key.getSizeBytes();
          checkLimits(entriesByKey.size() + 1, newSizeBytes);
          entry = new KeyEntry(key);
          entriesByKey.put(key, entry);
        } else if (entry.isWritten) {
          long version = VersionedValue.UNCOMMITTED;
          call.values[index] =
              new VersionedValue(ReadCall.copyValue(entry.writtenValue), version, version, version);
        }
        call.entries[index++] = entry;
      }
    } catch (RuntimeException exception) {
      List<Key> allKeys = List.copyOf(entriesByKey.keySet());
      allKeys.subList(oldKeyCount, allKeys.size()).forEach(entriesByKey::remove);
      throw exception;
    }
    sizeBytes = newSizeBytes;
    return call;
  }

  /** Buffers a copy of {@code value}; null deletes the key. */
  synchronized void addWrite(Key key, byte @Nullable [] value) {
    checkNotSealed();
    int valueBytes = getLength(value);
    Limits.checkLimit("value size in bytes", valueBytes, Limits.MAX_VALUE_BYTES);
    KeyEntry entry = entriesByKey.get(key);
    long newSizeBytes =
        sizeBytes
            + valueBytes
            + (entry == null ? key.getSizeBytes() : -getLength(entry.writtenValue));
    checkLimits(entriesByKey.size() + (entry == null ? 1 : 0), newSizeBytes);
    if (entry == null) {
      entry = new KeyEntry(key);
      entriesByKey.put(key, entry);
    }
    entry.isWritten = true;
    entry.writtenValue = value == null ? null : TaggedValues.encodeByteString(value);
    sizeBytes = newSizeBytes;
    hasWrites = true;
  }

  /** Forbids further accesses. Returns false if they were forbidden already. */
  synchronized boolean trySeal() {
    boolean wasSealed = isSealed;
    isSealed = true;
    return !wasSealed;
  }

  synchronized boolean hasWrites() {
    return hasWrites;
  }

  synchronized int getSizeBytes() {
    return (int) sizeBytes;
  }

  synchronized @Nullable Key getFirstKey() {
    return entriesByKey.isEmpty() ? null : entriesByKey.keySet().iterator().next();
  }

  /** Returns the entries of a sealed set. */
  synchronized Collection<KeyEntry> getEntries() {
    return entriesByKey.values();
  }

  static IllegalStateException createSealedException() {
    return new IllegalStateException("the transaction was already committed or rolled back");
  }

  private void checkNotSealed() {
    if (isSealed) {
      throw createSealedException();
    }
  }

  private static void checkLimits(int keyCount, long newSizeBytes) {
    Limits.checkLimit("key count of the transaction", keyCount, Limits.MAX_TRANSACTION_KEY_COUNT);
    Limits.checkLimit("transaction size in bytes", newSizeBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  private static int getLength(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }
}
