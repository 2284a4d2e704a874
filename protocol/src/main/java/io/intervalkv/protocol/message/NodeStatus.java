package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of one node.
 *
 * @param loops the event loops that have started
 * @param counters totals since the process started, by name; {@link CounterNames} lists the names
 *     that tools depend on
 * @param pins those of the shards that the node leads, once for each loop
 */
public record NodeStatus(
    int nodeId,
    List<LoopStatus> loops,
    List<ReplicaStatus> replicas,
    Map<String, Long> counters,
    List<PinStatus> pins)
    implements Encodable {
  /** Creates the status of a node without pins. */
  public NodeStatus(
      int nodeId,
      List<LoopStatus> loops,
      List<ReplicaStatus> replicas,
      Map<String, Long> counters) {
    this(nodeId, loops, replicas, counters, List.of());
  }

  /** Returns a mutable status, to which each loop adds its part. */
  public static NodeStatus createEmpty(int nodeId) {
    return new NodeStatus(
        nodeId, new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), new ArrayList<>());
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(nodeId);
    writer.writeList(loops);
    writer.writeList(replicas);
    writer.writeVarLong(counters.size());
    new TreeMap<>(counters)
        .forEach(
            (name, value) -> {
              writer.writeString(name);
              writer.writeVarLong(value);
            });
    writer.writeList(pins);
  }

  public static NodeStatus decode(BinaryReader reader) {
    int nodeId = reader.readVarInt();
    List<LoopStatus> loops = reader.readList(LoopStatus::decode);
    List<ReplicaStatus> replicas = reader.readList(ReplicaStatus::decode);
    Map<String, Long> counters = new TreeMap<>();
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      counters.put(reader.readString(), reader.readVarLong());
    }
    return new NodeStatus(nodeId, loops, replicas, counters, reader.readList(PinStatus::decode));
  }
}
