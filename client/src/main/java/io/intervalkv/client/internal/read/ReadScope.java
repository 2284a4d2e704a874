package io.intervalkv.client.internal.read;

import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.internal.limiter.BlockedCalls;
import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group of read requests that end together: after {@link #cancelRequests} their replies are
 * ignored. Confined to the event loop.
 */
public abstract class ReadScope {
  public final Session session;
  public final TransactionOptions options;
  public long deadlineNanos;
  private final BlockedCalls.Wait wait;
  private int pendingRequestCount;
  private boolean isCancelled;

  public ReadScope(Session session, long deadlineNanos, TransactionOptions options) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.wait = session.getLimiter().blockedCalls.createWait();
  }

  /** Returns the lowest version at which a shard may serve a read of the latest state. */
  public abstract long getSessionVersion();

  /** Handles any reply that is not a result. The scope is cancelled before. */
  protected abstract void handleRefusal(int shardId, Reply reply);

  /** Handles the end of the timeout or of the session. The scope is cancelled before. */
  protected abstract void handleTimeout(int shardId, String lastError);

  /** Handles an exception of the size listener. The scope is cancelled before. */
  protected abstract void handleListenerFailure(Throwable failure);

  /** Returns the {@link Request.Read#silentShardIds} of a read of the latest state. */
  protected List<Integer> getSilentShardIds() {
    return List.of();
  }

  protected TransactionTrace getTrace() {
    return TransactionTrace.NONE;
  }

  protected void routeRequest(int shardId, Request request, ShardRequester.ReplyHandler handler) {
    session.getRouter().sendRequest(shardId, request, deadlineNanos, handler);
  }

  public final boolean hasPendingRequests() {
    return pendingRequestCount > 0;
  }

  protected final int getPendingRequestCount() {
    return pendingRequestCount;
  }

  public final void cancelRequests() {
    isCancelled = true;
    wait.endWait();
  }

  /** Reports that a pending request is in the queue of a contended key. */
  public final void markQueued() {
    if (hasPendingRequests() && !isCancelled) {
      wait.markBlocked();
    }
  }

  /**
   * Returns whether the scope reads at a version that only a token attests, which may be invalid.
   */
  private boolean hasUnverifiedVersion() {
    long version = getSessionVersion();
    SessionToken token = options.sessionToken();
    return version > session.versions.getVersion()
        && version
            <= Math.max(session.versions.getTokenVersion(), token == null ? 0 : token.version());
  }

  private void reportSize(Reply reply) {
    LongConsumer sizeListener = options.readSizeListener();
    if (sizeListener == null || isCancelled) {
      return;
    }
    try {
      sizeListener.accept(Replies.computeRowBytes(reply));
    } catch (Throwable failure) {
      cancelRequests();
      handleListenerFailure(failure);
    }
  }

  /** Reads from one shard, with as many consecutive requests as the result needs. */
  public abstract static class ShardRead implements ShardRequester.ReplyHandler {
    public final ReadScope scope;
    public final int shardId;
    private @Nullable Request lastRequest;
    private long sendNanos;

    public ShardRead(ReadScope scope, int shardId) {
      this.scope = scope;
      this.shardId = shardId;
    }

    /** Returns false if {@code reply} is not a valid result of the last request. */
    protected abstract boolean acceptReply(Reply reply);

    /** Returns the cause of a timeout, given the {@code lastError} of the last request. */
    protected String describeTimeout(String lastError) {
      return lastError;
    }

    /** May report a timeout before it returns. */
    public final void sendRequest(Request request) {
      Session session = scope.session;
      if (scope.isCancelled) {
        return;
      }
      lastRequest = request;
      sendNanos = session.getNowNanos();
      if (scope.pendingRequestCount++ == 0) {
        scope.wait.startRequests(sendNanos);
      }
      if (session.isClosed() || sendNanos >= scope.deadlineNanos) {
        handleTimeout("no time remains");
      } else {
        scope.routeRequest(shardId, request, this);
      }
    }

    @Override
    public TransactionTrace getTrace() {
      return scope.getTrace();
    }

    private void finishRequest() {
      // The call has waited for the last reply, so the earlier ones need no clock read.
      if (--scope.pendingRequestCount == 0 && !scope.isCancelled) {
        scope.wait.endWait();
        scope.session.recordStep(Phase.READ, sendNanos, shardId, null, scope.options.tag(), null);
      }
    }

    @Override
    public final void handleReply(Reply reply) {
      if (Replies.hasErrorCode(reply, ErrorCode.FUTURE_VERSION)
          && lastRequest != null
          && !scope.isCancelled
          && !scope.hasUnverifiedVersion()) {
        // A new attempt would find the same version, and be refused again.
        ClockLagRetry.sendRequest(scope.session, shardId, lastRequest, scope.deadlineNanos, this);
        return;
      }
      finishRequest();
      scope.reportSize(reply);
      if (!scope.isCancelled && !acceptReply(reply)) {
        scope.cancelRequests();
        scope.handleRefusal(shardId, reply);
      }
    }

    @Override
    public final void handleTimeout(String lastError) {
      finishRequest();
      if (!scope.isCancelled) {
        scope.cancelRequests();
        scope.handleTimeout(shardId, describeTimeout(lastError));
      }
    }
  }
}
