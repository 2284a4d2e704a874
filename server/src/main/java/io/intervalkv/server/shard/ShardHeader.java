package io.intervalkv.server.shard;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * The scalar part of a shard's replicated state.
 *
 * @param maxVersion the maximum of all commit versions and read barriers in the log
 * @param maxOutcomeCreationMicros no stored outcome has an id with a later creation time
 */
record ShardHeader(
    long maxVersion, long maxOutcomeCreationMicros, RetentionBounds bounds, List<SnapshotPin> pins)
    implements Encodable {
  static final ShardHeader INITIAL = new ShardHeader(0, 0, RetentionBounds.INITIAL, List.of());

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(maxVersion);
    writer.writeLong(maxOutcomeCreationMicros);
    bounds.encode(writer);
    writer.writeList(pins);
  }

  static ShardHeader decode(BinaryReader reader) {
    return new ShardHeader(
        reader.readLong(),
        reader.readLong(),
        RetentionBounds.decode(reader),
        reader.readList(SnapshotPin::decode));
  }
}
