package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.Trace;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A request that has no result yet, and its copies that may still be answered. */
final class PendingRequest extends IntrusiveList.Node<PendingRequest> {
  private static final int ENVELOPE_BYTES = 64;
  private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One replica's copy of the request. */
  static final class Copy {
    final RequestChannel channel;
    int closeCount;
    long firstSendNanos;
    private long resendNanos;
    private @Nullable Copy next;

    private Copy(RequestChannel channel, @Nullable Copy next) {
      this.channel = channel;
      this.next = next;
    }

    boolean isInFlight(long nowNanos) {
      return !isLost() && nowNanos < getResendNanos();
    }

    /** The request or its reply may be the large frame in transfer, or wait behind it. */
    long getResendNanos() {
      return Math.max(resendNanos, channel.getProgressNanos());
    }

    private boolean isLost() {
      return closeCount != channel.getCloseCount();
    }
  }

  final long requestId;
  final ShardRoute route;
  final Request request;
  int initialPriority;
  final long startNanos;
  int priority;
  final long restoreRunId;
  final @Nullable RequestOrigin assertedOrigin;
  long deadlineNanos;
  final ShardRequester.ReplyHandler handler;
  final long sizeBytes;

  /** How long a healthy leader may keep the request in the queue for an intent or a reservation. */
  final long maxQueueNanos;

  private final boolean isTraced;

  /** The last trace that a node has returned. */
  @Nullable Trace replyTrace;

  /** The end of the backoff after {@code QUEUE_FULL} or {@code LOG_BACKLOG}. */
  long earliestSendNanos;

  private long overloadBackoffNanos = MIN_OVERLOAD_BACKOFF_NANOS;

  /** A leader's last refusal, which the replies to other requests do not outdate. */
  Reply.@Nullable Failure lastRefusal;

  private @Nullable Copy firstCopy;

  PendingRequest(
      long requestId,
      ShardRoute route,
      Request request,
      int priority,
      long restoreRunId,
      @Nullable RequestOrigin assertedOrigin,
      long startNanos,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    this.requestId = requestId;
    this.route = route;
    this.request = request;
    this.initialPriority = priority;
    this.startNanos = startNanos;
    this.priority = priority;
    this.restoreRunId = restoreRunId;
    this.assertedOrigin = assertedOrigin;
    this.deadlineNanos = deadlineNanos;
    this.handler = handler;
    this.isTraced = handler.getTrace().isSampled();
    this.maxQueueNanos = computeMaxQueueNanos(request);
    this.sizeBytes = estimateSizeBytes(request);
  }

  private static long computeMaxQueueNanos(Request request) {
    if (request instanceof Request.Reserve) {
      return FlowControlSettings.DEFAULT.maxQueueWaitNanos();
    }
    return request instanceof Request.Read read && read.claim() != null
        ? TimeUnit.MICROSECONDS.toNanos(read.claim().maxWaitMicros())
        : 0;
  }

  /** Must be called in the loop iteration that sends a copy on {@code channel}. */
  void traceCopy(RequestChannel channel, long nowNanos) {
    if (isTraced) {
      Trace trace = new Trace(requestId, startNanos);
      trace.endStage(Stage.LEADER_SEARCH, nowNanos);
      channel.sendTrace(trace);
    }
  }

  /** Reports the final reply to the trace of the transaction. */
  void traceReply(RequestChannel source, long nowNanos) {
    if (!isTraced) {
      return;
    }
    if (replyTrace != null) {
      replyTrace.endStage(Stage.SESSION_QUEUE, nowNanos);
    }
    handler
        .getTrace()
        .addRequest(
            new TransactionTrace.Request(
                startNanos,
                Endpoints.getNodeId(source.getEndpoint()),
                replyTrace == null ? null : replyTrace.getDurations(),
                source::sendTrace),
            nowNanos);
  }

  @Nullable Copy findCopy(RequestChannel channel) {
    Copy copy = firstCopy;
    while (copy != null && copy.channel != channel) {
      copy = copy.next;
    }
    return copy;
  }

  boolean hasCopyInFlight(RequestChannel channel, long nowNanos) {
    Copy copy = findCopy(channel);
    return copy != null && copy.isInFlight(nowNanos);
  }

  RequestFrame createFrame(int shardId, long mapEpoch, int unreachableEndpoint, long nowNanos) {
    return new RequestFrame(
        requestId,
        shardId,
        mapEpoch,
        request,
        unreachableEndpoint,
        restoreRunId,
        Math.max(1, Math.min((deadlineNanos - nowNanos) / 1000, Integer.MAX_VALUE)),
        priority,
        assertedOrigin);
  }

  /** Records that a copy was sent on {@code channel}, and returns when to repeat it. */
  long recordCopy(RequestChannel channel, long expectedDelayNanos, long nowNanos) {
    Copy copy = findCopy(channel);
    if (copy == null || copy.isLost()) {
      copy = addCopy(channel, nowNanos);
    }
    // A repetition on one connection only helps if the node dropped the request, which is rare.
    // The delay triples each time, so that a slow leader gets few duplicates.
    long delayNanos = Math.max(MIN_RESEND_DELAY_NANOS, 4 * expectedDelayNanos);
    copy.resendNanos =
        nowNanos + maxQueueNanos + Math.max(delayNanos, 2 * (nowNanos - copy.firstSendNanos));
    return copy.resendNanos;
  }

  /** Records the leader's refusal, and returns when to send the request again. */
  long recordRefusal(Reply.Failure failure, RandomGenerator random, long nowNanos) {
    lastRefusal = failure;
    if (failure.code() == ErrorCode.WAIT_EXPIRED) {
      return nowNanos;
    }
    earliestSendNanos = nowNanos + random.nextLong(overloadBackoffNanos / 2, overloadBackoffNanos);
    overloadBackoffNanos = Math.min(overloadBackoffNanos * 2, MAX_OVERLOAD_BACKOFF_NANOS);
    return earliestSendNanos;
  }

  /** Records a copy on the current connection of {@code channel}, in place of any earlier one. */
  private Copy addCopy(RequestChannel channel, long nowNanos) {
    removeCopy(channel);
    Copy copy = new Copy(channel, firstCopy);
    copy.closeCount = channel.getCloseCount();
    copy.firstSendNanos = nowNanos;
    firstCopy = copy;
    return copy;
  }

  void removeCopy(RequestChannel channel) {
    if (firstCopy != null && firstCopy.channel == channel) {
      firstCopy = firstCopy.next;
    }
    for (Copy copy = firstCopy; copy != null; copy = copy.next) {
      if (copy.next != null && copy.next.channel == channel) {
        copy.next = copy.next.next;
      }
    }
  }

  private static long estimateSizeBytes(Request request) {
    long sizeBytes = ENVELOPE_BYTES;
    if (request instanceof Request.Prepare prepare) {
      for (KeyAccess access : prepare.accesses()) {
        sizeBytes += access.getSizeBytes();
      }
    } else if (request instanceof Request.Read read) {
      for (Key key : read.keys()) {
        sizeBytes += key.getSizeBytes();
      }
    }
    return sizeBytes;
  }
}
