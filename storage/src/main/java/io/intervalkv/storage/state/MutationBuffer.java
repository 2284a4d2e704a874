package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of the entries that one replica has applied since its last batch. The event loop
 * fills it, and then shares it with the writer thread. It keeps few objects alive, because each one
 * that survives a young collection lengthens the pause.
 */
final class MutationBuffer {
  /** A packed record, in an array that is partly unused. */
  private static final int OUTCOME_BYTES = 24;

  record OutcomeGroup(OutcomeClass outcomeClass, long bucket) {}

  final RowBuffer rows;

  /** Set when the buffer is sealed. */
  VoteTable.Changes voteChanges = VoteTable.Changes.NONE;

  final Map<OutcomeGroup, BinaryWriter> outcomes = new LinkedHashMap<>();
  @Nullable Encodable header;

  /** Run on the loop once the engine has this buffer. */
  final List<Runnable> writeCallbacks = new ArrayList<>();

  /** An estimate of the memory use. */
  long sizeBytes;

  MutationBuffer(SlabPool slabPool) {
    rows = new RowBuffer(slabPool);
  }

  long findOutcome(AttemptId id, List<OutcomeClass> outcomeClasses) {
    long bucket = OutcomeFormat.getBucket(id.creationMicros());
    for (OutcomeClass outcomeClass : outcomeClasses) {
      BinaryWriter records = outcomes.get(new OutcomeGroup(outcomeClass, bucket));
      if (records != null) {
        long version =
            OutcomeFormat.findRecord(
                new BinaryReader(records.getBuffer(), 0, records.getSize()), id);
        if (version != ShardState.NO_OUTCOME) {
          return version;
        }
      }
    }
    return ShardState.NO_OUTCOME;
  }

  void addMutation(Mutation mutation) {
    switch (mutation) {
      case Mutation.PutRow(Key key, long version, byte[] value, long previousVersion) -> {
        rows.addRow(key, version, value, previousVersion);
        sizeBytes +=
            RowBuffer.ROW_OVERHEAD_BYTES + key.getSizeBytes() + (value == null ? 0 : value.length);
      }
      case Mutation.PutOutcome(OutcomeClass outcomeClass, AttemptId id, long version) -> {
        OutcomeGroup group =
            new OutcomeGroup(outcomeClass, OutcomeFormat.getBucket(id.creationMicros()));
        OutcomeFormat.appendRecord(
            outcomes.computeIfAbsent(group, _ -> new BinaryWriter()), id, version);
        sizeBytes += OUTCOME_BYTES;
      }
      case Mutation.PutHeader(Encodable newHeader) -> header = newHeader;
    }
  }
}
