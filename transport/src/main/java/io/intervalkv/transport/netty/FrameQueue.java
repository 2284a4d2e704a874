package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The encoded frames that wait for credit or for their socket, or that exceed one chunk. */
final class FrameQueue {
  private static final int MAX_TRACE_COUNT = 1024;

  /**
   * G1 gives an array from this size on whole regions of 4 MiB, which can double its memory. That
   * would also stay in use until its last byte is sent, while the budgets count only unsent bytes.
   */
  private static final int MIN_SPLIT_BYTES = 2 << 20;

  private static final int PART_BYTES = 512 << 10;

  /** The body of a {@link TraceChunk}, and the offset in the queued bytes at which it was added. */
  private record QueuedTrace(long offset, byte[] body) {}

  private final BufferPool pool;
  private final ArrayDeque<BinaryWriter> buffers = new ArrayDeque<>(1);
  private final ArrayDeque<QueuedTrace> traces = new ArrayDeque<>(0);
  private long removedBytes;
  private int headOffset;
  private long sizeBytes;

  FrameQueue(BufferPool pool) {
    this.pool = pool;
  }

  /** Takes over {@code buffer}, whose frames begin at {@code offset}. */
  FrameQueue(BufferPool pool, BinaryWriter buffer, int offset) {
    this(pool);
    buffers.add(buffer);
    headOffset = offset;
    sizeBytes = (long) buffer.getSize() - offset;
    splitTailIfLarge();
  }

  /** Writes {@code frame} with its header, and returns the size of both. */
  static int encodeFrame(Encodable frame, int formatVersion, BinaryWriter writer) {
    writer.setFormatVersion(formatVersion);
    int headerOffset = writer.getSize();
    writer.writeInt(0);
    frame.encode(writer);
    int frameBytes = writer.getSize() - headerOffset;
    // The receiver enforces the size limit, and tells this side when a frame exceeds it.
    writer.setInt(headerOffset, frameBytes - WireFormat.HEADER_BYTES);
    return frameBytes;
  }

  void addFrame(Encodable frame, int formatVersion) {
    BinaryWriter tail = buffers.peekLast();
    if (tail == null || tail.getSize() >= FrameDecoder.LARGE_FRAME_BYTES) {
      tail = pool.acquireWriter();
      buffers.addLast(tail);
    }
    int headerOffset = tail.getSize();
    try {
      sizeBytes += encodeFrame(frame, formatVersion, tail);
    } catch (Throwable error) {
      // The receiver would read the rest of this frame from the next one.
      tail.truncateBytes(headerOffset);
      if (headerOffset == 0) {
        buffers.removeLast();
      }
      throw error;
    }
    splitTailIfLarge();
  }

  private void splitTailIfLarge() {
    BinaryWriter tail = buffers.getLast();
    if (tail.getSize() < MIN_SPLIT_BYTES) {
      return;
    }
    buffers.removeLast();
    int offset = 0;
    if (buffers.isEmpty()) {
      offset = headOffset;
      headOffset = 0;
    }
    for (; offset < tail.getSize(); offset += PART_BYTES) {
      int length = Math.min(PART_BYTES, tail.getSize() - offset);
      BinaryWriter part = new BinaryWriter(length);
      part.writeRawBytes(tail.getBuffer(), offset, length);
      buffers.addLast(part);
    }
    pool.releaseWriter(tail);
  }

  /** Keeps a trace with its frame, so that it includes the wait in this queue. */
  void addTrace(byte[] body) {
    if (traces.size() < MAX_TRACE_COUNT) {
      traces.add(new QueuedTrace(removedBytes + sizeBytes, body));
    }
  }

  /** Removes the traces that must precede the next {@code byteCount} bytes. */
  void pollTraces(int byteCount, Consumer<byte[]> consumer) {
    while (!traces.isEmpty() && traces.element().offset <= removedBytes + byteCount) {
      consumer.accept(traces.remove().body);
    }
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
    removedBytes += byteCount;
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
}
