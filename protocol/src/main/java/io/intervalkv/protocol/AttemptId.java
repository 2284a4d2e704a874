package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Identifies one commit attempt inside a cluster.
 *
 * @param creationMicros server time, estimated by the client; decides when records are forgotten
 * @param nonce random bits
 * @param homePosition a hash position of the home shard, which keeps the outcome for queries
 */
public record AttemptId(long creationMicros, long nonce, int homePosition) implements Encodable {
  public static final int ENCODED_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(creationMicros);
    writer.writeLong(nonce);
    writer.writeInt(homePosition);
  }

  public static AttemptId decode(BinaryReader reader) {
    return new AttemptId(reader.readNonNegativeLong(), reader.readLong(), reader.readInt());
  }

  /** Reads a field of the id that is encoded at {@code offset}, without an allocation. */
  public static long readCreationMicros(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  /** See {@link #readCreationMicros}. */
  public static long readNonce(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset + Long.BYTES);
  }

  /** See {@link #readCreationMicros}. */
  public static int readHomePosition(byte[] bytes, int offset) {
    return (int) INT_VIEW.get(bytes, offset + 2 * Long.BYTES);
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
