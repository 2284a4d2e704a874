package io.intervalkv.server.restart;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.wal.DurablePosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of a {@link RestartCheck} that must survive a restart, because the writes during the
 * check would otherwise make an old disk look current.
 *
 * @param diskId random; 0 for an empty log, and for one that release 0.1 wrote
 * @param uncheckedPositions by endpoint: the log's position at the first start that this peer has
 *     not answered for
 * @param isLostByShardId for each replica that the log holds: whether it is known to lack data
 */
record CheckState(
    long diskId,
    Map<Integer, DurablePosition> uncheckedPositions,
    Map<Integer, Boolean> isLostByShardId) {
  /** Release 0.1 also wrote 1, for copied files, which are not known to lack data. */
  private static final int LOST_CODE = 2;

  static CheckState createEmpty(long diskId) {
    return new CheckState(diskId, new TreeMap<>(), new TreeMap<>());
  }

  static CheckState decode(byte[] bytes) {
    CheckState state = createEmpty(0);
    if (bytes.length == 0) {
      return state;
    }
    BinaryReader reader = new BinaryReader(bytes);
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      state.uncheckedPositions.put(reader.readVarInt(), DurablePosition.decode(reader));
    }
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      state.isLostByShardId.put(reader.readVarInt(), reader.readByte() == LOST_CODE);
    }
    long diskId = reader.hasRemaining() ? reader.readLong() : 0;
    reader.requireEnd();
    return new CheckState(diskId, state.uncheckedPositions, state.isLostByShardId);
  }

  byte[] encodeToBytes() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeVarLong(uncheckedPositions.size());
    uncheckedPositions.forEach(
        (endpoint, position) -> {
          writer.writeVarLong(endpoint);
          position.encode(writer);
        });
    writer.writeVarLong(isLostByShardId.size());
    isLostByShardId.forEach(
        (shardId, isLost) -> {
          writer.writeVarLong(shardId);
          writer.writeByte(isLost ? LOST_CODE : 0);
        });
    writer.writeLong(diskId);
    return writer.toByteArray();
  }
}
