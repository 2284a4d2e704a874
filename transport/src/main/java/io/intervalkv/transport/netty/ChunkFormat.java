package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBuf;

/**
 * The payload of a socket's frames: a type byte, a 4-byte connection id, and a body. The connecting
 * side chooses the ids, and never reuses one. Chunks for an unknown id are ignored.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are part of the wire format.
final class ChunkFormat {
  static final int PREFIX_BYTES = 1 + Integer.BYTES;
  static final int MAX_BODY_BYTES = 32 << 10;
  private static final Type[] TYPES = Type.values();

  enum Type {
    /** Has a {@link Handshake}. Data may follow at once. */
    OPEN,
    /** Has the next bytes of the connection's stream of frames. */
    DATA,
    /** Has the count of further {@link #DATA} bytes that the other side may send. */
    CREDIT,
    /** Has a {@link CloseReason}. The accepting side answers it, which shows that it is alive. */
    CLOSE,
    /** Has a {@link TraceChunk}. It needs no credit, because a congested socket drops it. */
    TRACE
  }

  record CloseReason(String text, boolean isRefused) implements Encodable {
    static final CloseReason NORMAL = new CloseReason("connection closed by the other side", false);

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeString(WireFormat.sanitizeReason(text));
      writer.writeBoolean(isRefused);
    }

    static CloseReason decode(BinaryReader reader) {
      return new CloseReason(WireFormat.sanitizeReason(reader.readString()), reader.readBoolean());
    }
  }

  private ChunkFormat() {}

  static Type readType(BinaryReader chunk) {
    return chunk.readEnum(TYPES);
  }

  static void writeChunk(
      ByteBuf target, Type type, int connectionId, byte[] body, int offset, int length) {
    target
        .writeInt(PREFIX_BYTES + length)
        .writeByte(type.ordinal())
        .writeInt(connectionId)
        .writeBytes(body, offset, length);
  }

  /** Writes what precedes the body. The caller sets the size in the first 4 bytes afterwards. */
  static void writeHeader(BinaryWriter writer, Type type, int connectionId) {
    writer.writeInt(0);
    writer.writeEnum(type);
    writer.writeInt(connectionId);
  }

  /** Returns the initial credit of one direction, to which the receiver also restores it. */
  static int getWindowBytes(Handshake.Purpose purpose, boolean isTowardAcceptor) {
    if (purpose != Handshake.Purpose.REQUESTS) {
      return 4 << 20;
    }
    return isTowardAcceptor ? FrameDecoder.LARGE_FRAME_BYTES : 1 << 20;
  }
}
