package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.LoopStatus;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.damage.DamageMonitor;
import io.intervalkv.server.formation.KnownCluster;
import io.intervalkv.server.loop.IntentBudget;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.loop.ProposalScheduler;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.loop.SyncPacer;
import io.intervalkv.server.metadata.MetadataStateMachine;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.LoopSampler;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.PeerMonitor;
import io.intervalkv.server.peer.TickTimer;
import io.intervalkv.server.replica.CopySpaceBudget;
import io.intervalkv.server.replica.RepairMemory;
import io.intervalkv.server.replica.RepairPacer;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import io.intervalkv.server.request.RequestDispatcher;
import io.intervalkv.server.restart.Arbiter;
import io.intervalkv.server.restart.RestartCheck;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.leader.DataShard;
import io.intervalkv.server.shard.leader.Prefetcher;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.server.time.ClockSampler;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running event loop: its replicas, and the services that they share. */
final class LoopRuntime
    implements ReplicaEnvironment, ShardContext, RestartCheck.Host, RequestDispatcher.Host {
  private final Node node;
  private final NodeTuning tuning;

  private final int endpoint;
  private final EventLoop loop;
  private final LoopStorage storage;
  private final BlockingExecutor backgroundExecutor;
  private final PeerMonitor peerMonitor;
  private final LoopSampler sampler;
  private final RestartCheck restartCheck;
  private final Arbiter arbiter;
  private final ShardRouter router;
  private final RepairPacer repairPacer;
  private final RepairMemory repairMemory;
  private final CopySpaceBudget copySpaceBudget = new CopySpaceBudget();
  private final HostedReplicas hostedReplicas;
  private final List<ReplicaDriver> replicas;
  private final HealthReporter healthReporter;

  private final MajorityMonitor majorityMonitor;
  private final DamageMonitor damageMonitor;
  private final DiskSpaceMonitor diskSpaceMonitor;
  private final Map<String, long[]> counters = new HashMap<>();

  private final RowCache rowCache;
  private final Prefetcher prefetcher = new Prefetcher();
  private final IntentBudget intentBudget;
  private final ParticipantMonitor participantMonitor;
  private final LoopDiagnostics diagnostics;
  private final ProposalScheduler proposalScheduler;
  private final SyncPacer syncPacer;
  private final ClockSampler clockSampler;
  private ClusterMap map;
  private boolean isOverloaded;

  LoopRuntime(
      Node node,
      NodeTuning tuning,
      KnownCluster cluster,
      int endpoint,
      NodeEnvironment.LoopResources resources,
      LoopStorage storage,
      LoopDiagnostics diagnostics) {
    this.node = node;
    this.diagnostics = diagnostics;
    this.tuning = tuning;
    this.map = cluster.map();
    this.endpoint = endpoint;
    this.loop = resources.eventLoop();
    this.storage = storage;
    this.backgroundExecutor = resources.stateExecutors().backgroundExecutor();
    this.rowCache = new RowCache(node.getRowCacheBytesPerLoop());
    this.intentBudget = new IntentBudget(tuning.requestLimits().maxUnansweredBytes());
    this.peerMonitor =
        new PeerMonitor(
            loop,
            resources.connector(),
            tuning.failureDetection(),
            map,
            endpoint,
            new TickTimer(loop, tuning.failureDetection(), this::tick),
            node.healthMonitor,
            this::routeFrame,
            peer -> getRestartCheck().createReport(peer, 0));
    this.proposalScheduler =
        ProposalScheduler.createPaced(loop, node.roundClock, this::getRoundTripNanos);
    this.syncPacer =
        new SyncPacer(loop, endpoint, this::getRoundTripNanos, storage.getLog()::deferSyncs);
    proposalScheduler.setAlignedRoundListener(syncPacer::recordProposals);
    this.clockSampler = new ClockSampler(loop, node.clock);
    this.sampler = new LoopSampler(tuning.failureDetection(), loop, endpoint, peerMonitor);
    this.restartCheck = new RestartCheck(this, storage.getLog(), peerMonitor, node.clock, endpoint);
    this.arbiter =
        new Arbiter(
            loop::getMonotonicNanos,
            loop.getRandom(),
            tuning.failureDetection().getMaxPauseNanos());
    this.router = new ShardRouter(loop, resources.connector(), map, endpoint);
    // A leader has two copies of each vote. As a follower, the loop accepts four such budgets.
    this.participantMonitor =
        new ParticipantMonitor(loop, tuning.requestLimits().maxUnansweredBytes() / 4);
    peerMonitor.setVoteBudgetBytes(tuning.requestLimits().maxUnansweredBytes());
    this.repairPacer =
        new RepairPacer(tuning.repair(), tuning.membership().snapshotBytesPerSecond());
    this.repairMemory = new RepairMemory(tuning.repair(), tuning.requestLimits().getMaxPageCount());
    this.hostedReplicas =
        new HostedReplicas(
            this, tuning, cluster.founding().map(), storage, resources.admissionHistories());
    this.replicas = hostedReplicas.getReplicas();
    this.healthReporter =
        new HealthReporter(this, replicas, tuning.membership().rebuildDelay(), node::isReachable);
    this.majorityMonitor = new MajorityMonitor(this, replicas);
    this.diskSpaceMonitor =
        new DiskSpaceMonitor(
            this, replicas, resources, node.getLoopCount(), node.writtenBytesPerSecond);
    this.damageMonitor =
        new DamageMonitor(
            loop,
            backgroundExecutor,
            storage.getParts(),
            map,
            Endpoints.getNodeId(endpoint),
            () ->
                restartCheck.getUncheckedCount() == 0 && storage.listIncompleteShardIds().isEmpty(),
            () -> copySpaceBudget.isExhaustedWithSources(storage.listIncompleteShardIds()));
    router.setMapListener(node::offerMap);
    counters.put(CounterNames.ELECTIONS_WON, new long[1]);
  }

  void updateMap(ClusterMap newMap) {
    map = newMap;
    storage.getLog().raiseFormatVersion(newMap.getFormat().activeVersion());
    router.updateClusterMap(newMap);
    peerMonitor.updateMap(newMap);
    hostedReplicas.applyMap();
    peerMonitor.getTickTimer().recordActivity();
  }

  void updateRouter(ClusterMap newMap) {
    router.updateClusterMap(newMap);
  }

  /**
   * @param lostShardIds the shards whose replicas are known to have lost their data
   */
  void start(List<Integer> lostShardIds) {
    hostedReplicas.applyMap();
    damageMonitor.reportLostLogs(shardIds -> restartCheck.start(lostShardIds, shardIds));
    peerMonitor.getTickTimer().start();
    diskSpaceMonitor.measureDisk();
    storage.measureReplicas(loop);
    if (Endpoints.getLoopIndex(endpoint) == 0) {
      new NodeReporter(this, this::collectNodeStatus).scheduleReport();
    }
  }

  /** Such a node still answers its peers, and so is not marked as down. */
  private boolean isRefusingReplicas() {
    return storage.getWriteStallNanos() > tuning.membership().rebuildDelay().toNanos()
        || (damageMonitor.isStateDamaged() && hostedReplicas.hasBlockingDeletion())
        || copySpaceBudget.isRefusing(loop.getMonotonicNanos());
  }

  private void tick() {
    long nowNanos = loop.getMonotonicNanos();

    peerMonitor.getHealth().setStorageDelayNanos(storage.sampleDelayNanos());
    peerMonitor.getHealth().setExpectedStorageNanos(storage.getExpectedDelayNanos());
    if (isOverloaded) {
      peerMonitor.getHealth().recordOverload();
    }
    // A vote counts for its present leader, so changes of leadership can refill the budgets.
    long voteBudgetBytes = tuning.requestLimits().maxUnansweredBytes();
    boolean isVoteMemoryFull =
        replicas.stream().mapToLong(ReplicaDriver::getUndecidedBytes).sum() > voteBudgetBytes;
    peerMonitor.setVoteBudgetBytes(isVoteMemoryFull ? 0 : voteBudgetBytes);
    long followerBudgetBytes = isVoteMemoryFull ? 0 : Long.MAX_VALUE;
    for (Peer peer : peerMonitor.getActivePeers()) {
      peer.getDetector().setLocalOverload(isOverloaded);
      followerBudgetBytes = Math.min(followerBudgetBytes, peer.getVoteBudgetBytes());
    }
    participantMonitor.setFollowerBudgetBytes(followerBudgetBytes);
    peerMonitor.setLogStallNanos(storage.getLogStallNanos());
    peerMonitor.tick(nowNanos);
    LoopHealth health = peerMonitor.getHealth();
    repairPacer.recordDelay(
        Math.max(health.getMeanStorageNanos(), health.getMeanLatenessNanos()), isOverloaded);
    repairPacer.recordUtilization(health.getLoad().getUtilization());

    sampler.tick(nowNanos);
    restartCheck.tick(nowNanos);
    for (ReplicaDriver replica : replicas) {
      replica.tick(nowNanos);
    }

    if (restartCheck.getUncheckedCount() > 0) {
      peerMonitor.getTickTimer().recordActivity();
    }

    healthReporter.tick(nowNanos);
    majorityMonitor.tick(nowNanos);

    damageMonitor.tick(nowNanos);
    storage.flushIfRequired(
        nowNanos,
        copySpaceBudget.isLogSpaceLow(),
        shardId -> Objects.requireNonNull(findReplica(shardId)).findRetainedIndex());
  }

  /**
   * Runs {@code callback} once each leadership is transferred or has no eligible successor, and the
   * replicas are prepared for a restart.
   */
  void drainLeaderships(Runnable callback) {
    peerMonitor.getHealth().startDraining();
    restartCheck.prepareStop();
    peerMonitor.getTickTimer().recordActivity();
    // The delay covers a tick, which starts the transfers, and the redirects of the last requests.
    loop.schedule(
        tuning.failureDetection().minElectionTimeout().toNanos(),
        () -> {
          if (replicas.stream().anyMatch(ReplicaDriver::isChangingLeader)
              || restartCheck.isStopPremature()) {
            drainLeaderships(callback);
          } else {
            callback.run();
          }
        });
  }

  private void routeFrame(Peer sender, PeerFrame frame) {
    // First, so that no vote or acknowledgement counts before its position is remembered.
    restartCheck.handleFrame(sender, frame);
    if (frame instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.message() instanceof RaftMessage.AppendResponse) {
      clockSampler.observeFollower(
          Endpoints.getNodeId(sender.getEndpoint()),
          raftFrame.earliestMicros(),
          raftFrame.undisputedMicros());
    }
    if (frame instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.message() instanceof RaftMessage.AppendRequest) {
      syncPacer.recordEntries(sender.getEndpoint());
    }
    if (frame instanceof PeerFrame.ShardFrame shardFrame) {
      ReplicaDriver replica = findReplica(shardFrame.shardId());
      if (replica != null) {
        replica.handleFrame(sender, shardFrame);
      }
    }
  }

  void addStatus(NodeStatus status) {
    LoopHealth health = peerMonitor.getHealth();
    status
        .loops()
        .add(
            new LoopStatus(
                getClusterMap().getEpoch(),
                health.isDraining(),
                loop.getBusyNanos() / 1000,
                health.getMeanStorageNanos() / 1000,
                health.getMeanLatenessNanos() / 1000,
                node.clock.computeWallErrorMicros(loop.getWallClockMicros()),
                node.clock.getUncertaintyMicros(),
                peerMonitor.listUnresponsiveNodeIds()));
    status
        .counters()
        .merge(CounterNames.SLOW_STEPS, diagnostics.slowLog().getEntryCount(), Long::sum);
    status
        .counters()
        .merge(CounterNames.UNCHECKED_REPLICAS, restartCheck.countUncheckedMembers(), Long::sum);
    status
        .counters()
        .merge(CounterNames.UNCONFIRMED_REPLICAS, restartCheck.getUnconfirmedCount(), Long::sum);
    status
        .counters()
        .merge(CounterNames.SUSPECT_REPLICAS, restartCheck.getSuspectCount(), Long::sum);
    status
        .counters()
        .merge(CounterNames.PROMISED_REPLICAS, restartCheck.getPromisedCount(), Long::sum);
    replicas.forEach(replica -> status.replicas().add(replica.getStatus()));
    status
        .counters()
        .merge(
            CounterNames.LAGGING_LEADERS,
            replicas.stream().filter(replica -> replica.isServing() && replica.isLagging()).count(),
            Long::sum);
    status
        .pins()
        .addAll(
            PinStatus.mergePins(replicas.stream().flatMap(replica -> replica.listPins().stream())));
    status
        .counters()
        .merge(
            CounterNames.COLD_REPLICAS,
            replicas.stream().filter(replica -> !replica.isWarm()).count(),
            Long::sum);
    status
        .counters()
        .put(
            CounterNames.SCHEDULING_DELAY_MICROS,
            (long) node.healthMonitor.getLocalHealth().schedulingMicros());
    status.counters().merge(CounterNames.REFUSING_LOOPS, isRefusingReplicas() ? 1L : 0L, Long::sum);
    diskSpaceMonitor.addCounters(status.counters());
    damageMonitor.addCounters(status.counters());
    counters.forEach((name, count) -> status.counters().merge(name, count[0], Long::sum));
    status.counters().merge(CounterNames.LOG_SYNCS, storage.getLog().getSyncCount(), Long::sum);
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public ClusterMap getClusterMap() {
    return map;
  }

  @Override
  public void sendToNode(
      int nodeId, Request request, long deadlineNanos, ShardRequester.ReplyHandler handler) {
    router.sendToNode(nodeId, request, deadlineNanos, handler);
  }

  @Override
  public ShardRequester getRequester() {
    return router;
  }

  @Override
  public long getClusterMicros() {
    return clockSampler.readTime().versionMicros();
  }

  @Override
  public TimeReading readClusterTime() {
    return clockSampler.readTime();
  }

  @Override
  public boolean isTimeDisproved(TimeReading reading) {
    return node.clock.isDisproved(reading);
  }

  @Override
  public long getPastClusterMicros() {
    return node.clock.getEarliestMicros();
  }

  @Override
  public boolean requestClusterTime() {
    return clockSampler.requestTime();
  }

  @Override
  public void observeLoggedTime(long micros) {
    clockSampler.observeLoggedTime(micros);
  }

  @Override
  public void raiseMinPreferredVersion(long version) {
    node.minPreferredVersion.accumulateAndGet(version, Math::max);
  }

  @Override
  public long getMinPreferredVersion() {
    return node.minPreferredVersion.get();
  }

  @Override
  public long getRoundTripNanos() {
    return peerMonitor.getRoundTripNanos();
  }

  @Override
  public void reportOutage(int shardId) {
    node.reportOutage(shardId);
  }

  @Override
  public LoopDiagnostics getDiagnostics() {
    return diagnostics;
  }

  @Override
  public RowCache getRowCache() {
    return rowCache;
  }

  @Override
  public ParticipantMonitor getParticipantMonitor() {
    return participantMonitor;
  }

  @Override
  public IntentBudget getIntentBudget() {
    return intentBudget;
  }

  @Override
  public ProposalScheduler getProposalScheduler() {
    return proposalScheduler;
  }

  @Override
  public void countEvent(String counterName) {
    counters.computeIfAbsent(counterName, _ -> new long[1])[0]++;
  }

  @Override
  public int getEndpoint() {
    return endpoint;
  }

  @Override
  public PeerMonitor getPeerMonitor() {
    return peerMonitor;
  }

  @Override
  public RepairPacer getRepairPacer() {
    return repairPacer;
  }

  @Override
  public RepairMemory getRepairMemory() {
    return repairMemory;
  }

  @Override
  public CopySpaceBudget getCopySpaceBudget() {
    return copySpaceBudget;
  }

  @Override
  public StateMachine createStateMachine(
      ShardInfo shard, ShardState state, ShardState.MemoryImage image) {
    return shard.shardId() == ClusterMap.METADATA_SHARD_ID
        ? new MetadataStateMachine(
            this,
            backgroundExecutor,
            tuning.membership(),
            state,
            image,
            node::offerMap,
            node.clock,
            node.hostReports,
            () -> Objects.requireNonNull(findReplica(shard.shardId())).getTerm())
        : new DataShard(this, prefetcher, tuning.shard(), shard, state, image);
  }

  @Override
  public long getLogStallNanos() {
    return storage.getLogStallNanos();
  }

  @Override
  public boolean admitEntry(int payloadBytes) {
    boolean isAdmitted = storage.admitEntry(payloadBytes);
    if (isAdmitted) {
      diskSpaceMonitor.recordEntry(payloadBytes);
    }
    return isAdmitted;
  }

  @Override
  public RestartCheck getRestartCheck() {
    return restartCheck;
  }

  @Override
  public void offerMap(ClusterMap committedMap) {
    node.offerMap(committedMap);
  }

  @Override
  public void recordHistory(int shardId, long historyNumber) {
    node.recordHistory(shardId, historyNumber);
  }

  @Override
  public void completeRecovery(int shardId, Runnable onDurable) {
    node.completeRecovery(shardId, () -> loop.execute(onDurable));
  }

  @Override
  public void setOverloaded(boolean newIsOverloaded) {
    isOverloaded = newIsOverloaded;
  }

  @Override
  public void reportLoopQueue(boolean isGrowing, boolean isThrottling) {
    peerMonitor.getHealth().getLoad().recordQueue(isGrowing, isThrottling);
  }

  @Override
  public boolean isStorageCongested() {
    return storage.isCongested();
  }

  @Override
  public boolean isForming() {
    // A term needs a pre-vote from a majority, whose members have all stored the cluster.
    return map.getEpoch() == 1
        && !damageMonitor.hasLostLog()
        && !replicas.isEmpty()
        && replicas.stream().allMatch(replica -> replica.getTerm() == 0);
  }

  @Override
  public long getServerMicros() {
    return clockSampler.getServerMicros();
  }

  @Override
  public long computeUnconfirmedMicros() {
    return clockSampler.computeUnconfirmedMicros(
        /* hasFollowers= */ map.getDataShards().getFirst().replicas().size() > 1);
  }

  @Override
  public @Nullable ReplicaDriver findReplica(int shardId) {
    return hostedReplicas.findReplica(shardId);
  }

  @Override
  public List<ReplicaDriver> getReplicas() {
    return replicas;
  }

  @Override
  public void confirmNodeDisk(boolean isDataLossAccepted) {
    node.confirmDisk(isDataLossAccepted);
  }

  @Override
  public Reply updateTicket(Request.UpdateTicket request) {
    return arbiter.handleRequest(request);
  }

  @Override
  public void reportPromiseState(boolean hasPromise) {
    node.hasPromiseByEndpoint.put(endpoint, hasPromise);
  }

  @Override
  public void reportOldDisk() {
    node.reportOldDisk();
  }

  @Override
  public void collectNodeStatus(Consumer<NodeStatus> callback) {
    node.collectStatus(loop, callback);
  }
}
