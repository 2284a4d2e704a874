package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the earlier scans of an attempt that concern a new one. Confined to the event loop. */
final class ScanHistory {
  /** Where a scan starts. A reverse one without an end has no {@code sort}. */
  private record Origin(Key partition, boolean isReverse, @Nullable ByteBuffer sort) {}

  private final Set<ByteBuffer> encodedRanges = new HashSet<>();
  private final Map<Origin, ScanCall> lastScansByOrigin = new HashMap<>();

  /** By partition and start. No returned range contains another, so their ends ascend too. */
  private final Map<Key, NavigableMap<byte[], ScanCall>> widestScans = new HashMap<>();

  /** Returns whether an earlier scan had the same range. */
  boolean addRange(ScanRange range) {
    return !encodedRanges.add(ByteBuffer.wrap(range.encodeToBytes()));
  }

  /**
   * Lets {@code scan} skip overwritten rows, and returns the version to read at. If an earlier scan
   * has returned the whole range, that is its version, so that a repetition cannot abort the
   * attempt. Otherwise it is {@code LATEST}, because a key's first read must be fresh.
   */
  long prepareScan(ScanCall scan) {
    ScanCall previous = lastScansByOrigin.get(createOrigin(scan));
    if (previous != null) {
      scan.skipOverwrittenRows(previous);
    }
    ScanCall container = findContainer(scan.query.range());
    return container == null ? Request.Read.LATEST : container.getValidThrough();
  }

  void addObservedScan(ScanCall scan) {
    lastScansByOrigin.put(createOrigin(scan), scan);
    ScanRange range = getReturnedRange(scan);
    if (findContainer(range) == null) {
      NavigableMap<byte[], ScanCall> scans = getWidestScans(range);
      for (var next = scans.ceilingEntry(range.startSort());
          next != null && range.containsRange(getReturnedRange(next.getValue()));
          next = scans.higherEntry(next.getKey())) {
        scans.remove(next.getKey());
      }
      scans.put(range.startSort(), scan);
    }
  }

  private @Nullable ScanCall findContainer(ScanRange range) {
    var entry = getWidestScans(range).floorEntry(range.startSort());
    return entry != null && getReturnedRange(entry.getValue()).containsRange(range)
        ? entry.getValue()
        : null;
  }

  private NavigableMap<byte[], ScanCall> getWidestScans(ScanRange range) {
    return widestScans.computeIfAbsent(
        range.partition(), partition -> new TreeMap<>(Arrays::compareUnsigned));
  }

  private static ScanRange getReturnedRange(ScanCall scan) {
    return Objects.requireNonNull(scan.returnedRange);
  }

  private static Origin createOrigin(ScanCall scan) {
    ScanRange range = scan.query.range();
    byte[] sort = scan.query.isReverse() ? range.endSort() : range.startSort();
    return new Origin(
        range.partition(), scan.query.isReverse(), sort == null ? null : ByteBuffer.wrap(sort));
  }
}
