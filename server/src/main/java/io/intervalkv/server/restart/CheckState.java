package io.intervalkv.server.restart;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.wal.DurablePosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of an unfinished {@link RestartCheck} that must survive a restart, because the writes
 * during the check would otherwise make an old disk look current.
 *
 * @param uncheckedPositions by endpoint: the log's position at the first start that this peer has
 *     not answered for
 * @param suspicions by shard id, for each replica that the log holds
 */
record CheckState(
    Map<Integer, DurablePosition> uncheckedPositions, Map<Integer, DiskSuspicion> suspicions) {
  static CheckState createEmpty() {
    return new CheckState(new TreeMap<>(), new TreeMap<>());
  }

  static CheckState decode(byte[] bytes) {
    CheckState state = createEmpty();
    if (bytes.length > 0) {
      BinaryReader reader = new BinaryReader(bytes);
      for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
        state.uncheckedPositions.put(reader.readVarInt(), DurablePosition.decode(reader));
      }
      for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
        state.suspicions.put(reader.readVarInt(), reader.readEnum(DiskSuspicion.values()));
      }
      reader.requireEnd();
    }
    return state;
  }

  byte[] encodeToBytes() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeVarLong(uncheckedPositions.size());
    uncheckedPositions.forEach(
        (endpoint, position) -> {
          writer.writeVarLong(endpoint);
          position.encode(writer);
        });
    writer.writeVarLong(suspicions.size());
    suspicions.forEach(
        (shardId, suspicion) -> {
          writer.writeVarLong(shardId);
          writer.writeEnum(suspicion);
        });
    return writer.toByteArray();
  }
}
