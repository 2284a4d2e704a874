package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * A shard's part of one change feed.
 *
 * @param startVersion the shard has each change above this version
 * @param sizeBytes that of the retained records, on one replica
 */
public record FeedSummary(
    String namespace, long retentionMicros, long startVersion, long watermark, long sizeBytes)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeString(namespace);
    writer.writeVarLong(retentionMicros);
    writer.writeVarLong(startVersion);
    writer.writeVarLong(watermark);
    writer.writeVarLong(sizeBytes);
  }

  static FeedSummary decode(BinaryReader reader) {
    return new FeedSummary(
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
