package io.intervalkv.server.restart;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.Admission;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares one replica for a restart while another voter is unreachable. Its process promises to
 * count only beside one running member, the <em>witness</em>, which then knows all that it has
 * acknowledged. The witness's {@link PromiseHolder} can therefore let a later process count.
 *
 * <p>The witness or an {@link Arbiter} outside the shard can release the promise, so that the
 * process survives the loss of either. A fence needs both. A process that stops needs no arbiter.
 * See journal/restart-during-outage.md.
 */
final class Promiser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Promiser.class);

  /** How long a voter must be unreachable, which is also the interval between two attempts. */
  private static final long PROMISE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The interval at which the witness and the arbiter are asked whether they still hold it. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * For this long, a lost majority counts as a stall of the witness. A release would let nothing
   * commit meanwhile, and would leave a restart unprepared.
   */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int shardId;
  private final RaftReplica raft;
  private final RestartCheck.Host host;
  private final IntFunction<Peer> peers;
  private final Supplier<Membership> latestMembership;
  private final Consumer<Runnable> stateSaver;

  private long nextSequenceNumber;
  private int attemptCount;
  private long nextAttemptNanos;
  private long outageStartNanos;
  private long nextSendNanos;
  private long stallEndNanos = Long.MIN_VALUE;
  private boolean isStopping;
  private boolean isPredecessorFenced;

  // The present promise. A promise that the disk has kept from an earlier process is not here.
  private @Nullable Promise promise;
  private @Nullable ArbiterClient arbiter;
  private boolean isDurable;
  private boolean isHeld;
  private boolean isReleasing;
  private boolean hasWitnessRestarted;

  /**
   * @param latestMembership gives the membership of the longest log among the reachable members
   * @param stateSaver stores {@link RaftReplica#getWitnessId}, and then runs its argument
   */
  Promiser(
      int shardId,
      RaftReplica raft,
      RestartCheck.Host host,
      IntFunction<Peer> peers,
      Supplier<Membership> latestMembership,
      Consumer<Runnable> stateSaver) {
    this.shardId = shardId;
    this.raft = raft;
    this.host = host;
    this.peers = peers;
    this.latestMembership = latestMembership;
    this.stateSaver = stateSaver;
    nextAttemptNanos = host.getEventLoop().getMonotonicNanos() + PROMISE_DELAY_NANOS;
  }

  /** Returns whether the witness lets this recovering process count. */
  boolean isPredecessorFenced() {
    return isPredecessorFenced;
  }

  /** Makes a promise without an arbiter from now on. */
  void prepareStop() {
    isStopping = true;
  }

  /** Returns whether a stop should wait, because a witness has yet to accept the last promise. */
  boolean isStopPremature() {
    return !raft.isRecovering()
        && isLastPromiseUseful()
        && (promise == null || promise.hasArbiter() || !isHeld || isReleasing);
  }

  /** Ends the promise. Unless it was released, a later rollback of this disk can lose commits. */
  void discardPromise() {
    forgetPromise();
    raft.setWitness(Endpoints.NONE);
    stateSaver.accept(() -> {});
  }

  private void forgetPromise() {
    promise = null;
    arbiter = null;
    nextAttemptNanos = host.getEventLoop().getMonotonicNanos() + PROMISE_DELAY_NANOS;
  }

  void tick(long nowNanos) {
    if (promise != null && promise.incarnation() != raft.getIncarnation()) {
      forgetPromise();
    }
    if (isPromiseUseful()) {
      stallEndNanos = nowNanos + MAX_STALL_NANOS;
    }
    if (raft.isRecovering()) {
      requestFence(nowNanos);
    } else if (promise != null) {
      maintainPromise(promise, nowNanos);
    } else if (isStopping) {
      makePromise(isLastPromiseUseful() ? selectWitness() : Endpoints.NONE, null);
    } else if (!isPromiseUseful()) {
      outageStartNanos = nowNanos;
    } else if (nowNanos >= nextAttemptNanos && arbiter == null && isOutageLasting(nowNanos)) {
      nextAttemptNanos = nowNanos + PROMISE_DELAY_NANOS;
      openTicket();
    }
  }

  void handleReply(PeerFrame.PromiseReply reply) {
    if (raft.isRecovering()) {
      isPredecessorFenced |= reply.status() == PromiseStatus.FENCED;
    } else if (promise != null
        && reply.incarnation() == promise.incarnation()
        && reply.sequenceNumber() == promise.sequenceNumber()) {
      switch (reply.status()) {
        case HELD -> isHeld = true;
        case UNKNOWN -> {
          hasWitnessRestarted = true;
          startRelease();
        }
        case RELEASED -> discardPromise();
        // A second process of this member has appeared, and was not admitted.
        case FENCED -> renounceAdmission();
      }
    }
  }

  private void requestFence(long nowNanos) {
    if (raft.getWitnessId() != Endpoints.NONE && nowNanos >= nextSendNanos) {
      nextSendNanos = nowNanos + RETRY_INTERVAL_NANOS;
      peers.apply(raft.getWitnessId()).sendFrame(new PeerFrame.FenceRequest(shardId));
    }
  }

  /**
   * Returns whether a voter is unreachable, and those that stay are no majority without this one.
   */
  private boolean isPromiseUseful() {
    Membership membership = raft.getMembership();
    List<Integer> voterIds = membership.voters();
    for (int index = 0; index < voterIds.size(); index++) {
      if (!isReachable(voterIds.get(index))) {
        return membership.isQuorum(this::isReachable)
            && !membership.isQuorum(id -> id != raft.getMemberId() && isStaying(id));
      }
    }
    return false;
  }

  /** An idle loop notices a silent voter late, so its last ping also dates the outage. */
  private boolean isOutageLasting(long nowNanos) {
    long thresholdNanos = nowNanos - PROMISE_DELAY_NANOS;
    return outageStartNanos <= thresholdNanos
        || raft.getMembership().voters().stream()
            .anyMatch(
                id -> !isReachable(id) && peers.apply(id).getLastPingNanos() <= thresholdNanos);
  }

  /** The other nodes of a stopping zone may have exited, and taken the majority with them. */
  private boolean isLastPromiseUseful() {
    Membership membership = raft.getMembership();
    IntPredicate isOther = id -> id != raft.getMemberId();
    return isMajorityStalled()
        || (!membership.voters().stream().allMatch(this::isReachable)
            && membership.voters().stream().anyMatch(id -> isOther.test(id) && isReachable(id))
            && !membership.isQuorum(isOther.and(this::isStaying)));
  }

  private boolean isMajorityStalled() {
    return host.getEventLoop().getMonotonicNanos() < stallEndNanos
        && !raft.getMembership().isQuorum(this::isReachable);
  }

  private boolean isStaying(int peerId) {
    return isReachable(peerId) && !peers.apply(peerId).isDraining();
  }

  private boolean isReachable(int memberId) {
    return memberId == raft.getMemberId() || peers.apply(memberId).canJoinQuorum(shardId);
  }

  /**
   * Prefers a member that does not stop or fail together with this one. Unless this process stops,
   * the member must have an arbiter. Without a leader the log may name a process that has ended, so
   * only a stopping process, which has no later chance, gets a result then.
   */
  private int selectWitness() {
    Membership membership = raft.getMembership();
    return membership.voters().stream()
        .filter(id -> isStopping || raft.getLeaderId() != Endpoints.NONE)
        .filter(id -> id != raft.getMemberId())
        .filter(id -> isReachable(id) && findAppliedAdmission(id) != null)
        .filter(id -> membership.getIncarnation(id) == getAppliedIncarnation(id))
        .filter(id -> isStopping || !listArbiters(id).isEmpty())
        .min(Comparator.comparing((Integer id) -> !isStaying(id)).thenComparing(this::isInOwnZone))
        .orElse(Endpoints.NONE);
  }

  private boolean hasReachableVoterInOtherZone() {
    return raft.getMembership().voters().stream()
        .anyMatch(voterId -> isReachable(voterId) && !isInOwnZone(voterId));
  }

  private boolean isInOwnZone(int memberId) {
    ClusterMap map = host.getClusterMap();
    return map.hasNode(Endpoints.getNodeId(memberId))
        && map.getHost(memberId).zone().equals(map.getHost(raft.getMemberId()).zone());
  }

  private @Nullable Admission findAppliedAdmission(int memberId) {
    return raft.getAppliedPosition().membership().findAdmission(memberId);
  }

  private long getAppliedIncarnation(int memberId) {
    return raft.getAppliedPosition().membership().getIncarnation(memberId);
  }

  private void openTicket() {
    int witnessId = selectWitness();
    if (witnessId == Endpoints.NONE) {
      return;
    }
    String ownZone = host.getClusterMap().getHost(raft.getMemberId()).zone();
    List<NodeInfo> candidates = new ArrayList<>(listArbiters(witnessId));
    Collections.shuffle(candidates, host.getEventLoop().getRandom());
    candidates.sort(Comparator.comparing(node -> !node.zone().equals(ownZone)));
    ArbiterClient client =
        new ArbiterClient(
            host,
            candidates.get(attemptCount % candidates.size()).nodeId(),
            shardId,
            raft.getMemberId(),
            Request.UpdateTicket.NEW_TICKET);
    arbiter = client;
    client.requestStatus(
        PromiseStatus.HELD,
        status -> {
          if (!client.equals(arbiter)) {
            return;
          }
          arbiter = null;
          attemptCount = status == PromiseStatus.HELD ? 0 : attemptCount + 1;
          if (status == PromiseStatus.HELD && selectWitness() == witnessId && isPromiseUseful()) {
            makePromise(witnessId, client);
          }
        });
  }

  /**
   * Returns the nodes that {@linkplain #canArbitrate can arbitrate}. One in the witness's zone
   * would fail with the witness, and leave this process unable to serve with the third member.
   */
  private List<NodeInfo> listArbiters(int witnessId) {
    ClusterMap map = host.getClusterMap();
    if (!isMemberNode(Endpoints.getNodeId(witnessId))) {
      return List.of();
    }
    String ownZone = map.getHost(raft.getMemberId()).zone();
    String witnessZone = map.getHost(witnessId).zone();
    return map.getNodes().stream()
        .filter(node -> !node.isDown() && canArbitrate(node.nodeId(), witnessId))
        .filter(node -> node.zone().equals(ownZone) || !node.zone().equals(witnessZone))
        .toList();
  }

  /**
   * Returns whether the node is outside the shard, or receives this replica, or receives another
   * one in this zone, which may have no further node. The target of any other move could fail
   * together with the witness just after it has become a voter.
   */
  private boolean canArbitrate(int nodeId, int witnessId) {
    if (!isMemberNode(nodeId)) {
      return true;
    }
    ReplicaMove move = host.getClusterMap().getShard(shardId).move();
    return move != null
        && Endpoints.getNodeId(move.target()) == nodeId
        && move.target() != witnessId
        && Endpoints.getNodeId(move.source()) != nodeId
        && Endpoints.getNodeId(raft.getMemberId()) != nodeId
        && (move.source() == raft.getMemberId()
            || (isInOwnZone(move.target()) && !isInOwnZone(witnessId)));
  }

  private boolean isMemberNode(int nodeId) {
    return host.getClusterMap().getShard(shardId).listMembers().stream()
        .anyMatch(endpoint -> Endpoints.getNodeId(endpoint) == nodeId);
  }

  private void makePromise(int witnessId, @Nullable ArbiterClient client) {
    if (witnessId == Endpoints.NONE || raft.isRecovering()) {
      return;
    }
    Promise created =
        new Promise(
            raft.getIncarnation(),
            nextSequenceNumber++,
            getAppliedIncarnation(witnessId),
            raft.setWitness(witnessId),
            client == null ? 0 : client.nodeId,
            client == null ? Request.UpdateTicket.NEW_TICKET : client.getTicketId());
    promise = created;
    arbiter = client;
    isDurable = false;
    isHeld = false;
    isReleasing = false;
    hasWitnessRestarted = false;
    isPredecessorFenced = false;
    host.countEvent("promises_made");
    // A later process that an operator confirms must keep the promise, so the disk records it
    // first.
    stateSaver.accept(
        () -> {
          if (created.equals(promise)) {
            isDurable = true;
            sendUpdate(created);
          }
        });
  }

  private void maintainPromise(Promise current, long nowNanos) {
    int witnessId = raft.getWitnessId();
    Admission witness = findAppliedAdmission(witnessId);
    if (witness == null) {
      // The witness was removed, which needed a release or a majority without this process.
      renounceAdmission();
    } else if (witness.incarnation() != current.witnessIncarnation()) {
      discardPromise();
    } else if (!isReleasing
        && !((isMajorityStalled()
                || ((isStopping ? isLastPromiseUseful() : isPromiseUseful())
                    && isReachable(witnessId)))
            && canArbitrate(current.arbiterNodeId(), witnessId)
            && raft.getMembership().voters().contains(witnessId))) {
      startRelease();
    } else if (isStopping && !isReleasing && current.hasArbiter()) {
      // The arbiter may stop too, and so may a witness in this zone.
      if (isInOwnZone(witnessId) && hasReachableVoterInOtherZone()) {
        startRelease();
      } else {
        makePromise(witnessId, null);
      }
    } else if (nowNanos >= nextSendNanos) {
      sendUpdate(current);
    }
  }

  private void startRelease() {
    if (promise != null && !isReleasing) {
      isReleasing = true;
      sendUpdate(promise);
    }
  }

  private void sendUpdate(Promise current) {
    nextSendNanos =
        host.getEventLoop().getMonotonicNanos()
            + (isHeld && !isReleasing ? POLL_INTERVAL_NANOS : RETRY_INTERVAL_NANOS);
    ArbiterClient client = arbiter;
    if (isDurable || isReleasing) {
      peers
          .apply(raft.getWitnessId())
          .sendFrame(
              new PeerFrame.PromiseUpdate(
                  shardId, current, isReleasing, client == null ? 0 : client.getMinArbiterNanos()));
    }
    if (client != null && client.isIdle()) {
      client.requestStatus(
          isReleasing ? PromiseStatus.RELEASED : PromiseStatus.HELD,
          status -> {
            if (current.equals(promise)) {
              handleTicketStatus(status);
            }
          });
    }
  }

  private void handleTicketStatus(PromiseStatus status) {
    switch (status) {
      case HELD -> {}
      case RELEASED -> discardPromise();
      case FENCED -> {
        LOGGER.warn(
            "Shard {} may have admitted a second process with this node's id, so this one votes only beside {}. If no second process runs, restart this node",
            shardId,
            Endpoints.formatEndpoint(raft.getWitnessId()));
        arbiter = null;
        startRelease();
      }
      case UNKNOWN -> {
        // Like a restarted process, this one can then take part in an election by all voters.
        if (isWitnessReplacedInReachableShard()) {
          renounceAdmission();
        }
        startRelease();
      }
    }
  }

  /**
   * Returns whether the witness has restarted or was removed, and all voters are reachable. A
   * removed witness does not reply, and a lagging log still lists it, so the map decides then. A
   * lagging log can also list another removed voter, so the voters of the longest log suffice.
   */
  private boolean isWitnessReplacedInReachableShard() {
    ShardInfo shard = host.getClusterMap().getShard(shardId);
    return shard.listMembers().contains(raft.getWitnessId())
        ? hasWitnessRestarted
            && (raft.getMembership().voters().stream().allMatch(this::isReachable)
                || latestMembership.get().voters().stream().allMatch(this::isReachable))
        : shard.replicas().stream().allMatch(this::isReachable);
  }

  /** A new admission is the only end of a promise that nobody can release. */
  void renounceAdmission() {
    forgetPromise();
    host.countEvent("admissions_renounced");
    raft.renounceAdmission(host.getEventLoop().getRandom().nextLong());
  }
}
