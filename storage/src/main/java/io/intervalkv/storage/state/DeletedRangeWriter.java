package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Maintains the {@link DeletedRangeIndex} of one replica, in writer tasks. A write splits the range
 * that contains its key, in the same batch. After the batch, a <em>probe</em> reads the neighbors
 * of a sample of its tombstones, and records the long runs of deleted keys. See
 * journal/deleted-ranges.md.
 *
 * <p>Damaged rows only keep ranges from being recorded. A request or the scrub reports the damage.
 */
final class DeletedRangeWriter {
  /** Bounds each direction of a probe, as a multiple of {@link #samplePeriod}. */
  private static final int MAX_PROBE_PERIOD_COUNT = 256;

  /** A probe adds at most 2 ranges on average, so obsolete ones are removed faster. */
  private static final int CHECKED_RANGES_PER_PROBE = 4;

  private record ProbedKey(byte[] userKey, long version, boolean isDeleted) {
    byte[] getEndKey() {
      return RowFormat.encodeRowKey(userKey, 0);
    }
  }

  private final StorageEngine engine;
  private final DeletedRangeIndex index;
  private final int minKeyCount;

  /**
   * The tombstones per probe, and the present keys that a probe passes in each direction. With
   * fewer present keys, deletes in random order would leave a growing number of keys uncovered.
   */
  private final int samplePeriod;

  private final Map<DeletedRange, List<byte[]>> writtenKeysByRange = new LinkedHashMap<>();
  private final List<byte[]> sampledKeys = new ArrayList<>();
  private byte[] nextCheckedKey = {};

  DeletedRangeWriter(StorageEngine engine, DeletedRangeIndex index, int minKeyCount) {
    this.engine = engine;
    this.index = index;
    this.minKeyCount = minKeyCount;
    this.samplePeriod = computeSamplePeriod(minKeyCount);
  }

  /** Reports the newest entry of a key with a sort key in the current batch. */
  void addEntry(byte[] rowKey, boolean isTombstone) {
    DeletedRange range = index.findContainingRange(rowKey);
    if (range != null) {
      writtenKeysByRange
          .computeIfAbsent(range, _ -> new ArrayList<>())
          .add(RowFormat.getUserKey(rowKey));
    }
    if (isTombstone && isSampled(rowKey, minKeyCount)) {
      sampledKeys.add(RowFormat.getUserKey(rowKey));
    }
  }

  /** Returns whether the tombstone at {@code rowKey} needs a probe. */
  static boolean isSampled(byte[] rowKey, int minKeyCount) {
    // A counter would always select the same one of several queues that are consumed in turn.
    return Key.computeHashPosition(rowKey) % computeSamplePeriod(minKeyCount) == 0;
  }

  private static int computeSamplePeriod(int minKeyCount) {
    return 2 * minKeyCount;
  }

  /** Removes the reported keys from the index. {@code batch} is the one that writes them. */
  void splitRanges(EngineWriter batch) {
    writtenKeysByRange.forEach(
        (range, userKeys) -> {
          userKeys.sort(Arrays::compareUnsigned);
          List<KeyRange> parts = new ArrayList<>();
          collectParts(range.startKey(), range.endKey(), userKeys, parts);
          List<DeletedRange> newRanges = new ArrayList<>();
          for (KeyRange part : parts) {
            long keyCount = Math.ceilDiv(range.keyCount(), parts.size());
            newRanges.add(
                new DeletedRange(part.startKey(), part.endKey(), range.maxVersion(), keyCount));
          }
          index.replaceRanges(List.of(range), newRanges, batch);
          index.evictRanges(batch);
        });
    writtenKeysByRange.clear();
  }

  /** Bisects, so that one engine read discards the parts between many adjacent {@code userKeys}. */
  private void collectParts(
      byte[] startKey, byte[] endKey, List<byte[]> userKeys, List<KeyRange> parts) {
    if (!hasManyEntries(startKey, endKey)) {
      return;
    }
    if (userKeys.isEmpty()) {
      parts.add(new KeyRange(KeySpace.ROWS, startKey, endKey));
      return;
    }
    int middle = userKeys.size() / 2;
    byte[] userKey = userKeys.get(middle);
    collectParts(startKey, userKey, userKeys.subList(0, middle), parts);
    collectParts(
        RowFormat.encodeRowKey(userKey, 0),
        endKey,
        userKeys.subList(middle + 1, userKeys.size()),
        parts);
  }

  private boolean hasManyEntries(byte[] startKey, byte[] endKey) {
    try {
      return engine.hasRowEntries(startKey, endKey, minKeyCount);
    } catch (CorruptStorageException _) {
      return false;
    }
  }

  /** Must follow the write of the batch. No read is below {@code gcVersion} from now on. */
  void runProbes(long gcVersion) {
    if (sampledKeys.isEmpty()) {
      return;
    }
    EngineBatch batch = new EngineBatch();
    try (EngineCursor cursor = openProbeCursor()) {
      for (byte[] userKey : sampledKeys) {
        if (index.findContainingRange(userKey) == null) {
          removeObsoleteRanges(gcVersion, batch);
          probeNeighbors(cursor, userKey, gcVersion, batch);
        }
      }
    } catch (CorruptStorageException _) {
      // The batch has every change of the index so far.
    }
    sampledKeys.clear();
    engine.write(batch);
  }

  /**
   * Probes at {@code startKey}, unless a range covers it, and returns the end of the keys that need
   * no further probe. {@code batch} must be written even after an exception.
   */
  byte[] probeFromKey(byte[] startKey, long gcVersion, EngineWriter batch) {
    DeletedRange range = index.findContainingRange(startKey);
    if (range != null) {
      return range.endKey();
    }
    try (EngineCursor cursor = openProbeCursor()) {
      return probeNeighbors(cursor, startKey, gcVersion, batch);
    }
  }

  private EngineCursor openProbeCursor() {
    return new SkippingCursor(engine.openCursor(KeySpace.ROWS), index, Long.MAX_VALUE);
  }

  /** A range outlives its tombstones, because the engine steps over them until it compacts. */
  private void removeObsoleteRanges(long gcVersion, EngineWriter batch) {
    for (int count = 0; count < CHECKED_RANGES_PER_PROBE; count++) {
      DeletedRange range = index.findNextRange(nextCheckedKey);
      if (range == null) {
        nextCheckedKey = new byte[0];
        return;
      }
      nextCheckedKey = range.endKey();
      if (range.maxVersion() <= gcVersion && !hasManyEntries(range.startKey(), range.endKey())) {
        index.replaceRanges(List.of(range), List.of(), batch);
      }
    }
  }

  /** Returns the end of the probed keys. */
  private byte[] probeNeighbors(
      EngineCursor cursor, byte[] sampledKey, long gcVersion, EngineWriter batch) {
    KeyRange partition = RowFormat.createSortedKeyRange(sampledKey);
    List<ProbedKey> keys = new ArrayList<>();
    boolean isStartReached =
        readKeys(new HeadCursor(cursor, partition.startKey(), sampledKey, true), keys);
    Collections.reverse(keys);
    boolean isEndReached =
        readKeys(new HeadCursor(cursor, sampledKey, partition.endKey(), false), keys);

    byte[] runStart = isStartReached ? partition.startKey() : keys.getFirst().userKey;
    byte[] endKey = isEndReached ? partition.endKey() : keys.getLast().getEndKey();
    // This sentinel ends the last run.
    keys.add(new ProbedKey(endKey, 0, false));
    List<DeletedRange> parts = new ArrayList<>();
    for (ProbedKey key : keys) {
      if (key.isDeleted) {
        parts.add(new DeletedRange(key.userKey, key.getEndKey(), key.version, 1));
        continue;
      }
      KeyRange run = new KeyRange(KeySpace.ROWS, runStart, key.userKey);
      if (parts.isEmpty() && run.contains(KeySpace.ROWS, sampledKey)) {
        // All tombstones of a hinted run were collected, and the engine may have their markers.
        parts.add(new DeletedRange(sampledKey, key.userKey, gcVersion, minKeyCount));
      }
      if (!parts.isEmpty()) {
        List<DeletedRange> oldRanges = index.listRanges(run);
        // The last condition finds a run whose earlier tombstones were collected already.
        if (!oldRanges.isEmpty()
            || parts.size() >= minKeyCount
            || (run.contains(KeySpace.ROWS, sampledKey) && hasManyEntries(runStart, key.userKey))) {
          parts.addAll(oldRanges);
          index.replaceRanges(oldRanges, mergeParts(run, parts, gcVersion), batch);
        }
        parts.clear();
      }
      runStart = key.getEndKey();
    }
    index.evictRanges(batch);
    return endKey;
  }

  /** Appends the keys of one direction of a probe, and returns whether no further one exists. */
  private boolean readKeys(HeadCursor cursor, List<ProbedKey> keys) {
    int presentCount = 0;
    int totalWeight = 0;
    while (totalWeight < MAX_PROBE_PERIOD_COUNT * samplePeriod && presentCount < samplePeriod) {
      if (!cursor.moveToNextKey()) {
        return true;
      }
      byte[] rowKey = cursor.getRowKey();
      boolean isDeleted = VersionChain.startsWithTombstone(cursor.getEntry());
      keys.add(
          new ProbedKey(RowFormat.getUserKey(rowKey), RowFormat.getVersion(rowKey), isDeleted));
      totalWeight += RowFormat.computeKeyWeight(rowKey.length);
      presentCount += isDeleted ? 0 : 1;
    }
    return false;
  }

  /**
   * Covers {@code run} with adjacent ranges. One range would be useless to a read just below its
   * version. So a range grows only to the count of the keys that were deleted after it, which
   * leaves a queue with a logarithmic number of ranges.
   */
  private List<DeletedRange> mergeParts(KeyRange run, List<DeletedRange> parts, long gcVersion) {
    parts.sort(Comparator.comparing(DeletedRange::startKey, Arrays::compareUnsigned));
    Map<Long, Long> newerKeyCounts = countNewerKeys(parts);
    List<DeletedRange> ranges = new ArrayList<>();
    byte[] startKey = run.startKey();
    long version = parts.getFirst().maxVersion();
    long keyCount = 0;
    for (DeletedRange part : parts) {
      long mergedVersion = Math.max(version, part.maxVersion());
      long maxKeyCount = Math.max(samplePeriod, newerKeyCounts.getOrDefault(mergedVersion, 0L));
      if (part.maxVersion() == version
          || mergedVersion <= gcVersion
          || keyCount + part.keyCount() <= maxKeyCount) {
        version = mergedVersion;
        keyCount += part.keyCount();
      } else {
        ranges.add(new DeletedRange(startKey, part.startKey(), version, keyCount));
        startKey = part.startKey();
        version = part.maxVersion();
        keyCount = part.keyCount();
      }
    }
    ranges.add(new DeletedRange(startKey, run.endKey(), version, keyCount));
    return ranges;
  }

  /** Maps the version of each part to the key count of the parts with higher versions. */
  private static Map<Long, Long> countNewerKeys(List<DeletedRange> parts) {
    NavigableMap<Long, Long> keyCounts = new TreeMap<>(Comparator.reverseOrder());
    parts.forEach(part -> keyCounts.merge(part.maxVersion(), part.keyCount(), Long::sum));
    long newerKeyCount = 0;
    for (Map.Entry<Long, Long> entry : keyCounts.entrySet()) {
      newerKeyCount += entry.setValue(newerKeyCount);
    }
    return keyCounts;
  }
}
