package io.intervalkv.bench.worker;

import io.intervalkv.bench.workload.Booking;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The measured requests that show which failures the held keys of an outage explain. Each process
 * reports at most {@link #MAX_ENTRY_COUNT} of either kind, which can only lower that count.
 *
 * @param unknownRequests those that need a shard of the outage, and whose outcome is unknown
 * @param failedRequests those that need no such shard, and have failed
 */
public record OutageRecord(List<Entry> unknownRequests, List<Entry> failedRequests) {
  static final int MAX_ENTRY_COUNT = 10_000;

  /** The commits that are in flight at the start of an outage arrive this close to their median. */
  private static final long MAX_START_DISTANCE_MILLIS = 1000;

  /** {@code arrivalMillis} counts from the start of the measured period. */
  public record Entry(long arrivalMillis, Booking booking) {}

  static OutageRecord mergeRecords(List<OutageRecord> parts) {
    return new OutageRecord(
        parts.stream().flatMap(part -> part.unknownRequests.stream()).toList(),
        parts.stream().flatMap(part -> part.failedRequests.stream()).toList());
  }

  public Map<Long, Long> countUnknownRequestsBySecond() {
    return unknownRequests.stream()
        .collect(
            Collectors.groupingBy(
                entry -> entry.arrivalMillis / 1000, TreeMap::new, Collectors.counting()));
  }

  /** Counts the failed requests that conflict with a commit from the start of the outage. */
  public long countHeldKeyFailures() {
    long startMillis =
        unknownRequests.stream()
            .mapToLong(Entry::arrivalMillis)
            .sorted()
            .skip(unknownRequests.size() / 2)
            .findFirst()
            .orElse(0);
    BitSet readResources = new BitSet();
    BitSet writtenResources = new BitSet();
    for (Entry entry : unknownRequests) {
      if (Math.abs(entry.arrivalMillis - startMillis) <= MAX_START_DISTANCE_MILLIS) {
        int[] indexes = entry.booking.resourceIndexes();
        for (int position = 0; position < indexes.length; position++) {
          (entry.booking.isTaken(position) ? writtenResources : readResources)
              .set(indexes[position]);
        }
      }
    }
    return failedRequests.stream()
        .filter(entry -> hasConflict(entry.booking, readResources, writtenResources))
        .count();
  }

  private static boolean hasConflict(
      Booking booking, BitSet readResources, BitSet writtenResources) {
    int[] indexes = booking.resourceIndexes();
    return IntStream.range(0, indexes.length)
        .anyMatch(
            position ->
                writtenResources.get(indexes[position])
                    || (booking.isTaken(position) && readResources.get(indexes[position])));
  }
}
