package io.intervalkv.server.gossip;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads committed cluster maps between nodes, without the metadata shard. Runs on loop 0.
 *
 * <p>In an exchange, two nodes compare epochs on a short-lived connection, and the later map goes
 * to the other node. A node that starts or adopts a map exchanges with its successors in a de
 * Bruijn graph, which reaches all nodes in a logarithmic count of steps. A periodic exchange with a
 * random node repairs what failures have left out. It includes the configured contacts, because a
 * removed node is not contacted, and all other nodes of its map may have left too.
 */
public final class MapGossip {
  private static final int SUCCESSOR_COUNT = 3;
  private static final int REACHABILITY_INTERVAL_COUNT = 3;
  private static final long EXCHANGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Connector connector;
  private final int nodeId;
  private final List<NodeAddress> contacts;
  private final long intervalNanos;
  private final Consumer<ClusterMap> mapListener;
  private final Set<Integer> contactedNodeIds = new HashSet<>();

  /**
   * The nodes that share a shard with this one, before or after its move. A former peer stays in
   * the set while it or this node is down.
   */
  private final Set<Integer> peerIds = new TreeSet<>();

  private ClusterMap map;
  private long lastAcceptNanos;
  private Consumer<List<Integer>> outageListener = _ -> {};

  /**
   * @param mapListener receives later maps, which take effect here with {@link #spreadMap}
   */
  public MapGossip(
      EventLoop loop,
      Connector connector,
      int nodeId,
      ClusterMap map,
      List<NodeAddress> contacts,
      Duration interval,
      Consumer<ClusterMap> mapListener) {
    this.loop = loop;
    this.connector = connector;
    this.nodeId = nodeId;
    this.map = map;
    this.contacts = contacts;
    this.intervalNanos = interval.toNanos();
    this.mapListener = mapListener;
    this.lastAcceptNanos = loop.getMonotonicNanos();
    updatePeers();
  }

  public void start() {
    listSuccessors(map).forEach(this::startExchange);
    loop.schedule(loop.getRandom().nextLong(intervalNanos), this::exchangePeriodically);
  }

  /** The successors in the previous map include the nodes that {@code newMap} removes. */
  public void spreadMap(ClusterMap newMap) {
    Set<NodeAddress> addresses = new LinkedHashSet<>(listSuccessors(map));
    map = newMap;
    addresses.addAll(listSuccessors(newMap));
    addresses.forEach(this::startExchange);
    updatePeers();
    contactDownPeers();
  }

  /**
   * Starts an exchange with each of these nodes, unless the last one still runs. A node that has
   * lost its disk, and knows no member, so learns of its cluster without a periodic exchange.
   */
  public void contactUnresponsiveNodes(List<Integer> nodeIds) {
    for (Integer otherId : nodeIds) {
      if (map.hasNode(otherId) && contactedNodeIds.add(otherId)) {
        startExchange(
            map.getNode(otherId).address(), List.of(), () -> contactedNodeIds.remove(otherId));
      }
    }
  }

  /** Calls {@code listener} with the shard ids of each {@link #sendOutageReport} to this node. */
  public void setOutageListener(Consumer<List<Integer>> listener) {
    outageListener = listener;
  }

  void sendOutageReport(NodeAddress address, List<Integer> suspectedShardIds) {
    startExchange(address, suspectedShardIds, () -> {});
  }

  public ClusterMap getMap() {
    return map;
  }

  /**
   * Returns whether this node has accepted an exchange from a peer recently, or has just started.
   * If each peer is down or has no replica, any other node counts.
   */
  public boolean isReachable() {
    return loop.getMonotonicNanos() - lastAcceptNanos < REACHABILITY_INTERVAL_COUNT * intervalNanos;
  }

  /** Serves a {@link Handshake.Purpose#GOSSIP} connection. */
  public ConnectionListener acceptConnection(int senderNodeId, Connection connection) {
    // A contact can be another name of this node.
    if (senderNodeId != nodeId
        && (peerIds.contains(senderNodeId) || peerIds.stream().allMatch(this::isNodeDownOrEmpty))) {
      lastAcceptNanos = loop.getMonotonicNanos();
    }
    Exchange exchange = new Exchange(false, () -> {});
    exchange.connection = connection;
    return exchange;
  }

  private void updatePeers() {
    peerIds.removeIf(id -> !map.hasNode(id) || !(isNodeDown(id) || isNodeDown(nodeId)));
    map.listHostedShards(nodeId).stream()
        .flatMap(shard -> Stream.of(shard.replicas(), shard.listPlannedReplicas()))
        .map(endpoints -> endpoints.stream().map(Endpoints::getNodeId).toList())
        .filter(hostIds -> hostIds.contains(nodeId))
        .forEach(peerIds::addAll);
    peerIds.remove(nodeId);
  }

  /** Lets the peers that are down report back. */
  private void contactDownPeers() {
    contactUnresponsiveNodes(peerIds.stream().filter(this::isNodeDown).toList());
  }

  private boolean isNodeDown(int id) {
    return map.getNode(id).isDown();
  }

  /** No leader reports a node without replicas as down, so the map does not show if it runs. */
  private boolean isNodeDownOrEmpty(int id) {
    return isNodeDown(id) || map.listHostedShards(id).isEmpty();
  }

  private List<NodeAddress> listSuccessors(ClusterMap ofMap) {
    List<NodeInfo> nodes = ofMap.getNodes();
    int index = nodes.indexOf(ofMap.getNode(nodeId));
    return IntStream.range(0, SUCCESSOR_COUNT)
        .map(offset -> (SUCCESSOR_COUNT * index + offset) % nodes.size())
        .filter(successor -> successor != index)
        .distinct()
        .mapToObj(successor -> nodes.get(successor).address())
        .toList();
  }

  private void exchangePeriodically() {
    loop.schedule(intervalNanos, this::exchangePeriodically);
    contactDownPeers();
    NodeAddress localAddress = map.getNode(nodeId).address();
    List<NodeAddress> others =
        Stream.concat(map.getNodes().stream().map(NodeInfo::address), contacts.stream())
            .distinct()
            .filter(address -> !address.equals(localAddress))
            .toList();
    if (!others.isEmpty()) {
      startExchange(others.get(loop.getRandom().nextInt(others.size())));
    }
  }

  private void startExchange(NodeAddress address) {
    startExchange(address, List.of(), () -> {});
  }

  private void startExchange(
      NodeAddress address, List<Integer> suspectedShardIds, Runnable onClose) {
    Exchange exchange = new Exchange(true, onClose);
    Handshake handshake =
        new Handshake(
            Handshake.Purpose.GOSSIP,
            map.getClusterId(),
            Endpoints.createEndpoint(nodeId, 0),
            Endpoints.NONE);
    exchange.connection = connector.connect(address, handshake, exchange);
    exchange.connection.send(new GossipFrame(map.getEpoch(), null, suspectedShardIds));
  }

  /** The side that receives the last frame closes the connection. */
  private final class Exchange implements ConnectionListener {
    private final EventLoop.Timer timer = loop.schedule(EXCHANGE_TIMEOUT_NANOS, this::close);
    private final Runnable onClose;
    private boolean hasSentEpoch;
    private @Nullable Connection connection;

    Exchange(boolean hasSentEpoch, Runnable onClose) {
      this.onClose = onClose;
      this.hasSentEpoch = hasSentEpoch;
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      GossipFrame frame = GossipFrame.decode(reader);
      boolean isAhead = map.getEpoch() > frame.epoch();
      if (frame.map() != null || (hasSentEpoch && !isAhead)) {
        close();
      } else {
        hasSentEpoch = true;
        Objects.requireNonNull(connection)
            .send(new GossipFrame(map.getEpoch(), isAhead ? map : null));
      }
      if (frame.map() != null) {
        mapListener.accept(frame.map());
      }
      if (!frame.suspectedShardIds().isEmpty()) {
        outageListener.accept(frame.suspectedShardIds());
      }
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      close();
    }

    private void close() {
      timer.cancel();
      Objects.requireNonNull(connection).close();
      onClose.run();
    }
  }
}
