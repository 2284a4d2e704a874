package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its cluster: from its own disk, from another node, or by creating it. Runs on loop
 * 0.
 *
 * <p>An unformatted node polls other initial nodes, and adopts a cluster that any of them reports.
 * Only the <em>founder</em>, node 1, polls all of them and creates a cluster. Each other node polls
 * its parent in a tree below the founder, and a few nodes in rotation. Three rules prevent a second
 * cluster while any node holds the first, also if the founder has lost its disk:
 *
 * <ol>
 *   <li>A node reports only durable state, and does not answer while it stores a cluster.
 *   <li>A node that tells the founder that it is unformatted starts a new round, and so ignores
 *       clusters in reports that were already in flight.
 *   <li>The founder needs two consecutive rounds in which all nodes are unformatted and keep their
 *       disk ids. All of them were then unformatted at one instant, between the rounds.
 * </ol>
 *
 * <p>A node with {@link ClusterSource.Join} polls its contacts, and answers no poll until it has a
 * cluster. If the metadata shard's map lacks its address, it registers as a new member.
 */
public final class ClusterFormation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final int FOUNDER_NODE_ID = 1;
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int TREE_CHILD_COUNT = 16;
  private static final int ROTATING_NODE_COUNT = 3;
  private static final long ROTATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The size of a report grows with the node count. */
  private static final long POLL_INTERVAL_PER_ADDRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long FIRST_LOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final Handshake HANDSHAKE =
      new Handshake(Handshake.Purpose.BOOTSTRAP, 0, Endpoints.NONE, Endpoints.NONE);

  private final EventLoop loop;
  private final Connector connector;
  private final NodeRecordStore store;
  private final ClusterSource source;
  private final NodeInfo localNode;
  private final Consumer<NodeRecord> onJoined;
  private final List<PolledNode> polledNodes = new ArrayList<>();

  /** The initial nodes that are not polled at present, in the order of their turns. */
  private final Deque<NodeAddress> waitingAddresses = new ArrayDeque<>();

  /** Null while the record is loaded or stored. */
  private @Nullable NodeRecord durableRecord;

  private boolean isJoinRequestPending;
  private boolean hasWarnedOfLaterNodes;
  private long roundId;
  private List<Long> previousRoundDiskIds = List.of();
  private long nextLogNanos;
  private long nextRotationNanos;

  /**
   * @param onJoined receives the durable record once it holds a cluster
   */
  public ClusterFormation(
      EventLoop loop,
      Connector connector,
      NodeRecordStore store,
      ClusterSource source,
      NodeInfo localNode,
      Consumer<NodeRecord> onJoined) {
    this.loop = loop;
    this.connector = connector;
    this.store = store;
    this.source = source;
    this.localNode = localNode;
    this.onJoined = onJoined;
  }

  /** Starts formation. A contradiction throws {@link NodeStartupException} on the loop. */
  public void start() {
    store.loadRecord(
        storedRecord ->
            storedRecord.ifPresentOrElse(
                this::resumeFrom,
                () -> storeRecord(NodeRecord.createUnformatted(loop.getRandom().nextLong()))));
  }

  /**
   * Checks that a node with these settings may use the directory that holds {@code record}.
   *
   * @throws NodeStartupException if they contradict the record
   */
  public static void verifyRecord(NodeRecord record, ClusterSource source, NodeInfo localNode) {
    if (record.cluster() != null) {
      verifySettings("the data directory", record.cluster(), source);
      verifyMember("the data directory", record.requireMember(), localNode);
    }
  }

  private static void verifySettings(String holder, KnownCluster cluster, ClusterSource source) {
    ClusterSettings foundingSettings = cluster.founding().settings();
    if (source instanceof ClusterSettings settings && !settings.equals(foundingSettings)) {
      throw new NodeStartupException(
          "%s belongs to cluster %016x with %s, but this node was started with %s. A node that was added later needs --join"
              .formatted(holder, cluster.map().getClusterId(), foundingSettings, settings));
    }
  }

  private static void verifyMember(String holder, NodeInfo member, NodeInfo localNode) {
    if (!member.withNodeId(0).equals(localNode.withNodeId(0))) {
      throw new NodeStartupException(
          "%s records node %d with %s, but this node was started with %s"
              .formatted(holder, member.nodeId(), describeNode(member), describeNode(localNode)));
    }
  }

  /** Makes later reports hold {@code record}, which is durable and has a cluster. */
  public void updateRecord(NodeRecord record) {
    durableRecord = record;
    warnOfLaterNodes(record);
  }

  /** The three rules cover only the initial nodes, since an empty disk knows no other address. */
  private void warnOfLaterNodes(NodeRecord record) {
    if (!hasWarnedOfLaterNodes
        && source instanceof ClusterSettings settings
        && record.requireCluster().map().getNodes().stream()
            .anyMatch(node -> settings.findNodeId(node.address()) == 0)) {
      hasWarnedOfLaterNodes = true;
      LOGGER.warn(
          "The cluster has nodes that --initial-nodes does not list. Replace that option with --join before the next start, or the initial nodes form a second, empty cluster if all of them lose their disks");
    }
  }

  private static String describeNode(NodeInfo node) {
    return "address %s, zone \"%s\", loop count %d%s"
        .formatted(
            node.address(),
            node.zone(),
            node.loopCount(),
            node.avoidsLeadership() ? ", --avoid-leadership" : "");
  }

  /** Serves the polls of a {@link Handshake.Purpose#BOOTSTRAP} connection. */
  public ConnectionListener acceptConnection(Connection connection) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        answerPoll(FormationPoll.decode(frame), connection);
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {}
    };
  }

  private void answerPoll(FormationPoll poll, Connection connection) {
    NodeRecord record = durableRecord;
    if (record == null || record.isLostMember() || connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      return;
    }
    KnownCluster cluster = record.cluster();
    if (cluster != null) {
      connection.send(
          new FormationReport(
              poll.roundId(), record.diskId(), localNode, cluster.founding().settings(), cluster));
    } else if (source instanceof ClusterSettings settings) {
      if (settings.findNodeId(poll.sender()) == FOUNDER_NODE_ID
          && localNode.nodeId() != FOUNDER_NODE_ID) {
        roundId = loop.getRandom().nextLong();
      }
      connection.send(
          new FormationReport(poll.roundId(), record.diskId(), localNode, settings, null));
    }
  }

  private void storeRecord(NodeRecord record) {
    durableRecord = null;
    polledNodes.forEach(PolledNode::disconnect);
    polledNodes.clear();
    store.saveRecord(record, () -> resumeFrom(record));
  }

  private void resumeFrom(NodeRecord record) {
    verifyRecord(record, source, localNode);
    durableRecord = record;
    if (record.cluster() != null) {
      warnOfLaterNodes(record);
      onJoined.accept(record);
      return;
    }
    switch (source) {
      case ClusterSettings settings -> selectPolledNodes(settings);
      case ClusterSource.Join join ->
          join.contacts().stream()
              .filter(address -> !address.equals(localNode.address()))
              .forEach(address -> polledNodes.add(new PolledNode(address)));
    }
    if (polledNodes.isEmpty() && source instanceof ClusterSettings settings) {
      createCluster(settings, record, List.of(localNode), List.of(record.diskId()));
      return;
    }
    roundId = loop.getRandom().nextLong();
    nextLogNanos = loop.getMonotonicNanos() + FIRST_LOG_DELAY_NANOS;
    pollPeriodically();
  }

  private void selectPolledNodes(ClusterSettings settings) {
    List<NodeAddress> addresses = new ArrayList<>(settings.initialNodes());
    addresses.remove(localNode.address());
    if (localNode.nodeId() == FOUNDER_NODE_ID) {
      addresses.forEach(address -> polledNodes.add(new PolledNode(address)));
      return;
    }
    polledNodes.add(new PolledNode(addresses.remove((localNode.nodeId() - 2) / TREE_CHILD_COUNT)));
    Collections.shuffle(addresses, loop.getRandom());
    waitingAddresses.addAll(addresses);
    while (polledNodes.size() <= ROTATING_NODE_COUNT && !waitingAddresses.isEmpty()) {
      polledNodes.add(new PolledNode(waitingAddresses.remove()));
    }
    nextRotationNanos = loop.getMonotonicNanos() + ROTATING_NODE_COUNT * ROTATION_INTERVAL_NANOS;
  }

  /** Replaces the oldest polled node after the parent, so that any holder of a cluster is found. */
  private void rotatePolledNodes() {
    nextRotationNanos = loop.getMonotonicNanos() + ROTATION_INTERVAL_NANOS;
    PolledNode oldest = polledNodes.remove(1);
    oldest.disconnect();
    waitingAddresses.add(oldest.address);
    polledNodes.add(new PolledNode(waitingAddresses.remove()));
  }

  private void pollPeriodically() {
    if (polledNodes.isEmpty()) {
      return;
    }
    if (!waitingAddresses.isEmpty() && loop.getMonotonicNanos() >= nextRotationNanos) {
      rotatePolledNodes();
    }
    if (!isJoinRequestPending) {
      polledNodes.forEach(PolledNode::sendPoll);
    }
    if (loop.getMonotonicNanos() >= nextLogNanos) {
      nextLogNanos = loop.getMonotonicNanos() + LOG_INTERVAL_NANOS;
      LOGGER.info(
          "{} is waiting for {}",
          source instanceof ClusterSettings ? "Cluster formation" : "The join",
          describeObstacles());
    }
    int addressCount = 1 + polledNodes.size() + waitingAddresses.size();
    long intervalNanos =
        Math.max(
            polledNodes.size() * POLL_INTERVAL_PER_NODE_NANOS,
            addressCount * POLL_INTERVAL_PER_ADDRESS_NANOS);
    loop.schedule(Math.max(MIN_POLL_INTERVAL_NANOS, intervalNanos), this::pollPeriodically);
  }

  private String describeObstacles() {
    String obstacles =
        polledNodes.stream()
            .filter(node -> node.obstacle != null)
            .map(node -> node.address + " (" + node.obstacle + ")")
            .collect(Collectors.joining(", "));
    return obstacles.isEmpty() && source instanceof ClusterSettings settings
        ? settings.initialNodes().getFirst() + " to create the cluster"
        : obstacles;
  }

  private void handleReport(PolledNode sender, FormationReport report) {
    NodeRecord record = durableRecord;
    if (record == null || record.cluster() != null || isJoinRequestPending) {
      return;
    }
    KnownCluster cluster = report.cluster();
    if (cluster != null) {
      if (report.roundId() != roundId) {
        return;
      }
      if (source instanceof ClusterSource.Join
          && cluster.map().findNode(localNode.address()).isPresent()) {
        confirmMembership(record, sender, cluster);
      } else {
        adoptCluster(record, sender, cluster);
      }
    } else if (source instanceof ClusterSettings settings) {
      sender.obstacle = findMismatch(settings, sender.address, report);
      if (report.roundId() == roundId
          && localNode.nodeId() == FOUNDER_NODE_ID
          && !record.isLostMember()) {
        sender.roundReport = sender.obstacle == null ? report : null;
        completeRound(settings, record);
      }
    } else {
      sender.obstacle = "its cluster has not formed yet";
    }
  }

  /**
   * A contact's map may still list a removed node at this address, and a node with that id would
   * stop at once. A timeout does not block the join, since the restart checks of the metadata shard
   * may be waiting for this node.
   */
  private void confirmMembership(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    sender.obstacle = "its metadata shard has not confirmed this node's id yet";
    Consumer<ClusterMap> adoptMap = map -> adoptCluster(record, sender, cluster.withMap(map));
    sendJoinRequest(cluster, new Request.ListNodes(), adoptMap, (map, _) -> adoptMap.accept(map));
  }

  /** An empty disk at the address of a member replaces that member's disk. */
  private void adoptCluster(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    String holder = "the node at " + sender.address;
    verifySettings(holder, cluster, source);
    Optional<NodeInfo> member = cluster.map().findNode(localNode.address());
    if (member.isPresent()) {
      verifyMember(holder, member.get(), localNode);
      storeRecord(record.joinCluster(cluster, member.get().nodeId()));
      return;
    }
    if (source instanceof ClusterSettings) {
      throw new NodeRemovedException(
          "%s reports that %s was removed from cluster %016x. To add it again, start it with --join"
              .formatted(holder, localNode.address(), cluster.map().getClusterId()));
    }
    sender.obstacle = "its metadata shard has not added this node yet";
    sendJoinRequest(
        cluster,
        new Request.AddNode(localNode),
        map -> adoptCluster(record, sender, cluster.withMap(map)),
        (_, error) -> LOGGER.warn("The metadata shard has not added this node yet: {}", error));
  }

  private void sendJoinRequest(
      KnownCluster cluster,
      Request.MembershipRequest request,
      Consumer<ClusterMap> onReply,
      BiConsumer<ClusterMap, String> onTimeout) {
    isJoinRequestPending = true;
    JoinRequest.sendRequest(
        loop,
        connector,
        cluster.map(),
        request,
        map -> {
          isJoinRequestPending = false;
          onReply.accept(map);
        },
        (map, error) -> {
          isJoinRequestPending = false;
          onTimeout.accept(map, error);
        });
  }

  private @Nullable String findMismatch(
      ClusterSettings settings, NodeAddress address, FormationReport report) {
    if (!report.settings().equals(settings)) {
      return "it has " + report.settings() + ", but this node has " + settings;
    }
    if (!report.node().address().equals(address)
        || report.node().nodeId() != settings.findNodeId(address)) {
      return "it advertises the address " + report.node().address();
    }
    return null;
  }

  /** Ends the founder's round if all nodes have reported that they are unformatted. */
  private void completeRound(ClusterSettings settings, NodeRecord record) {
    List<NodeInfo> nodes = new ArrayList<>(List.of(localNode));
    List<Long> diskIds = new ArrayList<>(List.of(record.diskId()));
    for (PolledNode node : polledNodes) {
      if (node.roundReport == null) {
        return;
      }
      nodes.add(node.roundReport.node());
      diskIds.add(node.roundReport.diskId());
    }
    if (diskIds.equals(previousRoundDiskIds)) {
      createCluster(settings, record, nodes, diskIds);
      return;
    }
    previousRoundDiskIds = diskIds;
    roundId = loop.getRandom().nextLong();
    for (PolledNode node : polledNodes) {
      node.roundReport = null;
      node.sendPoll();
    }
  }

  private void createCluster(
      ClusterSettings settings, NodeRecord record, List<NodeInfo> nodes, List<Long> diskIds) {
    long clusterId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    ClusterMap map =
        Placement.createMap(clusterId, nodes, settings.shardCount(), settings.replicationFactor());
    LOGGER.info("Creating cluster {} with {}", HexFormat.of().toHexDigits(clusterId), settings);
    storeRecord(
        record.joinCluster(
            new KnownCluster(new FoundingRecord(settings, map, diskIds), map), FOUNDER_NODE_ID));
  }

  /** The connection to another node, and what it has reported. */
  private final class PolledNode implements ConnectionListener {
    private final NodeAddress address;
    private @Nullable Connection connection;
    private long lastActivityNanos;
    private @Nullable FormationReport roundReport;
    private @Nullable String obstacle = "no answer";

    PolledNode(NodeAddress address) {
      this.address = address;
    }

    void sendPoll() {
      if (loop.getMonotonicNanos() - lastActivityNanos > RECONNECT_TIMEOUT_NANOS) {
        disconnect();
      }
      if (connection == null) {
        connection = connector.connect(address, HANDSHAKE, this);
        lastActivityNanos = loop.getMonotonicNanos();
      }
      connection.send(new FormationPoll(roundId, localNode.address()));
    }

    void disconnect() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void handleFrame(BinaryReader frame) {
      lastActivityNanos = loop.getMonotonicNanos();
      handleReport(this, FormationReport.decode(frame));
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      connection = null;
      obstacle = reason;
    }
  }
}
