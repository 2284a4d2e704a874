package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.Encodable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps ids to votes with linear probing. It allocates nothing per entry, and a lookup dereferences
 * no object. Its methods take the fields of an id, so that callers need not allocate one either.
 */
final class VoteMap {
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MAX_SLOTS_PER_VOTE = 24;

  private AttemptIdArray ids;

  /** Null in an empty slot. At most half of the slots are used. */
  private @Nullable Encodable[] votes;

  private int size;

  VoteMap() {
    replaceEntries(Map.of());
  }

  /** Replaces the content, and adapts the capacity to it. */
  void replaceEntries(Map<AttemptId, Encodable> entries) {
    int slotCount = Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(entries.size()));
    ids = new AttemptIdArray(slotCount);
    votes = new Encodable[slotCount];
    size = 0;
    entries.forEach(
        (id, vote) -> putVote(id.creationMicros(), id.nonce(), id.homePosition(), vote));
  }

  int getSlotCount() {
    return votes.length;
  }

  /** Reduces the capacity after a burst, so that the table stays cheap to prefetch. */
  void shrinkIfSparse() {
    if (votes.length > MAX_SLOTS_PER_VOTE * Math.max(size, MIN_SLOT_COUNT)) {
      replaceEntries(copyEntries());
    }
  }

  void prefetchSlots(ArrayPrefetcher prefetcher) {
    ids.prefetchIds(prefetcher, votes.length);
    prefetcher.loadReferences(votes);
  }

  /** Returns the replaced vote. */
  @Nullable Encodable putVote(long creationMicros, long nonce, int homePosition, Encodable vote) {
    int slot = findSlot(creationMicros, nonce, homePosition);
    Encodable previousVote = votes[slot];
    ids.setId(slot, creationMicros, nonce, homePosition);
    votes[slot] = vote;
    if (previousVote == null && 2 * ++size > votes.length) {
      replaceEntries(copyEntries());
    }
    return previousVote;
  }

  @Nullable Encodable removeVote(long creationMicros, long nonce, int homePosition) {
    int slot = findSlot(creationMicros, nonce, homePosition);
    Encodable vote = votes[slot];
    if (vote != null) {
      size--;
      clearSlot(slot);
    }
    return vote;
  }

  Map<AttemptId, Encodable> copyEntries() {
    Map<AttemptId, Encodable> entries = HashMap.newHashMap(size);
    for (int slot = 0; slot < votes.length; slot++) {
      Encodable vote = votes[slot];
      if (vote != null) {
        entries.put(ids.getId(slot), vote);
      }
    }
    return entries;
  }

  /** Returns the slot of the id, or the empty one where it belongs. */
  private int findSlot(long creationMicros, long nonce, int homePosition) {
    int slot = computeFirstSlot(creationMicros, nonce);
    while (votes[slot] != null
        && (ids.getNonce(slot) != nonce
            || ids.getCreationMicros(slot) != creationMicros
            || ids.getHomePosition(slot) != homePosition)) {
      slot = wrapSlot(slot + 1);
    }
    return slot;
  }

  /** Moves each later entry back whose probe sequence would otherwise end at the cleared slot. */
  private void clearSlot(int clearedSlot) {
    int emptySlot = clearedSlot;
    for (int slot = wrapSlot(emptySlot + 1); votes[slot] != null; slot = wrapSlot(slot + 1)) {
      long creationMicros = ids.getCreationMicros(slot);
      long nonce = ids.getNonce(slot);
      if (wrapSlot(slot - computeFirstSlot(creationMicros, nonce)) >= wrapSlot(slot - emptySlot)) {
        ids.setId(emptySlot, creationMicros, nonce, ids.getHomePosition(slot));
        votes[emptySlot] = votes[slot];
        emptySlot = slot;
      }
    }
    votes[emptySlot] = null;
  }

  private int computeFirstSlot(long creationMicros, long nonce) {
    return wrapSlot((int) (((31 * creationMicros + nonce) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE));
  }

  private int wrapSlot(int slot) {
    return slot & (votes.length - 1);
  }
}
