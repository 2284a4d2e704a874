package io.intervalkv.server.replica;

import io.intervalkv.raft.LogPosition;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.RepairCredit;
import io.intervalkv.server.peer.PeerFrame.RepairData;
import io.intervalkv.server.peer.PeerFrame.RepairRequest;
import io.intervalkv.server.peer.PeerFrame.RepairStatus;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Receives the answer to one query, in order. A connection delivers frames in order or loses them,
 * so a status that counts more chunks than have arrived shows a loss.
 */
final class RepairFetch {
  private final RepairSettings settings;
  private final Peer source;
  private final RepairRequest request;
  private final ArrayDeque<RepairData> receivedChunks = new ArrayDeque<>();
  private int receivedCount;
  private int writtenCount;
  private int creditedCount;
  private boolean hasLastChunk;
  private boolean isLost;
  private boolean isRejected;
  private long creditNanos;
  private long lastProgressNanos;
  private long lastFrameNanos;
  private long lastSendNanos;
  private long lastCreditNanos;

  /** Sends {@code request}. */
  RepairFetch(RepairSettings settings, Peer source, RepairRequest request, long nowNanos) {
    this.settings = settings;
    this.source = source;
    this.request = request;
    lastProgressNanos = nowNanos;
    lastFrameNanos = nowNanos;
    lastSendNanos = nowNanos;
    lastCreditNanos = nowNanos;
    source.sendFrame(request);
  }

  Peer getSource() {
    return source;
  }

  /**
   * @param hasMemory tells whether the chunk may be kept. If not, the answer ends before it.
   */
  void handleData(Peer sender, RepairData data, BooleanSupplier hasMemory, long nowNanos) {
    if (!isFromSource(sender, data.queryId())
        || hasLastChunk
        || data.chunkNumber() != receivedCount) {
      return;
    }
    if (hasMemory.getAsBoolean()) {
      receivedCount++;
      hasLastChunk = data.isLast();
      lastFrameNanos = nowNanos;
      receivedChunks.add(data);
    } else {
      hasLastChunk = true;
    }
  }

  void handleStatus(Peer sender, RepairStatus status, long nowNanos) {
    if (isFromSource(sender, status.queryId()) && !hasLastChunk) {
      lastFrameNanos = nowNanos;
      isLost |= !status.isAnswering() || status.sentChunkCount() > receivedCount;
    }
  }

  private boolean isFromSource(Peer sender, long queryId) {
    return sender.getEndpoint() == source.getEndpoint() && queryId == request.queryId();
  }

  /** Fails the fetch, and drops its chunks, unless their position is valid for this replica. */
  void verifyChunks(Predicate<LogPosition> isValid) {
    RepairData chunk = receivedChunks.peekFirst();
    if (chunk != null && !isValid.test(chunk.position().position())) {
      receivedChunks.clear();
      isRejected = true;
    }
  }

  /** Removes the next chunk, if it has arrived and its position is at most {@code maxIndex}. */
  @Nullable RepairData pollChunk(long maxIndex) {
    RepairData chunk = receivedChunks.peekFirst();
    return chunk != null && chunk.position().position().index() <= maxIndex
        ? receivedChunks.removeFirst()
        : null;
  }

  /** Records the write of a chunk. The source may replace it from {@code newCreditNanos} on. */
  void recordWrite(long newCreditNanos, long nowNanos) {
    writtenCount++;
    creditNanos = newCreditNanos;
    lastProgressNanos = nowNanos;
  }

  boolean isFinished() {
    return hasLastChunk && writtenCount == receivedCount;
  }

  /** Returns whether the source has sent no chunk for {@code timeoutNanos}, although it could. */
  boolean isSourceStalled(long timeoutNanos, long nowNanos) {
    return creditedCount == receivedCount && nowNanos - lastCreditNanos > timeoutNanos;
  }

  /** A large chunk on a slow link delays the status too, so silence alone is no failure. */
  boolean hasFailed(long nowNanos) {
    boolean isSilent = nowNanos - lastFrameNanos > settings.retryDelay().toNanos();
    boolean isCutOff = !hasLastChunk && (isLost || (isSilent && !source.isResponsive()));
    return isRejected
        || (isCutOff && writtenCount == receivedCount)
        || nowNanos - lastProgressNanos > settings.progressTimeout().toNanos();
  }

  /** Sends the credit that is due, or asks for the status of a stalled answer. */
  void sendCredit(long nowNanos) {
    boolean isCreditDue = writtenCount > creditedCount && nowNanos >= creditNanos;
    if (hasLastChunk
        || !(isCreditDue || nowNanos - lastSendNanos > settings.retryDelay().toNanos())) {
      return;
    }
    if (isCreditDue) {
      creditedCount = writtenCount;
      lastCreditNanos = nowNanos;
    }
    lastSendNanos = nowNanos;
    source.sendFrame(
        new RepairCredit(request.shardId(), request.queryId(), creditedCount, !isCreditDue));
  }
}
