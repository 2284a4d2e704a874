package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.request.InboundRequest;
import io.intervalkv.server.request.RequestList;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a replica's requests to its {@link LeaderService}, and redirects them when there is none.
 * A candidate, and a leader that is not serving, hold requests briefly: the result of the election
 * or the transfer is known sooner than a client's retry would arrive.
 */
final class RequestGate {
  private static final int MAX_HELD_COUNT = 4096;
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Reply BACKLOGGED =
      new Reply.Failure(ErrorCode.OVERLOADED, "the shard's log is ahead of its disk or its quorum");

  private final LoopContext context;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final RequestList unansweredRequests = new RequestList();
  private final RequestList heldRequests = new RequestList();
  private @Nullable LeaderService service;

  /** Invalidates the proposers of stopped services. */
  private long serviceGeneration;

  private long holdDeadlineNanos;

  /** The target of the last leadership transfer, until its result is known. */
  private int successorId;

  RequestGate(LoopContext context, RaftReplica raft, MemberPeers peers) {
    this.context = context;
    this.raft = raft;
    this.peers = peers;
  }

  boolean isServing() {
    return service != null;
  }

  long getMaxUndecidedMillis() {
    return service == null ? 0 : service.getMaxUndecidedMillis();
  }

  List<ContendedKey> getContendedKeys() {
    return service == null ? List.of() : service.getContendedKeys();
  }

  void handleRequest(InboundRequest request) {
    if (service != null) {
      serveRequest(service, request);
    } else if (isLeadershipPending() && heldRequests.getSize() < MAX_HELD_COUNT) {
      if (heldRequests.getSize() == 0) {
        holdDeadlineNanos = context.getEventLoop().getMonotonicNanos() + MAX_HOLD_NANOS;
      }
      heldRequests.add(request);
    } else {
      redirectRequest(request);
    }
  }

  void handleConnectionClosed(long connectionId) {
    if (service != null) {
      service.handleConnectionClosed(connectionId);
    }
  }

  void startService(StateMachine stateMachine) {
    long generation = serviceGeneration;
    LeaderService startedService =
        stateMachine.startLeading(
            payload -> {
              long index =
                  generation == serviceGeneration ? raft.propose(payload) : RaftReplica.REFUSED;
              return index == RaftReplica.REFUSED ? Proposer.REFUSED : index;
            });
    service = startedService;
    successorId = Endpoints.NONE;
    for (InboundRequest request; (request = heldRequests.pollFirst()) != null; ) {
      serveRequest(startedService, request);
    }
  }

  /**
   * Stops the service, if there is one, and redirects its unanswered requests.
   *
   * @param transferTargetId the target of a leadership transfer, or {@link Endpoints#NONE}
   */
  void stopService(int transferTargetId) {
    LeaderService stoppedService = service;
    if (stoppedService == null) {
      return;
    }
    service = null;
    serviceGeneration++;
    successorId = transferTargetId;
    stoppedService.stop();
    redirectRequests(unansweredRequests);
  }

  void handleRoleChange() {
    if (!isLeadershipPending()) {
      redirectRequests(heldRequests);
    }
    if (raft.getLeaderId() != 0 || raft.getRole() != RaftRole.FOLLOWER) {
      successorId = Endpoints.NONE;
    }
  }

  void expireHeldRequests(long nowNanos) {
    if (nowNanos >= holdDeadlineNanos) {
      redirectRequests(heldRequests);
    }
  }

  private boolean isLeadershipPending() {
    return raft.getRole() == RaftRole.LEADER || raft.getRole() == RaftRole.CANDIDATE;
  }

  private void serveRequest(LeaderService runningService, InboundRequest request) {
    Request body = request.getFrame().request();
    if ((body instanceof Request.Prepare || body instanceof Request.Read) && raft.isBacklogged()) {
      context.countEvent("requests_backlogged");
      request.sendReply(BACKLOGGED);
      return;
    }
    if (request.hasReply()) {
      unansweredRequests.add(request);
    }
    runningService.handleRequest(body, request);
  }

  private void redirectRequests(RequestList requests) {
    for (InboundRequest request; (request = requests.pollFirst()) != null; ) {
      redirectRequest(request);
    }
  }

  private void redirectRequest(InboundRequest request) {
    int leaderId = raft.getLeaderId();
    int leaderHint = leaderId == 0 || leaderId == raft.getMemberId() ? successorId : leaderId;
    if (request.hasReply()) {
      request.sendReply(
          new Reply.Failure(
              ErrorCode.NOT_LEADER, leaderHint, "the replica is not a serving leader"));
    } else if (leaderHint != Endpoints.NONE
        && !request.isForwarded()
        && peers.getPeer(leaderHint).canSendBulkData()) {
      context.countEvent("forwarded_decisions");
      peers.getPeer(leaderHint).sendFrame(new PeerFrame.ForwardedDecision(request.getFrame()));
    }
  }
}
