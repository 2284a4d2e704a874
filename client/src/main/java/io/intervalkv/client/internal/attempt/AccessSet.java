package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.read.BufferedWrite;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys, scanned pages and buffered writes of one attempt. A lock instead of the event loop
 * guards them, so that a write and a limit check need no thread hand-off.
 */
public final class AccessSet {
  private final Map<Key, KeyEntry> entriesByKey = new LinkedHashMap<>();

  /**
   * The written keys without the deleted ones, by partition and sort key, from the first scan on.
   */
  private @Nullable Map<Key, NavigableMap<byte[], KeyEntry>> writtenRows;

  /** The expiry times of the stored rows that the application has seen; null while it has none. */
  private @Nullable Map<Key, Instant> expiryTimesByKey;

  private @Nullable ScanRange firstScanRange;
  private int scanCount;
  private int pageCount;
  private int distinctScanCount;
  private long sizeBytes;
  private boolean hasWrites;
  private boolean hasAdds;
  private boolean isSealed;

  /** The first failure of an add that both followed and preceded a put or delete of its key. */
  private CommitResult.@Nullable Aborted overwrittenViolation;

  /** Registers a read of all the keys, or of none of them if that exceeds a limit. */
  public synchronized ReadCall addReads(List<Key> updateKeys, List<Key> plainKeys) {
    checkNotSealed();
    ReadCall call = new ReadCall(this, updateKeys.size() + plainKeys.size(), updateKeys.size());
    int oldKeyCount = entriesByKey.size();
    long oldSizeBytes = sizeBytes;
    try {
      addCallEntries(call, 0, updateKeys);
      addCallEntries(call, updateKeys.size(), plainKeys);
    } catch (RuntimeException exception) {
      List<Key> allKeys = List.copyOf(entriesByKey.keySet());
      allKeys.subList(oldKeyCount, allKeys.size()).forEach(entriesByKey::remove);
      sizeBytes = oldSizeBytes;
      throw exception;
    }
    return call;
  }

  private void addCallEntries(ReadCall call, int firstIndex, List<Key> keys) {
    int index = firstIndex;
    for (Key key : keys) {
      KeyEntry entry = entriesByKey.get(Objects.requireNonNull(key, "key"));
      if (entry == null) {
        reserveCapacity(1, key.getSizeBytes());
        entry = new KeyEntry(key);
        entriesByKey.put(key, entry);
      }
      call.setEntry(index++, entry);
    }
  }

  /** Returns a scan that sees the writes which are buffered now. */
  public synchronized ScanCall createScan(ScanQuery query) {
    checkNotSealed();
    ScanRange range = query.range();
    if (writtenRows == null) {
      firstScanRange = range;
      writtenRows = new HashMap<>();
      entriesByKey.values().forEach(this::indexWrite);
    }
    Map<Key, BufferedWrite> writesByKey = new LinkedHashMap<>();
    NavigableMap<byte[], KeyEntry> rows = writtenRows.get(range.partition());
    if (rows != null && !range.isEmpty()) {
      rows = rows.tailMap(range.startSort(), true);
      rows = range.endSort() == null ? rows : rows.headMap(range.endSort(), false);
      for (KeyEntry entry : (query.isReverse() ? rows.descendingMap() : rows).values()) {
        writesByKey.put(entry.key, getWrite(entry));
        if (writesByKey.size() > query.limit()) {
          break; // These fill the page, and show that it has a continuation.
        }
      }
    }
    return new ScanCall(query, writesByKey, scanCount++, this);
  }

  synchronized boolean wasDeleted(Key key, int scanIndex) {
    KeyEntry entry = entriesByKey.get(key);
    return entry != null && entry.wasDeleted(scanIndex);
  }

  private void indexWrite(KeyEntry entry) {
    if (writtenRows != null && entry.write != null) {
      writtenRows
          .computeIfAbsent(
              entry.key.withSort(new byte[0]), partition -> new TreeMap<>(Arrays::compareUnsigned))
          .compute(entry.key.getSort(), (sort, old) -> getWrite(entry).isDelete() ? null : entry);
    }
  }

  /** Counts all {@code pageRanges} toward the limits, or none of them if that exceeds a limit. */
  synchronized void addPages(List<ScanRange> pageRanges, boolean isRepetition) {
    reserveCapacity(
        pageRanges.size(), pageRanges.stream().mapToLong(ScanRange::getSizeBytes).sum());
    pageCount += pageRanges.size();
    distinctScanCount += isRepetition ? 0 : 1;
  }

  /** Returns the tagged value that a completed read has found, or null. */
  public synchronized byte @Nullable [] findReadValue(Key key) {
    KeyEntry entry = entriesByKey.get(key);
    return entry == null || entry.read == null ? null : entry.read.value();
  }

  /** Buffers a tagged value, which nobody may modify; null deletes the key. */
  public synchronized void addOverwrite(Key key, byte @Nullable [] value) {
    KeyEntry entry = entriesByKey.get(key);
    BufferedWrite oldWrite = getWrite(entry);
    replaceWrite(key, entry, oldWrite.withOverwrite(value));
    if (oldWrite.isOverwrite() && overwrittenViolation == null) {
      overwrittenViolation = BufferedWrite.findViolation(key, oldWrite.value(), oldWrite.add());
    }
  }

  /** Records {@code rows}, whose reads the commit validates. */
  void recordExpiryTimes(List<VersionedValue> rows) {
    for (int index = 0; index < rows.size(); index++) {
      Instant expiryTime = rows.get(index).expiryTime();
      if (expiryTime != null) {
        recordExpiryTime(rows.get(index).key(), expiryTime);
      }
    }
  }

  private synchronized void recordExpiryTime(Key key, Instant expiryTime) {
    if (expiryTimesByKey == null) {
      expiryTimesByKey = new HashMap<>();
    }
    expiryTimesByKey.put(key, expiryTime);
  }

  /** Returns whether a write of {@code key} can only replace a row with {@code expiryTime}. */
  public synchronized boolean hasReadExpiryTime(Key key, Instant expiryTime) {
    return expiryTimesByKey != null && expiryTime.equals(expiryTimesByKey.get(key));
  }

  public synchronized void addCounterAdd(Key key, CounterAdd add) {
    KeyEntry entry = entriesByKey.get(key);
    replaceWrite(key, entry, getWrite(entry).withAdd(key, add));
    hasAdds = true;
  }

  private void replaceWrite(Key key, @Nullable KeyEntry oldEntry, BufferedWrite write) {
    checkNotSealed();
    KeyEntry entry = oldEntry;
    if (entry == null) {
      reserveCapacity(1, (long) key.getSizeBytes() + write.getPayloadBytes());
      entry = new KeyEntry(key);
      entriesByKey.put(key, entry);
    } else {
      reserveCapacity(0, (long) write.getPayloadBytes() - getWrite(entry).getPayloadBytes());
    }
    entry.setWrite(write, scanCount);
    indexWrite(entry);
    hasWrites = true;
  }

  private static BufferedWrite getWrite(@Nullable KeyEntry entry) {
    return entry == null || entry.write == null ? BufferedWrite.NONE : entry.write;
  }

  /** Forbids further accesses. Returns false if they were forbidden already. */
  public synchronized boolean trySeal() {
    boolean wasSealed = isSealed;
    isSealed = true;
    return !wasSealed;
  }

  public synchronized boolean hasWrites() {
    return hasWrites;
  }

  /** Returns the size by which nodes limit the prepares in progress. */
  public synchronized int computeWeightedBytes() {
    return FlowControlSettings.computeWeightedBytes(getSizeBytes(), entriesByKey.size());
  }

  public synchronized int getSizeBytes() {
    return (int) sizeBytes;
  }

  /**
   * Returns a count that grows with each scanned range, and with the first access, the first read
   * result and the first write of each key. Repeating an access leaves it unchanged. Must be called
   * on the loop.
   */
  synchronized int countSteps() {
    int stepCount = distinctScanCount;
    for (KeyEntry entry : entriesByKey.values()) {
      stepCount += 1 + (entry.read == null ? 0 : 1) + (entry.write == null ? 0 : 1);
    }
    return stepCount;
  }

  public synchronized @Nullable Key getFirstKey() {
    return entriesByKey.isEmpty() ? null : entriesByKey.keySet().iterator().next();
  }

  /** Returns the entries of a sealed set. */
  public synchronized Collection<KeyEntry> getEntries() {
    return entriesByKey.values();
  }

  /**
   * Returns the unread entries with an add that the client has to check: one that was overwritten,
   * or the one to {@code rejectedKey}. Must be called on the loop.
   */
  public synchronized List<KeyEntry> findUncheckedAdds(@Nullable Key rejectedKey) {
    if (!hasAdds) {
      return List.of();
    }
    List<KeyEntry> entries = new ArrayList<>(0);
    for (KeyEntry entry : entriesByKey.values()) {
      BufferedWrite write = entry.write;
      if (write != null
          && !entry.isObserved
          && (write.isOverwrite()
              ? write.overwrittenAdd() != null
              : entry.key.equals(rejectedKey))) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns why an add that the client can check fails, or null. Must be called on the loop. */
  public synchronized CommitResult.@Nullable Aborted findViolation() {
    if (hasAdds) {
      for (KeyEntry entry : entriesByKey.values()) {
        CommitResult.Aborted violation = entry.findViolation();
        if (violation != null) {
          return violation;
        }
      }
    }
    return overwrittenViolation;
  }

  /**
   * Returns the range of the first scan if {@code key} is in it, and was written or read for
   * update. Must be called on the loop.
   */
  synchronized @Nullable ScanRange findRangeOfWrite(@Nullable Key key) {
    KeyEntry entry = firstScanRange == null ? null : entriesByKey.get(key);
    if (entry == null || (entry.write == null && !entry.isExclusive)) {
      return null;
    }
    return firstScanRange != null && firstScanRange.contains(entry.key) ? firstScanRange : null;
  }

  /** Returns the written keys, without those that only get an add. Must be called on the loop. */
  public synchronized Set<Key> findExclusiveKeys() {
    Set<Key> keys = new HashSet<>();
    for (KeyEntry entry : entriesByKey.values()) {
      if (entry.write != null && (entry.write.isOverwrite() || entry.isObserved)) {
        keys.add(entry.key);
      }
    }
    return keys;
  }

  public static IllegalStateException createSealedException() {
    return new IllegalStateException("the transaction was already committed or rolled back");
  }

  private void checkNotSealed() {
    if (isSealed) {
      throw createSealedException();
    }
  }

  /** Adds {@code addedBytes} to the size, unless that or the added keys exceed a limit. */
  private void reserveCapacity(int addedKeyCount, long addedBytes) {
    Limits.checkLimit(
        "key count of the transaction",
        (long) entriesByKey.size() + pageCount + addedKeyCount,
        Limits.MAX_TRANSACTION_KEY_COUNT);
    Limits.checkLimit(
        "transaction size in bytes", sizeBytes + addedBytes, Limits.MAX_TRANSACTION_BYTES);
    sizeBytes += addedBytes;
  }
}
