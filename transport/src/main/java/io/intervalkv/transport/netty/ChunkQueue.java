package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The chunks that one loop has read for another one. The producer fills one buffer while the
 * consumer reads the other, so that the two share a cache line once per delivery, not per chunk.
 */
final class ChunkQueue {
  /** Between these capacities, a buffer is reused only if a quarter of it was filled. */
  private static final int MIN_DISCARDED_BYTES = 64 << 10;

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  interface Receiver {
    /** Handles a chunk, whose bytes are valid only during the call. */
    void handleChunk(ChunkFormat.Type type, byte[] body, int offset, int length);
  }

  private static final class Buffer {
    final List<Receiver> receivers = new ArrayList<>();
    final BinaryWriter chunks = new BinaryWriter();
  }

  // Written under the lock.
  private Buffer producerBuffer = new Buffer();
  private volatile int sizeBytes;

  private Buffer consumerBuffer = new Buffer();

  /** Copies the chunk, and returns whether the queue was empty. */
  synchronized boolean addChunk(
      Receiver receiver, ChunkFormat.Type type, byte[] body, int offset, int length) {
    boolean wasEmpty = sizeBytes == 0;
    BinaryWriter chunks = producerBuffer.chunks;
    producerBuffer.receivers.add(receiver);
    chunks.writeEnum(type);
    chunks.writeInt(length);
    chunks.writeRawBytes(body, offset, length);
    sizeBytes = chunks.getSize();
    return wasEmpty;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether no chunk is queued or being delivered. Called by the consumer. */
  boolean isDrained() {
    return sizeBytes == 0 && consumerBuffer.receivers.isEmpty();
  }

  /** Delivers the chunks that were added before this call, in their order. */
  void deliverChunks() {
    if (sizeBytes == 0) {
      return;
    }
    Buffer filled = swapBuffers();
    byte[] bytes = filled.chunks.getBuffer();
    BinaryReader reader = new BinaryReader(bytes, 0, filled.chunks.getSize());
    for (int index = 0; index < filled.receivers.size(); index++) {
      ChunkFormat.Type type = ChunkFormat.readType(reader);
      int length = reader.readInt();
      filled.receivers.get(index).handleChunk(type, bytes, reader.getPosition(), length);
      reader.skipBytes(length);
    }
    if (bytes.length > MAX_RETAINED_BYTES
        || (bytes.length > MIN_DISCARDED_BYTES && filled.chunks.getSize() < bytes.length / 4)) {
      consumerBuffer = new Buffer();
    } else {
      filled.receivers.clear();
      filled.chunks.clear();
    }
  }

  private synchronized Buffer swapBuffers() {
    Buffer filled = producerBuffer;
    producerBuffer = consumerBuffer;
    consumerBuffer = filled;
    sizeBytes = 0;
    return filled;
  }
}
