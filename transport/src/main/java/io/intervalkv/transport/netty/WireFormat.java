package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a connection, inside TLS if that is configured. The connecting side sends a
 * fixed-size handshake and waits for a control frame that accepts or refuses it. After that both
 * sides send frames: a 4-byte header with the payload size, and the payload. The header's sign bit
 * marks a control frame, whose payload is a type byte and the negotiated version or a reason. All
 * other frames have the {@link ChunkFormat}. The handshake is that of the first connection, and
 * selects the {@link ConnectionBudget.Kind}.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are part of the wire format.
public final class WireFormat {
  /** "IVKV" in ASCII. */
  static final int MAGIC = 0x49564B56;

  public static final int HANDSHAKE_BYTES = 29;
  static final long HANDSHAKE_TIMEOUT_MILLIS = 3_000;

  static final int HEADER_BYTES = Integer.BYTES;
  static final int CONTROL_FLAG = Integer.MIN_VALUE;
  static final int MAX_CONTROL_BYTES = 4096;

  /** The magic number and the version range, with which the handshake of every version starts. */
  private static final int PREAMBLE_BYTES = 3 * Integer.BYTES;

  /** A bit in the handshake's purpose byte. */
  private static final int ADMINISTRATIVE_FLAG = 0x80;

  private static final int MAX_REASON_LENGTH = 1000;
  private static final long LINGER_MILLIS = 1_000;

  /** The ordinals are part of the wire format. */
  enum ControlType {
    ACCEPTED,
    REFUSED,
    FAILED,
    /** Only one side uses TLS. */
    UNAUTHENTICATED,
    /** Asks a node for the IP address of another member. See {@link HostResolver}. */
    ADDRESS_QUERY,
    ADDRESS_REPLY
  }

  /** A decoded handshake, and the highest version that both sides support. */
  public record Negotiation(Handshake handshake, int version) {}

  private WireFormat() {}

  static ByteBuf encodeHandshake(Handshake handshake, FormatRange formats) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeInt(MAGIC);
    formats.encode(writer);
    encodeFields(handshake, writer);
    return Unpooled.wrappedBuffer(writer.toByteArray());
  }

  /** Writes the body of a {@link ChunkFormat.Type#OPEN} chunk. */
  static void encodeOpening(Handshake handshake, BinaryWriter writer) {
    encodeFields(handshake, writer);
    writer.writeNullable(handshake.assertedOrigin());
  }

  static Handshake decodeOpening(BinaryReader reader) {
    return decodeFields(reader, /* hasOrigin= */ true);
  }

  private static void encodeFields(Handshake handshake, BinaryWriter writer) {
    writer.writeByte(
        handshake.purpose().ordinal() | (handshake.isAdministrative() ? ADMINISTRATIVE_FLAG : 0));
    writer.writeLong(handshake.clusterId());
    writer.writeInt(handshake.sourceEndpoint());
    writer.writeInt(handshake.targetEndpoint());
  }

  /** Returns null if the input is a proper prefix of a handshake. */
  public static @Nullable Negotiation decodeHandshake(BinaryReader reader, FormatRange formats) {
    int inputBytes = reader.getRemainingBytes();
    if (inputBytes >= Integer.BYTES && reader.readInt() != MAGIC) {
      throw new MalformedDataException(
          "this port serves the IntervalKV protocol, but the input lacks its magic number");
    }
    if (inputBytes < PREAMBLE_BYTES) {
      return null;
    }
    FormatRange offered = FormatRange.decode(reader);
    int version = formats.negotiateVersion(offered);
    if (version == FormatRange.NO_VERSION) {
      throw new MalformedDataException(
          "protocol versions %s are not supported; this node supports %s. Only consecutive releases of IntervalKV from 0.3.0 on work together"
              .formatted(offered, formats));
    }
    if (inputBytes < HANDSHAKE_BYTES) {
      return null;
    }
    return new Negotiation(decodeFields(reader, /* hasOrigin= */ false), version);
  }

  private static Handshake decodeFields(BinaryReader reader, boolean hasOrigin) {
    int purposeByte = reader.readByte() & 0xFF;
    int purposeIndex = purposeByte & ~ADMINISTRATIVE_FLAG;
    if (purposeIndex >= Handshake.Purpose.values().length) {
      throw new MalformedDataException("unknown connection purpose " + purposeIndex);
    }
    Handshake handshake =
        new Handshake(
            Handshake.Purpose.values()[purposeIndex],
            reader.readLong(),
            reader.readInt(),
            reader.readInt(),
            purposeIndex != purposeByte,
            hasOrigin ? reader.readNullable(RequestOrigin::decode) : null);
    reader.requireEnd();
    if (handshake.sourceEndpoint() < 0 || handshake.targetEndpoint() < 0) {
      throw new MalformedDataException("negative endpoint in " + handshake);
    }
    return handshake;
  }

  static ByteBuf encodeAcceptance(int version, long proxiedClusterId) {
    return encodeControlFrame(
        ControlType.ACCEPTED,
        writer -> {
          writer.writeInt(version);
          writer.writeLong(proxiedClusterId);
        });
  }

  static ByteBuf encodeReason(ControlType type, String reason) {
    return encodeControlFrame(type, writer -> writer.writeString(sanitizeReason(reason)));
  }

  /** Bounds a reason and removes control characters, because it ends up in logs. */
  static String sanitizeReason(String reason) {
    return reason
        .substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
        .replaceAll("\\p{Cc}", "?");
  }

  /**
   * Writes {@code lastBytes}, and closes {@code channel} when the other side does, or after a
   * timeout. An immediate close with unread input would send a reset, which discards written bytes.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer closes the channel on any failure.
  static void closeGracefully(DuplexChannel channel, ByteBuf lastBytes) {
    channel.config().setAutoRead(true);
    channel.writeAndFlush(lastBytes).addListener(ignored -> channel.shutdownOutput());
    Future<?> timer =
        channel.eventLoop().schedule(() -> channel.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(ignored -> timer.cancel(false));
  }

  static ByteBuf encodeControlFrame(ControlType type, Encodable body) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeInt(0);
    writer.writeEnum(type);
    body.encode(writer);
    writer.setInt(0, CONTROL_FLAG | (writer.getSize() - HEADER_BYTES));
    return Unpooled.wrappedBuffer(writer.toByteArray());
  }
}
