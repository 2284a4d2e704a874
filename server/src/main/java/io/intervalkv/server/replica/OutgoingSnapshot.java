package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.SnapshotAck;
import io.intervalkv.server.peer.PeerFrame.SnapshotData;
import io.intervalkv.server.peer.PeerFrame.SnapshotOffer;
import io.intervalkv.storage.state.ReplicaState;
import io.intervalkv.storage.state.SnapshotReader;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to one follower: an offer, then a sliding window of chunks, at a limited rate.
 * Without progress it repeats the offer, which asks for the receiver's status, and the whole
 * window.
 */
final class OutgoingSnapshot {
  /** Unused time up to this much still counts, because only ticks resume a paced transfer. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Receives the result, unless the transfer is cancelled first. */
  interface Listener {
    void handleCompletion(LogPosition position, long durationNanos);

    void handleFailure(String reason);
  }

  private final ScopedEventLoop loop;
  private final SnapshotSettings settings;
  private final ReplicaState state;
  private final Peer receiver;
  private final int shardId;
  private final long term;
  private final long transferId;
  private final Listener listener;
  private final ArrayDeque<SnapshotData> unacknowledgedChunks = new ArrayDeque<>();
  private @Nullable SnapshotReader reader;
  private boolean isStarted;
  private boolean isReading;
  private boolean hasReadLastChunk;
  private int nextChunkNumber;
  private long bytesPerSecond;
  private long nextChunkNanos;
  private long startIndex;
  private long startNanos;
  private long lastAckNanos;
  private long lastProgressNanos;
  private long lastResendNanos;

  OutgoingSnapshot(
      EventLoop loop,
      SnapshotSettings settings,
      ReplicaState state,
      Peer receiver,
      int shardId,
      long term,
      long transferId,
      Listener listener) {
    this.loop = new ScopedEventLoop(loop, "a snapshot of shard " + shardId);
    this.settings = settings;
    this.state = state;
    this.receiver = receiver;
    this.shardId = shardId;
    this.term = term;
    this.transferId = transferId;
    this.listener = listener;
  }

  boolean isStarted() {
    return isStarted;
  }

  boolean isEnded() {
    return loop.isClosed();
  }

  boolean isAccepted() {
    return nextChunkNumber > 0;
  }

  /** Returns whether the receiver has written no chunk for the silence timeout. */
  boolean isStalled(long nowNanos) {
    return reader != null && nowNanos - lastProgressNanos > settings.silenceTimeout().toNanos();
  }

  int getReceiverNodeId() {
    return Endpoints.getNodeId(receiver.getEndpoint());
  }

  long getTerm() {
    return term;
  }

  /** Returns the index that the snapshot is taken at. Valid once the transfer has started. */
  long getStartIndex() {
    return startIndex;
  }

  void start(long maxBytesPerSecond) {
    bytesPerSecond = maxBytesPerSecond;
    isStarted = true;
    startIndex = state.getAppliedIndex();
    startNanos = loop.getMonotonicNanos();
    nextChunkNanos = startNanos;
    state.openSnapshot(
        openedReader -> {
          if (isEnded()) {
            openedReader.close();
            return;
          }
          reader = openedReader;
          lastAckNanos = loop.getMonotonicNanos();
          lastProgressNanos = lastAckNanos;
          resendWindow(openedReader);
        });
  }

  void cancel() {
    loop.close();
    unacknowledgedChunks.clear();
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  void handleAck(SnapshotAck ack) {
    if (reader == null || ack.term() != term || ack.transferId() != transferId) {
      return;
    }
    lastAckNanos = loop.getMonotonicNanos();
    switch (ack.status()) {
      case RECEIVING -> {
        while (!unacknowledgedChunks.isEmpty()
            && unacknowledgedChunks.getFirst().chunkNumber() < ack.writtenChunkCount()) {
          unacknowledgedChunks.removeFirst();
          lastProgressNanos = lastAckNanos;
          lastResendNanos = lastAckNanos;
        }
        if (ack.writtenChunkCount() == 0 && nextChunkNumber > unacknowledgedChunks.size()) {
          // Either a delayed acknowledgement, or the receiver has restarted and accepted the
          // repeated offer. In the second case no further acknowledgement shows progress.
          lastAckNanos = lastProgressNanos;
        }
        readNextChunk();
      }
      case COMPLETE -> {
        LogPosition position = reader.getPosition().position();
        cancel();
        listener.handleCompletion(position, lastAckNanos - startNanos);
      }
      case REFUSED -> failTransfer("the receiver refused it");
    }
  }

  void tick(long nowNanos) {
    if (reader == null) {
      return;
    }
    if (nowNanos - lastAckNanos > settings.silenceTimeout().toNanos()) {
      failTransfer("the receiver does not answer");
    } else if (nowNanos - lastProgressNanos > settings.progressTimeout().toNanos()) {
      failTransfer("the receiver makes no progress");
    } else if (nowNanos - lastResendNanos > settings.resendTimeout().toNanos()) {
      resendWindow(reader);
    }
    if (nextChunkNumber > 0) {
      readNextChunk();
    }
  }

  private void resendWindow(SnapshotReader openReader) {
    lastResendNanos = loop.getMonotonicNanos();
    receiver.sendFrame(new SnapshotOffer(shardId, term, transferId, openReader.getPosition()));
    for (SnapshotData chunk : unacknowledgedChunks) {
      if (receiver.canSendBulkData()) {
        receiver.sendFrame(chunk);
      }
    }
  }

  private void readNextChunk() {
    if (reader == null
        || isReading
        || hasReadLastChunk
        || loop.getMonotonicNanos() < nextChunkNanos
        || unacknowledgedChunks.size() >= settings.windowChunkCount()) {
      return;
    }
    isReading = true;
    reader.readChunk(
        settings.chunkBytes(),
        chunk -> {
          isReading = false;
          hasReadLastChunk = chunk.isLast();
          nextChunkNanos =
              Math.max(nextChunkNanos, loop.getMonotonicNanos() - MAX_CREDIT_NANOS)
                  + TimeUnit.SECONDS.toNanos(chunk.data().length) / bytesPerSecond;
          SnapshotData data = new SnapshotData(shardId, term, transferId, nextChunkNumber++, chunk);
          unacknowledgedChunks.add(data);
          receiver.sendFrame(data);
          readNextChunk();
        });
  }

  private void failTransfer(String reason) {
    cancel();
    listener.handleFailure(reason);
  }
}
