package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.formation.ClusterFormation;
import io.intervalkv.server.formation.NodeIdConfirmation;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeRecordStore;
import io.intervalkv.server.formation.SettingsCheck;
import io.intervalkv.server.gossip.MapGossip;
import io.intervalkv.server.gossip.MapReceiver;
import io.intervalkv.server.gossip.OutageGossip;
import io.intervalkv.server.loop.RoundClock;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.server.peer.HealthMonitor;
import io.intervalkv.server.replica.ReplicaContents;
import io.intervalkv.server.time.ClusterClock;
import io.intervalkv.server.time.HostReports;
import io.intervalkv.server.time.TimeExchange;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.ReplicaChecksum;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member of a cluster. It is deterministic: all time, randomness, network and disk access comes
 * from its {@link NodeEnvironment}. Its loops share no mutable state, and communicate only through
 * {@link EventLoop#execute}.
 */
public final class Node {
  private final NodeConfig config;
  private final NodeEnvironment environment;

  private final List<NodeLoop> loops = new ArrayList<>();

  /** See {@link DiskSpaceMonitor}. */
  final AtomicLong writtenBytesPerSecond = new AtomicLong();

  /** The maximum of all loops, because the loop that a client asks may have no data replica. */
  final AtomicLong minPreferredVersion = new AtomicLong();

  /** Whether a replica of each started loop has a witness, by endpoint. */
  final Map<Integer, Boolean> hasPromiseByEndpoint = new ConcurrentHashMap<>();

  final RoundClock roundClock = new RoundClock();

  final HealthMonitor healthMonitor;
  final ClusterClock clock;
  final HostReports hostReports = new HostReports();

  /** Is 0 while a joining node has none. */
  private volatile int nodeId;

  // Confined to loop 0.
  private final NodeRecordStore recordStore;
  private final ClusterFormation formation;
  private @Nullable NodeRecordUpdater recordUpdater;
  private @Nullable MapGossip gossip;
  private @Nullable OutageGossip outageGossip;
  private @Nullable TimeExchange timeExchange;

  public Node(NodeConfig config, NodeEnvironment environment) {
    List<NodeEnvironment.LoopResources> resources = environment.getLoops();
    if (config.loopCount() != NodeConfig.AUTOMATIC_LOOP_COUNT
        && config.loopCount() != resources.size()) {
      throw new IllegalArgumentException(
          "loopCount=" + config.loopCount() + ", but the environment has " + resources.size());
    }
    this.config = config;
    this.environment = environment;
    clock = new ClusterClock(environment::getRawNanos);
    healthMonitor =
        new HealthMonitor(config.tuning().failureDetection(), environment.getSchedulingProbe());
    NodeInfo localNode = config.describeNode(resources.size()).withRelease(getRelease());
    nodeId = localNode.nodeId();
    NodeEnvironment.LoopResources first = resources.getFirst();
    recordStore =
        new NodeRecordFile(
            environment.getNodeDirectory(),
            first.stateExecutors().backgroundExecutor(),
            getRelease().formats());
    formation =
        new ClusterFormation(
            first.eventLoop(),
            first.connector(),
            recordStore,
            config.cluster(),
            config.clusterId(),
            localNode,
            this::startLoops);
    for (int loopIndex = 0; loopIndex < resources.size(); loopIndex++) {
      int endpoint = Endpoints.createEndpoint(localNode.nodeId(), loopIndex);
      loops.add(new NodeLoop(this, config.tuning(), endpoint, resources.get(loopIndex)));
    }
  }

  /** Listens, and starts to form or rejoin the cluster. May be called on any thread, once. */
  public void start() {
    environment.listen(List.copyOf(loops));
    executeOnFirstLoop(formation::start);
  }

  /**
   * Transfers all leaderships before a shutdown. May be called on any thread.
   *
   * @return completes once no transfer is in progress; never, if a loop has stopped
   */
  public CompletableFuture<Void> drainLeaderships() {
    CompletableFuture<?>[] results = new CompletableFuture<?>[loops.size()];
    for (int loopIndex = 0; loopIndex < results.length; loopIndex++) {
      NodeLoop loop = loops.get(loopIndex);
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      results[loopIndex] = result;
      loop.getEventLoop().execute(() -> loop.drainLeaderships(() -> result.complete(true)));
    }
    return CompletableFuture.allOf(results);
  }

  /** Closes the log files. Call it after the loops and the executors have stopped. */
  public void close() {
    loops.forEach(NodeLoop::closeLog);
  }

  /**
   * Adds the replicas and counters of one loop to {@code status}. Must be called on that loop.
   *
   * @return whether the loop has opened its storage; until then it adds nothing
   */
  public boolean addLoopStatus(int loopIndex, NodeStatus status) {
    return loops.get(loopIndex).addStatus(status);
  }

  /** Passes each started replica of one loop to {@code action}. Must be called on that loop. */
  public void forEachReplica(int loopIndex, Consumer<ReplicaContents> action) {
    loops.get(loopIndex).forEachReplica(action);
  }

  /** Returns the map of one loop, unless it has not started. Must be called on that loop. */
  public Optional<ClusterMap> findLoopMap(int loopIndex) {
    return Optional.ofNullable(loops.get(loopIndex).findClusterMap());
  }

  /**
   * Passes the shard id and the state checksum of each replica that has applied an entry to {@code
   * callback}, on the replica's loop. Reads all data of the node. May be called on any thread.
   */
  public void computeChecksums(BiConsumer<Integer, ReplicaChecksum> callback) {
    for (NodeLoop loop : loops) {
      loop.getEventLoop().execute(() -> loop.computeChecksums(callback));
    }
  }

  private void startLoops(NodeRecord joinedRecord) {
    nodeId = joinedRecord.nodeId();
    NodeEnvironment.LoopResources first = environment.getLoops().getFirst();
    recordUpdater =
        new NodeRecordUpdater(
            recordStore, joinedRecord, getRelease(), this::publishMap, this::updateRouters);
    gossip =
        new MapGossip(
            first.eventLoop(),
            first.connector(),
            joinedRecord.nodeId(),
            joinedRecord.requireCluster().map(),
            config.cluster().contacts(),
            config.tuning().membership().gossipInterval(),
            recordUpdater::offerMap);
    outageGossip =
        new OutageGossip(first.eventLoop(), joinedRecord.nodeId(), gossip, this::suspectShards);
    gossip.setOutageListener(outageGossip::handleReport);
    gossip.start();
    timeExchange =
        new TimeExchange(
            first.eventLoop(),
            first.connector(),
            joinedRecord.nodeId(),
            gossip.getMap(),
            clock,
            hostReports);
    timeExchange.start();
    new NodeIdConfirmation(
            first.eventLoop(),
            first.connector(),
            recordStore,
            joinedRecord.nodeId(),
            gossip::getMap,
            recordUpdater::offerMap)
        .start();
    for (NodeLoop loop : loops) {
      loop.getEventLoop().execute(() -> loop.start(joinedRecord));
    }
  }

  private void publishMap(NodeRecord record) {
    // Stops a node that was removed, or that started on a disk from before its loop count rose.
    SettingsCheck.verifyLoopCount(record.requireMember(), loops.size());
    ClusterMap map = record.requireCluster().map();
    formation.updateRecord(record);
    for (NodeLoop loop : loops) {
      loop.getEventLoop().execute(() -> loop.updateMap(map));
    }
    Objects.requireNonNull(gossip).spreadMap(map);
    Objects.requireNonNull(timeExchange).updateMap(map);
  }

  /**
   * Leaders correct the map of their router. It would never learn {@code refusedMap} from a reply,
   * if all of its requests go to nodes that refuse it too.
   */
  private void updateRouters(ClusterMap refusedMap) {
    for (NodeLoop loop : loops) {
      loop.getEventLoop().execute(() -> loop.updateRouter(refusedMap));
    }
  }

  /** Reports a committed map, which may be an old one. Called on any loop. */
  void offerMap(ClusterMap map) {
    executeOnFirstLoop(() -> Objects.requireNonNull(recordUpdater).offerMap(map));
  }

  /** Called on any loop. */
  void recordHistory(int shardId, long historyNumber) {
    executeOnFirstLoop(
        () -> Objects.requireNonNull(recordUpdater).recordHistory(shardId, historyNumber));
  }

  /** Called on any loop, once the node has joined its cluster. */
  void contactUnresponsiveNodes(List<Integer> nodeIds) {
    executeOnFirstLoop(() -> Objects.requireNonNull(gossip).contactUnresponsiveNodes(nodeIds));
  }

  /** Called on any loop, once the node has joined its cluster. */
  void reportOutage(int shardId) {
    executeOnFirstLoop(() -> Objects.requireNonNull(outageGossip).reportOutage(shardId));
  }

  private void suspectShards(List<Integer> shardIds) {
    for (NodeLoop loop : loops) {
      loop.getEventLoop().execute(() -> loop.suspectShards(shardIds));
    }
  }

  /** Called on loop 0, once the node has joined its cluster. */
  ConnectionListener acceptGossipConnection(int senderNodeId, Connection connection) {
    return Objects.requireNonNull(gossip).acceptConnection(senderNodeId, connection);
  }

  /** Called on loop 0, once the node has joined its cluster. */
  ConnectionListener acceptTimeConnection(Connection connection) {
    return Objects.requireNonNull(timeExchange).acceptConnection(connection);
  }

  /** Called on loop 0. */
  ConnectionListener acceptFormationConnection(Handshake.Purpose purpose, Connection connection) {
    return purpose == Handshake.Purpose.INITIALIZATION
        ? formation.acceptInitConnection(connection)
        : formation.acceptConnection(connection);
  }

  /** Serves a gossip connection on loop 0, until the node has joined its cluster. */
  ConnectionListener acceptFirstMap(int senderNodeId, Connection connection) {
    return new MapReceiver(connection, map -> formation.handleMemberMap(senderNodeId, map));
  }

  /**
   * Records that a replica has left recovery mode. Called on any loop; {@code onDurable} runs on
   * loop 0.
   */
  void completeRecovery(int shardId, Runnable onDurable) {
    executeOnFirstLoop(
        () -> Objects.requireNonNull(recordUpdater).completeRecovery(shardId, onDurable));
  }

  private void executeOnFirstLoop(Runnable task) {
    loops.getFirst().getEventLoop().execute(task);
  }

  /**
   * Passes an operator's confirmation of the disk to the replicas that wait for it. May be called
   * on any thread.
   */
  public void confirmDisk(boolean isDataLossAccepted) {
    loops.forEach(loop -> loop.getEventLoop().execute(() -> loop.confirmDisk(isDataLossAccepted)));
  }

  /**
   * Returns whether any replica has promised its vote, because another member is unreachable. It is
   * empty until a loop has started. May be called on any thread.
   */
  public Optional<Boolean> findPromiseState() {
    return hasPromiseByEndpoint.values().stream().reduce(Boolean::logicalOr);
  }

  /** Tells all loops that the log of one of them is old. May be called on any thread. */
  void reportOldDisk() {
    loops.forEach(loop -> loop.getEventLoop().execute(loop::recordOldDisk));
  }

  public ClusterClock getClusterClock() {
    return clock;
  }

  /** Returns whether leaders may select versions although this node is not synchronized. */
  public boolean isTimeInDoubt() {
    return clock.isUsable() && clock.getLatestMicros() == 0;
  }

  Release getRelease() {
    return environment.getRelease();
  }

  int getLoopCount() {
    return loops.size();
  }

  /** Blocks. */
  StorageDirectory getNodeDirectory() {
    return environment.getNodeDirectory();
  }

  /** Called on loop 0. */
  boolean isReachable() {
    return Objects.requireNonNull(gossip).isReachable();
  }

  long getRowCacheBytesPerLoop() {
    return config.rowCacheBytes() / loops.size();
  }

  long getWriteBufferBytesPerLoop() {
    return config.memoryBudgetBytes() / 8 / loops.size();
  }

  /** Runs {@code callback} on {@code callerLoop}. */
  void collectStatus(EventLoop callerLoop, Consumer<NodeStatus> callback) {
    collectSnapshot(snapshot -> callerLoop.execute(() -> callback.accept(snapshot.status())));
  }

  /**
   * Visits all loops in turn, and runs {@code callback} on the last one; never, if a loop has
   * stopped. May be called on any thread.
   */
  public void collectSnapshot(Consumer<NodeSnapshot> callback) {
    NodeStatus status = NodeStatus.createEmpty(nodeId);
    status.counters().putAll(environment.getProcessCounters());
    visitLoop(0, new NodeSnapshot(null, loops.size(), status, new TransactionMetrics()), callback);
  }

  private void visitLoop(int loopIndex, NodeSnapshot snapshot, Consumer<NodeSnapshot> callback) {
    if (loopIndex == loops.size()) {
      snapshot.mergeReplicas();
      callback.accept(snapshot);
      return;
    }
    NodeLoop loop = loops.get(loopIndex);
    loop.getEventLoop()
        .execute(
            () -> {
              loop.addStatus(snapshot.status());
              snapshot.metrics().addMetrics(loop.getMetrics());
              visitLoop(
                  loopIndex + 1,
                  loopIndex == 0 ? snapshot.withMap(loop.findClusterMap()) : snapshot,
                  callback);
            });
  }
}
