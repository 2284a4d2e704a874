package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The queues in which the requests of one loop wait before they move large values. */
final class LargeTransfers {
  /** Requests and replies below this size never wait. */
  static final int MIN_LARGE_BYTES = 32 << 10;

  /** About 10 ms of a disk or a link with 200 MB/s. See journal/large-values.md. */
  private static final long WINDOW_BYTES = 2 << 20;

  /** The size of a page is not known before it is read, so pages are counted. */
  private static final int MAX_PAGE_COUNT = 16;

  final TransferQueue prepares;
  final TransferQueue reads;
  final TransferQueue pages;
  final ReplyBacklog replyBacklog;

  /**
   * @param maxBytes bounds the waiting prepares, and separately the unsent replies
   * @param storageCheck returns whether the log and the state store keep up with their input
   */
  LargeTransfers(
      EventLoop loop,
      long maxBytes,
      BooleanSupplier storageCheck,
      Consumer<InboundRequest> refusal) {
    ReplyBacklog backlog = new ReplyBacklog(loop, maxBytes);
    Predicate<InboundRequest> replyCheck = request -> backlog.hasRoom(request.getConnection());
    replyBacklog = backlog;
    prepares =
        new TransferQueue(loop, WINDOW_BYTES, maxBytes, _ -> storageCheck.getAsBoolean(), refusal);
    reads = new TransferQueue(loop, WINDOW_BYTES, maxBytes, replyCheck, refusal);
    pages = new TransferQueue(loop, MAX_PAGE_COUNT, maxBytes, replyCheck, refusal);
  }

  void discardRequests(long connectionId) {
    for (TransferQueue queue : List.of(prepares, reads, pages)) {
      queue.refuseWaiting(request -> request.getConnectionId() == connectionId);
    }
  }

  /** The vote of a decided attempt would hold its keys until recovery. */
  void discardPrepare(AttemptId id, int shardId) {
    prepares.refuseWaiting(
        request ->
            request.getFrame().shardId() == shardId
                && request.getFrame().request() instanceof Request.Prepare prepare
                && prepare.id().equals(id));
  }
}
