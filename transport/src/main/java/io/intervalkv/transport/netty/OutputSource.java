package io.intervalkv.transport.netty;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one socket and one loop, whose frames become ready together. Confined to that
 * loop.
 */
final class OutputSource {
  /** Bounds what passes the limits of {@link SocketOutput}, apart from one frame. */
  private static final int MAX_BATCH_BYTES = 16 << 10;

  private static final int MAX_TRACE_COUNT = 1024;

  final NettyEventLoop loop;
  final SocketOutput output;
  final ChunkBatch batch;

  /** Reports a failure to append the batch. */
  private @Nullable NettyConnection lastSender;

  /** Each appends a trace, which must share the write of its frames. */
  private @Nullable List<Runnable> traceAppenders;

  private int pendingConnectionCount;

  /** Whether {@link #output} counts this source as one that owes replies. */
  private boolean isCounted;

  private boolean isChanged;
  private boolean isUrgent;

  OutputSource(NettyEventLoop loop, SocketOutput output) {
    this.loop = loop;
    this.output = output;
    this.batch = new ChunkBatch(loop.bufferPool);
  }

  /** Returns whether {@link #batch} accepts a further frame of {@code sender}. */
  boolean prepareBatch(NettyConnection sender) {
    lastSender = sender;
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      flushBatch();
    }
    return batch.getSizeBytes() > 0 || output.hasBatchCapacity();
  }

  /** Causes no write: a trace without a frame waits for the next one. */
  void addTrace(NettyConnection sender, int connectionId, byte[] body) {
    lastSender = sender;
    if (traceAppenders == null) {
      traceAppenders = new ArrayList<>();
    }
    if (traceAppenders.size() < MAX_TRACE_COUNT) {
      traceAppenders.add(() -> output.appendTrace(connectionId, body));
    }
  }

  /** Must precede each chunk that must not overtake the frames of its connection. */
  void flushBatch() {
    try {
      if (traceAppenders != null) {
        traceAppenders.forEach(Runnable::run);
        traceAppenders = null;
      }
      batch.moveChunks(output);
    } catch (OutOfMemoryError error) {
      // The limit on direct memory does not end the JVM, and Netty would end only this thread.
      output.discardLaterChunks();
      Objects.requireNonNull(lastSender).failWithInternalError(error);
    }
  }

  /** Reports that a connection without unanswered requests has received one. */
  void addPendingConnection() {
    if (pendingConnectionCount++ == 0) {
      countAsPending(true);
    }
  }

  /** Returns whether any source of the socket owes replies. */
  private boolean countAsPending(boolean isPending) {
    int delta = Boolean.compare(isPending, isCounted);
    isCounted = isPending;
    return output.updatePendingSources(delta);
  }

  void removePendingConnection() {
    pendingConnectionCount--;
    markChanged();
  }

  /**
   * @param isUrgentChunk whether the write must not wait for other sources
   */
  void recordChunk(boolean isUrgentChunk) {
    isUrgent |= isUrgentChunk;
    markChanged();
  }

  /** Publishes the changes of this iteration, and returns whether the socket's write is due. */
  boolean publishChanges() {
    flushBatch();
    boolean isDue =
        switch (output.batching) {
          case NONE -> true;
          case UNTIL_COMPLETE -> !countAsPending(pendingConnectionCount > 0) || isUrgent;
          case PER_ROUND, WITHIN_BUDGET, UNTIL_FLUSHED -> isUrgent;
          case PER_PASS -> false;
        };
    isChanged = false;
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
