package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the owners whose ranges contain a key, in logarithmic time per owner. A transaction can
 * have 10,000 ranges and another as many keys, so a list of ranges would stall the event loop.
 */
final class RangeIndex<T> {
  private record Owner<T>(T owner, Key partition) {}

  /** The union of each owner's ranges, as disjoint ranges by their start. */
  private final Map<Owner<T>, TreeMap<byte[], ScanRange>> unions = new LinkedHashMap<>();

  boolean isEmpty() {
    return unions.isEmpty();
  }

  void addRange(T owner, ScanRange range) {
    TreeMap<byte[], ScanRange> union =
        unions.computeIfAbsent(
            new Owner<>(owner, range.partition()), _ -> new TreeMap<>(Arrays::compareUnsigned));
    if (range.isEmpty()) {
      return;
    }
    ScanRange merged = range;
    Map.Entry<byte[], ScanRange> previous = union.floorEntry(range.startSort());
    if (previous != null && isAdjacentOrOverlapping(previous.getValue(), range)) {
      merged = mergeRanges(previous.getValue(), range);
    }
    Map.Entry<byte[], ScanRange> next;
    while ((next = union.higherEntry(merged.startSort())) != null
        && isAdjacentOrOverlapping(merged, next.getValue())) {
      merged = mergeRanges(merged, next.getValue());
      union.remove(next.getKey());
    }
    union.put(merged.startSort(), merged);
  }

  /** Returns whether {@code owner} had ranges in {@code partition}. */
  boolean removeRanges(T owner, Key partition) {
    return unions.remove(new Owner<>(owner, partition)) != null;
  }

  /** Returns the owners in the order of their first ranges. */
  List<T> findOwners(Key key) {
    if (unions.isEmpty()) {
      return List.of();
    }
    byte[] sort = key.getSort();
    List<T> owners = new ArrayList<>();
    unions.forEach(
        (owner, union) -> {
          Map.Entry<byte[], ScanRange> candidate = union.floorEntry(sort);
          if (candidate != null && candidate.getValue().contains(key)) {
            owners.add(owner.owner());
          }
        });
    return owners;
  }

  /** Requires that {@code first} does not start after {@code second}. */
  private static boolean isAdjacentOrOverlapping(ScanRange first, ScanRange second) {
    return first.endSort() == null
        || Arrays.compareUnsigned(second.startSort(), first.endSort()) <= 0;
  }

  private static ScanRange mergeRanges(ScanRange first, ScanRange second) {
    return first.containsRange(second)
        ? first
        : new ScanRange(first.partition(), first.startSort(), second.endSort());
  }
}
