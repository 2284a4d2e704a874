package io.intervalkv.raft;

import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** Everything of one member that survives a crash. */
final class SimulatedDisk {
  /** A longer log starts without its payloads. */
  static final int MAX_LOADED_ENTRY_COUNT = 10;

  final TreeMap<Long, LogEntry> entries = new TreeMap<>();
  long lastIndex;
  HardState hardState = HardState.INITIAL;
  AppliedPosition applied;
  long stateHash;

  /** Whether the disk may have lost data, and no process on it was admitted since. */
  boolean isRecovering;

  /** Is 0 until the first start. */
  long diskId;

  int witnessId;

  /** Whether the host knows of the loss. */
  boolean isLost;

  boolean isStateLost;

  /** Whether the repair after a snapshot has yet to finish. */
  boolean isIncomplete;

  /** Whether a process was admitted on a lost disk, and its repair has yet to finish. */
  boolean isRepairingLoss;

  /** The term of the entry before the first one. */
  long baseTerm;

  /** The entries that cannot be read. */
  final TreeSet<Long> damagedIndexes = new TreeSet<>();

  /** The base index after the latest recovery that has skipped entries, or 0. */
  long gapIndex;

  SimulatedDisk(Membership membership) {
    applied = new AppliedPosition(LogPosition.START, membership);
  }

  SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk(applied.membership());
    copy.entries.putAll(entries);
    copy.lastIndex = lastIndex;
    copy.hardState = hardState;
    copy.applied = applied;
    copy.stateHash = stateHash;
    copy.isRecovering = isRecovering;
    copy.isStateLost = isStateLost;
    copy.isIncomplete = isIncomplete;
    copy.isRepairingLoss = isRepairingLoss;
    copy.baseTerm = baseTerm;
    copy.diskId = diskId;
    copy.witnessId = witnessId;
    copy.isLost = isLost;
    return copy;
  }

  /** Returns the last index that the log or the state machine includes. */
  long getCoveredIndex() {
    return Math.max(lastIndex, applied.position().index());
  }

  /** Discards the entries through {@code maxIndex} that the durable state machine includes. */
  void compactLog(long maxIndex) {
    long endIndex = Math.min(maxIndex + 1, applied.position().index());
    while (!entries.isEmpty() && entries.firstKey() < endIndex) {
      baseTerm = entries.pollFirstEntry().getValue().term();
    }
  }

  /** Lets the log start after its damaged entries, as a recovery does. */
  void skipDamagedEntries() {
    if (!damagedIndexes.isEmpty() && damagedIndexes.last() > getBasePosition().index()) {
      compactLog(damagedIndexes.last());
      gapIndex = getBasePosition().index();
    }
  }

  /** Returns whether the log has yet to be truncated beyond its damage. */
  boolean isLogDamaged() {
    return !damagedIndexes.isEmpty() && damagedIndexes.last() >= getBasePosition().index();
  }

  LogPosition getBasePosition() {
    return new LogPosition(entries.isEmpty() ? lastIndex : entries.firstKey() - 1, baseTerm);
  }

  StartupState readStartupState() {
    LogPosition position = applied.position();
    LogEntry appliedEntry = entries.get(position.index());
    boolean isConflicting = appliedEntry != null && appliedEntry.term() != position.term();
    List<LogEntry> tail =
        isConflicting ? List.of() : List.copyOf(entries.tailMap(position.index(), false).values());
    RecoveredLog log =
        tail.size() <= MAX_LOADED_ENTRY_COUNT
            ? new RecoveredLog(hardState, tail)
            : new RecoveredLog(
                hardState, tail.stream().map(RecoveredLog::removePayload).toList(), false);
    return new StartupState(applied, log, isStateLost, isIncomplete);
  }
}
