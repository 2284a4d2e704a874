package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.placement.ClusterCondition;
import io.intervalkv.server.placement.Finalization;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.server.placement.PlacementPlanner;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.NonceTable;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.HashMap;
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

  private static final long CONDITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A member that fails during a finalization must not keep the others from a rollback. */
  private static final long FINALIZATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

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

  /**
   * The history number of the log. A confirmation may have discarded maps that unreachable nodes
   * have adopted, and those must not replace the later ones.
   */
  private final long minEpoch;

  private final NonceTable nonces;
  private final NodeReports reports;
  private ClusterMap committedMap;
  private List<PendingRequest> waitingRequests = new ArrayList<>();

  private ClusterCondition condition = ClusterCondition.UNKNOWN;

  /** The end of the time in which a node that is down may report back. */
  private final Map<Integer, Long> graceEndNanosByNodeId = new HashMap<>();

  /** The start of the latest finalization that has exceeded its timeout, or 0. */
  private long expiredFinalizationEpoch;

  /** Whether one of the three fields above has changed since the start of the last plan. */
  private boolean hasInputChanged;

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
      ClusterMap map,
      long minEpoch) {
    this.context = context;
    this.minEpoch = minEpoch;
    this.loop = new ScopedEventLoop(context.getEventLoop(), "the term of the metadata shard");
    this.settings = settings;
    this.proposer = proposer;
    this.executor = executor;
    this.nonces = new NonceTable(loop.getRandom(), /* slotCount= */ 1);
    this.committedMap = map;
    this.nextEpochNanos = loop.getMonotonicNanos();
    this.reports = new NodeReports(loop.getMonotonicNanos());
    loop.schedule(CONDITION_INTERVAL_NANOS, this::updateCondition);
    schedulePlan();
    if (map.getFormat().isFinalizing()) {
      scheduleFinalizationTimeout(map.getFormat().finalizationEpoch());
    }
    // The map does not store when the previous leader marked a node as down.
    map.getNodes().stream()
        .filter(NodeInfo::isDown)
        .forEach(node -> startGracePeriod(node.nodeId()));
  }

  void handleRequest(Request.MembershipRequest request, Responder responder) {
    if (request instanceof Request.Guarded guarded && !nonces.admitRequest(0, guarded, responder)) {
      return;
    }
    if (request instanceof Request.ReportNode report) {
      reports.recordReport(report, loop.getMonotonicNanos());
      responder.sendReply(new Reply.VersionReply(committedMap.getEpoch()));
      return;
    }
    if (request instanceof Request.ReportNodeHealth report && report.isDown()) {
      startGracePeriod(report.nodeId());
    }
    // A late duplicate must not undo an administrator's change, or restart a cancelled
    // finalization.
    if (request instanceof Request.Guarded && !(request instanceof Request.AddNode)) {
      nonces.recordChange(0);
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
  }

  private void startGracePeriod(int nodeId) {
    long durationNanos = TimeUnit.SECONDS.toNanos(REPORT_BACK_SECONDS);
    long endNanos = loop.getMonotonicNanos() + durationNanos;
    if (graceEndNanosByNodeId.put(nodeId, endNanos) == null) {
      handleInputChange();
    }
    loop.schedule(
        durationNanos,
        () -> {
          if (graceEndNanosByNodeId.remove(nodeId, endNanos)) {
            handleInputChange();
          }
        });
  }

  private void scheduleFinalizationTimeout(long finalizationEpoch) {
    loop.schedule(
        FINALIZATION_TIMEOUT_NANOS,
        () -> {
          expiredFinalizationEpoch = finalizationEpoch;
          handleInputChange();
        });
  }

  private void updateCondition() {
    ClusterCondition newCondition =
        reports.computeCondition(
            committedMap, settings.maxMovesPerNode(), loop.getMonotonicNanos());
    if (!newCondition.equals(condition)) {
      condition = newCondition;
      handleInputChange();
    }
    loop.schedule(CONDITION_INTERVAL_NANOS, this::updateCondition);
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
    ClusterCondition reported =
        reports.computeCondition(base, settings.maxMovesPerNode(), loop.getMonotonicNanos());
    condition = reported;
    Set<Integer> gracePeriodNodeIds = Set.copyOf(graceEndNanosByNodeId.keySet());

    long expiredEpoch = expiredFinalizationEpoch;
    hasInputChanged = false;
    executor.submit(
        () -> computePlan(base, requests, reported, gracePeriodNodeIds, expiredEpoch),
        plan -> proposePlan(plan, requests));
  }

  private Plan computePlan(
      ClusterMap base,
      List<PendingRequest> requests,
      ClusterCondition reported,
      Set<Integer> gracePeriodNodeIds,
      long expiredEpoch) {
    MapDraft draft = new MapDraft(base);
    draft.raiseEpoch(minEpoch);
    List<Optional<String>> refusals = new ArrayList<>();
    for (PendingRequest pending : requests) {
      refusals.add(Optional.ofNullable(MembershipChanges.applyRequest(draft, pending.request)));
    }

    Finalization.endFinalizationIfDue(draft, expiredEpoch);
    Set<Integer> excludedNodeIds =
        draft.listNodes().stream()
            .filter(
                node ->
                    (node.isDown() ? gracePeriodNodeIds : reported.refusingNodeIds())
                        .contains(node.nodeId()))
            .map(NodeInfo::nodeId)
            .collect(Collectors.toSet());
    PlacementPlanner.planChanges(
        draft, settings.maxMovesPerNode(), reported.withRefusingNodes(excludedNodeIds));
    ClusterMap map = draft.buildMap();
    return new Plan(
        map,
        map.getEpoch() > base.getEpoch() ? map.encodeInActiveFormat() : EMPTY_COMMAND,
        refusals);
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
      handleFormatChange(plan.map);
      committedMap = plan.map;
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

  private void handleFormatChange(ClusterMap map) {
    FormatState previous = committedMap.getFormat();
    FormatState format = map.getFormat();
    if (format.finalizationEpoch() == map.getEpoch()) {
      LOGGER.info("The finalization of format version {} starts", format.getNextVersion());
      scheduleFinalizationTimeout(map.getEpoch());
    } else if (format.activeVersion() > previous.activeVersion()) {
      LOGGER.info("Format version {} is active", format.activeVersion());
    } else if (previous.isFinalizing() && !format.isFinalizing()) {
      context.countEvent("finalizations_cancelled");
      LOGGER.warn(
          "The finalization is cancelled; only the nodes {} have confirmed it",
          previous.confirmedNodeIds());
    }
  }

  private void logNodeChanges(ClusterMap map) {
    for (NodeInfo node : map.getNodes()) {
      if (!committedMap.hasNode(node.nodeId())
          || !committedMap.getNode(node.nodeId()).equals(node)) {
        LOGGER.info(
            "Node {} at {} is {} and {}, with the build {}, in epoch {}",
            node.nodeId(),
            node.address(),
            node.isDown() ? "down" : "up",
            node.state(),
            node.release().build(),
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
