package io.intervalkv.bench.worker;

import io.intervalkv.bench.measurement.RequestResult.Status;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ShardLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Collects the {@link OutageRecord} of one process. Thread-safe. */
final class OutageRecorder {
  private final BitSet shardIds = new BitSet();
  private final ShardLayout layout;
  private final long warmupMillis;
  private final Queue<OutageRecord.Entry> unknownRequests = new ConcurrentLinkedQueue<>();
  private final Queue<OutageRecord.Entry> failedRequests = new ConcurrentLinkedQueue<>();

  OutageRecorder(List<Integer> outageShardIds, ShardLayout layout, int warmupSeconds) {
    outageShardIds.forEach(shardIds::set);
    this.layout = layout;
    this.warmupMillis = TimeUnit.SECONDS.toMillis(warmupSeconds);
  }

  boolean needsOutageShard(Booking booking) {
    return !shardIds.isEmpty()
        && (shardIds.get(layout.findShipmentShard(booking.shipmentId()))
            || Arrays.stream(booking.resourceIndexes())
                .map(layout::findResourceShard)
                .anyMatch(shardIds::get));
  }

  void recordResult(Booking booking, long arrivalNanos, Status status, boolean isUnaffected) {
    long arrivalMillis = TimeUnit.NANOSECONDS.toMillis(arrivalNanos) - warmupMillis;
    if (shardIds.isEmpty()
        || arrivalMillis < 0
        || (status != Status.FAILED && status != Status.UNKNOWN)) {
      return;
    }
    if (isUnaffected) {
      failedRequests.add(new OutageRecord.Entry(arrivalMillis, booking));
    } else if (status == Status.UNKNOWN && needsOutageShard(booking)) {
      unknownRequests.add(new OutageRecord.Entry(arrivalMillis, booking));
    }
  }

  OutageRecord createRecord() {
    return new OutageRecord(
        unknownRequests.stream().limit(OutageRecord.MAX_ENTRY_COUNT).toList(),
        failedRequests.stream().limit(OutageRecord.MAX_ENTRY_COUNT).toList());
  }
}
