package io.intervalkv.simulation.network;

import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.transport.Handshake;
import org.jspecify.annotations.Nullable;

/**
 * One encoded frame on its way from one machine to another.
 *
 * @param request on a request connection: the decoded request, or the request that is answered
 * @param reply the decoded reply, if the frame is one
 * @param message what the sender passed to its connection. It may have changed since, so it serves
 *     only to select frames by type.
 */
public record Frame(
    Machine source,
    Machine target,
    Handshake.Purpose purpose,
    byte[] bytes,
    @Nullable RequestFrame request,
    @Nullable Reply reply,
    Encodable message) {
  public boolean isRequest(Class<? extends Request> type) {
    return reply == null && request != null && type.isInstance(request.request());
  }

  public boolean isReplyTo(Class<? extends Request> type) {
    return reply != null && request != null && type.isInstance(request.request());
  }

  /** Returns whether this is a request to {@code shardId} or a reply from it. */
  public boolean hasShard(int shardId) {
    return request != null && request.shardId() == shardId;
  }

  @Override
  public String toString() {
    String content =
        request == null
            ? message.toString()
            : "#%d shard %d %s"
                .formatted(
                    request.requestId(),
                    request.shardId(),
                    reply == null ? request.request() : reply);
    // Identity hash codes of arrays and lambdas would make two traces of one seed differ.
    return "%s %d bytes %s"
        .formatted(
            purpose,
            bytes.length,
            content.replaceAll(
                "io\\.intervalkv[a-z.]*|(\\$\\$Lambda/0x\\p{XDigit}+)?@\\p{XDigit}+", ""));
  }
}
