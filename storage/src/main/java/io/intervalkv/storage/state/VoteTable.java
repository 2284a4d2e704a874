package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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

  private record Undo(AttemptId id, @Nullable Encodable previousVote) {}

  private final Map<AttemptId, Encodable> votes = new HashMap<>();

  /** The changes of the entry that is being applied, which a batch must not contain. */
  private final List<Undo> undoLog = new ArrayList<>();

  private Map<AttemptId, Encodable> sealedVotes = new HashMap<>();

  /** Adds the votes that the engine holds. */
  void restoreVotes(List<AttemptId> ids, List<byte[]> encodings) {
    for (int index = 0; index < ids.size(); index++) {
      byte[] encoding = encodings.get(index);
      votes.put(ids.get(index), writer -> writer.writeRawBytes(encoding, 0, encoding.length));
    }
    sealedVotes = new HashMap<>(votes);
  }

  @Nullable Encodable putVote(AttemptId id, Encodable vote) {
    Encodable previousVote = votes.put(id, vote);
    undoLog.add(new Undo(id, previousVote));
    return previousVote;
  }

  @Nullable Encodable removeVote(AttemptId id) {
    Encodable previousVote = votes.remove(id);
    undoLog.add(new Undo(id, previousVote));
    return previousVote;
  }

  Collection<Encodable> getVotes() {
    return Collections.unmodifiableCollection(votes.values());
  }

  void finishEntry() {
    undoLog.clear();
  }

  /** Returns the changes of the entries that have ended since the previous call. */
  @SuppressWarnings("ReferenceEquality") // An equal vote would only be written again.
  Changes sealChanges() {
    Map<AttemptId, Encodable> appliedVotes = new HashMap<>(votes);
    for (Undo undo : undoLog.reversed()) {
      appliedVotes.compute(undo.id(), (_, _) -> undo.previousVote());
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
