package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.server.placement.PlacementPlanner;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.NonceTable;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the cluster map during one term of the metadata leader. The requests since the last epoch
 * and one step of the {@link PlacementPlanner} form the next one. One epoch is planned, on another
 * thread, or in flight at a time.
 */
final class MapEditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapEditor.class);
  private static final byte[] EMPTY_COMMAND = new byte[0];

  /** A node that only a broken link has made appear down reports back within this time. */
  private static final long REPORT_BACK_SECONDS = 3;

  private record PendingRequest(Request.MembershipRequest request, Responder responder) {}

  /**
   * @param refusals by request, in their order
   */
  private record Plan(ClusterMap map, byte[] command, List<Optional<String>> refusals) {}

  private final LoopContext context;
  private final BlockingExecutor executor;
  private final ScopedEventLoop loop;
  private final MembershipSettings settings;
  private final Proposer proposer;

  private final NonceTable nonces;
  private final LeaderProbe leaderProbe;
  private ClusterMap committedMap;
  private List<PendingRequest> waitingRequests = new ArrayList<>();

  /**
   * The end of each valid {@link Request.RefuseReplicas}, which a node repeats to the next leader.
   */
  private final Map<Integer, Long> refusalEndNanosByNodeId = new HashMap<>();

  /** The end of the time in which a node that is down may report back. */
  private final Map<Integer, Long> graceEndNanosByNodeId = new HashMap<>();

  /** The next plan cancels their moves, which would block those of other shards. */
  private List<ShardInfo> leaderlessShards = new ArrayList<>();

  /** Whether one of the three fields above has changed since the start of the last plan. */
  private boolean hasInputChanged;

  /** The nodes that have refused replicas since the last {@link Request.SetNodeState}. */
  private final Set<Integer> retriedTargetIds = new HashSet<>();

  /** Answers the requests of the entry in flight, if there is one. */
  private @Nullable Runnable commitTask;

  /** Whether an epoch is scheduled, being planned or in flight. */
  private boolean isBusy;

  private long nextEpochNanos;

  MapEditor(
      LoopContext context,
      BlockingExecutor executor,
      MembershipSettings settings,
      Proposer proposer,
      ClusterMap map) {
    this.context = context;
    this.loop = new ScopedEventLoop(context.getEventLoop(), "the term of the metadata shard");
    this.settings = settings;
    this.proposer = proposer;
    this.executor = executor;
    this.nonces = new NonceTable(loop.getRandom(), /* slotCount= */ 1);
    this.committedMap = map;
    this.nextEpochNanos = loop.getMonotonicNanos();
    this.leaderProbe = new LeaderProbe(context, loop, this::handleLeaderlessShard);
    leaderProbe.applyMap(map);
    schedulePlan();
    // The map does not store when the previous leader marked a node as down.
    map.getNodes().stream()
        .filter(NodeInfo::isDown)
        .forEach(node -> startPeriod(graceEndNanosByNodeId, node.nodeId(), REPORT_BACK_SECONDS));
  }

  void handleRequest(Request.MembershipRequest request, Responder responder) {
    if (request instanceof Request.Guarded guarded && !nonces.admitRequest(0, guarded, responder)) {
      return;
    }
    if (request instanceof Request.RefuseReplicas refusal) {
      startPeriod(
          refusalEndNanosByNodeId, refusal.nodeId(), Request.RefuseReplicas.VALIDITY_SECONDS);
      retriedTargetIds.add(refusal.nodeId());
      responder.sendReply(new Reply.MapReply(committedMap));
      return;
    }
    if (request instanceof Request.ReportNodeHealth report && report.isDown()) {
      startPeriod(graceEndNanosByNodeId, report.nodeId(), REPORT_BACK_SECONDS);
    }
    // Only a change of state can be undone: by an earlier one, or by the join of a removed node.
    if (request instanceof Request.SetNodeState) {
      nonces.recordChange(0);
      retriedTargetIds.clear();
    }
    waitingRequests.add(new PendingRequest(request, responder));
    if (!isBusy) {
      schedulePlan();
    }
  }

  /** Reports an applied command, which during this term is the one in flight. */
  void handleApplied() {
    Runnable task = commitTask;
    commitTask = null;
    if (task != null && !loop.isClosed()) {
      task.run();
    }
  }

  void stop() {
    loop.close();
    leaderProbe.stop();
  }

  private void startPeriod(Map<Integer, Long> endNanosByNodeId, int nodeId, long durationSeconds) {
    long durationNanos = TimeUnit.SECONDS.toNanos(durationSeconds);
    long endNanos = loop.getMonotonicNanos() + durationNanos;
    if (endNanosByNodeId.put(nodeId, endNanos) == null) {
      handleInputChange();
    }
    loop.schedule(
        durationNanos,
        () -> {
          if (endNanosByNodeId.remove(nodeId, endNanos)) {
            handleInputChange();
          }
        });
  }

  private void handleLeaderlessShard(ShardInfo shard) {
    LOGGER.info("No leader of shard {} answers, so its move is cancelled", shard.shardId());
    leaderlessShards.add(shard);
    handleInputChange();
  }

  private void handleInputChange() {
    hasInputChanged = true;
    if (!isBusy) {
      schedulePlan();
    }
  }

  private void schedulePlan() {
    isBusy = true;
    loop.schedule(Math.max(0, nextEpochNanos - loop.getMonotonicNanos()), this::startPlan);
  }

  private void startPlan() {
    ClusterMap base = committedMap;
    List<PendingRequest> requests = waitingRequests;
    waitingRequests = new ArrayList<>();
    Set<Integer> refusingNodeIds = Set.copyOf(refusalEndNanosByNodeId.keySet());
    Set<Integer> retriedNodeIds = Set.copyOf(retriedTargetIds);
    Set<Integer> gracePeriodNodeIds = Set.copyOf(graceEndNanosByNodeId.keySet());
    List<ShardInfo> stalledShards = leaderlessShards;
    leaderlessShards = new ArrayList<>();
    hasInputChanged = false;
    executor.submit(
        () ->
            computePlan(
                base, requests, refusingNodeIds, retriedNodeIds, gracePeriodNodeIds, stalledShards),
        plan -> proposePlan(plan, requests));
  }

  private Plan computePlan(
      ClusterMap base,
      List<PendingRequest> requests,
      Set<Integer> refusingNodeIds,
      Set<Integer> retriedNodeIds,
      Set<Integer> gracePeriodNodeIds,
      List<ShardInfo> stalledShards) {
    MapDraft draft = new MapDraft(base);
    List<Optional<String>> refusals = new ArrayList<>();
    for (PendingRequest pending : requests) {
      refusals.add(Optional.ofNullable(MembershipChanges.applyRequest(draft, pending.request)));
    }
    stalledShards.forEach(draft::cancelMove);
    Set<Integer> excludedNodeIds =
        draft.listNodes().stream()
            .filter(
                node ->
                    (node.isDown() ? gracePeriodNodeIds : refusingNodeIds).contains(node.nodeId()))
            .map(NodeInfo::nodeId)
            .collect(Collectors.toSet());
    PlacementPlanner.planChanges(
        draft, settings.maxMovesPerNode(), excludedNodeIds, retriedNodeIds);
    ClusterMap map = draft.buildMap();
    return new Plan(
        map, map.getEpoch() > base.getEpoch() ? map.encodeToBytes() : EMPTY_COMMAND, refusals);
  }

  private void proposePlan(Plan plan, List<PendingRequest> requests) {
    if (loop.isClosed()) {
      return;
    }
    if (plan.command.length == 0 && requests.isEmpty()) {
      finishPlan(plan, requests);
    } else {
      commitTask = () -> finishPlan(plan, requests);
      proposer.propose(plan.command);
    }
  }

  private void finishPlan(Plan plan, List<PendingRequest> requests) {
    boolean isChanged = plan.command.length > 0;
    if (isChanged) {
      nextEpochNanos = loop.getMonotonicNanos() + settings.planInterval().toNanos();
      context.countEvent("map_epochs_committed");
      logNodeChanges(plan.map);
      committedMap = plan.map;
      leaderProbe.applyMap(committedMap);
    }
    isBusy = false;
    if (isChanged || hasInputChanged || !waitingRequests.isEmpty()) {
      schedulePlan();
    }
    for (int index = 0; index < requests.size(); index++) {
      requests
          .get(index)
          .responder
          .sendReply(
              plan.refusals
                  .get(index)
                  .<Reply>map(reason -> new Reply.Failure(ErrorCode.INVALID_REQUEST, reason))
                  .orElse(new Reply.MapReply(plan.map)));
    }
  }

  private void logNodeChanges(ClusterMap map) {
    for (NodeInfo node : map.getNodes()) {
      if (!committedMap.hasNode(node.nodeId())
          || !committedMap.getNode(node.nodeId()).equals(node)) {
        LOGGER.info(
            "Node {} at {} is {} and {} in epoch {}",
            node.nodeId(),
            node.address(),
            node.isDown() ? "down" : "up",
            node.state(),
            map.getEpoch());
      }
    }
    for (NodeInfo node : committedMap.getNodes()) {
      if (!map.hasNode(node.nodeId())) {
        LOGGER.info(
            "Node {} at {} is removed in epoch {}", node.nodeId(), node.address(), map.getEpoch());
      }
    }
  }
}
