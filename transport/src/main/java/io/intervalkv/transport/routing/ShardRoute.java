package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.routing.PendingRequest.Copy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one shard to its presumed leader. {@link RouteRequests} times their expiry,
 * {@link PendingRequest} their repetition, and {@link SearchRounds} the search.
 *
 * <p>Requests go to the presumed leader only. While there is none, or it is silent, a <em>search
 * round</em> periodically sends one request to the other replicas too. Their hints or their reply
 * move all pending requests. So a failure costs one extra request per round, whatever the load.
 */
final class ShardRoute {

  private static final long MAX_SEARCH_REQUEST_BYTES = 256 << 10;

  /** A leader may have received one-way requests this long before its last reply, and lost them. */
  private static final long REPLICATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int shardId;
  private final LatencyEstimator latency;
  private final RouteRequests requests = new RouteRequests();
  private final SearchRounds search = new SearchRounds();
  private final RecentOneWayRequests oneWayRequests = new RecentOneWayRequests();
  private final LeaderBypass bypass = new LeaderBypass();
  private List<RequestChannel> mapReplicas;

  /** {@link #mapReplicas}, and at most one hinted leader that the map does not list yet. */
  private List<RequestChannel> replicas;

  private long mapEpoch;

  private @Nullable RequestChannel leader;
  private RequestChannel lastLeader;
  private long leaderChangeNanos;
  private long lastReplyNanos;

  /** Whether the presumed leader has answered a request since it was selected. */
  private boolean isLeaderConfirmed;

  /** Since when requests have been waiting without a reply from a leader, or 0. */
  private long silenceStartNanos;

  /** One hint is followed per reply or search round, so cyclic hints cannot cause a storm. */
  private boolean canFollowHint = true;

  /** Whether the shard was unavailable when its last request expired. */
  private boolean wasUnavailable;

  /** See {@link ShardRouter#suspectShard}. */
  long suspicionEndNanos = Long.MIN_VALUE;

  /** Whether the {@link SweepTimer} lists this route. */
  boolean isActive;

  private Reply.@Nullable Failure lastFailure;

  ShardRoute(int shardId, List<RequestChannel> replicas, long mapEpoch, LatencyEstimator latency) {
    this.shardId = shardId;
    this.mapReplicas = replicas;
    this.replicas = replicas;
    this.mapEpoch = mapEpoch;
    this.latency = latency;
    this.lastLeader = replicas.get(0);
    this.leader = lastLeader;
  }

  int getShardId() {
    return shardId;
  }

  EndpointLoad getLeaderLoad() {
    return lastLeader.getLoad();
  }

  int getLastLeaderNodeId() {
    return Endpoints.getNodeId(lastLeader.getEndpoint());
  }

  /** Returns the endpoint of the presumed leader, or {@link Endpoints#NONE} during a search. */
  int getLeaderEndpoint() {
    return leader == null ? Endpoints.NONE : leader.getEndpoint();
  }

  boolean isConfirmedLeader(RequestChannel channel) {
    return isLeaderConfirmed && channel == leader;
  }

  /** Has no effect while requests are pending, because their replies show the actual leader. */
  void presumeLeaderOnNode(int nodeId, long nowNanos) {
    RequestChannel replica = findReplicaOnNode(nodeId);
    if (replica != null && requests.isEmpty()) {
      // The former leader has forwarded the last decisions.
      lastLeader = replica;
      changeLeader(replica, nowNanos);
    }
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  boolean isSilent() {
    return silenceStartNanos != 0;
  }

  long getSilenceNanos(long nowNanos) {
    return silenceStartNanos == 0 ? 0 : nowNanos - silenceStartNanos;
  }

  boolean wasUnavailable() {
    return wasUnavailable;
  }

  boolean hasReplySince(long startNanos) {
    return lastReplyNanos != 0 && lastReplyNanos >= startNanos;
  }

  /** Returns how long the pending requests may take on a healthy leader. */
  long getExpectedDelayNanos() {
    // Without the limit, a backlog behind a failed leader would keep postponing the search.
    return latency.getExpectedDelayNanos(Math.min(requests.getSizeBytes(), Limits.MAX_FRAME_BYTES));
  }

  /** Moves the pending requests at once if the presumed leader is no longer a replica. */
  void updateReplicas(List<RequestChannel> newReplicas, long newMapEpoch, long nowNanos) {
    mapEpoch = newMapEpoch;
    if (newReplicas.equals(mapReplicas)
        && replicas.stream().noneMatch(RequestChannel::isDisabled)) {
      return;
    }
    mapReplicas = newReplicas;
    replicas = newReplicas;
    canFollowHint = true;
    if (!replicas.contains(lastLeader)) {
      bypass.stopRelaying();
      changeLeader(replicas.get(0), nowNanos);
    } else if (leader == null) {
      search.resetInterval();
      searchIfDue(nowNanos);
    }
  }

  /** Adds a leader that a replica has named. A Raft group changes before the map does. */
  void addHintedReplica(RequestChannel channel) {
    if (!mapReplicas.contains(lastLeader) && leader != null) {
      return; // The presumed leader is the previous hinted replica.
    }
    replicas = new ArrayList<>(mapReplicas);
    replicas.add(channel);
  }

  /** Returns whether the last connection to each replica has failed. */
  boolean areAllReplicasUnreachable() {
    return leader == null && replicas.stream().allMatch(replica -> replica.getLastError() != null);
  }

  void addRequest(PendingRequest request, long nowNanos) {
    if (silenceStartNanos == 0) {
      silenceStartNanos = nowNanos;
    }
    search.recordRequest(request, /* isOnlyRequest= */ requests.isEmpty());
    requests.addRequest(request);
    if (leader != null) {
      sendToLeader(request, leader, nowNanos);
    }
    if (leader == null) {
      searchIfDue(nowNanos);
    }
  }

  void limitDeadline(PendingRequest request, long maxDeadlineNanos) {
    requests.limitDeadline(request, maxDeadlineNanos);
  }

  void sendOneWay(Request request, long nowNanos) {
    oneWayRequests.addRequest(request, nowNanos);
    transmitOneWay(request, nowNanos);
  }

  private void transmitOneWay(Request request, long nowNanos) {
    lastLeader.trySend(new RequestFrame(0, shardId, mapEpoch, request), nowNanos);
  }

  /** Removes {@code request}, which {@code source} answered with a final reply. */
  void completeRequest(
      PendingRequest request, RequestChannel source, boolean isFromLeader, long nowNanos) {
    requests.removeRequest(request);
    recordReply(nowNanos);
    Copy copy = request.findCopy(source);
    if (copy == null || !isFromLeader) {
      return;
    }
    if (request.maxQueueNanos == 0) {
      latency.addSample(nowNanos - copy.firstSendNanos, nowNanos);
    }
    if (source == leader) {
      oneWayRequests.removeRequestsBefore(nowNanos - REPLICATION_DELAY_NANOS);
    }
    // A late reply of a former leader must not move the requests back to it.
    if (source != leader && (leader == null || copy.firstSendNanos >= leaderChangeNanos)) {
      changeLeader(source, nowNanos);
    } else if (search.hasRecentRound(nowNanos)) {
      continueSearch(request, nowNanos);
    }
    isLeaderConfirmed |= source == leader;
  }

  /**
   * Replaces the unanswered copies of {@code completedRequest}, whose replies would be dropped.
   * Followers hold them while their leader is slow, and that leader's replies prevent a new round.
   */
  private void continueSearch(PendingRequest completedRequest, long nowNanos) {
    for (RequestChannel replica : replicas) {
      if (replica != leader && completedRequest.hasCopyInFlight(replica, nowNanos)) {
        sendSearchRequest(replica, nowNanos);
      }
    }
  }

  /** Handles {@code NOT_LEADER}, {@code WRONG_SHARD} and {@code NOT_READY}. */
  void handleRedirect(
      PendingRequest request, RequestChannel source, Reply.Failure failure, long nowNanos) {
    Copy copy = request.findCopy(source);
    if (copy == null) {
      return;
    }
    request.removeCopy(source);
    // A follower's answer to a search does not explain why the leader has not replied.
    if (leader == null || source == leader) {
      lastFailure = failure;
    }
    RequestChannel hinted = findReplica(failure.leaderHint());
    if (source == leader) {
      leader = null;
    } else if (leader != null
        && copy.firstSendNanos < Math.max(leaderChangeNanos, lastReplyNanos)) {
      // The hint may be older than what is known about the presumed leader. But a slow leader's
      // replies still arrive after its successor's election, so one request tests the hint.
      if (hinted != null && hinted != source && copy.firstSendNanos >= leaderChangeNanos) {
        sendSearchRequest(hinted, nowNanos);
      }
      return;
    }
    if (hinted != null && hinted != source) {
      hinted.recordLeaderHint(nowNanos);
    }
    if (!canFollowHint || hinted == source) {
      hinted = null;
    }
    if (hinted != null
        && bypass.startIfUnreachable(
            hinted, getExpectedDelayNanos(), requests.getCount(), nowNanos)) {
      canFollowHint = false;
      changeLeader(source, nowNanos);
    } else if (hinted != null && hinted != leader && !hinted.isBackingOff(nowNanos)) {
      canFollowHint = false;
      bypass.stopRelaying();
      changeLeader(hinted, nowNanos);
    } else if (leader == null) {
      searchIfDue(nowNanos);
    }
  }

  /** Handles {@code QUEUE_FULL}, {@code LOG_BACKLOG} and {@code WAIT_EXPIRED}. */
  void scheduleRepetition(
      PendingRequest request,
      RequestChannel source,
      Reply.Failure failure,
      RandomGenerator random,
      long nowNanos) {
    if (request.findCopy(source) == null) {
      return;
    }
    request.removeCopy(source);
    // The silence continues: a former leader that stays overloaded must not end the search.
    if (source == leader) {
      requests.scheduleScan(request.recordRefusal(failure, random, nowNanos));
    }
    lastFailure = failure;
  }

  void handleClose(RequestChannel channel, long nowNanos) {
    if (channel == leader) {
      leader = null;
      search.resetInterval();
      searchIfDue(nowNanos);
    }
  }

  /** Returns the time before which a sweep has nothing to do. */
  long getSweepDueNanos() {
    return requests.isEmpty()
        ? Long.MAX_VALUE
        : Math.min(requests.getSweepDueNanos(), computeSearchDueNanos());
  }

  /**
   * Counts the progress of a large frame like a reply of the leader. While all requests may be
   * queued for intents, so does a reply for another shard: that endpoint would have redirected them
   * if it no longer led. Precedes each sweep.
   */
  void recordLeaderProgress(long nowNanos) {
    if (leader != null && silenceStartNanos != 0) {
      long progressNanos =
          Math.max(
              leader.getProgressNanos(), search.mayAllRequestsQueue() ? leader.lastReplyNanos : 0);
      silenceStartNanos = Math.max(silenceStartNanos, Math.min(nowNanos, progressNanos));
    }
  }

  /** Sends what is due, and moves requests whose deadline has passed to {@code expiredRequests}. */
  void sweepRequests(long nowNanos, List<PendingRequest> expiredRequests) {
    requests.sweepRequests(
        nowNanos,
        getSilenceNanos(nowNanos),
        expiredRequests,
        request -> {
          if (leader != null) {
            sendToLeader(request, leader, nowNanos);
          }
        });
    searchIfDue(nowNanos);
  }

  /** Ends the silence of a shard without requests, about which nothing more will be learned. */
  void resetSilence(boolean isUnavailable) {
    wasUnavailable |= isUnavailable;
    silenceStartNanos = 0;
  }

  List<PendingRequest> removeAllRequests() {
    List<PendingRequest> removed = new ArrayList<>();
    requests.forEach(removed::add);
    removed.forEach(requests::removeRequest);
    return removed;
  }

  @Nullable RequestChannel findReplica(int endpoint) {
    for (RequestChannel replica : replicas) {
      if (replica.getEndpoint() == endpoint) {
        return replica;
      }
    }
    return null;
  }

  @Nullable RequestChannel findReplicaOnNode(int nodeId) {
    for (RequestChannel replica : replicas) {
      if (Endpoints.getNodeId(replica.getEndpoint()) == nodeId) {
        return replica;
      }
    }
    return null;
  }

  /** Describes why {@code request} is not being answered. */
  String describeErrors(PendingRequest request) {
    List<String> errors = new ArrayList<>();
    Reply.Failure failure = lastFailure == null ? request.lastRefusal : lastFailure;
    if (failure != null) {
      errors.add("the last reply was " + failure.code() + " (" + failure.message() + ")");
    }
    for (RequestChannel replica : replicas) {
      if (replica.getLastError() != null) {
        errors.add(replica.getAddress() + ": " + replica.getLastError());
      }
    }
    return errors.isEmpty()
        ? "no reply from " + lastLeader.getAddress()
        : String.join("; ", errors);
  }

  private void recordReply(long nowNanos) {
    lastReplyNanos = nowNanos;
    requests.endOutage();
    wasUnavailable = false;
    silenceStartNanos = requests.isEmpty() ? 0 : nowNanos;
    canFollowHint = true;
    lastFailure = null;
  }

  private void changeLeader(RequestChannel newLeader, long nowNanos) {
    leader = newLeader;
    isLeaderConfirmed = false;
    if (newLeader != lastLeader) {
      newLeader.getLoad().inheritThreshold(lastLeader.getLoad(), nowNanos);
      lastLeader = newLeader;
      // A lost decision would block its keys until the new leader's recovery resolves the vote.
      oneWayRequests.visitRequests(request -> transmitOneWay(request, nowNanos));
    }
    leaderChangeNanos = nowNanos;
    for (PendingRequest request : requests) {
      sendToLeader(request, newLeader, nowNanos);
    }
  }

  /**
   * The silence of the leader's endpoint counts for all of its shards. A session with few requests
   * would otherwise wait for a failed node once for each of them.
   */
  private long computeSearchDueNanos() {
    return leader == null
        ? search.computeDueNanos(silenceStartNanos)
        : search.computeDueNanos(
            Math.min(silenceStartNanos, leader.getSilenceStartNanos()), getExpectedDelayNanos());
  }

  private void searchIfDue(long nowNanos) {
    if (requests.isEmpty() || nowNanos < computeSearchDueNanos()) {
      return;
    }
    search.updateQueueDelay(requests);
    if (nowNanos < computeSearchDueNanos()) {
      return;
    }
    search.recordRound(getExpectedDelayNanos(), nowNanos);
    canFollowHint = true;
    for (RequestChannel replica : replicas) {
      sendSearchRequest(replica, nowNanos);
    }
  }

  private void sendSearchRequest(RequestChannel replica, long nowNanos) {
    PendingRequest request =
        replica == leader ? null : SearchRounds.selectRequest(requests, replica, nowNanos);
    // A large copy would compete with the leader's for the link. The router's probe is small.
    if (request != null && (leader == null || request.sizeBytes <= MAX_SEARCH_REQUEST_BYTES)) {
      sendCopy(request, replica, nowNanos);
    }
  }

  private void sendToLeader(PendingRequest request, RequestChannel target, long nowNanos) {
    long dueNanos =
        nowNanos < request.earliestSendNanos
            ? request.earliestSendNanos
            : sendCopy(request, target, nowNanos);
    requests.scheduleScan(dueNanos);
    if (target.isBackingOff(nowNanos)) {
      leader = null;
    }
  }

  /** Sends a copy unless {@code target} has one, and returns when to try again. */
  private long sendCopy(PendingRequest request, RequestChannel target, long nowNanos) {
    Copy copy = request.findCopy(target);
    if (copy != null && copy.isInFlight(nowNanos)) {
      return copy.getResendNanos();
    }
    int closeCount = target.getCloseCount();
    if (copy != null
        && copy.closeCount == closeCount
        && !target.tryStartRepetition(shardId, nowNanos)) {
      // The skipped repetition postpones the next one like a sent one.
      return request.recordCopy(target, getExpectedDelayNanos(), nowNanos);
    }
    // A request is relayed at most once, so relays form no cycle.
    boolean mayRelay = target == leader && request.assertedOrigin == null;
    int unreachableEndpoint = mayRelay ? bypass.probeUnreachableEndpoint(nowNanos) : Endpoints.NONE;
    if (!target.trySend(
        request.createFrame(shardId, mapEpoch, unreachableEndpoint, nowNanos), nowNanos)) {
      return nowNanos;
    }
    request.traceCopy(target, nowNanos);
    if (closeCount != target.getCloseCount()) {
      requests.scheduleScan(
          nowNanos); // The channel replaced a silent connection, with all its copies.
    }
    return request.recordCopy(target, getExpectedDelayNanos(), nowNanos);
  }
}
