package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.storage.state.ArrayPrefetcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of the current entry that have only removed their vote so far. Their remaining
 * steps run together, so that the cache misses on their writes overlap.
 */
final class PendingFinishes {
  private static final int MAX_COUNT = 64;

  private final ArrayPrefetcher prefetcher = new ArrayPrefetcher();
  private final List<@Nullable Encodable> votes = new ArrayList<>();
  private final int[] idOffsets = new int[MAX_COUNT];
  private final Completion completion;

  interface Completion {
    /**
     * @param reader has no meaningful input, and saves an allocation
     */
    void completeFinish(
        byte[] entry, int idOffset, @Nullable Encodable removedRecord, BinaryReader reader);
  }

  PendingFinishes(Completion completion) {
    this.completion = completion;
  }

  void addFinish(byte[] entry, int idOffset, @Nullable Encodable vote) {
    idOffsets[votes.size()] = idOffset;
    votes.add(vote);
    if (votes.size() == MAX_COUNT) {
      completeFinishes(entry);
    }
  }

  void completeFinishes(byte[] entry) {
    prefetcher.loadObjects(votes);
    for (int index = 0; index < votes.size(); index++) {
      if (votes.get(index) instanceof StoredVote.Slice slice) {
        slice.prefetchWrites(prefetcher);
      }
    }
    BinaryReader reader = new BinaryReader(entry);
    for (int index = 0; index < votes.size(); index++) {
      completion.completeFinish(entry, idOffsets[index], votes.get(index), reader);
    }
    votes.clear();
  }
}
