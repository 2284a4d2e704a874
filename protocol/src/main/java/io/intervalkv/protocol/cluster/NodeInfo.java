package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * A member of the cluster. Node ids start at 1 and are never reused.
 *
 * @param avoidsLeadership whether it is a shard's preferred leader only if no other replica can be
 * @param isDown whether it has been unreachable for the rebuild delay, and has not reported back.
 *     Its replicas are then rebuilt on other nodes.
 * @param release the program that it has reported last
 */
public record NodeInfo(
    int nodeId,
    NodeAddress address,
    String zone,
    int loopCount,
    boolean avoidsLeadership,
    NodeState state,
    boolean isDown,
    Release release)
    implements Encodable {
  private static final Release UNNAMED_RELEASE = new Release("unnamed", FormatRange.SUPPORTED);

  public NodeInfo(
      int nodeId, NodeAddress address, String zone, int loopCount, boolean avoidsLeadership) {
    this(
        nodeId,
        address,
        zone,
        loopCount,
        avoidsLeadership,
        NodeState.ACTIVE,
        false,
        UNNAMED_RELEASE);
  }

  public NodeInfo(int nodeId, NodeAddress address, String zone, int loopCount) {
    this(nodeId, address, zone, loopCount, false);
  }

  /** Returns whether the node may receive replicas and leaders. */
  public boolean isAvailable() {
    return state == NodeState.ACTIVE && !isDown;
  }

  /** Returns an active node with the same settings and release. */
  public NodeInfo withNodeId(int newNodeId) {
    return new NodeInfo(
        newNodeId, address, zone, loopCount, avoidsLeadership, NodeState.ACTIVE, false, release);
  }

  public NodeInfo withLoopCount(int newLoopCount) {
    return new NodeInfo(
        nodeId, address, zone, newLoopCount, avoidsLeadership, state, isDown, release);
  }

  public NodeInfo withState(NodeState newState) {
    return new NodeInfo(
        nodeId, address, zone, loopCount, avoidsLeadership, newState, isDown, release);
  }

  public NodeInfo withIsDown(boolean newValue) {
    return new NodeInfo(
        nodeId, address, zone, loopCount, avoidsLeadership, state, newValue, release);
  }

  public NodeInfo withRelease(Release newRelease) {
    return new NodeInfo(
        nodeId, address, zone, loopCount, avoidsLeadership, state, isDown, newRelease);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(nodeId);
    address.encode(writer);
    writer.writeString(zone);
    writer.writeVarLong(loopCount);
    writer.writeBoolean(avoidsLeadership);
    writer.writeEnum(state);
    writer.writeBoolean(isDown);
    release.encode(writer);
  }

  public static NodeInfo decode(BinaryReader reader) {
    return new NodeInfo(
        reader.readVarInt(),
        NodeAddress.decode(reader),
        reader.readString(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readEnum(NodeState.values()),
        reader.readBoolean(),
        Release.decode(reader));
  }

  /** A node should lead a shard only if no other replica of it has a lower rank. */
  public int getLeaderRank() {
    return (isDown ? 4 : 0) + (avoidsLeadership ? 2 : 0) + (state == NodeState.ACTIVE ? 0 : 1);
  }
}
