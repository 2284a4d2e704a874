package io.intervalkv.server.replica;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.SnapshotAck;
import io.intervalkv.server.peer.PeerFrame.SnapshotData;
import io.intervalkv.server.peer.PeerFrame.SnapshotOffer;
import io.intervalkv.storage.state.ReplicaState;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.SnapshotChunk;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs the snapshots that leaders offer to one replica. It remembers only the newest accepted
 * transfer, by term and transfer id, so that a delayed offer cannot restart an install.
 */
final class SnapshotReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);

  /**
   * RECEIVING becomes FINISHING with the last chunk, and then COMPLETE. It becomes ABORTED on a
   * timeout, a newer offer or damage.
   */
  private enum Phase {
    RECEIVING,
    FINISHING,
    COMPLETE,
    ABORTED
  }

  private static final class Transfer {
    final Peer sender;
    final SnapshotOffer offer;
    final long startNanos;
    final Map<Integer, SnapshotChunk> earlyChunks = new HashMap<>();
    Phase phase = Phase.RECEIVING;
    int nextChunkNumber;
    int writtenChunkCount;
    long lastFrameNanos;
    long lastChunkNanos;

    Transfer(Peer sender, SnapshotOffer offer, long startNanos) {
      this.sender = sender;
      this.offer = offer;
      this.startNanos = startNanos;
      this.lastChunkNanos = startNanos;
    }

    /** Returns a negative number if this transfer is the older one. */
    int compareTo(long term, long transferId) {
      return offer.term() != term
          ? Long.compare(offer.term(), term)
          : Long.compare(offer.transferId(), transferId);
    }
  }

  private final EventLoop loop;
  private final SnapshotSettings settings;
  private final RaftReplica raft;
  private final ReplicaState state;
  private final BiConsumer<AppliedPosition, ShardState.MemoryImage> onInstalled;
  private final CopySpaceBudget spaceBudget;
  private final BooleanSupplier isCopyOptional;
  private @Nullable Transfer transfer;
  private boolean hasLoggedSpaceShortage;

  /**
   * @param onInstalled replaces the state machine, before any entry after the snapshot is applied
   */
  SnapshotReceiver(
      EventLoop loop,
      SnapshotSettings settings,
      RaftReplica raft,
      ReplicaState state,
      CopySpaceBudget spaceBudget,
      BooleanSupplier isCopyOptional,
      BiConsumer<AppliedPosition, ShardState.MemoryImage> onInstalled) {
    this.loop = loop;
    this.settings = settings;
    this.raft = raft;
    this.state = state;
    this.spaceBudget = spaceBudget;
    this.isCopyOptional = isCopyOptional;
    this.onInstalled = onInstalled;
  }

  void handleOffer(Peer sender, SnapshotOffer offer) {
    Transfer current = transfer;
    int order = current == null ? -1 : current.compareTo(offer.term(), offer.transferId());
    if (order > 0 || state.isAwaitingRewrite() || (order < 0 && offer.term() < raft.getTerm())) {
      sendAck(sender, offer, SnapshotAck.Status.REFUSED, 0);
      return;
    }
    if (current == null || order < 0) {
      abortTransfer();
      if (!checkDiskSpace(offer.shardId())
          || !raft.offerSnapshot(sender.getEndpoint(), offer.term(), offer.position())) {
        sendAck(sender, offer, SnapshotAck.Status.REFUSED, 0);
        return;
      }
      state.beginInstall();
      current = new Transfer(sender, offer, loop.getMonotonicNanos());
      transfer = current;
    }
    current.lastFrameNanos = loop.getMonotonicNanos();
    sendStatus(current);
  }

  void handleData(Peer sender, SnapshotData data) {
    Transfer current = transfer;
    if (current == null
        || current.phase != Phase.RECEIVING
        || current.sender.getEndpoint() != sender.getEndpoint()
        || current.compareTo(data.term(), data.transferId()) != 0
        || data.chunkNumber() < current.nextChunkNumber
        || data.chunkNumber() - current.writtenChunkCount
            >= SnapshotSettings.MAX_WINDOW_CHUNK_COUNT) {
      return;
    }
    current.lastFrameNanos = loop.getMonotonicNanos();
    if (state.isAwaitingSpace()) {
      // The sender repeats the chunk.
      return;
    }
    if (!checkDiskSpace(current.offer.shardId())) {
      long delayNanos = settings.spaceRetryDelay().toNanos();
      spaceBudget.delayCopies(
          current.lastFrameNanos + delayNanos + loop.getRandom().nextLong(delayNanos));
      abortTransfer();
      // Deletes the partial copy.
      state.beginInstall();
      sendStatus(current);
      return;
    }
    current.earlyChunks.put(data.chunkNumber(), data.chunk());
    SnapshotChunk chunk;
    while (current.phase == Phase.RECEIVING
        && (chunk = current.earlyChunks.remove(current.nextChunkNumber)) != null) {
      writeChunk(current, chunk);
    }
  }

  /**
   * Gives up on a silent sender, so that the replica demands a snapshot from the next leader. It
   * waits for the next chunk of a former leader no longer than the received ones have taken.
   */
  void expireTransfer(long nowNanos) {
    if (transfer == null) {
      return;
    }
    long timeoutNanos = settings.silenceTimeout().toNanos();
    long chunkTimeoutNanos = Math.min(timeoutNanos, transfer.lastChunkNanos - transfer.startNanos);
    if (nowNanos - transfer.lastFrameNanos > timeoutNanos
        || (transfer.offer.term() < raft.getTerm()
            && nowNanos - transfer.lastChunkNanos > chunkTimeoutNanos)) {
      abortTransfer();
    }
  }

  /** Ends an install, in any phase, that has met damage. */
  void failTransfer() {
    if (transfer != null && transfer.phase == Phase.FINISHING) {
      transfer.phase = Phase.RECEIVING;
    }
    abortTransfer();
  }

  /** Keeps an install that is finishing from writing to the log of a deleted replica. */
  void close() {
    if (transfer != null) {
      transfer.phase = Phase.ABORTED;
    }
  }

  /** Returns whether the copy may continue. Only a new replica is optional, so a voter's may. */
  boolean checkDiskSpace(int shardId) {
    if (!isCopyOptional.getAsBoolean() || spaceBudget.admitCopy(loop.getMonotonicNanos())) {
      return true;
    }
    if (!hasLoggedSpaceShortage) {
      hasLoggedSpaceShortage = true;
      LOGGER.warn("The new replica of shard {} waits for free disk space", shardId);
    }
    return false;
  }

  private void writeChunk(Transfer current, SnapshotChunk chunk) {
    spaceBudget.recordWrite(chunk.data().length);
    state.writeSnapshotChunk(
        chunk.data(),
        () -> {
          current.writtenChunkCount++;
          sendStatus(current);
        });
    current.nextChunkNumber++;
    current.lastChunkNanos = loop.getMonotonicNanos();
    if (chunk.isLast()) {
      current.phase = Phase.FINISHING;
      state.finishInstall(
          current.offer.position(),
          image -> {
            if (current.phase == Phase.ABORTED) {
              return;
            }
            current.phase = Phase.COMPLETE;
            onInstalled.accept(current.offer.position(), image);
            raft.finishSnapshotInstall();
            sendStatus(current);
          });
    }
  }

  private void abortTransfer() {
    if (transfer != null && transfer.phase == Phase.RECEIVING) {
      transfer.phase = Phase.ABORTED;
      transfer.earlyChunks.clear();
      raft.abortSnapshotInstall();
    }
  }

  private static void sendStatus(Transfer current) {
    SnapshotAck.Status status =
        switch (current.phase) {
          case RECEIVING, FINISHING -> SnapshotAck.Status.RECEIVING;
          case COMPLETE -> SnapshotAck.Status.COMPLETE;
          case ABORTED -> SnapshotAck.Status.REFUSED;
        };
    sendAck(current.sender, current.offer, status, current.writtenChunkCount);
  }

  private static void sendAck(
      Peer sender, SnapshotOffer offer, SnapshotAck.Status status, int writtenChunkCount) {
    sender.sendFrame(
        new SnapshotAck(
            offer.shardId(), offer.term(), offer.transferId(), status, writtenChunkCount));
  }
}
