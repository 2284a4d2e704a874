package io.intervalkv.transport.netty;

/**
 * The connections of one socket and one loop, whose frames become ready together. Confined to that
 * loop.
 */
final class OutputSource extends ReplyBarrier.Party {
  final NettyEventLoop loop;
  final SocketOutput output;
  private int pendingConnectionCount;
  private boolean isChanged;
  private boolean hasAppended;
  private boolean isUrgent;

  OutputSource(NettyEventLoop loop, SocketOutput output) {
    this.loop = loop;
    this.output = output;
  }

  /** Reports that a connection without unanswered requests has received one. */
  void addPendingConnection() {
    if (pendingConnectionCount++ == 0) {
      output.updateParty(this, /* hasReplied= */ false, /* hasPendingReply= */ true);
    }
  }

  void removePendingConnection() {
    pendingConnectionCount--;
    markChanged();
  }

  /**
   * @param isUrgentChunk whether the write must not wait for other sources
   */
  void recordChunk(boolean isUrgentChunk) {
    hasAppended = true;
    isUrgent |= isUrgentChunk;
    markChanged();
  }

  /** Publishes the changes of this iteration, and returns whether the socket's write is due. */
  boolean publishChanges() {
    boolean isDue =
        switch (output.batching) {
          case NONE -> true;
          case UNTIL_COMPLETE ->
              output.updateParty(this, hasAppended, pendingConnectionCount > 0) || isUrgent;
          case UNTIL_FLUSHED -> isUrgent;
          case PER_PASS -> false;
        };
    isChanged = false;
    hasAppended = false;
    isUrgent = false;
    return isDue;
  }

  private void markChanged() {
    if (!isChanged) {
      isChanged = true;
      loop.writeScheduler.addSource(this);
    }
  }
}
