package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one member: from memory, from the store, or from the store of another
 * member. Nothing here counts toward a quorum.
 */
final class AppendStream {
  /** Pacing never reduces a stream below this multiple of the rate of new entries. */
  private static final int MIN_CATCH_UP_RATIO = 2;

  private record InFlightAppend(long lastIndex, long sizeBytes) {}

  /** The search among the other members for the entry at {@code firstIndex}. */
  private static final class EntrySearch {
    final long firstIndex;
    final Set<Integer> askedIds = new HashSet<>();
    final Set<Integer> refusedIds = new HashSet<>();

    /** The member whose answer is outstanding, or 0 once the search has failed. */
    int holderId;

    /** When the next member is asked, or when the store is read again after a failure. */
    long deadlineNanos;

    EntrySearch(long firstIndex) {
      this.firstIndex = firstIndex;
    }
  }

  private final ReplicaContext context;
  private final CompletenessRules completeness;
  private final EntryBuffer entries;
  private final int memberId;
  private final ArrayDeque<InFlightAppend> inFlightAppends = new ArrayDeque<>();
  private long inFlightBytes;
  private long epoch;
  private long matchIndex;
  private long nextIndex;

  /** An entry of the leader's log, kept to supply the previous term after an eviction. */
  private long knownIndex;

  private long knownTerm;

  /** While probing, one append is outstanding until the member confirms {@code probeIndex}. */
  private boolean isProbing;

  private long probeIndex;
  private boolean isProbeOutstanding;
  private boolean isEmptyAppendRequired;
  private boolean isReadingStore;

  /** By its latest rejection, the member holds no later entry of this log that was not sent. */
  private long maxMatchIndex;

  /** Is set while the store lacks the next entry. */
  private @Nullable EntrySearch search;

  /** The next index at the latest failed search, or 0. */
  private long missingIndex;

  /**
   * The size of the next read of the store. It doubles while each read is sent completely: with one
   * append per read, a member would never catch up with proposals that outpace those reads.
   */
  private long readBytes;

  /** Whether the next append has needed the store since the last one from memory. */
  private boolean isCatchingUp;

  /** The size of the appends from the last read of the store, which delays the next read. */
  private long lastSentBytes;

  /** The {@link EntryBuffer#getAddedBytes} at the start of that read. */
  private long lastAddedBytes;

  /** Whether {@link #reservedReadNanos} is a result of the host's pacing that no read has used. */
  private boolean isReadReserved;

  private long reservedReadNanos;
  private boolean isReadDelayed;
  private long lastProgressNanos;

  AppendStream(
      ReplicaContext context, CompletenessRules completeness, int memberId, long previousIndex) {
    this.context = context;
    this.completeness = completeness;
    this.entries = context.log.getEntries();
    this.memberId = memberId;
    rewindTo(previousIndex);
  }

  long getMatchIndex() {
    return matchIndex;
  }

  boolean hasSentAllEntries() {
    return !isProbing && nextIndex > entries.getLastIndex();
  }

  /** Returns whether the member has yet to acknowledge an entry that no store has supplied. */
  boolean isAwaitingSnapshot() {
    return matchIndex < missingIndex;
  }

  /** Returns whether the member waits for an entry up to {@code index} that no store supplies. */
  boolean isStalledAtOrBefore(long index) {
    return search != null && search.holderId == 0 && nextIndex <= index;
  }

  long getMissingIndex() {
    return missingIndex;
  }

  /** Discards the results of outstanding reads. */
  void close() {
    epoch++;
  }

  /** Returns whether the member's next entry is only in the store. */
  boolean isBehindMemory() {
    return nextIndex <= entries.getBaseIndex();
  }

  /**
   * @param mayPace whether the other voters commit without this member
   */
  void sendAppends(boolean mayPace) {
    if (search != null) {
      if (context.clockNanos < search.deadlineNanos) {
        return;
      }
      if (search.holderId != 0) {
        continueSearch(search);
        return;
      }
      // The member may have ignored the offer, because its log has advanced.
      rewindTo(entries.getLastIndex());
    }
    while (!isReadingStore) {
      boolean hasEntriesToSend = nextIndex <= entries.getLastIndex() && isWindowOpen();
      if (!(hasEntriesToSend || isEmptyAppendRequired) || !context.host.canSendEntries(memberId)) {
        return;
      }
      long previousIndex = nextIndex - 1;
      if (previousIndex >= entries.getBaseIndex()
          && !(hasEntriesToSend && nextIndex <= context.log.getLastUnloadedIndex())) {
        isCatchingUp = false;
        isReadReserved = false;
        sendAppend(
            entries.getTerm(previousIndex),
            hasEntriesToSend
                ? entries.copyEntries(nextIndex, context.settings.maxAppendBytes())
                : List.of());
      } else if (!hasEntriesToSend && previousIndex == knownIndex) {
        sendAppend(knownTerm, List.of());
      } else if (mayPace && !admitPacedRead()) {
        // A stream that has to wait needs no larger read, so this reverts the doubling and halves.
        readBytes /= isReadDelayed ? 1 : 4;
        isReadDelayed = true;
        return;
      } else {
        readStore();
      }
    }
  }

  void recordMatch(long index) {
    if (index > matchIndex) {
      matchIndex = index;
      lastProgressNanos = context.clockNanos;
    }
    if (index >= nextIndex) {
      search = null;
    }
    nextIndex = Math.max(nextIndex, index + 1);
    isProbing &= index < probeIndex;
    while (!inFlightAppends.isEmpty() && inFlightAppends.getFirst().lastIndex() <= index) {
      inFlightBytes -= inFlightAppends.removeFirst().sizeBytes();
    }
  }

  /** Handles a member whose log may have gone backwards. */
  void resetMatchIndex() {
    matchIndex = 0;
  }

  /**
   * Sends an empty append if the member reports less than was sent and makes no progress. Resending
   * entries here would be wasteful, since heartbeats overtake appends. The empty append queues
   * behind them, and is rejected only if one was lost.
   */
  void detectLostAppends(long reportedIndex) {
    if ((reportedIndex < nextIndex - 1 || isProbing)
        && context.clockNanos - lastProgressNanos
            >= context.host.getElectionTimeoutNanos(memberId)) {
      lastProgressNanos = context.clockNanos;
      isEmptyAppendRequired = true;
    }
  }

  void handleRejection(AppendRejection rejection) {
    if (rejection.epoch() != epoch) {
      return;
    }
    long index = entries.findLastIndex(rejection.hintIndex(), rejection.hintTerm());
    maxMatchIndex = index;
    if (index < entries.getBaseIndex() && rejection.hintIndex() == rejection.rejectedIndex()) {
      maxMatchIndex = Math.min(index, rejection.rejectedIndex() - 1);
      // The conflict starts among evicted entries. Searching the store would take a round trip per
      // entry, whereas the member's committed entries are certain to match. The start of the store
      // is tried first, because a member that holds that entry must get no snapshot.
      long storeBaseIndex = context.store.getBasePosition().index();
      index =
          Math.min(
              index,
              Math.max(
                  rejection.commitIndex(),
                  rejection.rejectedIndex() > storeBaseIndex ? storeBaseIndex : 0));
    }
    if (!HistoryNumbers.isSameHistory(rejection.hintTerm(), context.getTerm())) {
      // The member can tell only at its commit index whether this history has discarded its
      // entries.
      index = Math.max(index, Math.min(rejection.commitIndex(), entries.getLastIndex()));
    }
    rewindTo(Math.max(index, 0));
  }

  /** Accepts late entries too, so that a holder with a slow disk still supplies them. */
  void handleEntryResponse(int senderId, RaftMessage.EntryResponse response) {
    if (search == null || search.firstIndex != response.firstIndex()) {
      return;
    }
    LogPosition base = response.basePosition();
    if (!response.entries().isEmpty()) {
      search = null;
      sendStoredEntries(response.entries());
    } else if (base.index() >= search.firstIndex
        && base.index() <= Math.max(maxMatchIndex, nextIndex - 1)) {
      // The member may hold the entry after which the sender's store starts.
      rewindTo(base.index());
      knownIndex = base.index();
      knownTerm = base.term();
    } else {
      search.refusedIds.add(senderId);
      if (senderId == search.holderId) {
        continueSearch(search);
      }
    }
  }

  /** Asks the next holder, or else offers a snapshot. An unusable state machine has none. */
  private void continueSearch(EntrySearch current) {
    long securedIndex = completeness.findSecuredIndex();
    if (nextIndex <= securedIndex && securedIndex <= maxMatchIndex) {
      // A member that holds this entry may belong to the complete majority.
      rewindTo(securedIndex);
      return;
    }
    FollowerProgress holder = completeness.findHolder(memberId, nextIndex, current.askedIds);
    current.deadlineNanos = context.clockNanos + context.settings.snapshotRetryDelayNanos();
    if (holder != null) {
      current.holderId = holder.memberId;
      current.askedIds.add(holder.memberId);
      context.host.sendMessage(
          holder.memberId, new RaftMessage.EntryRequest(context.getTerm(), current.firstIndex));
      return;
    }
    current.holderId = 0;
    missingIndex = nextIndex;
    if (context.isStateMachineUsable()
        && completeness.isSnapshotAllowed(memberId, missingIndex, current.refusedIds)) {
      context.host.sendMessage(
          memberId, new RaftMessage.SnapshotOffer(context.getTerm(), missingIndex));
    }
  }

  private boolean isWindowOpen() {
    return isProbing ? !isProbeOutstanding : inFlightBytes < context.settings.getWindowBytes();
  }

  private void rewindTo(long previousIndex) {
    epoch++;
    nextIndex = previousIndex + 1;
    matchIndex = Math.min(matchIndex, previousIndex);
    inFlightAppends.clear();
    inFlightBytes = 0;
    readBytes = context.settings.maxAppendBytes();
    search = null;
    isProbing = true;
    probeIndex = previousIndex;
    isProbeOutstanding = false;
    isEmptyAppendRequired = true;
    lastProgressNanos = context.clockNanos;
  }

  private void sendAppend(long previousTerm, List<LogEntry> batch) {
    AppendRequest request =
        new AppendRequest(
            context.getTerm(),
            epoch,
            nextIndex - 1,
            previousTerm,
            context.log.getCommitIndex(),
            batch);
    if (!batch.isEmpty()) {
      if (inFlightAppends.isEmpty()) {
        lastProgressNanos = context.clockNanos;
      }
      long sizeBytes = 0;
      for (LogEntry entry : batch) {
        sizeBytes += EntryBuffer.getSizeBytes(entry);
      }
      rememberEntry(batch.getLast());
      nextIndex = knownIndex + 1;
      inFlightAppends.addLast(new InFlightAppend(knownIndex, sizeBytes));
      inFlightBytes += sizeBytes;
    }
    isProbeOutstanding = true;
    isEmptyAppendRequired = false;
    context.host.sendMessage(memberId, request);
  }

  private void rememberEntry(LogEntry entry) {
    knownIndex = entry.index();
    knownTerm = entry.term();
  }

  private void readStore() {
    LogPosition storeBase = context.store.getBasePosition();
    if (nextIndex == storeBase.index() + 1) {
      knownIndex = storeBase.index();
      knownTerm = storeBase.term();
    } else if (nextIndex > entries.getBaseIndex()) {
      knownIndex = nextIndex - 1;
      knownTerm = entries.getTerm(knownIndex);
    }
    long readEpoch = epoch;
    long readNextIndex = nextIndex;
    long freeWindowBytes = context.settings.getWindowBytes() - inFlightBytes;
    readBytes = Math.max(context.settings.maxAppendBytes(), Math.min(readBytes, freeWindowBytes));
    isReadingStore = true;
    isCatchingUp = true;
    isReadDelayed = false;
    lastSentBytes = 0;
    lastAddedBytes = entries.getAddedBytes();
    long firstIndex = knownIndex == nextIndex - 1 ? nextIndex : nextIndex - 1;
    context.store.readEntries(
        firstIndex,
        // Memory may evict further entries during the read, which would then need another one.
        context.log.getDurableIndex(),
        (int) readBytes,
        stored -> {
          isReadingStore = false;
          if (epoch == readEpoch && nextIndex == readNextIndex) {
            if (stored.isEmpty()) {
              search = new EntrySearch(firstIndex);
              continueSearch(search);
            } else {
              sendStoredEntries(stored);
            }
          }
          context.flushScheduler.run();
        });
  }

  private void sendStoredEntries(List<LogEntry> stored) {
    int startOffset = 0;
    if (stored.getFirst().index() < nextIndex) {
      rememberEntry(stored.getFirst());
      startOffset = 1;
    }
    boolean canSend = isWindowOpen();
    long previousInFlightBytes = inFlightBytes;
    while (canSend && startOffset < stored.size()) {
      int endOffset = findAppendEnd(stored, startOffset);
      sendAppend(knownTerm, stored.subList(startOffset, endOffset));
      startOffset = endOffset;
      canSend = isWindowOpen() && context.host.canSendEntries(memberId);
    }
    lastSentBytes = inFlightBytes - previousInFlightBytes;
    readBytes = startOffset == stored.size() ? 2 * readBytes : readBytes / 2;
  }

  /**
   * Returns whether the next read may start: at the time that the host has reserved for it, or once
   * the lag would otherwise shrink more slowly than {@link #MIN_CATCH_UP_RATIO} permits.
   */
  private boolean admitPacedRead() {
    if (!isCatchingUp) {
      // The first read waits too, because a returning node is behind in all of its groups at once.
      isCatchingUp = true;
      readBytes = context.settings.maxAppendBytes();
      lastSentBytes =
          nextIndex > context.store.getBasePosition().index()
              ? context.settings.maxAppendBytes()
              : 0;
      lastAddedBytes = entries.getAddedBytes();
    }
    if (!isReadReserved && lastSentBytes > 0) {
      isReadReserved = true;
      reservedReadNanos = context.clockNanos + context.host.paceCatchUp(memberId, lastSentBytes);
    }
    if (context.clockNanos >= reservedReadNanos) {
      isReadReserved = false;
      return true;
    }
    // The reservation remains, so that a stream never holds more than one.
    return MIN_CATCH_UP_RATIO * (entries.getAddedBytes() - lastAddedBytes) >= lastSentBytes;
  }

  /** Returns the offset after the entries from {@code startOffset} that form one append. */
  private int findAppendEnd(List<LogEntry> stored, int startOffset) {
    long sizeBytes = EntryBuffer.getSizeBytes(stored.get(startOffset));
    for (int offset = startOffset + 1; offset < stored.size(); offset++) {
      sizeBytes += EntryBuffer.getSizeBytes(stored.get(offset));
      if (sizeBytes > context.settings.maxAppendBytes()) {
        return offset;
      }
    }
    return stored.size();
  }
}
