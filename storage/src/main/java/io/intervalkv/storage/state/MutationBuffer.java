package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of the entries that one replica has applied since its last batch. The event loop
 * fills it, and then hands it to the writer thread. It keeps few objects alive, because each one
 * that survives a young collection lengthens the pause.
 */
final class MutationBuffer {
  record OutcomeGroup(OutcomeClass outcomeClass, long bucket) {}

  final List<Mutation.PutRow> rows = new ArrayList<>();

  /** A vote that is removed again is dropped at once: its size does not count as backpressure. */
  final Map<AttemptId, Encodable> votes = new LinkedHashMap<>();

  /** The votes of earlier batches to delete, before {@link #votes} are written. */
  final List<AttemptId> removedVoteIds = new ArrayList<>();

  final Map<OutcomeGroup, BinaryWriter> outcomes = new LinkedHashMap<>();
  @Nullable Encodable header;

  /**
   * @param storedVoteIds the votes of earlier batches; an id is removed from it with its vote
   */
  void addMutation(Mutation mutation, Set<AttemptId> storedVoteIds) {
    switch (mutation) {
      case Mutation.PutRow row -> rows.add(row);
      case Mutation.PutVote(AttemptId id, Encodable vote) -> votes.put(id, vote);
      case Mutation.RemoveVote(AttemptId id) -> {
        votes.remove(id);
        if (storedVoteIds.remove(id)) {
          removedVoteIds.add(id);
        }
      }
      case Mutation.PutOutcome(OutcomeClass outcomeClass, AttemptId id, long version) -> {
        OutcomeGroup group =
            new OutcomeGroup(outcomeClass, OutcomeFormat.getBucket(id.creationMicros()));
        OutcomeFormat.appendRecord(
            outcomes.computeIfAbsent(group, _ -> new BinaryWriter()), id, version);
      }
      case Mutation.PutHeader(Encodable newHeader) -> header = newHeader;
    }
  }
}
