package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The envelope of a request.
 *
 * @param requestId repeated in the reply; 0 for a request that has no reply
 * @param mapEpoch the epoch of the cluster map that the sender routed with
 */
public record RequestFrame(long requestId, int shardId, long mapEpoch, Request request)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeVarLong(shardId);
    writer.writeVarLong(mapEpoch);
    request.encode(writer);
  }

  public static RequestFrame decode(BinaryReader reader) {
    RequestFrame frame =
        new RequestFrame(
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarLong(),
            Request.decode(reader));
    reader.requireEnd();
    return frame;
  }
}
