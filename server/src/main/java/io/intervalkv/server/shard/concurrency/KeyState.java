package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.loop.CachedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows about one key: its recent versions, its read version and its holders. */
public final class KeyState extends CachedRow {

  /** The latest value stays current through this version. Overestimating it is safe. */
  private long readVersion;

  /** {@link #readVersion} without the reads that were made under {@link #intentLease}. */
  private long foreignReadVersion;

  /** The count of operations and holds that use this state. It is dropped at 0. */
  private int pinCount;

  private CommandLog.@Nullable Batch installingBatch;
  private boolean isInstalledRowExpiring;
  private @Nullable KeyHolder writer;

  /** What {@link #writer} installs if it commits; null for a delete. */
  private byte @Nullable [] writtenValue;

  /** Null if empty. */
  private @Nullable List<KeyHolder> readers;

  private @Nullable CounterEscrow escrow;
  private @Nullable WaitQueue queue;
  private @Nullable IntentLease intentLease;
  private boolean hasIntentWaiters;

  KeyState(Key key, long readVersion) {
    super(key);
    this.readVersion = readVersion;
  }

  void addPin() {
    pinCount++;
  }

  /** Returns whether that was the last pin. */
  boolean removePin() {
    if (--pinCount > 0) {
      return false;
    }
    if (pinCount < 0
        || writer != null
        || readers != null
        || escrow != null
        || intentLease != null) {
      throw new InvariantViolationError("key " + getKey() + " is in use with pinCount=" + pinCount);
    }
    return true;
  }

  void setInstallingBatch(CommandLog.Batch batch, boolean isRowExpiring) {
    installingBatch = batch;
    isInstalledRowExpiring = isRowExpiring;
  }

  /**
   * Returns whether the entry with the expiry time of the latest row has not committed. If it is
   * lost, the next leader logs a later time.
   */
  public boolean isExpiryProvisional() {
    return isInstalledRowExpiring && installingBatch != null && !installingBatch.isApplied();
  }

  /** Loads each cache line of this object into the CPU cache. */
  public long prefetchFields() {
    return getKeyHash() + readVersion + (intentLease == null ? 0 : 1);
  }

  /** Returns the entry that installed the latest row, or null if the row was loaded. */
  public CommandLog.@Nullable Batch getInstallingBatch() {
    return installingBatch;
  }

  public @Nullable KeyHolder getWriter() {
    return writer;
  }

  byte @Nullable [] getWrittenValue() {
    return writtenValue;
  }

  /** Returns null unless the key has an undecided add. */
  public @Nullable CounterEscrow getEscrow() {
    return escrow;
  }

  /** Returns null if no validation has waited for this key. */
  @Nullable WaitQueue getQueue() {
    return queue;
  }

  WaitQueue getOrCreateQueue(EventLoop eventLoop) {
    if (queue == null) {
      queue = new WaitQueue(eventLoop);
    }
    return queue;
  }

  long getReadVersion() {
    return readVersion;
  }

  /** Returns the highest committed version, including adds that are not in a row yet. */
  long getWriteVersion() {
    return Math.max(getVersion(), escrow == null ? 0 : escrow.getMaxUnsettledVersion());
  }

  /** Returns the value of the latest row, which is a counter. */
  long getCounterValue() {
    byte[] value = getValue();
    if (value == null || !TaggedValues.isCounter(value)) {
      throw new InvariantViolationError("key " + getKey() + " has adds, but is not a counter");
    }
    return TaggedValues.decodeCounter(value);
  }

  CounterEscrow.BoundCheckResult checkAdd(CounterAdd add) {
    byte[] value = getValue();
    if (value == null || !TaggedValues.isCounter(value)) {
      return CounterEscrow.BoundCheckResult.NEVER;
    }
    if (escrow != null) {
      return escrow.checkAdd(getCounterValue(), add);
    }
    return add.isAllowedAt(getCounterValue())
        ? CounterEscrow.BoundCheckResult.ALWAYS
        : CounterEscrow.BoundCheckResult.NEVER;
  }

  CounterEscrow getOrCreateEscrow() {
    if (escrow == null) {
      escrow = new CounterEscrow();
    }
    return escrow;
  }

  public void wakeWaiters() {
    if (queue != null) {
      queue.wakeWaiters();
    }
  }

  public void raiseReadVersion(long version) {
    raiseReadVersion(version, null);
  }

  /** Promises {@code version} to a read, whose request claimed intents for {@code reader}. */
  public void raiseReadVersion(long version, @Nullable IntentLease reader) {
    readVersion = Math.max(readVersion, version);
    if (reader == null || !reader.equals(intentLease)) {
      foreignReadVersion = Math.max(foreignReadVersion, version);
    }
  }

  /**
   * Returns the version that a write by the attempt with {@code intentOwnerId} must exceed, because
   * of reads. Its own promise does not bind it: it relies on that only through the session version
   * of its prepare request. An undecided reader with an upper bound counts with that bound.
   */
  public long getMaxReaderVersion(long intentOwnerId) {
    long version =
        intentLease != null && intentLease.getOwnerId() == intentOwnerId
            ? foreignReadVersion
            : readVersion;
    if (readers != null) {
      for (KeyHolder reader : readers) {
        if (reader.getUpper() != Vote.UNBOUNDED) {
          version = Math.max(version, reader.getUpper());
        }
      }
    }
    return version;
  }

  long getForeignReadVersion() {
    return foreignReadVersion;
  }

  /** Exempts the intent's owner from the previous leader's promises above {@code version}. */
  void inheritForeignReadVersion(long version) {
    foreignReadVersion = version;
  }

  public @Nullable IntentLease getIntentLease() {
    return intentLease;
  }

  public void setIntentLease(@Nullable IntentLease lease) {
    intentLease = lease;
    foreignReadVersion = readVersion;
  }

  public boolean hasIntentWaiters() {
    return hasIntentWaiters;
  }

  public void setHasIntentWaiters(boolean hasWaiters) {
    hasIntentWaiters = hasWaiters;
  }

  void addReader(KeyHolder reader) {
    if (writer != null) {
      checkOrder(reader, writer);
    }
    if (escrow != null) {
      escrow.getAdders().forEach(adder -> checkOrder(reader, adder));
    }
    if (readers == null) {
      readers = new ArrayList<>(1);
    }
    readers.add(reader);
  }

  void addWriter(KeyHolder newWriter, byte @Nullable [] value) {
    checkModifier(newWriter, AccessMode.WRITE);
    writer = newWriter;
    writtenValue = value;
  }

  void addAdder(KeyHolder adder, CounterAdd add) {
    checkModifier(adder, AccessMode.ADD);
    getOrCreateEscrow().addUndecided(adder, add);
  }

  private void checkModifier(KeyHolder modifier, AccessMode mode) {
    KeyHolder holder = findConflictingHolder(mode);
    if (holder != null) {
      throw new InvariantViolationError(
          modifier + " conflicts with " + holder + " on key " + getKey());
    }
    if (readers != null) {
      readers.forEach(reader -> checkOrder(reader, modifier));
    }
  }

  /** A reader shares a key with a writer or an adder only if it must commit first. */
  private void checkOrder(KeyHolder reader, KeyHolder modifier) {
    if (reader.getUpper() >= modifier.getLower()) {
      throw new InvariantViolationError(
          "reader " + reader + " of key " + getKey() + " is not below " + modifier);
    }
  }

  void removeHolder(KeyHolder holder) {
    if (holder.equals(writer)) {
      writer = null;
      writtenValue = null;
    } else if (!removeReader(holder) && (escrow == null || !escrow.removeUndecided(holder))) {
      throw new InvariantViolationError(holder + " does not hold key " + getKey());
    }
  }

  private boolean removeReader(KeyHolder holder) {
    if (readers == null || !readers.remove(holder)) {
      return false;
    }
    readers = readers.isEmpty() ? null : readers;
    return true;
  }

  /** Must follow the settlement of all committed adds that no undecided add can precede. */
  void removeUnusedEscrow() {
    if (escrow == null || !escrow.getAdders().isEmpty()) {
      return;
    }
    if (escrow.getMaxUnsettledVersion() != 0) {
      throw new InvariantViolationError(
          "key " + getKey() + " has an unsettled add and no undecided one");
    }
    escrow = null;
  }

  /**
   * Returns an undecided attempt whose hold conflicts with the access, or null. A reader with an
   * upper bound does not: see {@link #getMaxReaderVersion}.
   */
  @Nullable KeyHolder findConflictingHolder(AccessMode mode) {
    if (writer != null) {
      return writer;
    }
    if (mode != AccessMode.ADD && escrow != null) {
      return escrow.getAdders().iterator().next();
    }
    if (mode != AccessMode.READ && readers != null) {
      for (KeyHolder reader : readers) {
        if (reader.getUpper() == Vote.UNBOUNDED) {
          return reader;
        }
      }
    }
    return null;
  }
}
