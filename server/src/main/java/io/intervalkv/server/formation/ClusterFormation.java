package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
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
 * Only the <em>founder</em>, node 1, polls all of them and creates a cluster. Three rules prevent a
 * second cluster while any node holds the first, also if the founder has lost its disk:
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
  static final int FOUNDER_NODE_ID = 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final long FIRST_LOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Connector connector;
  private final NodeRecordStore store;
  private final ClusterSource source;
  private final NodeInfo localNode;
  private final Consumer<NodeRecord> onJoined;
  private final PollSchedule schedule;

  /** Null while the record is loaded or stored. */
  private @Nullable NodeRecord durableRecord;

  private boolean isJoinRequestPending;
  private boolean hasWarnedOfLaterNodes;
  private long roundId;
  private List<Long> previousRoundDiskIds = List.of();
  private long nextLogNanos;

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
    this.schedule =
        new PollSchedule(
            loop, address -> new PolledNode(loop, connector, address, this::handleReport));
  }

  /** Starts formation. A contradiction throws {@link NodeStartupException} on the loop. */
  public void start() {
    store.loadRecord(
        storedRecord ->
            storedRecord.ifPresentOrElse(
                this::resumeFrom,
                () -> storeRecord(NodeRecord.createUnformatted(loop.getRandom().nextLong()))));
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
    schedule.disconnectNodes();
    store.saveRecord(record, () -> resumeFrom(record));
  }

  private void resumeFrom(NodeRecord record) {
    SettingsCheck.verifyRecord(record, source, localNode);
    durableRecord = record;
    if (record.cluster() != null) {
      warnOfLaterNodes(record);
      onJoined.accept(record);
      return;
    }
    schedule.selectNodes(source, localNode);
    if (schedule.getPolledNodes().isEmpty() && source instanceof ClusterSettings settings) {
      createCluster(settings, record, List.of(localNode), List.of(record.diskId()));
      return;
    }
    roundId = loop.getRandom().nextLong();
    nextLogNanos = loop.getMonotonicNanos() + FIRST_LOG_DELAY_NANOS;
    pollPeriodically();
  }

  private void pollPeriodically() {
    if (schedule.getPolledNodes().isEmpty()) {
      return;
    }
    schedule.rotateNodesIfDue();
    if (!isJoinRequestPending) {
      sendPolls();
    }
    if (loop.getMonotonicNanos() >= nextLogNanos) {
      nextLogNanos = loop.getMonotonicNanos() + LOG_INTERVAL_NANOS;
      LOGGER.info(
          "{} is waiting for {}",
          source instanceof ClusterSettings ? "Cluster formation" : "The join",
          describeWaitReasons());
    }
    loop.schedule(schedule.computeIntervalNanos(), this::pollPeriodically);
  }

  private void sendPolls() {
    FormationPoll poll = new FormationPoll(roundId, localNode.address());
    schedule.getPolledNodes().forEach(node -> node.sendPoll(poll));
  }

  private String describeWaitReasons() {
    String waitReasons =
        schedule.getPolledNodes().stream()
            .filter(node -> node.waitReason != null)
            .map(node -> node.address + " (" + node.waitReason + ")")
            .collect(Collectors.joining(", "));
    return waitReasons.isEmpty() && source instanceof ClusterSettings settings
        ? settings.initialNodes().getFirst() + " to create the cluster"
        : waitReasons;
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
      sender.waitReason = SettingsCheck.findMismatch(settings, sender.address, report);
      if (report.roundId() == roundId
          && localNode.nodeId() == FOUNDER_NODE_ID
          && !record.isLostMember()) {
        sender.roundReport = sender.waitReason == null ? report : null;
        completeRound(settings, record);
      }
    } else {
      sender.waitReason = "its cluster has not formed yet";
    }
  }

  /**
   * A contact's map may still list a removed node at this address, and a node with that id would
   * stop at once. A timeout does not block the join, since the restart checks of the metadata shard
   * may be waiting for this node.
   */
  private void confirmMembership(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    sender.waitReason = "its metadata shard has not confirmed this node's id yet";
    Consumer<ClusterMap> adoptMap = map -> adoptCluster(record, sender, cluster.withMap(map));
    sendJoinRequest(cluster, new Request.ListNodes(), adoptMap, (map, _) -> adoptMap.accept(map));
  }

  /** An empty disk at the address of a member replaces that member's disk. */
  private void adoptCluster(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    String holder = "the node at " + sender.address;
    SettingsCheck.verifySettings(holder, cluster, source);
    Optional<NodeInfo> member = cluster.map().findNode(localNode.address());
    if (member.isPresent()) {
      SettingsCheck.verifyMember(holder, member.get(), localNode);
      storeRecord(record.joinCluster(cluster, member.get().nodeId()));
      return;
    }
    if (source instanceof ClusterSettings) {
      throw new NodeRemovedException(
          "%s reports that %s was removed from cluster %016x. To add it again, start it with --join"
              .formatted(holder, localNode.address(), cluster.map().getClusterId()));
    }
    sender.waitReason = "its metadata shard has not added this node yet";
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

  /** Ends the founder's round if all nodes have reported that they are unformatted. */
  private void completeRound(ClusterSettings settings, NodeRecord record) {
    List<NodeInfo> nodes = new ArrayList<>(List.of(localNode));
    List<Long> diskIds = new ArrayList<>(List.of(record.diskId()));
    for (PolledNode node : schedule.getPolledNodes()) {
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
    schedule.getPolledNodes().forEach(node -> node.roundReport = null);
    sendPolls();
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
}
