package io.intervalkv.server.placement;

import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The next epoch of a cluster map, while it is being changed. */
public final class MapDraft {
  /** More nodes than a discarded history of the map is likely to have added. */
  private static final int SKIPPED_NODE_ID_COUNT = 1000;

  private final ClusterMap base;
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final Map<Integer, ShardInfo> shards = new LinkedHashMap<>();
  private final List<NodeAddress> removedAddresses;
  private int lastNodeId;
  private FormatState format;
  private AccessList accessList;
  private long epoch;
  private boolean isChanged;

  public MapDraft(ClusterMap base) {
    this.base = base;
    this.epoch = base.getEpoch() + 1;
    this.format = base.getFormat();
    this.accessList = base.getAccessList();
    this.lastNodeId = base.getLastNodeId();
    this.removedAddresses = new ArrayList<>(base.getRemovedAddresses());
    base.getNodes().forEach(node -> nodes.put(node.nodeId(), node));
    base.listAllShards().forEach(shard -> shards.put(shard.shardId(), shard));
  }

  /** Returns the map of the next epoch, or the base map if nothing has changed. */
  public ClusterMap buildMap() {
    if (!isChanged) {
      return base;
    }
    List<ShardInfo> allShards = listShards();
    return new ClusterMap(
        base.getClusterId(),
        getEpoch(),
        lastNodeId,
        removedAddresses,
        listNodes(),
        allShards.getFirst(),
        allShards.subList(1, allShards.size()),
        format,
        accessList,
        base.isRestoreRequired());
  }

  /** Returns the epoch that the map has if anything changes. */
  long getEpoch() {
    return epoch;
  }

  /**
   * Makes the next map reach {@code minEpoch}, which starts a history, and skips the node ids that
   * discarded maps may have assigned. It must precede all other changes.
   */
  public void raiseEpoch(long minEpoch) {
    if (base.getEpoch() < minEpoch) {
      isChanged = true;
      lastNodeId += format.activeVersion() >= FormatRange.VERSION_7 ? SKIPPED_NODE_ID_COUNT : 0;
    }
    epoch = Math.max(epoch, minEpoch);
  }

  FormatState getFormat() {
    return format;
  }

  void setFormat(FormatState newFormat) {
    isChanged |= !newFormat.equals(format);
    format = newFormat;
  }

  /** Returns null, or the reason why {@code change} has refused the present list. */
  @Nullable String changeAccessList(UnaryOperator<AccessList> change) {
    String refusal = format.checkFeature("a grant or a revocation", FormatRange.VERSION_7);
    if (refusal != null) {
      return refusal;
    }
    try {
      AccessList newList = change.apply(accessList);
      isChanged |= !newList.equals(accessList);
      accessList = newList;
      return null;
    } catch (IllegalArgumentException exception) {
      return String.valueOf(exception.getMessage());
    }
  }

  public List<NodeInfo> listNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns the metadata shard, and then the data shards. */
  List<ShardInfo> listShards() {
    return List.copyOf(shards.values());
  }

  @Nullable NodeInfo findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  @Nullable ShardInfo findShard(int shardId) {
    return shards.get(shardId);
  }

  NodeInfo getHost(int endpoint) {
    return Objects.requireNonNull(nodes.get(Endpoints.getNodeId(endpoint)));
  }

  boolean hasMajority(ShardInfo shard) {
    return 2 * shard.replicas().stream().filter(id -> getHost(id).isDown()).count()
        < shard.replicas().size();
  }

  /** A dead node that is being removed gives up its replicas even to a zone that has more. */
  static boolean mayLoseZone(NodeInfo source) {
    return source.isDown() && source.state() == NodeState.REMOVING;
  }

  void addNode(NodeInfo node) {
    putNode(node.withNodeId(++lastNodeId));
  }

  /**
   * Repeats the addition of a discarded map's {@code node}, and the increase of its loop count,
   * unless its id or address is in use. It also reverses a removal.
   */
  void restoreNode(NodeInfo node) {
    NodeInfo member =
        nodes.values().stream()
            .filter(other -> other.address().equals(node.address()))
            .findAny()
            .orElse(null);
    if (member == null && !nodes.containsKey(node.nodeId())) {
      lastNodeId = Math.max(lastNodeId, node.nodeId());
      putNode(node);
    } else if (member != null
        && member.nodeId() == node.nodeId()
        && member.loopCount() < node.loopCount()) {
      putNode(member.withLoopCount(node.loopCount()));
    }
  }

  void putNode(NodeInfo node) {
    isChanged |= !node.equals(nodes.put(node.nodeId(), node));
  }

  void removeNode(int nodeId) {
    NodeInfo node = nodes.remove(nodeId);
    if (node != null) {
      removedAddresses.add(node.address());
      isChanged = true;
    }
  }

  void putShard(ShardInfo shard) {
    isChanged |= !shard.equals(shards.put(shard.shardId(), shard));
  }

  /** Cancels the running move of {@code shard}, unless the draft has another generation of it. */
  public void cancelMove(ShardInfo shard) {
    ShardInfo current = Objects.requireNonNull(shards.get(shard.shardId()));
    if (current.generation() == shard.generation()) {
      ReplicaMove move = Objects.requireNonNull(current.move());
      putShard(current.withMove(new ReplicaMove(move.source(), move.target(), true)));
    }
  }

  boolean wasRemoved(int nodeId) {
    return nodeId >= 1 && nodeId <= lastNodeId && !nodes.containsKey(nodeId);
  }
}
