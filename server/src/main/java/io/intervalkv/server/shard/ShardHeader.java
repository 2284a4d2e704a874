package io.intervalkv.server.shard;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * The scalar part of a shard's replicated state.
 *
 * @param maxVersion the maximum of all commit versions and read barriers in the log
 * @param outcomeCreationTimes contains the creation time of each id that has a stored outcome
 */
record ShardHeader(
    long maxVersion,
    CreationTimeSet outcomeCreationTimes,
    RetentionBounds bounds,
    List<SnapshotPin> pins)
    implements Encodable {
  static final ShardHeader INITIAL =
      new ShardHeader(0, CreationTimeSet.EMPTY, RetentionBounds.INITIAL, List.of());

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(maxVersion);
    outcomeCreationTimes.encode(writer);
    bounds.encode(writer);
    writer.writeList(pins);
  }

  static ShardHeader decode(BinaryReader reader) {
    return new ShardHeader(
        reader.readLong(),
        CreationTimeSet.decode(reader),
        RetentionBounds.decode(reader),
        reader.readList(SnapshotPin::decode));
  }
}
