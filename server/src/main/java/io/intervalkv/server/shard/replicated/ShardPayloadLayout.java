package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.storage.file.Checksums;
import io.intervalkv.storage.wal.PayloadLayout;

/** Names the versions and the values in a sequence of {@link ShardCommand}s, for the log. */
public final class ShardPayloadLayout implements PayloadLayout {
  @Override
  public void visitFields(byte[] payload, FieldVisitor visitor) {
    BinaryReader reader = new BinaryReader(payload);
    try {
      while (reader.hasRemaining()) {
        visitCommand(payload, reader, visitor);
      }
    } catch (MalformedDataException _) {
      // A follower stores the commands of a later format before it finds that it cannot apply them.
    }
  }

  private static void visitCommand(byte[] payload, BinaryReader reader, FieldVisitor visitor) {
    switch (payload[reader.getPosition()]) {
      case ShardCommand.ACCEPT_TAG -> visitAccept(payload, reader, visitor);
      case ShardCommand.FINISH_TAG -> {
        visitTagAndId(reader, visitor);
        visitNumber(reader, visitor);
        reader.readBoolean();
      }
      case ShardCommand.FRAGMENT_TAG -> {
        visitTagAndId(reader, visitor);
        reader.skipBytes(reader.readVarInt());
      }
      default -> ShardCommand.decode(reader);
    }
  }

  private static void visitAccept(byte[] payload, BinaryReader reader, FieldVisitor visitor) {
    visitTagAndId(reader, visitor);
    reader.readVarLong(); // mapEpoch
    int decisionFunctionVersion = reader.readVarInt();
    reader.skipIntArray();
    if (decisionFunctionVersion == DecisionFunction.DEFERRING_VERSION) {
      visitNumber(reader, visitor); // validThrough
      visitNumber(reader, visitor); // participantBits
    }
    reader.readByte(); // The type of the participant's state.
    visitNumber(reader, visitor); // lower
    reader.readVarLong(); // upper
    visitNumber(reader, visitor); // preferredVersion
    for (int count = reader.readVarInt(); count > 0; count--) {
      Key.skipEncoding(reader);
    }
    reader.readList(ScanRange::decode);
    for (int count = reader.readVarInt(); count > 0; count--) {
      int keyOffset = reader.getPosition();
      Key.skipEncoding(reader);
      int keyHash = Checksums.computeCrc32c(payload, keyOffset, reader.getPosition() - keyOffset);
      visitNumber(reader, visitor); // previousVersion
      int valueLength = reader.skipNullableBytes();
      if (valueLength > 0) {
        visitor.visitValue(keyHash, reader.getPosition() - valueLength, valueLength);
      }
    }
    reader.readList(PendingAdd::decode);
  }

  /** An id starts with its creation time. */
  private static void visitTagAndId(BinaryReader reader, FieldVisitor visitor) {
    reader.skipBytes(ShardCommand.TAG_BYTES);
    visitNumber(reader, visitor);
    reader.skipBytes(AttemptId.ENCODED_BYTES - Long.BYTES);
  }

  private static void visitNumber(BinaryReader reader, FieldVisitor visitor) {
    reader.skipBytes(Long.BYTES);
    visitor.visitNumber(reader.getPosition() - Long.BYTES);
  }
}
