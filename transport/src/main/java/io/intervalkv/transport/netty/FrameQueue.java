package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayDeque;

/** The encoded frames that a connection has not passed to its socket. Holds no buffer if empty. */
final class FrameQueue {
  private final BufferPool pool;
  private final ArrayDeque<BinaryWriter> buffers = new ArrayDeque<>(1);
  private int headOffset;
  private long sizeBytes;

  FrameQueue(BufferPool pool) {
    this.pool = pool;
  }

  void addFrame(Encodable frame) {
    BinaryWriter tail = buffers.peekLast();
    if (tail == null || tail.getSize() >= FrameDecoder.LARGE_FRAME_BYTES) {
      tail = pool.acquireWriter();
      buffers.addLast(tail);
    }
    int headerOffset = tail.getSize();
    try {
      tail.writeInt(0);
      frame.encode(tail);
    } catch (Throwable error) {
      // The receiver would read the rest of this frame from the next one.
      tail.truncateBytes(headerOffset);
      if (headerOffset == 0) {
        buffers.removeLast();
      }
      throw error;
    }
    int frameBytes = tail.getSize() - headerOffset;
    // The receiver enforces the size limit, and tells this side when a frame exceeds it.
    tail.setInt(headerOffset, frameBytes - WireFormat.HEADER_BYTES);
    sizeBytes += frameBytes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  byte[] getHeadArray() {
    return buffers.getFirst().getBuffer();
  }

  int getHeadOffset() {
    return headOffset;
  }

  int getHeadBytes() {
    return buffers.getFirst().getSize() - headOffset;
  }

  /** Removes at most {@link #getHeadBytes} bytes. */
  void removeBytes(int byteCount) {
    sizeBytes -= byteCount;
    headOffset += byteCount;
    if (getHeadBytes() == 0) {
      headOffset = 0;
      pool.releaseWriter(buffers.removeFirst());
    }
  }

  /** Keeps a blocked connection from holding an enlarged buffer of the pool for a few bytes. */
  void trimTail() {
    BinaryWriter tail = buffers.peekLast();
    if (tail != null && tail.getBuffer().length / 4 > Math.max(tail.getSize(), 1024)) {
      BinaryWriter copy = new BinaryWriter(tail.getSize());
      copy.writeRawBytes(tail.getBuffer(), 0, tail.getSize());
      pool.releaseWriter(buffers.removeLast());
      buffers.addLast(copy);
    }
  }

  void clear() {
    buffers.clear();
    headOffset = 0;
    sizeBytes = 0;
  }
}
