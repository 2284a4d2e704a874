package io.intervalkv.transport.netty;

/**
 * The connections of one socket whose frames become ready together: those of one loop, or on a
 * proxy's accepted socket a single one. Confined to their loop.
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
    boolean isDue = output.updateParty(this, hasAppended, pendingConnectionCount > 0) || isUrgent;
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
