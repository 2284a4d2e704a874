package io.intervalkv.transport.netty;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The direct buffer through which the heap buffers of one session are read and written. The JDK
 * would copy them to a direct buffer of the same size, which each calling thread keeps until it
 * ends. Thread-safe and lock-free.
 */
final class StagingBuffer {
  private static final int MIN_CAPACITY_BYTES = 4 << 10;
  private static final int MAX_CAPACITY_BYTES = 64 << 10;

  /** Null during its use. Only the thread of a TLS handshake competes with the loop for it. */
  private final AtomicReference<@Nullable ByteBuffer> spare = new AtomicReference<>();

  /**
   * Writes a prefix of {@code source} with one system call, and returns its length. Does not change
   * the position of {@code source}.
   */
  int writeBytes(WritableByteChannel channel, ByteBuffer source) throws IOException {
    ByteBuffer buffer = acquireBuffer(source.remaining());
    try {
      return channel.write(buffer.put(0, source, source.position(), buffer.limit()));
    } finally {
      spare.set(buffer);
    }
  }

  /** Returns the count of the bytes that were read, or -1 at the end of the input. */
  int readBytes(ReadableByteChannel channel, byte[] target, int offset, int maxLength)
      throws IOException {
    ByteBuffer buffer = acquireBuffer(maxLength);
    try {
      int byteCount = channel.read(buffer);
      buffer.get(0, target, offset, buffer.position());
      return byteCount;
    } finally {
      spare.set(buffer);
    }
  }

  private ByteBuffer acquireBuffer(int maxLength) {
    int length = Math.min(maxLength, MAX_CAPACITY_BYTES);
    ByteBuffer buffer = spare.getAndSet(null);
    if (buffer == null || buffer.capacity() < length) {
      buffer =
          ByteBuffer.allocateDirect(
              length <= MIN_CAPACITY_BYTES ? MIN_CAPACITY_BYTES : MAX_CAPACITY_BYTES);
    }
    return buffer.clear().limit(length);
  }
}
