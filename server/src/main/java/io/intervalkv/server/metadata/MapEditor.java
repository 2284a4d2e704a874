package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.server.placement.PlacementPlanner;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the cluster map during one term of the metadata leader. The requests since the last epoch
 * and one step of the {@link PlacementPlanner} form the next one. One entry is in flight at a time.
 */
final class MapEditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapEditor.class);
  private static final byte[] EMPTY_COMMAND = new byte[0];

  private final LoopContext context;
  private final EventLoop loop;
  private final MembershipSettings settings;
  private final Proposer proposer;

  /** The map of the entry in flight, or else the committed one. */
  private ClusterMap proposedMap;

  private MapDraft draft;
  private List<Responder> draftResponders = new ArrayList<>();

  /** Null unless an entry is in flight. */
  private @Nullable List<Responder> proposalResponders;

  private EventLoop.@Nullable Timer timer;
  private long nextEpochNanos;
  private boolean isStopped;

  MapEditor(LoopContext context, MembershipSettings settings, Proposer proposer, ClusterMap map) {
    this.context = context;
    this.loop = context.getEventLoop();
    this.settings = settings;
    this.proposer = proposer;
    this.proposedMap = map;
    this.draft = new MapDraft(map);
    this.nextEpochNanos = loop.getMonotonicNanos();
    scheduleProposal();
  }

  void handleRequest(Request.MembershipRequest request, Responder responder) {
    String refusal = MembershipChanges.applyRequest(draft, request);
    if (refusal != null) {
      responder.sendReply(new Reply.Failure(ErrorCode.INVALID_REQUEST, refusal));
      return;
    }
    draftResponders.add(responder);
    scheduleProposal();
  }

  /** Reports an applied command, which during this term is the one in flight. */
  void handleApplied() {
    List<Responder> responders = proposalResponders;
    if (responders != null && !isStopped) {
      proposalResponders = null;
      Reply reply = new Reply.MapReply(proposedMap);
      responders.forEach(responder -> responder.sendReply(reply));
      scheduleProposal();
    }
  }

  void stop() {
    isStopped = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleProposal() {
    if (timer == null && proposalResponders == null) {
      timer =
          loop.schedule(Math.max(0, nextEpochNanos - loop.getMonotonicNanos()), this::proposeDraft);
    }
  }

  private void proposeDraft() {
    timer = null;
    PlacementPlanner.planChanges(draft, settings.maxMovesPerNode());
    ClusterMap map = draft.buildMap();
    boolean isChanged = map.getEpoch() > proposedMap.getEpoch();
    if (!isChanged && draftResponders.isEmpty()) {
      return;
    }
    if (isChanged) {
      nextEpochNanos = loop.getMonotonicNanos() + settings.planInterval().toNanos();
      context.countEvent("map_epochs_proposed");
      logNodeChanges(map);
    }
    proposedMap = map;
    draft = new MapDraft(map);
    proposalResponders = draftResponders;
    draftResponders = new ArrayList<>();
    proposer.propose(isChanged ? map.encodeToBytes() : EMPTY_COMMAND);
  }

  private void logNodeChanges(ClusterMap map) {
    for (NodeInfo node : map.getNodes()) {
      if (!proposedMap.hasNode(node.nodeId()) || !proposedMap.getNode(node.nodeId()).equals(node)) {
        LOGGER.info(
            "Node {} at {} is {} and {} in epoch {}",
            node.nodeId(),
            node.address(),
            node.isDown() ? "down" : "up",
            node.state(),
            map.getEpoch());
      }
    }
    for (NodeInfo node : proposedMap.getNodes()) {
      if (!map.hasNode(node.nodeId())) {
        LOGGER.info(
            "Node {} at {} is removed in epoch {}", node.nodeId(), node.address(), map.getEpoch());
      }
    }
  }
}
