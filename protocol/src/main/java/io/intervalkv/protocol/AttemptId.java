package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * Identifies one commit attempt inside a cluster.
 *
 * @param creationMicros server time, estimated by the client; decides when records are forgotten
 * @param nonce random bits
 * @param homePosition a hash position of the home shard, which keeps the outcome for queries
 */
public record AttemptId(long creationMicros, long nonce, int homePosition) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(creationMicros);
    writer.writeLong(nonce);
    writer.writeInt(homePosition);
  }

  public static AttemptId decode(BinaryReader reader) {
    return new AttemptId(reader.readNonNegativeLong(), reader.readLong(), reader.readInt());
  }

  @Override
  public String toString() {
    return "%016x-%016x-%08x".formatted(creationMicros, nonce, homePosition);
  }
}
