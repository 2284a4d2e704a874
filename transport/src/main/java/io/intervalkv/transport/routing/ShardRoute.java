package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.transport.routing.PendingRequest.Copy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The presumed leader and the pending requests of one shard.
 *
 * <p>Requests go to the presumed leader only. While there is none, or it is silent, a <em>search
 * round</em> periodically sends one request to the other replicas too. Their hints or their reply
 * move all pending requests. So a failure costs one extra request per round, whatever the load.
 */
final class ShardRoute {
  private static final long MIN_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A leader may have received one-way requests this long before its last reply, and lost them. */
  private static final long REPLICATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Applies while all requests may be queued for intents, which explains the leader's silence. */
  private static final long MAX_QUEUED_SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  // In an outage some request is always due, and a scan in each sweep would saturate the loop.
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_OUTAGE_REQUEST_COUNT = 256;
  private static final long OUTAGE_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shardId;
  private final LatencyEstimator latency;
  private final IntrusiveList<PendingRequest> requests = new IntrusiveList<>();
  private final RecentOneWayRequests oneWayRequests = new RecentOneWayRequests();
  private final LeaderBypass bypass = new LeaderBypass();
  private List<RequestChannel> mapReplicas;

  /** {@link #mapReplicas}, and at most one hinted leader that the map does not list yet. */
  private List<RequestChannel> replicas;

  private long mapEpoch;
  private long pendingBytes;

  private @Nullable RequestChannel leader;
  private RequestChannel lastLeader;
  private long leaderChangeNanos;
  private long lastReplyNanos;

  /** Since when requests have been waiting without a reply from a leader, or 0. */
  private long silenceStartNanos;

  /** One hint is followed per reply or search round, so cyclic hints cannot cause a storm. */
  private boolean canFollowHint = true;

  private long lastSearchNanos;

  /** Whether the shard was unavailable when its last request expired. */
  private boolean wasUnavailable;

  /** Whether the {@link SweepTimer} lists this route. */
  boolean isActive;

  /** Not above {@link #findMinQueueNanos}, and exact after a sweep that could have searched. */
  private long minQueueNanos;

  /** No request needs to be sent or expired before this time. */
  private long nextScanNanos = Long.MAX_VALUE;

  /** Postpones {@link #nextScanNanos} during an outage. */
  private long minScanNanos;

  /** The requests whose deadline precedes {@link #minScanNanos}. They expire without a scan. */
  private final TreeSet<PendingRequest> expiringRequests =
      new TreeSet<>(
          Comparator.<PendingRequest>comparingLong(request -> request.deadlineNanos)
              .thenComparingLong(request -> request.requestId));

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

  boolean hasRequests() {
    return !requests.isEmpty();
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
    return latency.getExpectedDelayNanos(Math.min(pendingBytes, Limits.MAX_FRAME_BYTES));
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
      lastSearchNanos = 0;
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
    if (requests.isEmpty()) {
      nextScanNanos = Long.MAX_VALUE;
      minQueueNanos = Long.MAX_VALUE;
    }
    minQueueNanos = Math.min(minQueueNanos, getSearchDelayNanos(request));
    requests.addLast(request);
    pendingBytes += request.sizeBytes;
    scheduleExpiry(request);
    if (leader != null) {
      sendToLeader(request, leader, nowNanos);
    }
    if (leader == null) {
      searchIfDue(nowNanos);
    }
  }

  void limitDeadline(PendingRequest request, long maxDeadlineNanos) {
    expiringRequests.remove(request);
    request.deadlineNanos = Math.min(request.deadlineNanos, maxDeadlineNanos);
    scheduleExpiry(request);
  }

  private void scheduleExpiry(PendingRequest request) {
    nextScanNanos = Math.min(nextScanNanos, request.deadlineNanos);
    if (request.deadlineNanos < minScanNanos) {
      expiringRequests.add(request);
    }
  }

  private void removeRequest(PendingRequest request) {
    request.removeFromList();
    expiringRequests.remove(request);
    pendingBytes -= request.sizeBytes;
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
    removeRequest(request);
    recordReply(nowNanos);
    Copy copy = request.findCopy(source);
    if (copy == null || !isFromLeader) {
      return;
    }
    if (request.getMaxQueueNanos() == 0) {
      latency.addSample(nowNanos - copy.firstSendNanos, nowNanos);
    }
    if (source == leader) {
      oneWayRequests.removeRequestsBefore(nowNanos - REPLICATION_DELAY_NANOS);
    }
    // A late reply of a former leader must not move the requests back to it.
    if (source != leader && (leader == null || copy.firstSendNanos >= leaderChangeNanos)) {
      changeLeader(source, nowNanos);
    } else if (nowNanos - lastSearchNanos < MAX_SEARCH_INTERVAL_NANOS) {
      continueSearch(request, nowNanos);
    }
  }

  /**
   * Replaces the unanswered copies of {@code completedRequest}, whose replies would be dropped.
   * Followers hold them while their leader is slow, and that leader's replies prevent a new round.
   */
  private void continueSearch(PendingRequest completedRequest, long nowNanos) {
    for (RequestChannel replica : replicas) {
      if (replica != leader && isCopyInFlight(completedRequest.findCopy(replica), nowNanos)) {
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
            hinted, getExpectedDelayNanos(), requests.getSize(), nowNanos)) {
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
    if (source == leader && failure.code() == ErrorCode.WAIT_EXPIRED) {
      request.lastRefusal = failure;
      nextScanNanos = nowNanos;
    } else if (source == leader) {
      request.lastRefusal = failure;
      // The silence continues: a former leader that stays overloaded must not end the search.
      long backoffNanos = Math.max(request.overloadBackoffNanos, MIN_OVERLOAD_BACKOFF_NANOS);
      request.earliestSendNanos = nowNanos + random.nextLong(backoffNanos / 2, backoffNanos);
      request.overloadBackoffNanos = Math.min(backoffNanos * 2, MAX_OVERLOAD_BACKOFF_NANOS);
      nextScanNanos = Math.min(nextScanNanos, request.earliestSendNanos);
    }
    lastFailure = failure;
  }

  void handleClose(RequestChannel channel, long nowNanos) {
    if (channel == leader) {
      leader = null;
      lastSearchNanos = 0;
      searchIfDue(nowNanos);
    }
  }

  /** Returns the time before which a sweep has nothing to do. */
  long getSweepDueNanos() {
    if (requests.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long dueNanos =
        expiringRequests.isEmpty()
            ? Math.max(nextScanNanos, minScanNanos)
            : expiringRequests.first().deadlineNanos;
    return Math.min(dueNanos, computeSearchDueNanos());
  }

  /** Sends what is due, and moves requests whose deadline has passed to {@code expiredRequests}. */
  void sweepRequests(long nowNanos, List<PendingRequest> expiredRequests) {
    while (!expiringRequests.isEmpty() && nowNanos >= expiringRequests.first().deadlineNanos) {
      PendingRequest request = expiringRequests.first();
      removeRequest(request);
      expiredRequests.add(request);
    }
    if (nowNanos >= Math.max(nextScanNanos, minScanNanos)) {
      if (requests.getSize() > MIN_OUTAGE_REQUEST_COUNT
          && getSilenceNanos(nowNanos) > MIN_OUTAGE_NANOS) {
        minScanNanos = nowNanos + OUTAGE_SCAN_INTERVAL_NANOS;
      }
      nextScanNanos = Long.MAX_VALUE;
      for (PendingRequest request : requests) {
        if (nowNanos >= request.deadlineNanos) {
          removeRequest(request);
          expiredRequests.add(request);
          continue;
        }
        scheduleExpiry(request);
        if (leader != null) {
          sendToLeader(request, leader, nowNanos);
        }
      }
    }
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
    removed.forEach(this::removeRequest);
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
    minScanNanos = 0;
    expiringRequests.clear();
    wasUnavailable = false;
    silenceStartNanos = requests.isEmpty() ? 0 : nowNanos;
    canFollowHint = true;
    lastFailure = null;
  }

  private void changeLeader(RequestChannel newLeader, long nowNanos) {
    leader = newLeader;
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

  /** The interval between two search rounds grows with the silence. */
  private long computeSearchDueNanos() {
    long intervalNanos =
        Math.min(
            Math.max((lastSearchNanos - silenceStartNanos) / 3, MIN_SEARCH_INTERVAL_NANOS),
            MAX_SEARCH_INTERVAL_NANOS);
    long dueNanos = lastSearchNanos == 0 ? 0 : lastSearchNanos + intervalNanos;
    return leader == null
        ? dueNanos
        : Math.max(
            dueNanos,
            Math.max(silenceStartNanos + getExpectedDelayNanos(), lastSearchNanos) + minQueueNanos);
  }

  private void searchIfDue(long nowNanos) {
    if (requests.isEmpty() || nowNanos < computeSearchDueNanos()) {
      return;
    }
    minQueueNanos = findMinQueueNanos();
    if (nowNanos < computeSearchDueNanos()) {
      return;
    }
    lastSearchNanos = nowNanos;
    canFollowHint = true;
    for (RequestChannel replica : replicas) {
      sendSearchRequest(replica, nowNanos);
    }
  }

  private void sendSearchRequest(RequestChannel replica, long nowNanos) {
    PendingRequest request = replica == leader ? null : selectSearchRequest(replica, nowNanos);
    if (request != null) {
      sendCopy(request, replica, nowNanos);
    }
  }

  /** Returns for how long waits for intents can explain the silence of the leader. */
  private long findMinQueueNanos() {
    long queueNanos = Long.MAX_VALUE;
    for (PendingRequest request : requests) {
      queueNanos = Math.min(queueNanos, getSearchDelayNanos(request));
      if (queueNanos == 0) {
        break;
      }
    }
    return queueNanos;
  }

  private static long getSearchDelayNanos(PendingRequest request) {
    return request.request instanceof Request.Reserve
        ? request.getMaxQueueNanos()
        : Math.min(request.getMaxQueueNanos(), MAX_QUEUED_SEARCH_DELAY_NANOS);
  }

  /** Returns the latest of the smallest requests that {@code replica} is not working on. */
  private @Nullable PendingRequest selectSearchRequest(RequestChannel replica, long nowNanos) {
    PendingRequest smallest = null;
    for (PendingRequest request : requests) {
      if ((smallest == null || request.sizeBytes <= smallest.sizeBytes)
          && !isCopyInFlight(request.findCopy(replica), nowNanos)) {
        smallest = request;
      }
    }
    return smallest;
  }

  private void sendToLeader(PendingRequest request, RequestChannel target, long nowNanos) {
    long dueNanos =
        nowNanos < request.earliestSendNanos
            ? request.earliestSendNanos
            : sendCopy(request, target, nowNanos);
    nextScanNanos = Math.min(nextScanNanos, dueNanos);
    if (target.isBackingOff(nowNanos)) {
      leader = null;
    }
  }

  /** Sends a copy unless {@code target} has one, and returns when to try again. */
  private long sendCopy(PendingRequest request, RequestChannel target, long nowNanos) {
    Copy copy = request.findCopy(target);
    if (copy != null && isCopyInFlight(copy, nowNanos)) {
      return copy.resendNanos;
    }
    int closeCount = target.getCloseCount();
    // A request is relayed at most once, so relays form no cycle.
    boolean mayRelay = target == leader && request.assertedOrigin == null;
    if (!target.trySend(
        new RequestFrame(
            request.requestId,
            shardId,
            mapEpoch,
            request.request,
            mayRelay ? bypass.probeUnreachableEndpoint(nowNanos) : Endpoints.NONE,
            request.restoreRunId,
            Math.max(1, Math.min((request.deadlineNanos - nowNanos) / 1000, Integer.MAX_VALUE)),
            request.priority,
            request.assertedOrigin),
        nowNanos)) {
      return nowNanos;
    }
    request.traceCopy(target, nowNanos);
    if (closeCount != target.getCloseCount()) {
      nextScanNanos = nowNanos; // The channel replaced a silent connection, with all its copies.
    }
    if (copy == null || copy.isLost()) {
      copy = request.addCopy(target, nowNanos);
    }
    // A repetition on one connection only helps if the node dropped the request, which is rare.
    // The delay triples each time, so that a slow leader gets few duplicates.
    long delayNanos = Math.max(MIN_RESEND_DELAY_NANOS, 4 * getExpectedDelayNanos());
    copy.resendNanos =
        nowNanos
            + request.getMaxQueueNanos()
            + Math.max(delayNanos, 2 * (nowNanos - copy.firstSendNanos));
    return copy.resendNanos;
  }

  private static boolean isCopyInFlight(@Nullable Copy copy, long nowNanos) {
    return copy != null && !copy.isLost() && nowNanos < copy.resendNanos;
  }
}
