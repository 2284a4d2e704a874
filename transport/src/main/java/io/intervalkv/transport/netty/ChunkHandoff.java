package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Passes the chunks that one loop has read to the loops of their connections, with one task per
 * loop and iteration. Confined to the reading loop.
 */
final class ChunkHandoff {
  /** A batch of this size is submitted at once, which bounds the memory of the reused batches. */
  private static final int FULL_BATCH_BYTES = 64 << 10;

  private final Map<NettyEventLoop, Batch> openBatches = new HashMap<>();
  private final Queue<Batch> unusedBatches = new ArrayBlockingQueue<>(32);

  /** Copies the chunk, unless {@code connection} belongs to this loop. */
  void addChunk(
      NettyConnection connection,
      ChunkFormat.Type type,
      byte[] body,
      int offset,
      int length,
      PendingReplies replies) {
    NettyEventLoop target = connection.loop;
    if (target.isLoopThread()) {
      connection.handleChunk(type, body, offset, length, replies);
      return;
    }
    Batch batch = openBatches.get(target);
    if (batch == null) {
      batch = unusedBatches.poll();
      if (batch == null) {
        batch = new Batch();
      }
      openBatches.put(target, batch);
    }
    batch.connections.add(connection);
    batch.pendingReplies.add(replies);
    batch.chunks.writeEnum(type);
    batch.chunks.writeInt(length);
    batch.chunks.writeRawBytes(body, offset, length);
    if (batch.chunks.getSize() >= FULL_BATCH_BYTES) {
      openBatches.remove(target);
      submitBatch(target, batch);
    }
  }

  void submitBatches() {
    if (!openBatches.isEmpty()) {
      openBatches.forEach(this::submitBatch);
      openBatches.clear();
    }
  }

  private void submitBatch(NettyEventLoop target, Batch batch) {
    int sizeBytes = batch.chunks.getBuffer().length;
    target.handedOffBytes.addAndGet(sizeBytes);
    target.execute(
        () -> {
          target.handedOffBytes.addAndGet(-sizeBytes);
          batch.deliverChunks();
          unusedBatches.offer(batch);
        });
  }

  private static final class Batch {
    final List<NettyConnection> connections = new ArrayList<>();
    final List<PendingReplies> pendingReplies = new ArrayList<>();
    final BinaryWriter chunks = new BinaryWriter();

    void deliverChunks() {
      BinaryReader reader = new BinaryReader(chunks.getBuffer(), 0, chunks.getSize());
      for (int index = 0; index < connections.size(); index++) {
        ChunkFormat.Type type = ChunkFormat.readType(reader);
        int length = reader.readInt();
        connections
            .get(index)
            .handleChunk(
                type, chunks.getBuffer(), reader.getPosition(), length, pendingReplies.get(index));
        reader.skipBytes(length);
      }
      connections.clear();
      pendingReplies.clear();
      chunks.clear();
    }
  }
}
