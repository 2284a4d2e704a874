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
 * @param conditionsByShardId for each replica that the log holds
 * @param confirmedPositions by endpoint: the log's position that an operator has confirmed, and
 *     that this peer has not answered for
 * @param witnessIdsByShardId for each replica with a promise, see {@link Promiser}
 */
record CheckState(
    long diskId,
    Map<Integer, DurablePosition> uncheckedPositions,
    Map<Integer, DataCondition> conditionsByShardId,
    Map<Integer, DurablePosition> confirmedPositions,
    Map<Integer, Integer> witnessIdsByShardId) {

  static CheckState createEmpty(long diskId) {
    return new CheckState(
        diskId, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  static CheckState decode(byte[] bytes) {
    CheckState state = createEmpty(0);
    if (bytes.length == 0) {
      return state;
    }
    BinaryReader reader = new BinaryReader(bytes);
    readPositions(reader, state.uncheckedPositions);
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      state.conditionsByShardId.put(reader.readVarInt(), DataCondition.decode(reader.readByte()));
    }
    long diskId = reader.hasRemaining() ? reader.readLong() : 0;
    if (reader.hasRemaining()) {
      readPositions(reader, state.confirmedPositions);
    }
    while (reader.hasRemaining()) {
      state.witnessIdsByShardId.put(reader.readVarInt(), reader.readVarInt());
    }
    return new CheckState(
        diskId,
        state.uncheckedPositions,
        state.conditionsByShardId,
        state.confirmedPositions,
        state.witnessIdsByShardId);
  }

  byte[] encodeToBytes() {
    BinaryWriter writer = new BinaryWriter();
    writePositions(writer, uncheckedPositions);
    writer.writeVarLong(conditionsByShardId.size());
    conditionsByShardId.forEach(
        (shardId, condition) -> {
          writer.writeVarLong(shardId);
          writer.writeByte(condition.code);
        });
    writer.writeLong(diskId);
    writePositions(writer, confirmedPositions);
    witnessIdsByShardId.forEach(
        (shardId, witnessId) -> {
          writer.writeVarLong(shardId);
          writer.writeVarLong(witnessId);
        });
    return writer.toByteArray();
  }

  private static void readPositions(BinaryReader reader, Map<Integer, DurablePosition> positions) {
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      positions.put(reader.readVarInt(), DurablePosition.decode(reader));
    }
  }

  private static void writePositions(BinaryWriter writer, Map<Integer, DurablePosition> positions) {
    writer.writeVarLong(positions.size());
    positions.forEach(
        (endpoint, position) -> {
          writer.writeVarLong(endpoint);
          position.encode(writer);
        });
  }
}
