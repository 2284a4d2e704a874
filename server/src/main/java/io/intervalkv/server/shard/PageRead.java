package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.RowPage;

/** Reads one page of many keys from the store, which has no record of the absent ones. */
abstract class PageRead extends ReadOperation {
  private static final int TARGET_PAGE_BYTES = 512 * 1024;

  final PageLimits limits;

  private PageRead(
      LeaderContext context,
      Responder responder,
      long sessionVersion,
      long atVersion,
      int maxRowCount) {
    super(context, responder, sessionVersion, atVersion);
    this.limits = new PageLimits(maxRowCount, TARGET_PAGE_BYTES);
  }

  @Override
  final boolean isSecondRoundNeeded() {
    return true;
  }

  final void sendPage(RowPage page) {
    if (!refuseIfUnreadable()) {
      // Any key of the range may have had a tombstone at or below the garbage collection version.
      long validFrom = Math.max(page.maxVersion(), context.applied.getBounds().gcVersion());
      responder.sendReply(
          new Reply.ScanReply(page.rows(), page.lastKey(), validFrom, getVersion()));
    }
  }

  /** Reads a range of one partition. */
  static final class Scan extends PageRead {
    private final Request.Scan request;

    Scan(LeaderContext context, Request.Scan request, Responder responder) {
      super(
          context, responder, request.sessionVersion(), request.atVersion(), request.maxRowCount());
      this.request = request;
    }

    @Override
    void promiseVersion() {
      context.ranges.raiseReadVersion(request.range(), getVersion());
      context.ranges.findWriters(request.range()).forEach(this::waitForWriter);
    }

    @Override
    String describeHeldKeys(Attempt writer) {
      return "a key of partition " + request.range().partition();
    }

    @Override
    void sendResult() {
      context.ranges.runAfterWritten(
          request.range(),
          () ->
              responder.reservePage(
                  () ->
                      context.state.scanRows(
                          request.range(),
                          getVersion(),
                          request.isReverse(),
                          limits,
                          this::sendPage)));
    }
  }

  /** Reads the shard's part of a namespace, or of all. */
  static final class Enumeration extends PageRead {
    private final Request.Enumerate request;

    Enumeration(LeaderContext context, Request.Enumerate request, Responder responder) {
      super(context, responder, 0, request.atVersion(), request.maxRowCount());
      this.request = request;
    }

    @Override
    void promiseVersion() {
      context.shardReadVersion = Math.max(context.shardReadVersion, getVersion());
      for (Attempt attempt : context.attempts.listVotedAttempts()) {
        if (request.isAllNamespaces()
            || attempt.getAccept().modifiesNamespace(request.position().getNamespace())) {
          waitForWriter(attempt);
        }
      }
    }

    @Override
    String describeHeldKeys(Attempt writer) {
      return "a key of the namespace";
    }

    @Override
    void sendResult() {
      Key afterKey = request.isFirstPage() ? null : request.position();
      context
          .log
          .getLastBatch()
          .runAfterWritten(
              () ->
                  responder.reservePage(
                      () ->
                          context.state.enumerateRows(
                              request.isAllNamespaces() ? null : request.position().getNamespace(),
                              afterKey,
                              getVersion(),
                              limits,
                              this::sendPage)));
    }
  }
}
