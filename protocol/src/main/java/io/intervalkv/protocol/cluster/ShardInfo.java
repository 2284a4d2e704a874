package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * One Raft group.
 *
 * @param replicas the {@linkplain Endpoints endpoints} of its replicas, the preferred leader first
 */
public record ShardInfo(int shardId, HashRange range, List<Integer> replicas) implements Encodable {
  public ShardInfo {
    replicas = List.copyOf(replicas);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    range.encode(writer);
    writer.writeIntArray(replicas.stream().mapToInt(Integer::intValue).toArray());
  }

  public static ShardInfo decode(BinaryReader reader) {
    return new ShardInfo(
        reader.readVarInt(), HashRange.decode(reader), reader.readList(BinaryReader::readVarInt));
  }
}
