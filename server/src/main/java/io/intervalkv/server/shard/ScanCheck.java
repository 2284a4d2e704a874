package io.intervalkv.server.shard;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ScanAccess;

/**
 * Tracks, during one validation, the first write in a scanned range after the scan. Writes from now
 * on are reported to it, and earlier ones are looked up in the store.
 */
final class ScanCheck {
  /** The writes during a validation, in any of its ranges of one partition. */
  static final class NewWrites {
    private long upper = ParticipantState.Vote.UNBOUNDED;

    void recordWrite(long version) {
      upper = Math.min(upper, version - 1);
    }
  }

  final ScanAccess scan;
  private final LeaderContext context;
  private final RangeTable.Partition partition;
  private final NewWrites newWrites;
  private long upper = ParticipantState.Vote.UNBOUNDED;

  ScanCheck(LeaderContext context, ScanAccess scan, NewWrites newWrites) {
    this.newWrites = newWrites;
    this.context = context;
    this.scan = scan;
    this.partition = context.ranges.getOrCreatePartition(scan.range());
    partition.checks.addRange(newWrites, scan.range());
  }

  /** Runs {@code callback} once {@link #getUpper} is valid, which may be at once. */
  void loadEarlierWrites(Runnable callback) {
    if (context.ranges.getWriteVersion(scan.range()) <= scan.validThrough()) {
      callback.run();
      return;
    }
    context.loop.countEvent("scan_checks_from_store");
    context.ranges.runAfterWritten(
        scan.range(),
        () ->
            context.state.findNextVersion(
                scan.range(),
                scan.validThrough(),
                nextVersion -> {
                  if (scan.validThrough() < context.applied.getBounds().gcVersion()) {
                    // A delete after the scan may be gone without a trace.
                    upper = Math.min(upper, scan.validThrough());
                  } else if (nextVersion != 0) {
                    upper = Math.min(upper, nextVersion - 1);
                  }
                  callback.run();
                }));
  }

  /**
   * Returns the highest version at which no committed write has changed the range, or another that
   * shares its {@link NewWrites}.
   */
  long getUpper() {
    return Math.min(upper, newWrites.upper);
  }

  WaitQueue getQueue() {
    return partition.queue;
  }

  /** Ends all checks that share the {@link NewWrites} of this one. */
  void close() {
    partition.checks.removeRanges(newWrites, scan.range().partition());
    context.ranges.handleChange(scan.range().partition());
  }
}
