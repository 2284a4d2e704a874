package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about ranges. Versions are kept in slots that partitions share, which can
 * only overestimate them. Holds, intents and waits are exact, and exist only for the partitions in
 * use.
 */
public final class RangeTable {
  private static final int SLOT_COUNT = 1024;
  private static final int READ_VERSION = 0;
  private static final int WRITE_VERSION = 1;
  private static final int WRITER_COUNT = 2;
  private static final int FIELD_COUNT = 3;

  /** The writes during a validation, in any of its ranges of one partition. */
  static final class NewWrites {
    private long upper = ParticipantState.Vote.UNBOUNDED;

    private void recordWrite(long version) {
      upper = Math.min(upper, version - 1);
    }

    /** Returns the highest version that is below all of them. */
    long getUpper() {
      return upper;
    }
  }

  /** The activity on the ranges of the partitions at one hash position. */
  static final class Partition {
    /** The ranges that undecided attempts have scanned. */
    final RangeIndex<ShardAttempt> holds = new RangeIndex<>();

    /** The ranges in which running transactions ask younger ones not to write. */
    final RangeIndex<IntentLease> intents = new RangeIndex<>();

    final RangeIndex<NewWrites> checks = new RangeIndex<>();
    final WaitQueue queue;

    private Partition(EventLoop eventLoop) {
      queue = new WaitQueue(eventLoop);
    }
  }

  private final EventLoop eventLoop;
  private final AttemptTable attempts;

  /**
   * The fields of a slot are adjacent, because every write uses all of them. Both arrays are empty
   * until the first scan, so that the writes of a shard without scans cause no cache miss here.
   */
  private long[] slotFields = {};

  private CommandLog.Batch[] writeBatches = {};

  // Until the first scan, these cover the rows of all slots.
  private long maxWriteVersion;
  private CommandLog.Batch lastWriteBatch;

  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** {@code inheritedBatch} has written all rows so far, at or below {@code maxVersion}. */
  public RangeTable(
      EventLoop eventLoop,
      AttemptTable attempts,
      CommandLog.Batch inheritedBatch,
      long maxVersion) {
    this.eventLoop = eventLoop;
    this.attempts = attempts;
    this.maxWriteVersion = maxVersion;
    this.lastWriteBatch = inheritedBatch;
  }

  private boolean hasSlots() {
    return slotFields.length > 0;
  }

  /**
   * Must precede each use of the slots for a range. It counts the writers of the voted attempts, so
   * none of them may be between its calls of {@link #addWriter} or {@link #removeWriter}.
   */
  private void createSlotsIfAbsent() {
    if (hasSlots()) {
      return;
    }
    // The promises of earlier leaders need no entry here: the read version of every key covers
    // them.
    slotFields = new long[SLOT_COUNT * FIELD_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      slotFields[slot * FIELD_COUNT + WRITE_VERSION] = maxWriteVersion;
    }
    writeBatches = new CommandLog.Batch[SLOT_COUNT];
    Arrays.fill(writeBatches, lastWriteBatch);
    for (ShardAttempt attempt : attempts.listVotedAttempts()) {
      attempt.getAccept().getModifiedKeys().forEach(this::addWriter);
    }
  }

  private static int getSlot(Key key) {
    return key.getHashPosition() & (SLOT_COUNT - 1);
  }

  private static int getFieldIndex(Key key, int field) {
    return getSlot(key) * FIELD_COUNT + field;
  }

  private void raiseField(Key key, int field, long version) {
    int index = getFieldIndex(key, field);
    slotFields[index] = Math.max(slotFields[index], version);
  }

  /** Returns a version at or above each one at which a scan has covered {@code key}. */
  long getReadVersion(Key key) {
    return hasSlots() ? slotFields[getFieldIndex(key, READ_VERSION)] : 0;
  }

  public long[] copyReadVersions() {
    long[] versions = new long[SLOT_COUNT];
    Arrays.setAll(versions, slot -> hasSlots() ? slotFields[slot * FIELD_COUNT + READ_VERSION] : 0);
    return versions;
  }

  /** Takes over the previous leader's {@link #copyReadVersions}. */
  public void setReadVersions(long[] versions) {
    if (versions.length != SLOT_COUNT) {
      throw new InvariantViolationError("inherited " + versions.length + " range slots");
    }
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (versions[slot] > 0) {
        createSlotsIfAbsent();
        slotFields[slot * FIELD_COUNT + READ_VERSION] = versions[slot];
      }
    }
  }

  public void raiseReadVersion(ScanRange range, long version) {
    createSlotsIfAbsent();
    raiseField(range.partition(), READ_VERSION, version);
  }

  /** Returns a version at or above that of each row in {@code range}. */
  long getWriteVersion(ScanRange range) {
    createSlotsIfAbsent();
    return slotFields[getFieldIndex(range.partition(), WRITE_VERSION)];
  }

  /** Runs {@code callback} once the store has all rows that are installed in {@code range} now. */
  public void runAfterWritten(ScanRange range, Runnable callback) {
    createSlotsIfAbsent();
    writeBatches[getSlot(range.partition())].runAfterWritten(callback);
  }

  /** Records a new row of {@code key}, which the store gets from {@code batch}. */
  void recordWrite(Key key, long version, CommandLog.Batch batch) {
    if (!hasSlots()) {
      maxWriteVersion = Math.max(maxWriteVersion, version);
      lastWriteBatch = batch;
      return;
    }
    raiseField(key, WRITE_VERSION, version);
    writeBatches[getSlot(key)] = batch;
    Partition partition = findPartition(key);
    if (partition != null) {
      partition.checks.findOwners(key).forEach(writes -> writes.recordWrite(version));
    }
  }

  /** Records that an undecided attempt writes {@code key} or adds to it. */
  void addWriter(Key key) {
    if (hasSlots()) {
      slotFields[getFieldIndex(key, WRITER_COUNT)]++;
    }
  }

  void removeWriter(Key key) {
    if (hasSlots() && --slotFields[getFieldIndex(key, WRITER_COUNT)] < 0) {
      throw new InvariantViolationError("the partition of key " + key + " has no writer");
    }
    handleChange(key);
  }

  /** Returns the undecided attempts that write or add in {@code range}, inserts included. */
  public List<ShardAttempt> findWriters(ScanRange range) {
    createSlotsIfAbsent();
    if (slotFields[getFieldIndex(range.partition(), WRITER_COUNT)] == 0) {
      return List.of();
    }
    return attempts.listUndecidedAttempts(
        attempt -> attempt.isVoted() && attempt.modifiesRange(range));
  }

  @Nullable Partition findPartition(Key key) {
    return partitions.isEmpty() ? null : partitions.get(key.getHashPosition());
  }

  /** Returns the partition of {@code range}. The caller adds to it at once. */
  Partition getOrCreatePartition(ScanRange range) {
    createSlotsIfAbsent();
    return partitions.computeIfAbsent(
        range.partition().getHashPosition(), _ -> new Partition(eventLoop));
  }

  /** Removes all holds of {@code attempt} in the partition of {@code range}. */
  void releaseHolds(ShardAttempt attempt, ScanRange range) {
    removeRanges(partition -> partition.holds, attempt, range.partition());
  }

  public void addIntent(IntentLease owner, ScanRange range) {
    getOrCreatePartition(range).intents.addRange(owner, range);
  }

  /** Removes all intents of {@code owner} in the partition of {@code range}. */
  public void releaseIntents(IntentLease owner, ScanRange range) {
    removeRanges(partition -> partition.intents, owner, range.partition());
  }

  private <T> void removeRanges(
      Function<Partition, RangeIndex<T>> indexSelector, T owner, Key partitionKey) {
    Partition partition = findPartition(partitionKey);
    if (partition != null && indexSelector.apply(partition).removeRanges(owner, partitionKey)) {
      handleChange(partitionKey);
    }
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
