package io.intervalkv.server.request;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.flow.LoopThrottle;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.server.metrics.LatencyHistogram;
import io.intervalkv.server.metrics.LoadCounters;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes the requests that reach one loop, and bounds the unanswered ones. */
public final class RequestDispatcher {
  private static final String OVERLOADED_COUNTER = "requests_overloaded";
  private static final Reply QUEUE_FULL =
      new Reply.Failure(ErrorCode.QUEUE_FULL, "the node has too many unanswered requests");
  private static final Reply NOT_ADMITTED = new Reply.Failure(ErrorCode.NOT_ADMITTED, "overload");
  private static final Reply PROBE_REPLY = new Reply.Failure(ErrorCode.NOT_READY, "");

  /** Exceeds a jumbo frame. */
  private static final Reply LARGE_PROBE_REPLY =
      new Reply.Failure(ErrorCode.NOT_READY, " ".repeat(10_000));

  private static final Reply NOT_STARTED =
      new Reply.Failure(
          ErrorCode.NOT_READY,
          "the node is starting, or has an empty data directory and waits for its cluster or for 'intervalkv init'");

  /** A quarter of the largest value that a read copies without a reservation. */
  private static final int ESTIMATED_BYTES_PER_READ_KEY = 1024;

  /** The running loop. */
  public interface Host {
    ClusterMap getClusterMap();

    /**
     * Returns whether the cluster may exist on this node's disk only. If that disk is lost, another
     * cluster forms, which would refuse every client that has loaded this map.
     */
    boolean isForming();

    /** See {@link ReplyFrame#serverMicros}. */
    long getServerMicros();

    /** See {@link ReplyFrame#unconfirmedMicros}. */
    long computeUnconfirmedMicros();

    /** See {@link Reply.MapReply#minPreferredVersion}. */
    long getMinPreferredVersion();

    @Nullable RequestTarget findReplica(int shardId);

    Collection<? extends RequestTarget> getReplicas();

    /** Applies an operator's confirmation of the disk on all loops, before any later status. */
    void confirmNodeDisk(boolean isDataLossAccepted);

    Reply updateTicket(Request.UpdateTicket request);

    /** Gathers the status of all loops. {@code callback} runs on this loop. */
    void collectNodeStatus(Consumer<NodeStatus> callback);

    void countEvent(String counterName);

    /** Returns whether the log or the state store is so far behind that large writes must wait. */
    boolean isStorageCongested();

    long getRoundTripNanos();

    /**
     * Reports whether the loop has an admission threshold, or its own entries may be queuing on its
     * links.
     */
    default void setOverloaded(boolean isOverloaded) {}

    /**
     * Reports a sample of the loop's own queue. The last one of a series has no threshold.
     *
     * @param isGrowing whether the load, and not a stall, lengthens that queue
     * @param isThrottling whether that queue makes the loop refuse transactions
     */
    default void reportLoopQueue(boolean isGrowing, boolean isThrottling) {}
  }

  private final EventLoop loop;
  private final RequestLimits limits;
  private final RequestScheduler scheduler;
  final AdmissionController admission;
  final LargeTransfers transfers;
  final BlockedRequests blockedRequests;
  final RequestTimer timer;
  final AuditLog auditLog;
  private final LoadCounters load;
  private final Map<ClientConnection, Integer> lastNodeIdsByWatcher = new LinkedHashMap<>();
  private @Nullable Host host;
  private long lastConnectionId;
  private int unansweredCount;
  private long unansweredBytes;

  public RequestDispatcher(EventLoop loop, RequestLimits limits, LoopDiagnostics diagnostics) {
    this.loop = loop;
    this.timer =
        new RequestTimer(diagnostics, () -> host == null ? 0 : host.getClusterMap().getClusterId());
    this.load = diagnostics.metrics().load;
    this.auditLog = new AuditLog(loop);
    this.limits = limits;
    this.blockedRequests = new BlockedRequests(limits);
    this.admission =
        new AdmissionController(
            loop, new LoopBacklog(), limits.maxUnansweredCount() / 4, this::reportLoad);
    this.scheduler = new RequestScheduler(loop, this::announceRequest, this::serveRequest);
    this.transfers =
        new LargeTransfers(
            loop,
            limits,
            () -> !Objects.requireNonNull(host).isStorageCongested(),
            () -> Objects.requireNonNull(host).getRoundTripNanos(),
            this::refuseRequest);
  }

  /** Until this call, every request gets a failure that tells the sender to repeat it. */
  public void startServing(Host runningHost) {
    host = runningHost;
  }

  public ConnectionListener acceptConnection(Connection connection) {
    return new ClientConnection(this, connection, ++lastConnectionId);
  }

  void dispatchRequest(RequestFrame frame, int encodedBytes, ClientConnection connection) {
    int frameBytes =
        frame.request() instanceof Request.Prepare prepare
            ? FlowControlSettings.computeWeightedBytes(encodedBytes, prepare.accesses().size())
            : encodedBytes;
    int countedBytes = estimateBytes(frame.request(), frameBytes);
    LatencyHistogram histogram = timer.selectHistogram(frame.request());
    InboundRequest request =
        histogram == null
            ? new InboundRequest(frame, frameBytes, countedBytes, connection)
            : new TimedRequest(
                frame, frameBytes, countedBytes, connection, histogram, loop.getMonotonicNanos());
    // Prepares complete running transactions, so the upper half of the count is reserved for them.
    int maxCount =
        frame.request() instanceof Request.Prepare
            ? limits.maxUnansweredCount()
            : limits.maxUnansweredCount() / 2;
    boolean isOverloaded =
        countRunningRequests() >= maxCount
            || unansweredBytes - blockedRequests.getBytes() >= limits.maxUnansweredBytes()
            || connection.isCongested();
    if (request.hasReply()) {
      unansweredCount++;
      unansweredBytes += request.countedBytes;
    }
    if (host == null) {
      request.sendReply(NOT_STARTED);
      return;
    }
    switch (frame.request()) {
      case Request.Read _ when frame.requestId() == RequestFrame.PROBE_ID ->
          request.sendReply(LARGE_PROBE_REPLY);
      case Request.Read _,
          Request.Scan _,
          Request.Enumerate _,
          Request.ReadFeed _,
          Request.Prepare _,
          Request.GetStatus _
          when isOverloaded ->
          refuseRequest(request);
      case Request.Read _, Request.Scan _, Request.Prepare _
          when !admission.admitRequest(frame) -> {
        host.countEvent("requests_not_admitted");
        request.sendReply(NOT_ADMITTED);
      }
      case Request.GetClusterMap _ when frame.requestId() == RequestFrame.PROBE_ID ->
          request.sendReply(PROBE_REPLY);
      case Request.GetClusterMap _ when host.isForming() -> request.sendReply(NOT_STARTED);
      case Request.GetClusterMap _ -> {
        if (frame.requestId() == RequestFrame.MEMBER_WATCH_ID) {
          lastNodeIdsByWatcher.put(connection, getLastNodeId());
        }
        request.sendReply(createMapReply(host, connection));
      }
      case Request.GetStatus _ -> sendStatus(host, connection, request);
      case Request.ConfirmDisk confirmation -> {
        host.confirmNodeDisk(confirmation.isDataLossAccepted());
        sendStatus(host, connection, request);
      }
      case Request.UpdateTicket update -> request.sendReply(host.updateTicket(update));
      default -> scheduler.addRequest(request);
    }
  }

  private void reportLoad(LoopThrottle loopThrottle, boolean isLogDelayed, int threshold) {
    Host runningHost = Objects.requireNonNull(host);
    runningHost.setOverloaded(threshold > 0 || isLogDelayed);
    if (threshold > 0) {
      boolean isStalled = ThresholdSource.decodeSource(threshold) == ThresholdSource.STALL;
      runningHost.countEvent(isStalled ? "stalled_samples" : "throttled_samples");
    }
    runningHost.reportLoopQueue(loopThrottle.isQueueGrowing(), loopThrottle.isThrottling());
  }

  private static Reply createMapReply(Host host, ClientConnection connection) {
    return new Reply.MapReply(
        host.getClusterMap(), host.getMinPreferredVersion(), connection.computeOwnerSeed());
  }

  /** Sends the host's map to the watchers whose last one lacked a node. */
  public void handleMapChange() {
    int lastNodeId = getLastNodeId();
    lastNodeIdsByWatcher.replaceAll(
        (watcher, sentNodeId) -> {
          if (lastNodeId > sentNodeId) {
            watcher.sendMemberUpdate(createMapReply(Objects.requireNonNull(host), watcher));
          }
          return lastNodeId;
        });
  }

  private int countRunningRequests() {
    return unansweredCount - transfers.getWaitingCount() - blockedRequests.getCount();
  }

  private static void sendStatus(Host host, ClientConnection connection, InboundRequest request) {
    host.collectNodeStatus(status -> request.sendReply(connection.createStatusReply(status)));
  }

  private void announceRequest(InboundRequest request) {
    RequestFrame frame = request.getFrame();
    RequestTarget replica = Objects.requireNonNull(host).findReplica(frame.shardId());
    if (replica != null) {
      replica.announceRequest(frame.request());
    }
  }

  private void serveRequest(InboundRequest request) {
    int shardId = request.getFrame().shardId();
    RequestTarget replica = Objects.requireNonNull(host).findReplica(shardId);
    if (replica != null) {
      if (request instanceof TimedRequest) {
        load.countRequest(shardId, request.getOrigin().principal(), request.getFrame().request());
      }
      passToReplica(request, replica);
    } else {
      request.sendReply(
          new Reply.Failure(
              ErrorCode.WRONG_SHARD, "this endpoint has no replica of shard " + shardId));
    }
  }

  private void passToReplica(InboundRequest request, RequestTarget replica) {
    RequestFrame frame = request.getFrame();
    if (isLargePrepare(frame.request(), request.getFrameBytes())) {
      transfers.addPrepare(
          request, (Request.Prepare) frame.request(), () -> replica.handleRequest(request));
      return;
    }
    if (frame.request() instanceof Request.Prepare prepare
        && prepare.transactionBytes() < limits.minLargeBytes()) {
      request.isSmallPrepare = true;
      request.earlierPrepareCount = admission.startPrepare();
      transfers.startLatencySample(request);
    } else if (frame.request() instanceof Request.Decide decide
        && decide.decision() instanceof ParticipantState.Aborted) {
      transfers.discardPrepare(decide.id(), frame.shardId());
    }
    replica.handleRequest(request);
  }

  private void refuseRequest(InboundRequest request) {
    Objects.requireNonNull(host).countEvent(OVERLOADED_COUNTER);
    // Only the refused read is repeated, because one transaction alone can fill a queue.
    request.sendReply(
        request.getFrame().request() instanceof Request.Reserve ? NOT_ADMITTED : QUEUE_FULL);
  }

  void releaseRequest(long countedBytes) {
    unansweredCount--;
    unansweredBytes -= countedBytes;
  }

  /** Large prepares have their own bound, so that they cannot get small requests refused. */
  private int estimateBytes(Request request, int frameBytes) {
    if (request instanceof Request.Read read) {
      return frameBytes + ESTIMATED_BYTES_PER_READ_KEY * read.keys().size();
    }
    return isLargePrepare(request, frameBytes) ? 0 : frameBytes;
  }

  private boolean isLargePrepare(Request request, int frameBytes) {
    return frameBytes >= limits.minLargeBytes() && request instanceof Request.Prepare;
  }

  /** Without a host, every request is refused anyway. */
  AccessList getAccessList() {
    return host == null ? AccessList.EMPTY : host.getClusterMap().getAccessList();
  }

  void countEvent(String counterName) {
    if (host != null) {
      host.countEvent(counterName);
    }
  }

  long getServerMicros() {
    return host == null ? 0 : host.getServerMicros();
  }

  long computeUnconfirmedMicros() {
    return host == null ? 0 : host.computeUnconfirmedMicros();
  }

  int getLastNodeId() {
    return host == null ? 0 : host.getClusterMap().getLastNodeId();
  }

  long getMapEpoch() {
    return host == null ? 0 : host.getClusterMap().getEpoch();
  }

  long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  void recordReply(TimedRequest request, Encodable reply) {
    long nowNanos = loop.getMonotonicNanos();
    timer.recordReply(request, reply, nowNanos);
    Key conflictKey = findConflictKey(reply);
    if (conflictKey != null) {
      load.countConflict(
          request.getFrame().shardId(), request.getOrigin().principal(), conflictKey);
    }
    if (request.isSmallPrepare && !(reply instanceof Reply.Failure)) {
      admission.recordPrepareLatency(nowNanos - request.arrivalNanos, request.earlierPrepareCount);
    }
  }

  private static @Nullable Key findConflictKey(Encodable reply) {
    if (reply instanceof Reply.StateReply(ParticipantState.Aborted aborted)) {
      return aborted.key();
    }
    return reply instanceof Reply.KeyOverloaded overload ? overload.key() : null;
  }

  void reportConnectionClosed(ClientConnection connection) {
    long connectionId = connection.getConnectionId();
    // Deferred, because a leader's own reply can close the connection.
    loop.execute(
        () -> {
          lastNodeIdsByWatcher.remove(connection);
          transfers.discardRequests(connectionId);
          if (host != null) {
            host.getReplicas().forEach(replica -> replica.handleConnectionClosed(connectionId));
          }
        });
  }

  private final class LoopBacklog implements AdmissionController.Backlog {
    @Override
    public long getQueueDelayNanos() {
      return scheduler.getQueueDelayNanos();
    }

    @Override
    public int getRunningCount() {
      return countRunningRequests();
    }
  }
}
