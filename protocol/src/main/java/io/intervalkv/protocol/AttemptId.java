package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.HexFormat;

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

  /** Returns the text form that applications and the {@code outcome} command use. */
  public String formatWithCluster(long clusterId) {
    return String.join("-", HexFormat.of().toHexDigits(clusterId), toString());
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return String.join(
        "-",
        hex.toHexDigits(creationMicros),
        hex.toHexDigits(nonce),
        hex.toHexDigits(homePosition));
  }
}
