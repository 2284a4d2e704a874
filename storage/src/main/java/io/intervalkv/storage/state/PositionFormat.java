package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;

/** Encodes the applied position of a replica. */
public final class PositionFormat {
  private PositionFormat() {}

  public static byte[] encodePosition(AppliedPosition appliedPosition) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(appliedPosition.position().index());
    writer.writeLong(appliedPosition.position().term());
    writer.writeBytes(appliedPosition.membership().encodeToBytes());
    return writer.toByteArray();
  }

  public static AppliedPosition decodePosition(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    LogPosition position = new LogPosition(reader.readLong(), reader.readLong());
    return new AppliedPosition(position, Membership.decode(reader.readBytes()));
  }
}
