package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metrics.LatencyHistogram;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.metrics.ProposalListeners;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Records the latency of answered reads and prepares, and logs the slow ones. */
final class RequestTimer {
  private final LoopDiagnostics diagnostics;
  private final LongSupplier clusterIdSource;

  RequestTimer(LoopDiagnostics diagnostics, LongSupplier clusterIdSource) {
    this.diagnostics = diagnostics;
    this.clusterIdSource = clusterIdSource;
  }

  void recordReply(TimedRequest request, Encodable reply, long nowNanos) {

    if (request.traced != null) {
      request.getConnection().sendTrace(request.traced.finishTrace(findLastPhase(request, reply)));
      request.traced = null;
    }
    long durationNanos = nowNanos - request.arrivalNanos;
    // Immediate refusals and redirects would lower the percentiles during an incident.
    boolean isSlow = diagnostics.slowLog().isSlow(durationNanos);
    if (isSlow || !(reply instanceof Reply.Failure)) {
      request.histogram.recordMicros(durationNanos / 1000);
    }
    if (isSlow) {
      logRequest(request, reply, durationNanos);
    }
  }

  /** Records the stages of a commit or a transaction that a session has finished. */
  void recordReport(Trace report) {
    (report.getSpan() == Trace.Span.COMMIT
            ? diagnostics.metrics().sampledCommits
            : diagnostics.metrics().sampledTransactions)
        .addSample(report.getDurations());
  }

  ProposalListeners getProposalListeners() {
    return diagnostics.proposals();
  }

  /** Returns null for a request that is not timed. */
  @Nullable LatencyHistogram selectHistogram(Request request) {
    if (request instanceof Request.Prepare) {
      return diagnostics.metrics().prepares;
    }
    return request instanceof Request.Read || request instanceof Request.Scan
        ? diagnostics.metrics().reads
        : null;
  }

  private void logRequest(TimedRequest request, Encodable reply, long durationNanos) {
    Request body = request.getFrame().request();
    request.endPhase(findLastPhase(request, reply), null);
    if (body instanceof Request.Prepare prepare) {
      addEntry("prepare", request, durationNanos, prepare.id(), prepare.tag());
    } else if (body instanceof Request.Read read) {
      addEntry("read", request, durationNanos, null, read.tag());
    } else if (body instanceof Request.Scan scan) {
      addEntry("scan", request, durationNanos, null, scan.tag());
    }
  }

  /** The phase that ends with the reply is not reported, which saves a clock read. */
  private static Phase findLastPhase(TimedRequest request, Encodable reply) {
    if (reply instanceof Reply.Failure failure) {
      return failure.code() == ErrorCode.NOT_LEADER ? Phase.LEADER_CHANGE : Phase.QUEUE;
    }
    return request.getFrame().request() instanceof Request.Prepare
        ? Phase.REPLICATION
        : Phase.STORAGE;
  }

  private void addEntry(
      String step,
      TimedRequest request,
      long durationNanos,
      @Nullable AttemptId id,
      TransactionTag tag) {
    diagnostics
        .slowLog()
        .addEntry(
            clusterIdSource.getAsLong(),
            new SlowLog.Entry(
                step,
                durationNanos,
                request.longestPhase,
                1000L * request.longestPhaseMicros,
                request.getFrame().shardId(),
                id,
                tag,
                request.longestBlocker));
  }
}
