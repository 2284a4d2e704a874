package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.InitReply;
import io.intervalkv.protocol.message.InitRequest;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.routing.ClusterSelector;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its cluster: from its own disk, from another node, or by creating it on behalf of
 * {@code init}. Runs on loop 0.
 *
 * <p>An unformatted node polls its configured contacts, and adopts the cluster that a {@link
 * ClusterSelector} selects, or the one that was founded with its disk. With a configured cluster
 * id, it also polls any member of that cluster that has sent it a map. Only the {@link Founder}
 * creates a cluster. Three rules prevent a second one while any initial node holds the first, also
 * if {@code init} is repeated after the founder has lost its disk:
 *
 * <ol>
 *   <li>A node reports only durable state, and does not answer while it joins a cluster.
 *   <li>A node that tells the founder that it is unformatted starts a new round, and so ignores
 *       clusters in reports that were already in flight.
 *   <li>The founder needs two consecutive rounds in which all nodes are unformatted and keep their
 *       disk ids. All of them were then unformatted at one instant, between the rounds.
 * </ol>
 *
 * <p>A node with {@link ClusterSource.Join} or a cluster id answers no poll until it has a cluster.
 * With the former, it registers as a new member if the metadata shard's map lacks its address.
 */
public final class ClusterFormation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final long FIRST_LOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Connector connector;
  private final NodeRecordStore store;
  private final ClusterSource source;
  private final long configuredClusterId;
  private final ClusterSelector selector;
  private final NodeInfo localNode;
  private final Consumer<NodeRecord> onJoined;
  private final PollSchedule schedule;
  private @Nullable Founder founder;

  /** Null while the record is loaded or stored. */
  private @Nullable NodeRecord durableRecord;

  /**
   * The cluster that this unformatted node is configured for, or that lists or is adding it, or 0.
   * It rules out a formation, and never selects a cluster.
   */
  private long pendingClusterId;

  /**
   * The selector's result at the last poll. The contacts are polled together, so a conflict between
   * their answers to one poll stops the node before it acts on any of them.
   */
  private long selectedClusterId;

  private boolean isJoinRequestPending;
  private long nonce;
  private long nextLogNanos;

  /**
   * @param configuredClusterId see {@code NodeConfig.clusterId}
   * @param onJoined receives the durable record once it holds a cluster
   */
  public ClusterFormation(
      EventLoop loop,
      Connector connector,
      NodeRecordStore store,
      ClusterSource source,
      long configuredClusterId,
      NodeInfo localNode,
      Consumer<NodeRecord> onJoined) {
    this.loop = loop;
    this.connector = connector;
    this.store = store;
    this.source = source;
    this.configuredClusterId = configuredClusterId;
    this.pendingClusterId = configuredClusterId;
    this.selector = new ClusterSelector(connector, source.contacts(), configuredClusterId);
    selector.addLocalAddress(localNode.address());
    this.localNode = localNode;
    this.onJoined = onJoined;
    this.schedule =
        new PollSchedule(
            loop,
            localNode,
            address -> new PolledNode(loop, connector, address, this::handleReport));
  }

  /** Starts formation. A contradiction throws {@link NodeStartupException} on the loop. */
  public void start() {
    nonce = loop.getRandom().nextLong();
    if (source instanceof ClusterSettings settings && localNode.nodeId() == Founder.NODE_ID) {
      founder = new Founder(loop, settings, localNode, schedule);
    }
    store.loadRecord(
        storedRecord ->
            storedRecord.ifPresentOrElse(
                this::resumeFrom,
                () -> storeRecord(NodeRecord.createUnformatted(loop.getRandom().nextLong()))));
  }

  /** Makes later reports hold {@code record}, which is durable and has a cluster. */
  public void updateRecord(NodeRecord record) {
    durableRecord = record;
  }

  /**
   * Handles a map that a member has sent to this unformatted node. With the id of that cluster, the
   * node so finds it even if none of its contacts answers. Without an id, the sender may belong to
   * a former cluster at the same addresses, so the node only refuses {@code init} from then on.
   */
  public void handleMemberMap(int senderNodeId, ClusterMap map) {
    if (durableRecord == null
        || durableRecord.cluster() != null
        || !map.hasNode(senderNodeId)
        || map.findNode(localNode.address()).isEmpty()) {
      return;
    }
    NodeAddress sender = map.getNode(senderNodeId).address();
    if (source.contacts().contains(sender)) {
      return;
    }
    if (map.getClusterId() == configuredClusterId) {
      schedule.addDiscoveredNode(sender);
    } else if (configuredClusterId == 0) {
      pendingClusterId = map.getClusterId();
    }
  }

  /** Serves the polls of a {@link Handshake.Purpose#BOOTSTRAP} connection. */
  public ConnectionListener acceptConnection(Connection connection) {
    return createResponder(connection, frame -> answerPoll(FormationPoll.decode(frame)));
  }

  /** Serves a {@link Handshake.Purpose#INITIALIZATION} connection. */
  public ConnectionListener acceptInitConnection(Connection connection) {
    return createResponder(connection, frame -> answerInit(InitRequest.decode(frame)));
  }

  private static ConnectionListener createResponder(
      Connection connection, Function<BinaryReader, Optional<Encodable>> handler) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        if (connection.getQueuedBytes() <= MAX_QUEUED_BYTES) {
          handler.apply(frame).ifPresent(connection::send);
        }
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {}
    };
  }

  private boolean canFormCluster(NodeRecord record) {
    return record.cluster() == null && !record.isLostMember() && pendingClusterId == 0;
  }

  private Optional<Encodable> answerPoll(FormationPoll poll) {
    NodeRecord record = durableRecord;
    if (record == null) {
      return Optional.empty();
    }
    KnownCluster cluster = record.cluster();
    if (cluster != null) {
      return Optional.of(
          new FormationReport(
              poll.roundId(), record.diskId(), localNode, cluster.founding().settings(), cluster));
    }
    if (!canFormCluster(record) || !(source instanceof ClusterSettings settings)) {
      return Optional.empty();
    }
    if (founder == null && settings.findNodeId(poll.sender()) == Founder.NODE_ID) {
      schedule.startRound();
    }
    return Optional.of(
        new FormationReport(poll.roundId(), record.diskId(), localNode, settings, null));
  }

  private Optional<Encodable> answerInit(InitRequest request) {
    NodeRecord record = durableRecord;
    if (record == null) {
      return Optional.empty();
    }
    if (record.cluster() != null) {
      return createInitReply(InitReply.State.MEMBER, record.cluster().map().getClusterId());
    }
    if (!canFormCluster(record)) {
      return createInitReply(
          pendingClusterId != 0 ? InitReply.State.JOINING : InitReply.State.DAMAGED_MEMBER,
          pendingClusterId);
    }
    if (founder != null && request.clusterId() != 0 && request.nonce() == nonce) {
      founder.authorizeCluster(request);
      tryCreateCluster(record);
    }
    return createInitReply(InitReply.State.WAITING, 0);
  }

  private Optional<Encodable> createInitReply(InitReply.State state, long clusterId) {
    long nowNanos = loop.getMonotonicNanos();
    return Optional.of(
        source instanceof ClusterSettings(var initialNodes, int shardCount, int replicationFactor)
            ? new InitReply(
                state, clusterId, nonce, nowNanos, initialNodes, shardCount, replicationFactor)
            : new InitReply(state, clusterId, nonce, nowNanos, List.of(), 0, 0));
  }

  private void tryCreateCluster(NodeRecord record) {
    KnownCluster cluster =
        founder != null && canFormCluster(record)
            ? founder.tryCreateCluster(record.diskId())
            : null;
    if (cluster != null) {
      LOGGER.info(
          "Creating cluster {} with {}",
          HexFormat.of().toHexDigits(cluster.map().getClusterId()),
          source);
      storeRecord(record.joinCluster(cluster, Founder.NODE_ID));
    }
  }

  private void storeRecord(NodeRecord record) {
    durableRecord = null;
    schedule.disconnectNodes();
    store.saveRecord(record, () -> resumeFrom(record));
  }

  private void resumeFrom(NodeRecord record) {
    SettingsCheck.verifyClusterId(record, configuredClusterId);
    SettingsCheck.verifyRecord(record, source, localNode);
    durableRecord = record;
    if (record.cluster() != null) {
      SettingsCheck.warnOfMissingReplicas(record.cluster(), source);
      onJoined.accept(record);
      return;
    }
    schedule.selectNodes(source);
    nextLogNanos = loop.getMonotonicNanos() + FIRST_LOG_DELAY_NANOS;
    pollPeriodically();
  }

  private void pollPeriodically() {
    NodeRecord record = durableRecord;
    if (record == null || record.cluster() != null) {
      return;
    }
    selectedClusterId = selector.findClusterId();
    schedule.rotateNodesIfDue();
    if (!isJoinRequestPending) {
      schedule.sendPolls();
    }
    if (loop.getMonotonicNanos() >= nextLogNanos) {
      nextLogNanos = loop.getMonotonicNanos() + LOG_INTERVAL_NANOS;
      logWaitReasons(record);
    }
    loop.schedule(schedule.computeIntervalNanos(), this::pollPeriodically);
  }

  private void logWaitReasons(NodeRecord record) {
    String waitReasons = schedule.describeWaitReasons();
    String unverified = selector.describeUnverifiedAddresses();
    if (unverified != null) {
      LOGGER.warn("The node does not join: {}", addRemedy(unverified));
    } else if (selectedClusterId == 0 && pendingClusterId != 0) {
      LOGGER.warn(
          "A member of cluster {} lists this node, but no configured address has answered for that cluster. If it is the intended one, restart this node with --cluster-id {}",
          HexFormat.of().toHexDigits(pendingClusterId),
          HexFormat.of().toHexDigits(pendingClusterId));
    } else if (source instanceof ClusterSettings && canFormCluster(record)) {
      LOGGER.info(
          "The data directory is empty. The node is waiting for {}a member of its cluster or, if the cluster is new, for 'intervalkv init'",
          waitReasons.isEmpty() ? "" : waitReasons + ", and for ");
    } else {
      LOGGER.info(
          "The join is waiting for {}",
          waitReasons.isEmpty() ? "a member of the cluster" : waitReasons);
    }
  }

  private String addRemedy(String problem) {
    String flags =
        selector.listAnsweringClusterIds().stream()
            .map("--cluster-id %016x"::formatted)
            .collect(Collectors.joining(" or "));
    return "%s. Correct the addresses or, if that is the intended cluster, start this node with %s"
        .formatted(problem, flags);
  }

  private void handleReport(PolledNode sender, FormationReport report) {
    NodeRecord record = durableRecord;
    if (record == null || record.cluster() != null) {
      return;
    }
    KnownCluster cluster = report.cluster();
    if (cluster == null) {
      sender.waitReason =
          source instanceof ClusterSettings settings
              ? SettingsCheck.findMismatch(settings, sender.address, report)
              : "its cluster has not formed yet";
    }
    if (!schedule.recordReport(sender, report)) {
      return;
    }
    if (cluster == null) {
      tryCreateCluster(record);
    } else {
      handleCluster(record, sender, cluster);
    }
  }

  private void handleCluster(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    long clusterId = cluster.map().getClusterId();
    if (cluster.founding().diskIds().contains(record.diskId())
        && (configuredClusterId == 0 || configuredClusterId == clusterId)
        && !isJoinRequestPending) {
      adoptCluster(record, sender, cluster, /* isIdConfirmed= */ true);
      return;
    }
    selector.recordAnswer(sender.address, cluster.map());
    String conflict = selector.findConflict();
    if (conflict != null) {
      throw new NodeStartupException("cluster id mismatch: " + addRemedy(conflict));
    }
    if (clusterId != selectedClusterId) {
      sender.waitReason = "it belongs to cluster %016x".formatted(clusterId);
    } else if (!isJoinRequestPending) {
      joinCluster(record, sender, cluster);
    }
  }

  /**
   * A contact's map may be outdated, so a node that takes its id from there needs a {@link
   * NodeIdConfirmation}. A node with {@code --join} first waits briefly for the metadata shard,
   * because it would register again if it were removed before the confirmation.
   */
  private void joinCluster(NodeRecord record, PolledNode sender, KnownCluster cluster) {
    Optional<NodeInfo> member = cluster.map().findNode(localNode.address());
    boolean isListed =
        member.filter(node -> SettingsCheck.hasEqualSettings(node, localNode)).isPresent();
    if (isListed
        && member.orElseThrow().loopCount() <= localNode.loopCount()
        && source instanceof ClusterSettings) {
      adoptCluster(record, sender, cluster, /* isIdConfirmed= */ false);
      return;
    }
    SettingsCheck.verifySettings("the node at " + sender.address, cluster, source);
    if (member.isEmpty() && source instanceof ClusterSource.Join join) {
      ShardMemory.verifyNewMember(cluster.map(), join.heapBytes());
    }
    sender.waitReason = "its metadata shard has not answered yet";
    pendingClusterId = cluster.map().getClusterId();
    isJoinRequestPending = true;
    JoinRequest.sendRequest(
        loop,
        connector,
        cluster.map(),
        source instanceof ClusterSource.Join
            ? new Request.AddNode(localNode)
            : new Request.ListNodes(),
        map -> adoptCluster(record, sender, cluster.withMap(map), /* isIdConfirmed= */ true),
        error -> {
          if (isListed) {
            adoptCluster(record, sender, cluster, /* isIdConfirmed= */ false);
            return;
          }
          isJoinRequestPending = false;
          LOGGER.warn(
              "The map of {} has {}, and the metadata shard has not answered: {}",
              sender.address,
              member
                  .map(node -> "a node with " + SettingsCheck.describeNode(node))
                  .orElse("no node with this address"),
              error);
        });
  }

  /** An empty disk at the address of a member replaces that member's disk. */
  private void adoptCluster(
      NodeRecord record, PolledNode sender, KnownCluster cluster, boolean isIdConfirmed) {
    String holder = "the node at " + sender.address;
    SettingsCheck.verifyFormat(cluster.map(), localNode.release());
    SettingsCheck.verifySettings(holder, cluster, source);
    Optional<NodeInfo> member = cluster.map().findNode(localNode.address());
    if (member.isEmpty()) {
      throw new NodeRemovedException(
          "%s reports that %s was removed from cluster %016x. To add it again, start it with --join"
              .formatted(holder, localNode.address(), cluster.map().getClusterId()));
    }
    SettingsCheck.verifyMember(holder, member.get(), localNode);
    durableRecord = null;
    store.setIdConfirmed(
        isIdConfirmed, () -> storeRecord(record.joinCluster(cluster, member.get().nodeId())));
  }
}
