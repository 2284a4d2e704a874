package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The envelope of a reply.
 *
 * @param serverMicros the node's estimate of the cluster time, from which clients create ids; 0 if
 *     the node has not compared its clock with another node's yet
 * @param isSaturated whether the replying loop has had no idle time lately
 */
public record ReplyFrame(long requestId, long serverMicros, boolean isSaturated, Reply reply)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeLong(serverMicros);
    writer.writeBoolean(isSaturated);
    reply.encode(writer);
  }

  public static ReplyFrame decode(BinaryReader reader) {
    ReplyFrame frame =
        new ReplyFrame(
            reader.readVarLong(),
            reader.readNonNegativeLong(),
            reader.readBoolean(),
            Reply.decode(reader));
    reader.requireEnd();
    return frame;
  }
}
