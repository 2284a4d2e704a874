package io.intervalkv.raft;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log of one replica: its entries in memory, their writes to the store, and the commit, applied
 * and durable indexes. The applied index may exceed the durable index.
 */
final class RaftLog {
  /**
   * Entries that no follower needs are kept only for a change of the leader. Each young collection
   * copies them, so they get this fraction of the limit.
   */
  private static final int MIN_RETENTION_DIVISOR = 8;

  private record MembershipChange(long index, Membership membership) {}

  /** The last index that an outstanding sync makes durable. A truncation lowers it. */
  private static final class PendingSync {
    long index;

    PendingSync(long index) {
      this.index = index;
    }
  }

  private final RaftLogStore store;
  private final Runnable durabilityListener;
  private final Runnable syncCallback = this::completeSync;
  private final EntryBuffer entries;
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private final ArrayDeque<MembershipChange> unappliedChanges = new ArrayDeque<>();
  private Membership appliedMembership;

  /** The index of the entry of {@link #appliedMembership}, or 0 if a durable snapshot holds it. */
  private long appliedMembershipIndex;

  private long lastUnloadedIndex;
  private long commitIndex;
  private long appliedIndex;
  private long durableIndex;
  private boolean isSyncRequired;

  RaftLog(RaftLogStore store, StartupState startup, Runnable durabilityListener) {
    this.store = store;
    this.durabilityListener = durabilityListener;
    entries = new EntryBuffer(startup.applied().position());
    appliedMembership = startup.applied().membership();
    appliedIndex = entries.getBaseIndex();
    commitIndex = appliedIndex;
    startup.log().entries().forEach(this::bufferEntry);
    durableIndex = entries.getLastIndex();
    lastUnloadedIndex = startup.log().arePayloadsLoaded() ? 0 : durableIndex;
    store.setEntryCache(this::findLoadedEntry);
  }

  private @Nullable LogEntry findLoadedEntry(long index) {
    return index > Math.max(entries.getBaseIndex(), lastUnloadedIndex) && index <= getLastIndex()
        ? entries.getEntry(index)
        : null;
  }

  /** Returns the index through which only the store has the payloads of commands, or 0. */
  long getLastUnloadedIndex() {
    return lastUnloadedIndex;
  }

  /** Returns the entries in memory, which the caller must not modify. */
  EntryBuffer getEntries() {
    return entries;
  }

  long getLastIndex() {
    return entries.getLastIndex();
  }

  LogPosition getLastPosition() {
    return new LogPosition(entries.getLastIndex(), entries.getLastTerm());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  AppliedPosition getAppliedPosition() {
    return new AppliedPosition(
        new LogPosition(appliedIndex, entries.getTerm(appliedIndex)), appliedMembership);
  }

  /** Returns the membership in effect: the last in the log, committed or not. */
  Membership getMembership() {
    return unappliedChanges.isEmpty() ? appliedMembership : unappliedChanges.getLast().membership();
  }

  Membership getCommittedMembership() {
    MembershipChange change = findCommittedChange();
    return change == null ? appliedMembership : change.membership();
  }

  boolean isCommittedMembershipDurable() {
    MembershipChange change = findCommittedChange();
    return durableIndex >= (change == null ? appliedMembershipIndex : change.index());
  }

  /** Returns the last membership that is known to be committed, and all later ones. */
  List<Membership> listPossibleMemberships() {
    return Stream.concat(
            Stream.of(getCommittedMembership()),
            unappliedChanges.stream()
                .filter(change -> change.index() > commitIndex)
                .map(MembershipChange::membership))
        .toList();
  }

  private @Nullable MembershipChange findCommittedChange() {
    return unappliedChanges.isEmpty()
        ? null
        : unappliedChanges.reversed().stream()
            .filter(change -> change.index() <= commitIndex)
            .findFirst()
            .orElse(null);
  }

  boolean isMembershipCommitted() {
    return unappliedChanges.isEmpty() || unappliedChanges.getLast().index() <= commitIndex;
  }

  long countBytesAfter(long index) {
    return entries.countBytes(index, getLastIndex());
  }

  /** Appends {@code entry}, discarding any entries at or after its index. */
  void appendEntry(LogEntry entry) {
    if (entry.index() <= commitIndex) {
      throw new RaftInvariantError(
          "%s would overwrite commitIndex=%d".formatted(entry.getPosition(), commitIndex));
    }
    if (entry.index() <= getLastIndex()) {
      truncateAfter(entry.index() - 1);
    }
    bufferEntry(entry);
    store.appendEntry(entry);
    isSyncRequired = true;
  }

  /** Arranges for the durable index to advance over all entries appended so far. */
  void requestSync() {
    if (isSyncRequired) {
      isSyncRequired = false;
      pendingSyncs.addLast(new PendingSync(getLastIndex()));
      store.runAfterDurable(syncCallback);
    }
  }

  void advanceCommitIndex(long index) {
    if (index > getLastIndex()) {
      throw new RaftInvariantError(
          "commitIndex=%d exceeds lastIndex=%d".formatted(index, getLastIndex()));
    }
    commitIndex = Math.max(commitIndex, index);
  }

  void advanceAppliedIndex(long index) {
    appliedIndex = Math.max(appliedIndex, index);
    while (!unappliedChanges.isEmpty() && unappliedChanges.getFirst().index() <= index) {
      appliedMembershipIndex = unappliedChanges.getFirst().index();
      appliedMembership = unappliedChanges.removeFirst().membership();
    }
  }

  /**
   * Evicts only durable entries, so that the store can serve whatever is not in memory.
   *
   * @param replicatedIndex no follower of this replica needs the entries up to here
   */
  void evictEntries(long replicatedIndex, int maxRetainedBytes) {
    long evictableIndex = Math.min(appliedIndex, durableIndex);
    long neededBytes =
        entries.countBytes(Math.min(replicatedIndex, evictableIndex), evictableIndex);
    entries.evictEntries(
        evictableIndex,
        Math.clamp(neededBytes, maxRetainedBytes / MIN_RETENTION_DIVISOR, maxRetainedBytes));
  }

  /** Continues after {@code snapshot}, which is durable and not before the applied index. */
  void restoreSnapshot(AppliedPosition snapshot) {
    LogPosition position = snapshot.position();
    // A log that contains the position is kept: its later entries may have been acknowledged.
    if (!entries.containsPosition(position.index(), position.term())) {
      truncateAfter(Math.min(position.index(), getLastIndex()));
      entries.resetTo(position);
      store.resetLog(position);
      durableIndex = position.index();
    }
    advanceCommitIndex(position.index());
    advanceAppliedIndex(position.index());
    appliedMembership = snapshot.membership();
    appliedMembershipIndex = 0;
  }

  /**
   * Discards all entries, also committed ones, and continues after the durable {@code snapshot}.
   */
  void resetToSnapshot(AppliedPosition snapshot) {
    LogPosition position = snapshot.position();
    truncateAfter(entries.getBaseIndex());
    pendingSyncs.forEach(sync -> sync.index = 0);
    unappliedChanges.clear();
    entries.resetTo(position);
    store.resetLog(position);
    lastUnloadedIndex = 0;
    durableIndex = position.index();
    commitIndex = position.index();
    appliedIndex = position.index();
    appliedMembership = snapshot.membership();
    appliedMembershipIndex = 0;
  }

  private void bufferEntry(LogEntry entry) {
    entries.addEntry(entry);
    if (entry.type() == LogEntry.Type.MEMBERSHIP) {
      unappliedChanges.addLast(
          new MembershipChange(entry.index(), Membership.decode(entry.payload())));
    }
  }

  private void truncateAfter(long index) {
    entries.removeEntriesAfter(index);
    unappliedChanges.removeIf(change -> change.index() > index);
    durableIndex = Math.min(durableIndex, index);
    lastUnloadedIndex = Math.min(lastUnloadedIndex, index);
    // An earlier sync covers the discarded entries, not those that replace them.
    for (PendingSync sync : pendingSyncs) {
      sync.index = Math.min(sync.index, index);
    }
  }

  private void completeSync() {
    durableIndex = Math.max(durableIndex, pendingSyncs.removeFirst().index);
    durabilityListener.run();
  }
}
