package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * The envelope of a reply.
 *
 * @param serverMicros a time that the cluster time has passed, from which clients create ids. If
 *     the node has no usable time yet, its negated wall clock or 0
 * @param unconfirmedMicros the part of {@code serverMicros} that rests on the clock of one node,
 *     which may have jumped. Only the remainder permits the acknowledgement of a version
 * @param mapEpoch the epoch of the node's cluster map, or 0 if it has none yet
 * @param lastNodeId the highest node id that this map has assigned, or 0
 * @param admissionThreshold the lowest {@link RequestFrame#priority} that the loop asks for
 * @param hasLargeBacklog whether large prepares wait in the replying loop
 */
public record ReplyFrame(
    long requestId,
    long serverMicros,
    long unconfirmedMicros,
    long mapEpoch,
    int lastNodeId,
    int admissionThreshold,
    boolean hasLargeBacklog,
    Reply reply)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    encodeHeader(
        writer,
        requestId,
        serverMicros,
        unconfirmedMicros,
        mapEpoch,
        lastNodeId,
        admissionThreshold,
        hasLargeBacklog);
    reply.encode(writer);
  }

  /** Writes what precedes the reply, for a sender that creates no frame object. */
  public static void encodeHeader(
      BinaryWriter writer,
      long requestId,
      long serverMicros,
      long unconfirmedMicros,
      long mapEpoch,
      int lastNodeId,
      int admissionThreshold,
      boolean hasLargeBacklog) {
    writer.writeVarLong(requestId);
    writer.writeLong(serverMicros);
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      writer.writeVarLong(unconfirmedMicros);
    }
    writer.writeVarLong(mapEpoch);
    writer.writeVarLong(lastNodeId);
    writer.writeVarLong(admissionThreshold);
    writer.writeBoolean(hasLargeBacklog);
  }

  /** Returns the {@link #requestId} of an encoded frame, without consuming input. */
  public static long peekRequestId(BinaryReader reader) {
    return reader.duplicate().readVarLong();
  }

  /** Returns whether an encoded frame has a {@link Reply.ReadReply} or {@link Reply.StateReply}. */
  public static boolean peekIsReadOrState(BinaryReader reader) {
    BinaryReader header = reader.duplicate();
    header.readVarLong();
    header.readLong();
    readUnconfirmedMicros(header);
    header.readVarLong();
    header.readVarLong();
    header.readVarLong();
    header.readBoolean();
    return Reply.isReadOrStateType(header.readByte());
  }

  /**
   * Copies an encoded frame into the format of {@code writer}, and raises its {@link
   * #admissionThreshold} to {@code minThreshold}.
   */
  public static void copyFrame(BinaryReader reader, int minThreshold, BinaryWriter writer) {
    encodeHeader(
        writer,
        reader.readVarLong(),
        reader.readLong(),
        readUnconfirmedMicros(reader),
        reader.readVarLong(),
        reader.readVarInt(),
        Math.max(reader.readVarInt(), minThreshold),
        reader.readBoolean());
    if (reader.getFormatVersion() == writer.getFormatVersion()) {
      reader.transferRemainingBytes(writer);
    } else {
      Reply.decode(reader).encode(writer);
    }
  }

  private static long readUnconfirmedMicros(BinaryReader reader) {
    return reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readVarLong() : 0;
  }

  public static ReplyFrame decode(BinaryReader reader) {
    ReplyFrame frame =
        new ReplyFrame(
            reader.readVarLong(),
            reader.readLong(),
            readUnconfirmedMicros(reader),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readBoolean(),
            Reply.decode(reader));
    reader.requireEnd();
    return frame;
  }
}
