package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A lazy {@code REQUESTS} connection to one endpoint, which is reopened with backoff. */
final class RequestChannel {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After a partition, a new connection works long before TCP retransmits on the old one. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long SILENT_REPETITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_PART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_QUEUED_BYTES = 8 * 1024 * 1024;

  interface Listener {
    void handleReply(RequestChannel channel, ReplyFrame frame);

    void handleClose(RequestChannel channel);

    /** Precedes the first reply of each connection that carries the cluster time. */
    default void handleFirstTimeReport() {}

    /** Handles the trace of a reply that follows. */
    default void handleTrace(Trace trace) {}
  }

  private final EventLoop loop;
  private final Connector connector;
  private final NodeAddress address;
  private final Handshake handshake;
  private final Listener listener;
  private final EndpointLoad load = new EndpointLoad();
  private final LeaderContradiction contradiction = new LeaderContradiction();
  private @Nullable Connection connection;

  /** A replaced connection that may only be slow. Its replies count until its requests expire. */
  private @Nullable Connection retiredConnection;

  private EventLoop.@Nullable Timer retirementTimer;
  private long maxDeadlineNanos;
  private int closeCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long reconnectNanos;

  // The shard that may repeat its requests while the endpoint is silent, and until when.
  private int repeatingShardId;
  private long repetitionEndNanos = Long.MIN_VALUE;

  /** The time of the first request that no frame has followed, or 0. */
  private long silenceStartNanos;

  /** Like {@link #silenceStartNanos}, but it outlasts connections. */
  private long unansweredSinceNanos;

  /** The time of the latest reply, or 0. The listener sets it, which saves a read of the clock. */
  long lastReplyNanos;

  /** That of the latest reply. */
  int replyFormatVersion;

  /** The time from the opening of the latest answered connection to its first reply. */
  long firstReplyDelayNanos;

  private @Nullable String lastError;
  private boolean hasAnsweredConnection;
  private boolean isRecentlyUsed;
  private boolean isDisabled;
  private boolean hasFailedAuthentication;

  RequestChannel(
      EventLoop loop,
      Connector connector,
      NodeAddress address,
      Handshake handshake,
      Listener listener) {
    this.loop = loop;
    this.connector = connector;
    this.address = address;
    this.handshake = handshake;
    this.listener = listener;
  }

  int getEndpoint() {
    return handshake.targetEndpoint();
  }

  EndpointLoad getLoad() {
    return load;
  }

  NodeAddress getAddress() {
    return address;
  }

  /** Identifies the current connection. Requests that were sent under a lower count are lost. */
  int getCloseCount() {
    return closeCount;
  }

  /** Returns why the last connection ended, unless a frame has arrived since. */
  @Nullable String getLastError() {
    return lastError;
  }

  /** Returns whether a connection is open, and has had a reply. */
  boolean hasAnsweredConnection() {
    return hasAnsweredConnection;
  }

  /** Returns whether any connection has failed in its authentication. */
  boolean hasFailedAuthentication() {
    return hasFailedAuthentication;
  }

  /** Returns for how long requests have been sent without any frame or progress in return. */
  long getUnansweredNanos(long nowNanos) {
    return Math.max(0, nowNanos - getSilenceStartNanos());
  }

  /** Returns since when the endpoint has neither replied nor made progress, or else the maximum. */
  long getSilenceStartNanos() {
    return unansweredSinceNanos == 0
        ? Long.MAX_VALUE
        : Math.max(unansweredSinceNanos, getProgressNanos());
  }

  void recordLeaderHint(long nowNanos) {
    contradiction.recordHint(nowNanos);
  }

  boolean isBackingOff(long nowNanos) {
    return connection == null && nowNanos < reconnectNanos;
  }

  /**
   * Returns whether to repeat a request on the connection that has its unanswered copy. A silent
   * endpoint gets the repetitions of one shard per interval, whose reply shows that it has dropped
   * requests. More would wait in a stalled node or proxy, and overload the cluster afterwards.
   */
  boolean tryStartRepetition(int shardId, long nowNanos) {
    if (getUnansweredNanos(nowNanos) <= SILENT_REPETITION_INTERVAL_NANOS) {
      return true;
    }
    if (nowNanos >= repetitionEndNanos) {
      repeatingShardId = shardId;
      repetitionEndNanos = nowNanos + SILENT_REPETITION_INTERVAL_NANOS;
    }
    return shardId == repeatingShardId;
  }

  /** Returns false, and sends nothing, during the backoff or if too many bytes are queued. */
  boolean trySend(RequestFrame frame, long nowNanos) {
    if (connection != null
        && silenceStartNanos != 0
        && nowNanos - silenceStartNanos > MAX_SILENCE_NANOS
        && nowNanos - getProgressNanos() > MAX_SILENCE_NANOS) {
      replaceSilentConnection(connection, nowNanos);
    }
    if (isBackingOff(nowNanos)) {
      return false;
    }
    if (connection == null) {
      connection = connector.connect(address, handshake, new FrameListener());
    }
    boolean hasReply = frame.requestId() != 0;
    // One-way requests are small, release held keys and are not repeated, so they get a reserve.
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES + (hasReply ? 0 : Limits.MAX_FRAME_BYTES)) {
      return false;
    }
    connection.send(frame);
    isRecentlyUsed = true;
    awaitRepliesUntil(nowNanos + frame.timeoutMicros() * 1000L);
    if (hasReply && silenceStartNanos == 0) {
      silenceStartNanos = nowNanos;
    }
    if (hasReply && unansweredSinceNanos == 0) {
      unansweredSinceNanos = nowNanos;
    }
    return true;
  }

  /** Keeps the connection until {@code deadlineNanos}, also if it is replaced for its silence. */
  void awaitRepliesUntil(long deadlineNanos) {
    maxDeadlineNanos = Math.max(maxDeadlineNanos, deadlineNanos);
  }

  void sendTrace(Trace trace) {
    if (connection != null) {
      connection.sendTrace(trace);
    }
  }

  /**
   * Returns until when the progress of a large frame explains that no frame has been completed, or
   * 0. The longer the transfer has taken, the slower the link, and the later its next part.
   */
  long getProgressNanos() {
    long progressNanos = connection == null ? 0 : connection.getProgressNanos();
    if (silenceStartNanos == 0 || progressNanos <= silenceStartNanos) {
      return 0;
    }
    return progressNanos + Math.min(2 * (progressNanos - silenceStartNanos), MAX_PART_DELAY_NANOS);
  }

  private void replaceSilentConnection(Connection silent, long nowNanos) {
    discardConnection();
    if (retiredConnection != null || maxDeadlineNanos <= nowNanos) {
      silent.close();
      return;
    }
    retiredConnection = silent;
    retirementTimer = loop.schedule(maxDeadlineNanos - nowNanos, this::closeRetiredConnection);
    // Only a close makes the transport, also that of a proxy, replace a silent socket.
    connector.connect(address, handshake, new FrameListener()).close();
  }

  private void closeRetiredConnection() {
    if (retiredConnection != null) {
      retiredConnection.close();
    }
    discardRetiredConnection();
  }

  private void discardRetiredConnection() {
    retiredConnection = null;
    if (retirementTimer != null) {
      retirementTimer.cancel();
      retirementTimer = null;
    }
  }

  /** Closes the connections. A later request opens another one. */
  void close() {
    closeRetiredConnection();
    if (connection != null) {
      connection.close();
      discardConnection();
    }
  }

  /** Closes the connection if no frame was sent since the last call. */
  void closeIfUnused() {
    if (!isRecentlyUsed) {
      close();
    }
    isRecentlyUsed = false;
  }

  /** Closes the connection, and never opens another one. */
  void disableChannel(String reason) {
    close();
    isDisabled = true;
    reconnectNanos = Long.MAX_VALUE;
    lastError = reason;
  }

  boolean isDisabled() {
    return isDisabled;
  }

  private void discardConnection() {
    connection = null;
    hasAnsweredConnection = false;
    closeCount++;
    silenceStartNanos = 0;
  }

  private final class FrameListener implements ConnectionListener {
    private final int initialCloseCount = closeCount;
    private final long openNanos = loop.getMonotonicNanos();
    private boolean hasReply;
    private boolean hasTimeReport;

    private boolean isRetired() {
      return initialCloseCount != closeCount;
    }

    @Override
    public void handleFrame(BinaryReader frame) {
      ReplyFrame reply = ReplyFrame.decode(frame);
      replyFormatVersion = frame.getFormatVersion();
      if (!hasReply) {
        hasReply = true;
        firstReplyDelayNanos = loop.getMonotonicNanos() - openNanos;
      }
      if (!hasTimeReport && reply.serverMicros() > 0) {
        hasTimeReport = true;
        listener.handleFirstTimeReport();
      }
      if (!isRetired()) {
        hasAnsweredConnection = true;
        silenceStartNanos = 0;
      }
      unansweredSinceNanos = 0;
      backoffNanos = MIN_BACKOFF_NANOS;
      lastError = null;
      listener.handleReply(RequestChannel.this, reply);
      if (contradiction.recordReply(reply.reply()) && connection != null) {
        connection.closeWithReason("other replicas name this endpoint as their leader", true);
        discardConnection();
        listener.handleClose(RequestChannel.this);
      }
    }

    @Override
    public void handleTrace(Trace trace) {
      listener.handleTrace(trace);
    }

    @Override
    public void handleAuthenticationFailure(String reason) {
      hasFailedAuthentication = true;
      handleClose(reason, false);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      if (isRetired()) {
        discardRetiredConnection();
        return;
      }
      discardConnection();
      lastError = isRefused ? "connection refused by the node: " + reason : reason;
      reconnectNanos =
          loop.getMonotonicNanos() + loop.getRandom().nextLong(backoffNanos / 2, backoffNanos);
      backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
      listener.handleClose(RequestChannel.this);
    }
  }
}
