package io.intervalkv.server.shard;

import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a leader knows about one key: its recent versions, its read version and its holders. */
final class KeyState {
  /** A result of {@link #findSuccessorVersion}: the observed version is the latest one. */
  static final long CURRENT = Long.MAX_VALUE;

  /** A result of {@link #findSuccessorVersion}: no acceptable version has the observed value. */
  static final long STALE = 0;

  static final int OLDER_VERSION_COUNT = 6;

  private static final long UNKNOWN_VERSION = Long.MIN_VALUE;
  private static final long[] NO_VERSIONS =
      LongStream.generate(() -> UNKNOWN_VERSION).limit(OLDER_VERSION_COUNT).toArray();

  final Key key;

  /** The latest value stays current through this version. Overestimating it is safe. */
  long readVersion;

  /** {@link #readVersion} without the reads that {@link #intentOwner} made with this intent. */
  private long foreignReadVersion;

  /** The count of operations and holds that use this state. It is dropped at 0. */
  int pinCount;

  /** Whether the row cache has the latest row, and will keep it for some time. */
  boolean isCached;

  /** The entry that installed the latest row; null if the row was loaded. */
  CommandLog.@Nullable Batch unwrittenBatch;

  @Nullable Attempt writer;

  /** Null if empty. */
  private @Nullable List<Attempt> readers;

  /** Null unless the key has an undecided add. */
  @Nullable CounterEscrow escrow;

  /** Null if no validation has waited for this key. */
  @Nullable WaitQueue queue;

  private @Nullable IntentOwner intentOwner;

  /** Null if no read waits for the intent. */
  @Nullable IntentQueue intentQueue;

  private @Nullable StoredRow latestRow;

  /**
   * The direct predecessors of the latest row, newest first; {@code ~version} for an absent one.
   */
  private long[] olderVersions = NO_VERSIONS;

  KeyState(Key key, long readVersion) {
    this.key = key;
    this.readVersion = readVersion;
  }

  boolean isLoaded() {
    return latestRow != null;
  }

  StoredRow getLatestRow() {
    return Objects.requireNonNull(latestRow, "latestRow is not loaded");
  }

  /** Sets the first row, or the direct successor of the latest one. */
  void addLatestRow(StoredRow row) {
    if (latestRow != null) {
      if (row.version() <= latestRow.version()) {
        throw new InvariantViolationError(
            "version=" + row.version() + " of " + key + " is not above " + latestRow.version());
      }
      long[] versions = new long[OLDER_VERSION_COUNT];
      versions[0] = latestRow.isAbsent() ? ~latestRow.version() : latestRow.version();
      System.arraycopy(olderVersions, 0, versions, 1, versions.length - 1);
      olderVersions = versions;
    }
    latestRow = row;
    isCached = false;
  }

  /** Returns the argument for {@link #restoreRows}, which nobody may modify. */
  long[] getOlderVersions() {
    return olderVersions;
  }

  void restoreRows(StoredRow row, long[] versions) {
    latestRow = row;
    olderVersions = versions;
  }

  /**
   * Finds the version that overwrote what a transaction read.
   *
   * @param observedVersion the write version that was read, or 0 for a key without a row
   * @param floorVersion the transaction commits above this version, which is at least the garbage
   *     collection version. Writes at or below it may be gone without a trace.
   * @return that version, {@link #CURRENT} or {@link #STALE}. A read that is older than the
   *     versions in memory is stale, which is safe.
   */
  long findSuccessorVersion(long observedVersion, long floorVersion) {
    long maxVersion = Math.max(observedVersion, floorVersion);
    long successorVersion = CURRENT;
    long version = getLatestRow().version();
    boolean isAbsent = getLatestRow().isAbsent();
    for (int index = 0; version > maxVersion; index++) {
      if (index == olderVersions.length || olderVersions[index] == UNKNOWN_VERSION) {
        return STALE;
      }
      successorVersion = version;
      isAbsent = olderVersions[index] < 0;
      version = isAbsent ? ~olderVersions[index] : olderVersions[index];
    }
    boolean isObserved = version == observedVersion || (observedVersion == 0 && isAbsent);
    return isObserved ? successorVersion : STALE;
  }

  /** Returns the highest committed version, including adds that are not in a row yet. */
  long getWriteVersion() {
    return Math.max(getLatestRow().version(), escrow == null ? 0 : escrow.getMaxUnsettledVersion());
  }

  /** Returns the value of the latest row, which is a counter. */
  long getCounterValue() {
    byte[] value = getLatestRow().value();
    if (value == null || !TaggedValues.isCounter(value)) {
      throw new InvariantViolationError("key " + key + " has adds, but is not a counter");
    }
    return TaggedValues.decodeCounter(value);
  }

  CounterEscrow.Verdict checkAdd(CounterAdd add) {
    byte[] value = getLatestRow().value();
    if (value == null || !TaggedValues.isCounter(value)) {
      return CounterEscrow.Verdict.NEVER;
    }
    if (escrow != null) {
      return escrow.checkAdd(getCounterValue(), add);
    }
    return add.isAllowedAt(getCounterValue())
        ? CounterEscrow.Verdict.ALWAYS
        : CounterEscrow.Verdict.NEVER;
  }

  CounterEscrow getOrCreateEscrow() {
    if (escrow == null) {
      escrow = new CounterEscrow();
    }
    return escrow;
  }

  void wakeWaiters() {
    if (queue != null) {
      queue.wakeWaiters();
    }
  }

  void raiseReadVersion(long version) {
    raiseReadVersion(version, null);
  }

  /** Promises {@code version} to a read, whose request claimed intents for {@code reader}. */
  void raiseReadVersion(long version, @Nullable IntentOwner reader) {
    readVersion = Math.max(readVersion, version);
    if (reader == null || !reader.equals(intentOwner)) {
      foreignReadVersion = Math.max(foreignReadVersion, version);
    }
  }

  /**
   * Returns the version that a write by the attempt with {@code intentOwnerId} must exceed, because
   * of reads. Its own promise does not bind it: it relies on that only through the session version
   * of its prepare request. An undecided reader with an upper bound counts with that bound.
   */
  long getMaxReaderVersion(long intentOwnerId) {
    long version =
        intentOwner != null && intentOwner.ownerId == intentOwnerId
            ? foreignReadVersion
            : readVersion;
    if (readers != null) {
      for (Attempt reader : readers) {
        if (reader.getUpper() != Vote.UNBOUNDED) {
          version = Math.max(version, reader.getUpper());
        }
      }
    }
    return version;
  }

  @Nullable IntentOwner getIntentOwner() {
    return intentOwner;
  }

  void setIntentOwner(@Nullable IntentOwner owner) {
    intentOwner = owner;
    foreignReadVersion = readVersion;
  }

  void addReader(Attempt reader) {
    if (readers == null) {
      readers = new ArrayList<>(2);
    }
    readers.add(reader);
  }

  void removeHolder(Attempt holder) {
    if (holder.equals(writer)) {
      writer = null;
    } else if (readers != null && readers.remove(holder) && readers.isEmpty()) {
      readers = null;
    } else if (escrow != null) {
      escrow.removeUndecided(holder);
    }
  }

  /**
   * Returns an undecided attempt whose hold conflicts with the access, or null. A reader with an
   * upper bound does not: see {@link #getMaxReaderVersion}.
   */
  @Nullable Attempt findConflictingHolder(AccessMode mode) {
    if (writer != null) {
      return writer;
    }
    if (mode != AccessMode.ADD && escrow != null) {
      return escrow.getAdders().iterator().next();
    }
    if (mode != AccessMode.READ && readers != null) {
      for (Attempt reader : readers) {
        if (reader.getUpper() == Vote.UNBOUNDED) {
          return reader;
        }
      }
    }
    return null;
  }
}
