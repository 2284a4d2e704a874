package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ScanAccess;

/**
 * Tracks, during one validation, the first write in a scanned range after the scan. Writes from now
 * on are reported to it, and earlier ones are looked up in the store.
 */
final class ScanCheck {

  final ScanAccess scan;
  private final RangeTable ranges;
  private final RangeTable.Partition partition;
  private final RangeTable.NewWrites newWrites;
  private long upper = ParticipantState.Vote.UNBOUNDED;

  ScanCheck(RangeTable ranges, ScanAccess scan, RangeTable.NewWrites newWrites) {
    this.newWrites = newWrites;
    this.ranges = ranges;
    this.scan = scan;
    this.partition = ranges.getOrCreatePartition(scan.range());
    partition.checks.addRange(newWrites, scan.range());
  }

  /** Records a write that precedes this check and is above {@code version}. */
  void limitUpper(long version) {
    upper = Math.min(upper, version);
  }

  /**
   * Returns the highest version at which no committed write has changed the range, or another that
   * shares its {@link RangeTable.NewWrites}.
   */
  long getUpper() {
    return Math.min(upper, newWrites.getUpper());
  }

  WaitQueue getQueue() {
    return partition.queue;
  }

  /** Ends all checks that share the {@link RangeTable.NewWrites} of this one. */
  void close() {
    partition.checks.removeRanges(newWrites, scan.range().partition());
    ranges.handleChange(scan.range().partition());
  }
}
