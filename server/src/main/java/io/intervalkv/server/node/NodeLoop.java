package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.formation.KnownCluster;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.server.replica.ReplicaContents;
import io.intervalkv.server.request.AccessPolicy;
import io.intervalkv.server.request.RequestDispatcher;
import io.intervalkv.storage.state.ReplicaChecksum;
import io.intervalkv.storage.wal.WriteAheadLog;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifecycle of one event loop of a node: it checks handshakes, opens storage and starts. */
final class NodeLoop implements Acceptor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLoop.class);
  private static final int CONTACTS_PER_GOSSIP_INTERVAL = 5;

  private final Node node;
  private final NodeTuning tuning;

  private final NodeEnvironment.LoopResources resources;
  private final RequestDispatcher dispatcher;
  private final LoopDiagnostics diagnostics;

  /** Its node id is 0 while a joining node has none. */
  private int endpoint;

  private long clusterId;
  private @Nullable ClusterMap latestMap;
  private @Nullable LoopRuntime runtime;
  private @Nullable ReleaseReporter releaseReporter;

  /** Whether a peer has found the log of any loop of this node old. */
  private boolean isDiskOld;

  /** Set by the opening task, so that it is closed even if that task's callback never runs. */
  private volatile @Nullable WriteAheadLog log;

  NodeLoop(Node node, NodeTuning tuning, int endpoint, NodeEnvironment.LoopResources resources) {
    this.node = node;
    this.tuning = tuning;
    this.endpoint = endpoint;
    this.resources = resources;
    this.diagnostics = new LoopDiagnostics(resources.eventLoop(), tuning.slowThreshold());
    this.dispatcher =
        new RequestDispatcher(resources.eventLoop(), tuning.requestLimits(), diagnostics);
  }

  EventLoop getEventLoop() {
    return resources.eventLoop();
  }

  void start(NodeRecord record) {
    KnownCluster cluster = record.requireCluster();
    clusterId = cluster.map().getClusterId();
    endpoint = Endpoints.createEndpoint(record.nodeId(), Endpoints.getLoopIndex(endpoint));
    int localEndpoint = endpoint;
    long saltSeed = getEventLoop().getRandom().nextLong();
    resources
        .stateExecutors()
        .backgroundExecutor()
        .submit(
            () -> {
              LoopStorage storage =
                  LoopStorage.openStorage(
                      resources,
                      node.getNodeDirectory(),
                      tuning,
                      cluster.map(),
                      localEndpoint,
                      node.getWriteBufferBytesPerLoop(),
                      saltSeed);
              log = storage.getLog();
              return storage;
            },
            storage -> {
              runtime =
                  new LoopRuntime(node, tuning, cluster, endpoint, resources, storage, diagnostics);
              runtime.start(listLostShardIds(record, storage.getLog()));
              if (isDiskOld) {
                runtime.getRestartCheck().markReplicasSuspect();
              }
              if (latestMap != null) {
                runtime.updateMap(latestMap);
              }
              dispatcher.startServing(runtime);
              scheduleContacts(runtime);
              if (Endpoints.getLoopIndex(endpoint) == 0) {
                new LoopCountReporter(runtime, node.getLoopCount()).reportUntilCommitted();
                releaseReporter = new ReleaseReporter(runtime, node.getRelease());
                releaseReporter.reportUntilCommitted();
              }
              LOGGER.info(
                  "{} of cluster {} has started with {} replicas",
                  Endpoints.formatEndpoint(endpoint),
                  HexFormat.of().toHexDigits(clusterId),
                  runtime.getReplicas().size());
            });
  }

  /**
   * A new log also lacks each replica that has moved to this loop, as on a disk older than the
   * loop.
   */
  private List<Integer> listLostShardIds(NodeRecord record, WriteAheadLog openedLog) {
    if (openedLog.getCheckState().length > 0) {
      return record.recoveringShardIds();
    }
    KnownCluster cluster = record.requireCluster();
    return cluster.map().listHostedShards(record.nodeId()).stream()
        .map(ShardInfo::shardId)
        .filter(
            shardId ->
                record.recoveringShardIds().contains(shardId)
                    || !cluster.founding().map().getShard(shardId).replicas().contains(endpoint))
        .toList();
  }

  private void scheduleContacts(LoopRuntime startedRuntime) {
    getEventLoop()
        .schedule(
            tuning.membership().gossipInterval().toNanos() / CONTACTS_PER_GOSSIP_INTERVAL,
            () -> {
              List<Integer> nodeIds = startedRuntime.getPeerMonitor().listUnresponsiveNodeIds();
              if (!nodeIds.isEmpty()) {
                node.contactUnresponsiveNodes(nodeIds);
              }
              scheduleContacts(startedRuntime);
            });
  }

  void updateMap(ClusterMap map) {
    latestMap = map;
    if (runtime != null) {
      runtime.updateMap(map);
      dispatcher.handleMapChange();
    }
    if (releaseReporter != null) {
      releaseReporter.reportUntilCommitted();
    }
  }

  /**
   * A loop that is still opening its storage receives {@code map} after a later gossip exchange.
   */
  void suspectShards(List<Integer> shardIds) {
    if (runtime != null) {
      shardIds.forEach(runtime.getParticipantMonitor()::suspectShard);
    }
  }

  void updateRouter(ClusterMap map) {
    if (runtime != null) {
      runtime.updateRouter(map);
    }
  }

  @Override
  public ConnectionListener accept(Handshake handshake, Connection connection) {
    AccessPolicy.checkHandshake(handshake, connection);
    if (clusterId == 0
        && handshake.purpose() == Handshake.Purpose.GOSSIP
        && Endpoints.getLoopIndex(endpoint) == 0) {
      return node.acceptFirstMap(Endpoints.getNodeId(handshake.sourceEndpoint()), connection);
    }
    // While clusterId is 0, this also refuses a sender whose cluster id cannot be checked yet.
    if (handshake.clusterId() != 0 && handshake.clusterId() != clusterId) {
      throw new ConnectionRefusedException(
          clusterId == 0
              ? "the node has not joined a cluster yet"
              : "the node belongs to cluster %016x, not to cluster %016x"
                  .formatted(clusterId, handshake.clusterId()));
    }
    if (handshake.targetEndpoint() != Endpoints.NONE && handshake.targetEndpoint() != endpoint) {
      throw new ConnectionRefusedException(
          "this is %s, not %s"
              .formatted(
                  Endpoints.formatEndpoint(endpoint),
                  Endpoints.formatEndpoint(handshake.targetEndpoint())));
    }
    return switch (handshake.purpose()) {
      case REQUESTS -> dispatcher.acceptConnection(connection);
      case BOOTSTRAP, INITIALIZATION -> {
        if (Endpoints.getLoopIndex(endpoint) != 0) {
          throw new ConnectionRefusedException("only loop 0 takes part in cluster formation");
        }
        yield node.acceptFormationConnection(handshake.purpose(), connection);
      }
      case GOSSIP -> {
        if (Endpoints.getLoopIndex(endpoint) != 0 || handshake.clusterId() == 0) {
          throw new ConnectionRefusedException("only loop 0 exchanges maps, within its cluster");
        }
        yield node.acceptGossipConnection(
            Endpoints.getNodeId(handshake.sourceEndpoint()), connection);
      }
      case TIME -> {
        if (Endpoints.getLoopIndex(endpoint) != 0 || handshake.clusterId() == 0) {
          throw new ConnectionRefusedException("only loop 0 reports the time, within its cluster");
        }
        yield node.acceptTimeConnection(connection);
      }
      case REPLICATION, CONTROL -> {
        if (runtime == null) {
          throw new ConnectionRefusedException("the node is starting");
        }
        yield runtime.getPeerMonitor().acceptConnection(handshake, connection);
      }
    };
  }

  @Override
  public boolean isMemberAddress(NodeAddress address) {
    ClusterMap map = findClusterMap();
    return map != null
        && map.getNodes().stream().anyMatch(member -> member.address().equals(address));
  }

  /** Returns false, and adds nothing, if the loop has not started. */
  boolean addStatus(NodeStatus status) {
    if (runtime != null) {
      runtime.addStatus(status);
    }
    return runtime != null;
  }

  TransactionMetrics getMetrics() {
    return diagnostics.metrics();
  }

  /** Returns null if the loop has not started. */
  @Nullable ClusterMap findClusterMap() {
    return runtime == null ? null : runtime.getClusterMap();
  }

  void forEachReplica(Consumer<ReplicaContents> action) {
    if (runtime != null) {
      runtime.getReplicas().forEach(replica -> action.accept(replica.getContents()));
    }
  }

  void computeChecksums(BiConsumer<Integer, ReplicaChecksum> callback) {
    if (runtime != null) {
      runtime.getReplicas().forEach(replica -> replica.computeChecksum(callback));
    }
  }

  void confirmDisk(boolean isDataLossAccepted) {
    if (runtime != null) {
      runtime.getRestartCheck().confirmDisk(isDataLossAccepted);
    }
  }

  void recordOldDisk() {
    isDiskOld = true;
    if (runtime != null) {
      runtime.getRestartCheck().markReplicasSuspect();
    }
  }

  void drainLeaderships(Runnable callback) {
    if (runtime == null) {
      callback.run();
    } else {
      runtime.drainLeaderships(callback);
    }
  }

  void closeLog() {
    WriteAheadLog openLog = log;
    if (openLog != null) {
      openLog.close();
    }
  }
}
