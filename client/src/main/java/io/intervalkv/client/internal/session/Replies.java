package io.intervalkv.client.internal.session;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.FeedNotFoundException;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.function.Consumer;

/** Classifies and measures replies, and converts refusals to error messages. */
public final class Replies {
  private Replies() {}

  /** Describes a reply that is not the expected result, without any value that it holds. */
  public static String describeUnexpected(Reply reply) {
    return reply instanceof Reply.Failure failure
        ? failure.code() + " (" + failure.message() + ")"
        : "unexpected " + reply.getClass().getSimpleName();
  }

  public static boolean hasErrorCode(Reply reply, ErrorCode code) {
    return reply instanceof Reply.Failure failure && failure.code() == code;
  }

  /** Describes the refusal of {@code action}, such as "the read". */
  public static String describeRefusal(String action, int shardId, Reply reply) {
    return "shard " + shardId + " refused " + action + ": " + describeUnexpected(reply);
  }

  /** Returns the exception for a refusal outside a read-write attempt. */
  public static DatabaseException createRefusalException(String action, int shardId, Reply reply) {
    String message = describeRefusal(action, shardId, reply);
    if (hasErrorCode(reply, ErrorCode.RESTORE_IN_PROGRESS)) {
      return new RestoreInProgressException(message);
    }
    if (hasErrorCode(reply, ErrorCode.PERMISSION_DENIED)) {
      return new PermissionDeniedException(message);
    }
    if (hasErrorCode(reply, ErrorCode.FEED_NOT_FOUND)) {
      return new FeedNotFoundException(message);
    }
    if (hasErrorCode(reply, ErrorCode.FEED_EXPIRED)) {
      return new FeedExpiredException(message);
    }
    return hasErrorCode(reply, ErrorCode.SNAPSHOT_TOO_OLD)
        ? new SnapshotTooOldException(message)
        : new DatabaseException(message);
  }

  /**
   * Sends {@code request} through a {@link ClockLagRetry}, and calls one of the handlers once.
   *
   * @param action names the request in an exception, such as "the read"
   */
  public static <R extends Reply> void requestReply(
      Session session,
      String action,
      int shardId,
      Request request,
      long deadlineNanos,
      Class<R> replyType,
      Consumer<R> replyHandler,
      Consumer<RuntimeException> errorHandler) {
    ReplyHandler handler =
        ReplyHandler.of(
            reply -> {
              if (replyType.isInstance(reply)) {
                replyHandler.accept(replyType.cast(reply));
              } else {
                errorHandler.accept(createRefusalException(action, shardId, reply));
              }
            },
            error -> errorHandler.accept(session.createTimeoutException(action, shardId, error)));
    ClockLagRetry.sendRequest(session, shardId, request, deadlineNanos, handler);
  }

  /** Returns the size of the values and scanned keys in {@code reply}. */
  public static long computeRowBytes(Reply reply) {
    if (reply instanceof Reply.ReadReply read) {
      return read.results().stream()
          .mapToLong(result -> result.value() == null ? 0 : result.value().length)
          .sum();
    }
    return reply instanceof Reply.ScanReply page
        ? page.rows().stream().mapToLong(row -> row.key().getSizeBytes() + row.value().length).sum()
        : 0;
  }
}
