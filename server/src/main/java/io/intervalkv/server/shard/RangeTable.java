package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about ranges. Versions are kept in slots that partitions share, which can
 * only overestimate them. Holds, intents and waits are exact, and exist only for the partitions in
 * use.
 */
final class RangeTable {
  private static final int SLOT_COUNT = 1024;

  /** The activity on the ranges of the partitions at one hash position. */
  static final class Partition {
    /** The ranges that undecided attempts have scanned. */
    final RangeIndex<Attempt> holds = new RangeIndex<>();

    /** The ranges in which running transactions ask younger ones not to write. */
    final RangeIndex<IntentOwner> intents = new RangeIndex<>();

    final RangeIndex<ScanCheck.NewWrites> checks = new RangeIndex<>();
    final WaitQueue queue;

    private Partition(EventLoop eventLoop) {
      queue = new WaitQueue(eventLoop);
    }
  }

  private final LeaderContext context;
  private final AttemptTable attemptTable;
  private final long[] readVersions = new long[SLOT_COUNT];
  private final long[] writeVersions = new long[SLOT_COUNT];
  private final CommandLog.Batch[] writeBatches = new CommandLog.Batch[SLOT_COUNT];
  private final int[] writerCounts = new int[SLOT_COUNT];
  private final Map<Integer, Partition> partitions = new HashMap<>();

  RangeTable(LeaderContext context, AttemptTable attemptTable) {
    this.context = context;
    this.attemptTable = attemptTable;
    // The promises of earlier leaders need no entry here: the read version of every key covers
    // them.
    Arrays.fill(writeVersions, context.applied.getMaxVersion());
    Arrays.fill(writeBatches, context.inheritedBatch);
  }

  private static int getSlot(Key key) {
    return key.getHashPosition() & (SLOT_COUNT - 1);
  }

  /** Returns a version at or above each one at which a scan has covered {@code key}. */
  long getReadVersion(Key key) {
    return readVersions[getSlot(key)];
  }

  void raiseReadVersion(ScanRange range, long version) {
    int slot = getSlot(range.partition());
    readVersions[slot] = Math.max(readVersions[slot], version);
  }

  /** Returns a version at or above that of each row in {@code range}. */
  long getWriteVersion(ScanRange range) {
    return writeVersions[getSlot(range.partition())];
  }

  /** Runs {@code callback} once the store has all rows that are installed in {@code range} now. */
  void runAfterWritten(ScanRange range, Runnable callback) {
    writeBatches[getSlot(range.partition())].runAfterWritten(callback);
  }

  /** Records a new row of {@code key}, which the store gets from {@code batch}. */
  void recordWrite(Key key, long version, CommandLog.Batch batch) {
    int slot = getSlot(key);
    writeVersions[slot] = Math.max(writeVersions[slot], version);
    writeBatches[slot] = batch;
    Partition partition = findPartition(key);
    if (partition != null) {
      partition.checks.findOwners(key).forEach(writes -> writes.recordWrite(version));
    }
  }

  /** Records that an undecided attempt writes {@code key} or adds to it. */
  void addWriter(Key key) {
    writerCounts[getSlot(key)]++;
  }

  void removeWriter(Key key) {
    writerCounts[getSlot(key)]--;
    handleChange(key);
  }

  /** Returns the undecided attempts that write or add in {@code range}, inserts included. */
  List<Attempt> findWriters(ScanRange range) {
    if (writerCounts[getSlot(range.partition())] == 0) {
      return List.of();
    }
    List<Attempt> writers = new ArrayList<>();
    for (Attempt attempt : attemptTable.getUndecidedAttempts()) {
      if (attempt.isVoted() && attempt.modifiesRange(range)) {
        writers.add(attempt);
      }
    }
    return writers;
  }

  @Nullable Partition findPartition(Key key) {
    return partitions.isEmpty() ? null : partitions.get(key.getHashPosition());
  }

  /** Returns the partition of {@code range}. The caller adds to it at once. */
  Partition getOrCreatePartition(ScanRange range) {
    return partitions.computeIfAbsent(
        range.partition().getHashPosition(), _ -> new Partition(context.eventLoop));
  }

  /**
   * Follows a removal from the partition of {@code key}: wakes its waiters, or drops it if unused.
   */
  void handleChange(Key key) {
    Partition partition = findPartition(key);
    if (partition == null) {
      return;
    }
    partition.queue.wakeWaiters();
    if (partition.holds.isEmpty()
        && partition.intents.isEmpty()
        && partition.checks.isEmpty()
        && partition.queue.isEmpty()) {
      partitions.remove(key.getHashPosition());
    }
  }
}
