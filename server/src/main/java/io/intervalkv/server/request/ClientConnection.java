package io.intervalkv.server.request;

import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted {@link Handshake.Purpose#REQUESTS} connection, from a client or from a node. */
final class ClientConnection implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

  /** With this many unsent reply bytes, further reads and prepares are refused. */
  private static final long CONGESTED_QUEUED_BYTES = 32L << 20;

  /** With this many, the other side is not reading, and the connection is closed. */
  private static final long MAX_QUEUED_BYTES = 128L << 20;

  /** Bounds the traces whose request is not timed, or never arrives. */
  private static final int MAX_TRACE_COUNT = 64;

  private final RequestDispatcher dispatcher;
  private final Connection connection;
  private final long connectionId;
  private final Authorizer authorizer = new Authorizer();

  /** The traces that wait for their requests, by request id; null if there are none. */
  private @Nullable SequencedMap<Long, Trace> traces;

  private int pendingReplyCount;
  private int formatVersion;
  private boolean isClosed;

  ClientConnection(RequestDispatcher dispatcher, Connection connection, long connectionId) {
    this.dispatcher = dispatcher;
    this.connection = connection;
    this.connectionId = connectionId;
  }

  long getConnectionId() {
    return connectionId;
  }

  boolean isCongested() {
    return connection.getQueuedBytes() > CONGESTED_QUEUED_BYTES
        || dispatcher.transfers.replyBacklog.isOverflowing(this);
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    int frameBytes = frame.getRemainingBytes();
    formatVersion = frame.getFormatVersion();
    RequestFrame request = RequestFrame.decode(frame);
    if (request.request().hasReply()) {
      pendingReplyCount++;
    }
    RequestOrigin sender = getSender(request);
    if (request.request() instanceof Request.DeclareCaller declaration) {
      authorizer.declareCaller(sender, declaration.name());
      return;
    }
    AccessRole requiredRole = AccessPolicy.getRequiredRole(request.request());
    String denial =
        authorizer.checkRequest(
            sender, request.request(), requiredRole, dispatcher.getAccessList());
    if (denial != null) {
      denyRequest(request, denial);
      return;
    }
    if (requiredRole == AccessRole.ADMINISTRATOR) {
      dispatcher.auditLog.logAdministration(sender, request);
    }
    dispatcher.dispatchRequest(request, frameBytes, this);
  }

  @Override
  public void handleTrace(Trace trace) {
    if (trace.getSpan() == Trace.Span.REQUEST) {
      trace.recordArrival(Stage.NODE_QUEUE, getMonotonicNanos());
      if (traces == null) {
        traces = new LinkedHashMap<>();
      }
      traces.put(trace.getRequestId(), trace);
      if (traces.size() > MAX_TRACE_COUNT) {
        traces.pollFirstEntry();
      }
    } else if (connection.getOrigin().role().includesRole(AccessRole.CLIENT)) {
      dispatcher.timer.recordReport(trace);
    }
  }

  /** Returns null if no trace has preceded the request. */
  @Nullable TracedRequest takeTrace(long requestId) {
    if (traces == null) {
      return null;
    }
    Trace trace = traces.remove(requestId);
    if (traces.isEmpty()) {
      traces = null;
    }
    return trace == null
        ? null
        : new TracedRequest(
            trace, this::getMonotonicNanos, dispatcher.timer.getProposalListeners());
  }

  void sendTrace(Trace trace) {
    connection.sendTrace(trace);
  }

  @Override
  public boolean hasPendingReply() {
    return pendingReplyCount > 0;
  }

  RequestOrigin getOrigin(RequestFrame frame) {
    return authorizer.getOrigin(getSender(frame));
  }

  long computeOwnerSeed() {
    return OwnedIds.computeSeed(authorizer.getOrigin(connection.getOrigin()).principal());
  }

  private RequestOrigin getSender(RequestFrame frame) {
    RequestOrigin asserted = frame.assertedOrigin();
    return asserted == null
        ? connection.getOrigin()
        : connection.getOrigin().verifyAssertion(asserted);
  }

  private void denyRequest(RequestFrame frame, String reason) {
    RequestOrigin origin = getOrigin(frame);
    dispatcher.auditLog.logDenial(origin, frame.request(), reason);
    dispatcher.countEvent("requests_denied");
    if (frame.request().hasReply()) {
      sendReply(frame.requestId(), new Reply.Failure(ErrorCode.PERMISSION_DENIED, reason));
    } else if (!origin.role().includesRole(AccessPolicy.getRequiredRole(frame.request()))) {
      // Closes the connection, which is the only way to tell the sender. A grant can end at any
      // time, and recovery repairs the loss of such a request.
      throw new MalformedDataException(reason);
    }
  }

  /** Removes from the mutable {@code status} what the other side may not read. */
  Reply createStatusReply(NodeStatus status) {
    if (!authorizer.mayReadAllKeys(connection.getOrigin())) {
      status.replicas().replaceAll(ReplicaStatus::withoutKeys);
    }
    return new Reply.StatusReply(status);
  }

  long getQueuedBytes() {
    return isClosed ? 0 : connection.getQueuedBytes();
  }

  /** Returns that of the last frame. */
  int getFormatVersion() {
    return formatVersion;
  }

  long getProgressNanos() {
    return connection.getProgressNanos();
  }

  LargeTransfers getTransfers() {
    return dispatcher.transfers;
  }

  BlockedRequests getBlockedRequests() {
    return dispatcher.blockedRequests;
  }

  AdmissionController getAdmission() {
    return dispatcher.admission;
  }

  long getMonotonicNanos() {
    return dispatcher.getMonotonicNanos();
  }

  void completeRequest(InboundRequest request, long requestId, Encodable reply) {
    if (request instanceof TimedRequest timedRequest) {
      dispatcher.recordReply(timedRequest, reply);
    }
    dispatcher.releaseRequest(request.countedBytes);
    sendReply(requestId, reply);
  }

  /** Answers a request with {@link RequestFrame#MEMBER_WATCH_ID} once more. */
  void sendMemberUpdate(Reply reply) {
    pendingReplyCount++;
    sendReply(RequestFrame.MEMBER_WATCH_ID, reply);
  }

  private void sendReply(long requestId, Encodable reply) {
    pendingReplyCount--;
    if (isClosed) {
      return;
    }
    long previousBytes = connection.getQueuedBytes();
    if (previousBytes > MAX_QUEUED_BYTES) {
      closeUnreadConnection();
      return;
    }
    connection.send(new ReplyEncoder(requestId, reply));
    dispatcher.transfers.replyBacklog.addReply(this, previousBytes, connection.getQueuedBytes());
  }

  void closeUnreadConnection() {
    LOGGER.warn(
        "Closing a client connection that does not read its {} bytes of replies", getQueuedBytes());
    connection.close();
    handleClose("unsent replies", false);
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {
    if (!isClosed) {
      isClosed = true;
      dispatcher.reportConnectionClosed(this);
    }
  }

  /** Writes a {@link ReplyFrame}, whose reply need not exist as an object. */
  private final class ReplyEncoder implements Encodable {
    private final long requestId;
    private final Encodable reply;

    ReplyEncoder(long requestId, Encodable reply) {
      this.requestId = requestId;
      this.reply = reply;
    }

    @Override
    public void encode(BinaryWriter writer) {
      ReplyFrame.encodeHeader(
          writer,
          requestId,
          dispatcher.getServerMicros(),
          dispatcher.computeUnconfirmedMicros(),
          dispatcher.getMapEpoch(),
          dispatcher.getLastNodeId(),
          dispatcher.admission.getThreshold(),
          dispatcher.transfers.prepares.getWaitingCount() > 0);
      reply.encode(writer);
    }
  }
}
