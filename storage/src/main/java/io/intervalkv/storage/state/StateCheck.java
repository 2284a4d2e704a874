package io.intervalkv.storage.state;

import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.engine.ContentCheck;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges the engine of a {@link StateStore} before it is opened.
 *
 * @param flushedPositions by shard id, from the {@link StateStore.PositionRecorder}
 */
public record StateCheck(Map<Integer, AppliedPosition> flushedPositions) implements ContentCheck {
  /** Returns the applied position that the engine holds for {@code shardId}. */
  public static Optional<LogPosition> readPosition(
      Function<byte[], byte @Nullable []> metadata, int shardId) {
    return Optional.ofNullable(metadata.apply(ReplicaKeys.createPositionKey(shardId)))
        .map(stored -> PositionFormat.decodePosition(stored).position());
  }

  /** The format version is the first entry of a new store, and the last one of a rewrite. */
  @Override
  public boolean isPartialCopy(Function<byte[], byte @Nullable []> metadata) {
    return metadata.apply(StateStore.FORMAT_VERSION_KEY) == null;
  }

  @Override
  public @Nullable String findLostFlush(Function<byte[], byte @Nullable []> metadata) {
    for (Map.Entry<Integer, AppliedPosition> entry : flushedPositions.entrySet()) {
      LogPosition stored = readPosition(metadata, entry.getKey()).orElse(LogPosition.START);
      LogPosition flushed = entry.getValue().position();
      if (stored.isAppliedBefore(flushed)) {
        return "shard %d is at index %d, but was flushed through index %d"
            .formatted(entry.getKey(), stored.index(), flushed.index());
      }
    }
    return null;
  }
}
