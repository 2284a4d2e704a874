package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The undecided votes of one replica. Nearly all are removed within milliseconds, so nothing is
 * tracked for the engine per vote: a batch gets the difference to the previous batch.
 */
final class VoteTable {
  /** What turns the votes of the previous batch into those of this one. */
  record Changes(Map<AttemptId, Encodable> addedVotes, List<AttemptId> removedIds) {
    static final Changes NONE = new Changes(Map.of(), List.of());
  }

  /**
   * An entry changes a vote per 140 bytes, and one miss costs as much as a prefetch of 70 slots.
   */
  private static final int MIN_ENTRY_BYTES_PER_PREFETCHED_SLOT = 2;

  private final ArrayPrefetcher prefetcher = new ArrayPrefetcher();
  private final VoteMap votes = new VoteMap();

  // The changes of the entry that is being applied, which a batch must not contain.
  private final AttemptIdArray undoIds = new AttemptIdArray(16);
  private final List<@Nullable Encodable> undoVotes = new ArrayList<>();

  private int lastChangeCount;
  private Map<AttemptId, Encodable> sealedVotes = new HashMap<>();

  /** Adds the votes that the engine holds. */
  void restoreVotes(List<AttemptId> ids, List<byte[]> encodings) {
    for (int index = 0; index < ids.size(); index++) {
      byte[] encoding = encodings.get(index);
      sealedVotes.put(ids.get(index), writer -> writer.writeRawBytes(encoding, 0, encoding.length));
    }
    votes.replaceEntries(sealedVotes);
  }

  /**
   * Replaces the vote of an id, or removes it if {@code vote} is null. Returns the previous one.
   */
  @Nullable Encodable changeVote(
      long creationMicros, long nonce, int homePosition, @Nullable Encodable vote) {
    Encodable previousVote =
        vote == null
            ? votes.removeVote(creationMicros, nonce, homePosition)
            : votes.putVote(creationMicros, nonce, homePosition, vote);
    undoIds.setId(undoVotes.size(), creationMicros, nonce, homePosition);
    undoVotes.add(previousVote);
    return previousVote;
  }

  Collection<Encodable> getVotes() {
    return votes.copyEntries().values();
  }

  void prefetchVotes(int entryBytes) {
    if (votes.getSlotCount() <= entryBytes / MIN_ENTRY_BYTES_PER_PREFETCHED_SLOT) {
      undoIds.prefetchIds(prefetcher, lastChangeCount);
      votes.prefetchSlots(prefetcher);
    }
  }

  void finishEntry() {
    votes.shrinkIfSparse();
    lastChangeCount = undoVotes.size();
    undoVotes.clear();
  }

  /** Returns the changes of the entries that have ended since the previous call. */
  @SuppressWarnings("ReferenceEquality") // An equal vote would only be written again.
  Changes sealChanges() {
    Map<AttemptId, Encodable> appliedVotes = votes.copyEntries();
    for (int index = undoVotes.size() - 1; index >= 0; index--) {
      Encodable previousVote = undoVotes.get(index);
      appliedVotes.compute(undoIds.getId(index), (_, _) -> previousVote);
    }
    Map<AttemptId, Encodable> addedVotes = new HashMap<>();
    appliedVotes.forEach(
        (id, vote) -> {
          if (sealedVotes.remove(id) != vote) {
            addedVotes.put(id, vote);
          }
        });
    Changes changes = new Changes(addedVotes, List.copyOf(sealedVotes.keySet()));
    sealedVotes = appliedVotes;
    return changes;
  }
}
