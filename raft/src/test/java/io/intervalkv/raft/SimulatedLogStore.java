package io.intervalkv.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Writes to a {@link SimulatedDisk} in delayed batches, for one process of a member. */
final class SimulatedLogStore implements RaftLogStore {
  private record Operation(boolean isWrite, Runnable action) {}

  private final SimulatedCluster cluster;
  private final SimulatedDisk disk;
  private final ArrayDeque<Operation> operations = new ArrayDeque<>();
  private final ReplayLimiter replayLimiter;
  private boolean isSyncScheduled;
  private boolean isCrashed;
  boolean isStalled;
  int extraSyncDelayMillis;
  int readCount;
  LongFunction<@Nullable LogEntry> entryCache = _ -> null;

  SimulatedLogStore(SimulatedCluster cluster, SimulatedDisk disk) {
    this.cluster = cluster;
    this.disk = disk;
    this.replayLimiter = cluster.replayLimiterFactory.get();
  }

  @Override
  public void appendEntry(LogEntry entry) {
    addOperation(
        true,
        () -> {
          if (entry.index() > disk.lastIndex + 1) {
            throw new AssertionError("gap before index=" + entry.index());
          }
          cluster.checker.checkLogMatching(disk.entries.get(entry.index() - 1), entry);
          disk.entries.tailMap(entry.index()).clear();
          disk.entries.put(entry.index(), entry);
          disk.lastIndex = entry.index();
        });
  }

  @Override
  public void saveHardState(HardState state) {
    addOperation(true, () -> disk.hardState = state);
  }

  @Override
  public void resetLog(LogPosition position) {
    addOperation(
        true,
        () -> {
          disk.entries.clear();
          disk.lastIndex = position.index();
          disk.baseTerm = position.term();
        });
  }

  @Override
  public void runAfterDurable(Runnable callback) {
    addOperation(false, callback);
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    readCount++;
    List<LogEntry> result = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex && disk.entries.containsKey(index); index++) {
      LogEntry entry = disk.entries.get(index);
      sizeBytes += EntryBuffer.getSizeBytes(entry);
      if ((sizeBytes > maxBytes && !result.isEmpty()) || disk.damagedIndexes.contains(index)) {
        break;
      }
      result.add(entry);
    }
    cluster.scheduleTask(
        cluster.drawDiskDelayMillis(),
        () -> {
          if (!isCrashed) {
            callback.accept(result);
          }
        });
  }

  @Override
  public LogPosition getBasePosition() {
    return disk.getBasePosition();
  }

  @Override
  public long getTruncatedIndex() {
    long baseIndex = getBasePosition().index();
    return baseIndex == disk.gapIndex ? 0 : baseIndex;
  }

  @Override
  public ReplayLimiter getReplayLimiter() {
    return replayLimiter;
  }

  @Override
  public void setEntryCache(LongFunction<@Nullable LogEntry> cache) {
    entryCache = cache;
  }

  int getPendingCount() {
    return operations.size();
  }

  /** Completes the oldest {@code count} writes and callbacks. */
  void completeOperations(int count) {
    for (int i = 0; i < count && !operations.isEmpty(); i++) {
      operations.removeFirst().action().run();
    }
  }

  /** Loses all pending operations except the writes among the oldest {@code survivingCount}. */
  void simulateCrash(int survivingCount) {
    isCrashed = true;
    operations.stream()
        .limit(survivingCount)
        .filter(Operation::isWrite)
        .forEach(operation -> operation.action().run());
    operations.clear();
  }

  private void addOperation(boolean isWrite, Runnable action) {
    operations.addLast(new Operation(isWrite, action));
    scheduleSync();
  }

  private void scheduleSync() {
    if (isSyncScheduled || operations.isEmpty()) {
      return;
    }
    isSyncScheduled = true;
    int batchSize = operations.size();
    cluster.scheduleTask(
        cluster.drawDiskDelayMillis() + extraSyncDelayMillis,
        () -> {
          completeOperations(isStalled ? 0 : batchSize);
          isSyncScheduled = false;
          scheduleSync();
        });
  }
}
