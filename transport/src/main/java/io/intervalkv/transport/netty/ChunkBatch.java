package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The data chunks that the connections of one socket and loop have encoded in this iteration. A
 * proxy or a node has thousands of connections with one small frame at a time, whose own buffers
 * would be cache misses. Holds no buffer if empty. Confined to the loop.
 */
final class ChunkBatch {
  private static final int CHUNK_HEADER_BYTES = WireFormat.HEADER_BYTES + ChunkFormat.PREFIX_BYTES;

  private final BufferPool pool;
  private @Nullable BinaryWriter chunks;
  private int lastChunkOffset;
  private int lastConnectionId;

  ChunkBatch(BufferPool pool) {
    this.pool = pool;
  }

  int getSizeBytes() {
    return chunks == null ? 0 : chunks.getSize();
  }

  /**
   * Appends {@code frame}, and returns its size with its header. If that exceeds {@code
   * creditBytes} or a chunk, it moves to the queue of {@code connection}, and the result is 0.
   */
  int addFrame(NettyConnection connection, int connectionId, Encodable frame, long creditBytes) {
    if (chunks == null) {
      chunks = pool.acquireWriter();
    }
    BinaryWriter writer = chunks;
    int startOffset = writer.getSize();
    int chunkOffset =
        startOffset > 0 && connectionId == lastConnectionId ? lastChunkOffset : startOffset;
    boolean isKept = false;
    try {
      if (chunkOffset == startOffset) {
        ChunkFormat.writeHeader(writer, ChunkFormat.Type.DATA, connectionId);
      }
      int frameOffset = writer.getSize();
      int frameBytes = FrameQueue.encodeFrame(frame, connection.socket.getFormatVersion(), writer);
      if (frameBytes > creditBytes
          || writer.getSize() - chunkOffset - CHUNK_HEADER_BYTES > ChunkFormat.MAX_BODY_BYTES) {
        queueFrame(connection, writer, startOffset, frameOffset);
        return 0;
      }
      writer.setInt(chunkOffset, writer.getSize() - chunkOffset - WireFormat.HEADER_BYTES);
      lastChunkOffset = chunkOffset;
      lastConnectionId = connectionId;
      isKept = true;
      return frameBytes;
    } finally {
      // After an error, the receiver would read the rest of this frame from the next chunk.
      if (!isKept && chunks == writer) {
        writer.truncateBytes(startOffset);
      }
    }
  }

  /** A large frame keeps its buffer, and the few bytes before it are copied instead. */
  private void queueFrame(
      NettyConnection connection, BinaryWriter writer, int startOffset, int frameOffset) {
    BinaryWriter earlierChunks = pool.acquireWriter();
    earlierChunks.writeRawBytes(writer.getBuffer(), 0, startOffset);
    chunks = earlierChunks;
    connection.startQueue(new FrameQueue(pool, writer, frameOffset));
  }

  /** Appends the chunks to {@code output}, and releases the buffer. */
  void moveChunks(SocketOutput output) {
    BinaryWriter writer = chunks;
    if (writer != null) {
      chunks = null;
      output.appendEncodedChunks(writer.getBuffer(), writer.getSize());
      pool.releaseWriter(writer);
    }
  }
}
