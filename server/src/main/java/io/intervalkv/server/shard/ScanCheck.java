package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ScanAccess;

/**
 * Tracks, during one validation, the first write in a scanned range after the scan. Writes from now
 * on are reported to it, and earlier ones are looked up in the store.
 */
final class ScanCheck {
  final ScanAccess scan;
  private final LeaderContext context;
  private final RangeTable.Partition partition;
  private long upper = ParticipantState.Vote.UNBOUNDED;

  ScanCheck(LeaderContext context, ScanAccess scan) {
    this.context = context;
    this.scan = scan;
    this.partition = context.ranges.getOrCreatePartition(scan.range());
    partition.checks.add(this);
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

  void recordWrite(Key key, long version) {
    if (scan.range().contains(key)) {
      upper = Math.min(upper, version - 1);
    }
  }

  /** Returns the highest version at which no committed write has changed the range. */
  long getUpper() {
    return upper;
  }

  WaitQueue getQueue() {
    return partition.queue;
  }

  void close() {
    partition.checks.remove(this);
    context.ranges.handleChange(scan.range().partition());
  }
}
