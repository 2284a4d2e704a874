package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.function.Consumer;

/** Delivers requests to shard leaders. Confined to one event loop. */
public interface ShardRequester {
  /** Receives exactly one result, never during the call that sent the request. */
  interface ReplyHandler {
    /**
     * Handles the reply. Failures that a repetition of the request alone can cure are retried and
     * never arrive here.
     */
    void handleReply(Reply reply);

    /** Reports that the deadline passed. The request may or may not have been served. */
    void handleTimeout(String lastError);

    static ReplyHandler of(Consumer<Reply> replyHandler, Consumer<String> timeoutHandler) {
      return new ReplyHandler() {
        @Override
        public void handleReply(Reply reply) {
          replyHandler.accept(reply);
        }

        @Override
        public void handleTimeout(String lastError) {
          timeoutHandler.accept(lastError);
        }
      };
    }

    /** Returns the trace of the transaction that waits for the request. */
    default TransactionTrace getTrace() {
      return TransactionTrace.NONE;
    }
  }

  /** Returns the latest map that any source has shown. A node may not have adopted it. */
  ClusterMap getClusterMap();

  /**
   * Sends {@code request}, and repeats it until a leader answers or the monotonic deadline passes.
   */
  void sendRequest(int shardId, Request request, long deadlineNanos, ReplyHandler handler);

  /**
   * Like {@link #sendRequest}, on behalf of the asserted origin of {@code frame}. A request that
   * has no reply is sent once, to {@code leaderEndpoint}, and has no result.
   */
  void relayRequest(
      RequestFrame frame, int leaderEndpoint, long deadlineNanos, ReplyHandler handler);

  /** Sends a request that has no reply to the presumed leader, once. */
  void sendOneWay(int shardId, Request request);
}
