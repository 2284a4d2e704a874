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
  /** The size of a page is not known before it is read, so pages are counted. */
  private static final int MAX_PAGE_COUNT = 16;

  final int minLargeBytes;
  final TransferQueue prepares;
  final TransferQueue reads;
  final TransferQueue pages;
  final ReplyBacklog replyBacklog;

  /**
   * @param storageCheck returns whether the log and the state store keep up with their input
   */
  LargeTransfers(
      EventLoop loop,
      RequestLimits limits,
      BooleanSupplier storageCheck,
      Consumer<InboundRequest> refusal) {
    minLargeBytes = limits.minLargeBytes();
    long maxBytes = limits.maxUnansweredBytes();
    ReplyBacklog backlog = new ReplyBacklog(loop, maxBytes);
    Predicate<InboundRequest> replyCheck = request -> backlog.hasRoom(request.getConnection());
    replyBacklog = backlog;
    prepares =
        new TransferQueue(
            loop, limits.largeWindowBytes(), maxBytes, _ -> storageCheck.getAsBoolean(), refusal);
    reads = new TransferQueue(loop, limits.largeWindowBytes(), maxBytes, replyCheck, refusal);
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
