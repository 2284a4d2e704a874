package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The logged bounds below which a shard drops state. None of them ever decreases. All times are
 * cluster times, and all except {@code loggedMicros} are compared with the creation times of ids.
 *
 * @param loggedMicros when the bounds were chosen
 * @param gcVersion the lowest readable version. An undecided vote may still commit at or below it,
 *     because every read of its keys waits for it
 * @param prepareHorizonMicros an older id without a record is rejected
 * @param watermarkMicros older ids are resolved on all shards, and participants may forget them
 * @param outcomeHorizonMicros the home shard may forget older ids; at most the watermark
 * @param resolvedOutcomeHorizonMicros the same, for outcomes that a resolver set
 */
public record LoggedBounds(
    long loggedMicros,
    long gcVersion,
    long prepareHorizonMicros,
    long watermarkMicros,
    long outcomeHorizonMicros,
    long resolvedOutcomeHorizonMicros)
    implements Encodable {
  static final LoggedBounds INITIAL = new LoggedBounds(0, 0, 0, 0, 0, 0);

  /** Returns the maximum of each field. */
  public LoggedBounds advanceTo(LoggedBounds target) {
    return new LoggedBounds(
        Math.max(loggedMicros, target.loggedMicros),
        Math.max(gcVersion, target.gcVersion),
        Math.max(prepareHorizonMicros, target.prepareHorizonMicros),
        Math.max(watermarkMicros, target.watermarkMicros),
        Math.max(outcomeHorizonMicros, target.outcomeHorizonMicros),
        Math.max(resolvedOutcomeHorizonMicros, target.resolvedOutcomeHorizonMicros));
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(loggedMicros);
    writer.writeLong(gcVersion);
    writer.writeLong(prepareHorizonMicros);
    writer.writeLong(watermarkMicros);
    writer.writeLong(outcomeHorizonMicros);
    writer.writeLong(resolvedOutcomeHorizonMicros);
  }

  static LoggedBounds decode(BinaryReader reader) {
    return new LoggedBounds(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }
}
