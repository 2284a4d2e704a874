package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** A call to {@link ShardState} during the entry that is being applied. */
sealed interface Mutation {
  record PutRow(Key key, long version, byte @Nullable [] value, long previousVersion)
      implements Mutation {}

  record PutOutcome(OutcomeClass outcomeClass, AttemptId id, long version) implements Mutation {}

  record PutHeader(Encodable header) implements Mutation {}
}
