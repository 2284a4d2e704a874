package io.intervalkv.protocol.message;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * Tells {@code init} whether a node can form a cluster, and with which settings.
 *
 * @param clusterId 0 if the node knows of no cluster
 * @param nonce random for each start of the node
 * @param replyNanos the node's monotonic clock
 * @param initialNodes sorted; empty, and both counts 0, for a node with {@code --join}
 */
public record InitReply(
    State state,
    long clusterId,
    long nonce,
    long replyNanos,
    List<NodeAddress> initialNodes,
    int shardCount,
    int replicationFactor)
    implements Encodable {
  /** The ordinals are part of the wire format. */
  public enum State {
    /** The data directory is empty, and the node knows of no cluster. */
    WAITING,
    /** The data directory is empty, but a cluster lists the node's address or is adding it. */
    JOINING,
    /** The data directory holds a cluster. */
    MEMBER,
    /** The data directory held a cluster, whose record is damaged. */
    DAMAGED_MEMBER
  }

  public InitReply {
    initialNodes = List.copyOf(initialNodes);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeEnum(state);
    writer.writeLong(clusterId);
    writer.writeLong(nonce);
    writer.writeLong(replyNanos);
    writer.writeList(initialNodes);
    writer.writeVarLong(shardCount);
    writer.writeVarLong(replicationFactor);
  }

  public static InitReply decode(BinaryReader reader) {
    InitReply reply =
        new InitReply(
            reader.readEnum(State.values()),
            reader.readNonNegativeLong(),
            reader.readLong(),
            reader.readLong(),
            reader.readList(NodeAddress::decode),
            reader.readVarInt(),
            reader.readVarInt());
    reader.requireEnd();
    return reply;
  }
}
