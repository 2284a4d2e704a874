package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.shard.ShardSettings;

/**
 * The replicated state with which a shard proves the age of a record without a wall clock.
 *
 * @param elapsedMicros the sum of disjoint intervals that leaders have measured on their monotonic
 *     clocks. It omits the time without a leader, so it never gains on real time.
 */
public record RetentionClock(long elapsedMicros, ExpiryLimits limits) implements Encodable {
  static final RetentionClock INITIAL =
      new RetentionClock(
          0, new ExpiryLimits(DelayedBound.INITIAL, DelayedBound.INITIAL, DelayedBound.INITIAL));

  /**
   * Each limit is one of the {@link LoggedBounds}, as it was one retention period ago. No
   * transaction has committed below that bound since then.
   *
   * @param idempotencyVersion follows the garbage collection version, but stays below each
   *     undecided vote
   * @param outcomeMicros follows the watermark
   * @param resolvedOutcomeMicros follows the watermark, for outcomes that a resolver set
   */
  public record ExpiryLimits(
      DelayedBound idempotencyVersion,
      DelayedBound outcomeMicros,
      DelayedBound resolvedOutcomeMicros)
      implements Encodable {
    public ExpiryLimits advanceTo(
        long elapsedMicros, long gcVersion, long watermarkMicros, ShardSettings settings) {
      return new ExpiryLimits(
          idempotencyVersion.advanceTo(elapsedMicros, gcVersion, settings.idempotencyRetention()),
          outcomeMicros.advanceTo(elapsedMicros, watermarkMicros, settings.outcomeRetention()),
          resolvedOutcomeMicros.advanceTo(
              elapsedMicros, watermarkMicros, settings.resolvedOutcomeRetention()));
    }

    @Override
    public void encode(BinaryWriter writer) {
      idempotencyVersion.encode(writer);
      outcomeMicros.encode(writer);
      resolvedOutcomeMicros.encode(writer);
    }

    static ExpiryLimits decode(BinaryReader reader) {
      return new ExpiryLimits(
          DelayedBound.decode(reader), DelayedBound.decode(reader), DelayedBound.decode(reader));
    }
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(elapsedMicros);
    limits.encode(writer);
  }

  static RetentionClock decode(BinaryReader reader) {
    return new RetentionClock(reader.readLong(), ExpiryLimits.decode(reader));
  }
}
