package io.intervalkv.transport.routing;

import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to shard leaders for a client or a server loop. Deterministic, and confined to
 * one event loop. {@link ShardRoute} describes how it finds a leader.
 */
public final class ShardRouter implements ShardRequester {
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UNAVAILABLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than a failover, so that the failure of a node does not make all clients search. */
  private static final long MAP_SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * Applies while other leaders reply, and so would report a later epoch. The searches of all
   * sessions would turn one slow leader into packets for every node.
   */
  private static final long INFORMED_MAP_SEARCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A healthy leader replies meanwhile, and so ends the silence of its route. */
  private static final long ABANDONED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long VERSION_QUERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;

  /** Schedules all timers except those that report a failure, which must outlive a close. */
  private final ScopedEventLoop scope;

  private final int sourceEndpoint;
  private final ServerClock clock;
  private final PastVersionBound pastVersionBound;
  private final LatencyEstimator latency = new LatencyEstimator();
  private final LinkDelay linkDelay = new LinkDelay();
  private final PriorityAging priorityAging = new PriorityAging();
  private final RequestTable requests = new RequestTable();
  private final SweepTimer sweepTimer;
  private final ChannelPool channels;
  private final ClusterMapRefresher refresher;
  private final Map<Integer, ShardRoute> routesByNodeId = new LinkedHashMap<>();
  private final Map<Integer, AvailabilityProbe> probesByShardId = new HashMap<>();
  private final ProbeKeys probeKeys = new ProbeKeys();
  private int unavailableRouteCount;
  private final List<ShardRoute> routes = new ArrayList<>();
  private @Nullable ShardRoute[] routesByShardId = new ShardRoute[0];
  private volatile ClusterMap map;
  private final ReplyFormatTracker replyFormats = new ReplyFormatTracker();
  private @Nullable ClusterMapLoader initialLoader;
  private Consumer<ClusterMap> mapListener = newMap -> {};
  private long restoreRunId = RestoreRecord.NO_RUN_ID;
  private @Nullable NodeAddress initialSender;
  private long initialMinPreferredVersion;
  private long ownerSeed = OwnedIds.NO_SEED;

  /** Whether the session's name may have changed, as after the restart of its proxy. */
  private boolean isOwnerSeedStale;

  private long lastLeaderReplyNanos;

  /**
   * Creates a router for a known map. It opens no connection before the first request.
   *
   * @param sourceEndpoint the loop's endpoint on a node, or {@link Endpoints#NONE} on a client
   */
  public ShardRouter(EventLoop loop, Connector connector, ClusterMap map, int sourceEndpoint) {
    this(loop, connector, map, sourceEndpoint, List.of());
  }

  ShardRouter(
      EventLoop loop,
      Connector connector,
      ClusterMap map,
      int sourceEndpoint,
      List<NodeAddress> seeds) {
    this.loop = loop;
    this.scope = new ScopedEventLoop(loop, "a router");
    this.map = map;
    this.sourceEndpoint = sourceEndpoint;
    this.sweepTimer = new SweepTimer(scope, this::sweepRoutes);
    this.channels = new ChannelPool(scope, connector, sourceEndpoint, new ChannelListener());
    this.refresher = new ClusterMapRefresher(scope, connector, this, seeds, sourceEndpoint);
    this.clock = new ServerClock(loop);
    this.pastVersionBound = new PastVersionBound(loop);
  }

  /**
   * Loads the cluster map from the seeds of {@code cluster}, and creates a client's router. Calls
   * one of the handlers once. TLS is a property of {@code connector}.
   */
  public static void connect(
      EventLoop loop,
      Connector connector,
      ConnectString cluster,
      long timeoutNanos,
      Consumer<ShardRouter> routerHandler,
      ConnectFailureHandler failureHandler) {
    new InitialMapLoader(loop, connector, cluster, timeoutNanos, routerHandler, failureHandler)
        .start();
  }

  /** Completes the router of a client, which then closes {@code loader} with itself. */
  void startSession(
      NodeAddress sender, long serverMicros, Reply.MapReply firstReply, ClusterMapLoader loader) {
    initialSender = sender;
    initialMinPreferredVersion = firstReply.minPreferredVersion();
    ownerSeed = firstReply.ownerSeed();
    initialLoader = loader;
    clock.addSample(serverMicros, loop.getMonotonicNanos());
    linkDelay.recordConnection(loader.getMapDelayNanos());
    refresher.scheduleIdleSearch();
  }

  /** Takes a reply from outside the request channels, whose map then causes no further fetch. */
  void adoptMapReply(Reply.MapReply reply) {
    adoptOwnerSeed(reply);
    updateClusterMap(reply.map());
  }

  /** A node of format 6 sends no seed. */
  private void adoptOwnerSeed(Reply.MapReply reply) {
    if (reply.ownerSeed() != OwnedIds.NO_SEED) {
      ownerSeed = reply.ownerSeed();
    }
  }

  /** Returns a random id that the nodes attribute to the name of this session. */
  public long createOwnedId() {
    return OwnedIds.createId(loop.getRandom().nextLong(), ownerSeed);
  }

  @Override
  public ClusterMap getClusterMap() {
    return map;
  }

  /** Calls {@code listener} with each later map that the router adopts, from whatever source. */
  public void setMapListener(Consumer<ClusterMap> listener) {
    mapListener = listener;
  }

  /** Adopts {@code newMap} if it is a later epoch of the same cluster. Calls no reply handler. */
  public void updateClusterMap(ClusterMap newMap) {
    if (scope.isClosed()
        || newMap.getClusterId() != map.getClusterId()
        || newMap.getEpoch() <= map.getEpoch()) {
      return;
    }
    map = newMap;
    replyFormats.recordMap(map);
    channels.removeStaleChannels(map);
    long nowNanos = loop.getMonotonicNanos();
    for (ShardRoute route : routesByShardId) {
      if (route != null && map.hasShard(route.getShardId())) {
        route.updateReplicas(getReplicaChannels(route.getShardId()), map.getEpoch(), nowNanos);
      }
    }
    for (int nodeId : List.copyOf(routesByNodeId.keySet())) {
      ShardRoute route = getNodeRoute(nodeId);
      if (map.hasNode(nodeId)) {
        route.updateReplicas(getNodeChannels(nodeId), map.getEpoch(), nowNanos);
      } else {
        routesByNodeId.remove(nodeId);
        routes.remove(route);
        for (PendingRequest request : route.removeAllRequests()) {
          requests.removeRequest(request);
          failRequest(request.handler, describeAbsentNode(nodeId));
        }
      }
    }
    sweepTimer.scheduleSweeps(nowNanos);
    refresher.handleMapChange();
    mapListener.accept(map);
  }

  /**
   * Runs {@code callback} at once if no reply has reported a later epoch than the map's, and
   * otherwise after a short attempt to fetch that map.
   */
  public void runWithCurrentMap(Runnable callback) {
    refresher.runAfterFetch(callback);
  }

  /**
   * Runs {@code callback} once {@link #getInitialMinPreferredVersion} is that of a node with a data
   * replica, or after a short attempt. The version of any other node stands still.
   */
  public void runWithMinPreferredVersion(Runnable callback) {
    List<Integer> hostIds =
        map.getDataShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .map(Endpoints::getNodeId)
            .distinct()
            .toList();
    // The address of a proxy, or an alias, does not show which node has answered.
    if (map.findNode(Objects.requireNonNull(initialSender))
        .map(node -> hostIds.contains(node.nodeId()))
        .orElse(hostIds.size() == map.getNodes().size())) {
      callback.run();
      return;
    }
    sendToNode(
        hostIds.get(loop.getRandom().nextInt(hostIds.size())),
        new Request.GetClusterMap(),
        loop.getMonotonicNanos() + extendTimeout(VERSION_QUERY_TIMEOUT_NANOS),
        ReplyHandler.of(
            reply -> {
              if (reply instanceof Reply.MapReply mapReply) {
                initialMinPreferredVersion =
                    Math.max(initialMinPreferredVersion, mapReply.minPreferredVersion());
              }
              callback.run();
            },
            error -> callback.run()));
  }

  /** Returns the {@link Reply.MapReply#minPreferredVersion} of a client's first maps. */
  public long getInitialMinPreferredVersion() {
    return initialMinPreferredVersion;
  }

  public PastVersionBound getPastVersionBound() {
    return pastVersionBound;
  }

  public ReplyFormatTracker getReplyFormats() {
    return replyFormats;
  }

  /** Returns the cluster time, or the local time until a node has reported one. */
  public long getServerMicros() {
    return clock.getServerMicros();
  }

  /**
   * Returns the cluster time at a recent {@code monotonicNanos}, once a node has reported it. A
   * suspension of this machine can only make it too early. Thread-safe.
   */
  public OptionalLong estimateServerMicrosAt(long monotonicNanos) {
    return clock.estimateMicrosAt(monotonicNanos);
  }

  /**
   * Returns whether a node has reported the cluster time in the last 10 s, and the session knows
   * its name. The reply to a {@link Request.GetClusterMap} has both.
   */
  public boolean canCreateId() {
    return clock.hasRecentSample() && !isOwnerSeedStale;
  }

  /** Returns the creation time of a new id. */
  public long getCreationMicros() {
    return clock.getCreationMicros();
  }

  /**
   * Returns whether no leader of the data shard has answered for about a second, or several round
   * trips. Only a client's router probes such a shard, and so only it keeps this current while it
   * has no requests.
   */
  public boolean isShardUnavailable(int shardId) {
    ShardRoute route = getRoute(shardId);
    if (!isUnavailable(route)) {
      return false;
    }
    AvailabilityProbe probe = probesByShardId.get(shardId);
    if (probe != null) {
      probe.recordUse();
    }
    return true;
  }

  /** Returns for how long the shard's requests have had no reply, beyond their usual delay. */
  public long getOverdueNanos(int shardId) {
    ShardRoute route = getRoute(shardId);
    return route.getSilenceNanos(loop.getMonotonicNanos()) - route.getExpectedDelayNanos();
  }

  private boolean isUnavailable(ShardRoute route) {
    return route.isSilent()
        && route.getSilenceNanos(loop.getMonotonicNanos()) > computeUnavailableDelayNanos(route);
  }

  private long computeUnavailableDelayNanos(ShardRoute route) {
    return extendTimeout(UNAVAILABLE_DELAY_NANOS + route.getExpectedDelayNanos());
  }

  /** Returns whether the shard was unavailable when the router last had a request for it. */
  public boolean wasShardUnavailable(int shardId) {
    return getRoute(shardId).wasUnavailable();
  }

  /** Returns whether the shard has answered so recently that it cannot count as unavailable. */
  public boolean hasRecentReply(int shardId) {
    return getRoute(shardId)
        .hasReplySince(loop.getMonotonicNanos() - extendTimeout(UNAVAILABLE_DELAY_NANOS));
  }

  /** Returns whether the shard has answered so recently that a commit may rely on it. */
  public boolean isShardConfirmed(int shardId) {
    return getRoute(shardId)
        .hasReplySince(loop.getMonotonicNanos() - extendTimeout(PROBE_DELAY_NANOS));
  }

  /**
   * Records that a leader may have rejected a commit because of this shard. Replies do not end the
   * suspicion, because that leader may be the only one that cannot reach the shard.
   */
  public void suspectShard(int shardId) {
    getRoute(shardId).suspicionEndNanos = loop.getMonotonicNanos() + SUSPICION_NANOS;
  }

  public boolean isShardSuspected(int shardId) {
    return loop.getMonotonicNanos() < getRoute(shardId).suspicionEndNanos;
  }

  /** Sends a request that only a leader answers, and that times out if the shard is unavailable. */
  public void probeShard(int shardId, long deadlineNanos, ReplyHandler handler) {
    long timeoutNanos = computeUnavailableDelayNanos(getRoute(shardId));
    sendRequest(
        shardId,
        createProbeRequest(shardId),
        Math.min(deadlineNanos, loop.getMonotonicNanos() + timeoutNanos),
        handler);
  }

  /**
   * Returns {@code timeoutNanos}, or more if a healthy node needs longer over the present link. It
   * applies to each wait for a reply that has a fixed timeout instead of that of a caller.
   */
  public long extendTimeout(long timeoutNanos) {
    return linkDelay.extendTimeout(timeoutNanos);
  }

  /** Returns the smoothed time from a request to its reply, without waits for intents. */
  public long getMeanLatencyNanos() {
    return latency.getMeanNanos();
  }

  /** Returns the load of the endpoint that presumably leads the shard. */
  public EndpointLoad getLeaderLoad(int shardId) {
    return getRoute(shardId).getLeaderLoad();
  }

  /** Returns the node of {@link #getLeaderLoad}. */
  public int getLastLeaderNodeId(int shardId) {
    return getRoute(shardId).getLastLeaderNodeId();
  }

  public int getPendingRequestCount() {
    return requests.getRequestCount();
  }

  /** Returns whether so much is pending that a new request would time out without being sent. */
  public boolean isFull() {
    return requests.isFull();
  }

  @Override
  public void sendRequest(int shardId, Request request, long deadlineNanos, ReplyHandler handler) {
    sendRequest(shardId, request, RequestFrame.ADMITTED, deadlineNanos, handler);
  }

  /**
   * Sends a request that the node may answer with {@link ErrorCode#NOT_ADMITTED}.
   *
   * @return its id for {@link #abandonRequest}
   */
  public long sendRequest(
      int shardId, Request request, int priority, long deadlineNanos, ReplyHandler handler) {
    return addRequest(getRoute(shardId), request, priority, null, deadlineNanos, handler);
  }

  /** Lets a request time out soon if it is still pending, which releases it and its handler. */
  public void abandonRequest(long requestId) {
    PendingRequest request = requests.findRequest(requestId);
    if (request != null && !scope.isClosed()) {
      long nowNanos = loop.getMonotonicNanos();
      request.route.limitDeadline(request, nowNanos + ABANDONED_TIMEOUT_NANOS);
      sweepTimer.scheduleSweep(request.route, nowNanos);
    }
  }

  @Override
  public void relayRequest(
      RequestFrame frame, int leaderEndpoint, long deadlineNanos, ReplyHandler handler) {
    if (frame.request().hasReply()) {
      addRequest(
          getRoute(frame.shardId()),
          frame.request(),
          frame.priority(),
          frame,
          deadlineNanos,
          handler);
      return;
    }
    RequestChannel leader = scope.isClosed() ? null : channels.findChannel(map, leaderEndpoint);
    if (leader != null) {
      leader.trySend(frame, loop.getMonotonicNanos());
    }
  }

  /** Sets the {@link RequestFrame#restoreRunId} of later requests. */
  public void setRestoreRunId(long runId) {
    restoreRunId = runId;
  }

  /** Like {@link #sendRequest}, but to loop 0 of one node, for requests that concern no shard. */
  public void sendToNode(int nodeId, Request request, long deadlineNanos, ReplyHandler handler) {
    if (map.hasNode(nodeId)) {
      addRequest(
          getNodeRoute(nodeId), request, RequestFrame.ADMITTED, null, deadlineNanos, handler);
    } else {
      failRequest(handler, describeAbsentNode(nodeId));
    }
  }

  @Override
  public void sendOneWay(int shardId, Request request) {
    if (!scope.isClosed()) {
      getRoute(shardId).sendOneWay(request, loop.getMonotonicNanos());
    }
  }

  /** Sends no further frame, and calls no reply handler. {@link #close} must follow. */
  public void stopSending() {
    scope.close();
    channels.disableChannels();
  }

  /** Closes the connections after the frames sent so far. Pending and later requests time out. */
  public void close() {
    scope.close();
    if (initialLoader != null) {
      initialLoader.close();
    }
    refresher.close();
    channels.close();
    for (ShardRoute route : List.copyOf(routes)) {
      for (PendingRequest request : route.removeAllRequests()) {
        requests.removeRequest(request);
        request.handler.handleTimeout("the connection to the cluster was closed locally");
      }
    }
  }

  Request createProbeRequest(int shardId) {
    return new Request.Read(0, Request.Read.LATEST, List.of(probeKeys.findKey(map, shardId)));
  }

  /** Returns how many routes were unavailable in the last sweep. */
  int getUnavailableRouteCount() {
    return unavailableRouteCount;
  }

  boolean isClosed() {
    return scope.isClosed();
  }

  private void failRequest(ReplyHandler handler, String error) {
    // The delay keeps a caller that repeats its request from spinning.
    loop.schedule(SweepTimer.MIN_DELAY_NANOS, () -> handler.handleTimeout(error));
  }

  private static String describeAbsentNode(int nodeId) {
    return "node " + nodeId + " is not a member of the cluster";
  }

  /** Returns the id of the request, or 0 if it is refused. */
  private long addRequest(
      ShardRoute route,
      Request request,
      int priority,
      @Nullable RequestFrame relayed,
      long deadlineNanos,
      ReplyHandler handler) {
    if (scope.isClosed() || requests.isFull()) {
      failRequest(
          handler, scope.isClosed() ? "the router is closed" : "too many requests are pending");
      return 0;
    }
    // The reserve is for the shards that answer, and to commits and their outcomes.
    if (requests.isUsingReserve()
        && (request instanceof Request.Read || request instanceof Request.Scan)
        && !(handler instanceof AvailabilityProbe)
        && isUnavailable(route)) {
      failRequest(handler, "the shard is unavailable, and too many requests are pending");
      return 0;
    }
    long nowNanos = loop.getMonotonicNanos();
    PendingRequest pending =
        new PendingRequest(
            requests.allocateRequestId(),
            route,
            request,
            priority,
            relayed == null ? restoreRunId : relayed.restoreRunId(),
            relayed == null ? null : relayed.assertedOrigin(),
            nowNanos,
            deadlineNanos,
            handler);
    requests.addRequest(pending);
    priorityAging.addRequest(pending);
    route.addRequest(pending, nowNanos);
    sweepTimer.scheduleSweep(route, nowNanos);
    return pending.requestId;
  }

  private void sweepRoutes() {
    long nowNanos = loop.getMonotonicNanos();
    List<PendingRequest> expiredRequests = new ArrayList<>();
    int routeCount = 0;
    for (ShardRoute route : List.copyOf(sweepTimer.getActiveRoutes())) {
      if (route.hasRequests()) {
        route.recordLeaderProgress(nowNanos);
        probeIfSilent(route, PROBE_DELAY_NANOS, nowNanos);
        searchMapIfSilent(route, nowNanos);
        route.sweepRequests(nowNanos, expiredRequests);
        routeCount += isUnavailable(route) ? 1 : 0;
      }
    }
    unavailableRouteCount = routeCount;
    sweepTimer.recordUnavailableRoutes(routeCount, nowNanos);
    expiredRequests.forEach(requests::removeRequest);
    for (PendingRequest request : expiredRequests) {
      linkDelay.recordExpiry(request);
      request.handler.handleTimeout(request.route.describeErrors(request));
      // Otherwise each timeout below the probe delay would end the silence.
      if (request.request instanceof Request.Prepare) {
        probeIfSilent(request.route, /* delayNanos= */ 0, nowNanos);
      }
    }
    for (PendingRequest request : expiredRequests) {
      if (!request.route.hasRequests()) {
        request.route.resetSilence(isUnavailable(request.route));
      }
    }
    sweepTimer.scheduleSweeps(loop.getMonotonicNanos());
  }

  /** The replicas may have moved, and their former nodes may be gone. */
  private void searchMapIfSilent(ShardRoute route, long nowNanos) {
    long delayNanos =
        nowNanos - lastLeaderReplyNanos < MAP_SEARCH_DELAY_NANOS && lastLeaderReplyNanos != 0
            ? INFORMED_MAP_SEARCH_DELAY_NANOS
            : MAP_SEARCH_DELAY_NANOS;
    if (route.areAllReplicasUnreachable()
        || route.getSilenceNanos(nowNanos) > delayNanos + route.getExpectedDelayNanos()) {
      refresher.searchMapIfDue();
    }
  }

  private void probeIfSilent(ShardRoute route, long delayNanos, long nowNanos) {
    int shardId = route.getShardId();
    if (sourceEndpoint != Endpoints.NONE
        || shardId == ClusterMap.METADATA_SHARD_ID
        || route.getSilenceNanos(nowNanos) < delayNanos + route.getExpectedDelayNanos()
        || !map.hasShard(shardId)) {
      return;
    }
    AvailabilityProbe probe =
        probesByShardId.computeIfAbsent(shardId, id -> new AvailabilityProbe(loop, this, id));
    if (!probe.isActive()) {
      probe.startProbing();
    }
  }

  private ShardRoute getRoute(int shardId) {
    ShardRoute route = shardId < routesByShardId.length ? routesByShardId[shardId] : null;
    if (route == null) {
      route = new ShardRoute(shardId, getReplicaChannels(shardId), map.getEpoch(), latency);
      if (shardId >= routesByShardId.length) {
        routesByShardId = Arrays.copyOf(routesByShardId, shardId * 2 + 1);
      }
      routesByShardId[shardId] = route;
      routes.add(route);
    }
    return route;
  }

  private ShardRoute getNodeRoute(int nodeId) {
    ShardRoute route = routesByNodeId.get(nodeId);
    if (route == null) {
      route = new ShardRoute(0, getNodeChannels(nodeId), map.getEpoch(), new LatencyEstimator());
      routesByNodeId.put(nodeId, route);
      routes.add(route);
    }
    return route;
  }

  private List<RequestChannel> getReplicaChannels(int shardId) {
    return map.getShard(shardId).listMembers().stream()
        .map(endpoint -> channels.getChannel(map, endpoint))
        .toList();
  }

  private List<RequestChannel> getNodeChannels(int nodeId) {
    return List.of(channels.getChannel(map, Endpoints.createEndpoint(nodeId, 0)));
  }

  private final class ChannelListener implements RequestChannel.Listener {
    @Override
    public void handleReply(RequestChannel channel, ReplyFrame frame) {
      long nowNanos = loop.getMonotonicNanos();
      clock.addSample(frame.serverMicros(), nowNanos);
      pastVersionBound.addReport(frame.serverMicros(), frame.unconfirmedMicros(), nowNanos);
      refresher.recordEpoch(channel, frame.mapEpoch(), frame.lastNodeId());
      channel.getLoad().recordReply(frame, nowNanos);
      channel.lastReplyNanos = nowNanos;
      replyFormats.recordReply(channel.replyFormatVersion, frame.mapEpoch(), map);
      PendingRequest request = requests.findRequest(frame.requestId());
      Reply reply = frame.reply();
      if (reply instanceof Reply.MapReply mapReply) {
        isOwnerSeedStale = false;
        adoptOwnerSeed(mapReply);
      }
      if (request == null) {
        if (reply instanceof Reply.MapReply mapReply) {
          updateClusterMap(mapReply.map());
        } else if (!(reply instanceof Reply.Failure)) {
          linkDelay.recordLateReply(frame.requestId(), nowNanos);
        }
        return;
      }
      if (reply instanceof Reply.Failure failure
          && retryRequest(request, channel, failure, frame.mapEpoch(), nowNanos)) {
        sweepTimer.scheduleSweep(request.route, nowNanos);
        return;
      }
      if (reply instanceof Reply.ReadReply || reply instanceof Reply.StateReply) {
        lastLeaderReplyNanos = nowNanos;
      }
      linkDelay.addSample(nowNanos - request.startNanos, nowNanos);
      requests.removeRequest(request);
      request.route.completeRequest(request, channel, !(reply instanceof Reply.Failure), nowNanos);
      sweepTimer.scheduleSweep(request.route, nowNanos);
      request.traceReply(channel, nowNanos);
      request.handler.handleReply(reply);
      if (requests.isEmpty()) {
        sweepTimer.cancel();
      } else {
        sweepTimer.recordReply(nowNanos);
      }
    }

    @Override
    public void handleFirstTimeReport() {
      pastVersionBound.expireBound();
    }

    @Override
    public void handleTrace(Trace trace) {
      PendingRequest request = requests.findRequest(trace.getRequestId());
      if (request != null) {
        trace.recordArrival(Stage.SESSION_QUEUE, loop.getMonotonicNanos());
        request.replyTrace = trace;
      }
    }

    @Override
    public void handleClose(RequestChannel channel) {
      long nowNanos = loop.getMonotonicNanos();
      isOwnerSeedStale |= ownerSeed != OwnedIds.NO_SEED && !channels.hasAnsweredConnection();
      for (ShardRoute route : routes) {
        route.handleClose(channel, nowNanos);
      }
      sweepTimer.scheduleSweeps(nowNanos);
    }

    /** Returns false if repeating the request cannot cure {@code failure}. */
    private boolean retryRequest(
        PendingRequest request,
        RequestChannel channel,
        Reply.Failure failure,
        long nodeEpoch,
        long nowNanos) {
      ShardRoute route = request.route;
      return switch (failure.code()) {
        case NOT_LEADER, WRONG_SHARD, NOT_READY -> {
          int hint = failure.leaderHint();
          boolean isHintUnlisted = hint != Endpoints.NONE && route.findReplica(hint) == null;
          if (isHintUnlisted || failure.code() == ErrorCode.WRONG_SHARD) {
            refresher.fetchMapIfStale();
          }
          // A node with an older map may name a leader that has left the shard.
          if (isHintUnlisted && nodeEpoch >= map.getEpoch()) {
            RequestChannel hinted = channels.findChannel(map, hint);
            if (hinted != null) {
              route.addHintedReplica(hinted);
            }
          }
          boolean isFromLeader = route.isConfirmedLeader(channel);
          route.handleRedirect(request, channel, failure, nowNanos);
          if (isFromLeader
              && hint != Endpoints.NONE
              && route.getLeaderEndpoint() == hint
              && route.getShardId() != ClusterMap.METADATA_SHARD_ID) {
            LeaderGroups.followTransfer(
                routes,
                route,
                Endpoints.getNodeId(channel.getEndpoint()),
                Endpoints.getNodeId(hint),
                nowNanos);
          }
          yield true;
        }
        case QUEUE_FULL, LOG_BACKLOG, WAIT_EXPIRED -> {
          if (failure.code() == ErrorCode.QUEUE_FULL) {
            priorityAging.raisePriority(request, nowNanos);
          }
          route.scheduleRepetition(request, channel, failure, loop.getRandom(), nowNanos);
          yield true;
        }
        case PERMISSION_DENIED -> {
          // The id may be that of a former name, or of none. Only these requests introduce an id.
          if (request.request instanceof Request.Prepare
              || request.request instanceof Request.Pin) {
            channel.trySend(ClusterMapRefresher.MAP_REQUEST, nowNanos);
          }
          yield false;
        }
        case NOT_ADMITTED,
            SNAPSHOT_TOO_OLD,
            FUTURE_VERSION,
            INVALID_REQUEST,
            RESTORE_IN_PROGRESS,
            FEED_NOT_FOUND,
            FEED_EXPIRED ->
            false;
      };
    }
  }
}
