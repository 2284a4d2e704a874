package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The unused input and output buffers of one loop. A connection holds a buffer only while it has an
 * incomplete or unwritten frame. Growing a new buffer for each large frame instead was over half of
 * a node's allocation.
 */
final class BufferPool {
  private static final long BUDGET_BYTES = 32 << 20;
  private static final int READ_BUFFER_BYTES = 64 << 10;
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final ArrayDeque<FrameDecoder> decoders = new ArrayDeque<>();
  private final ArrayDeque<BinaryWriter> writers = new ArrayDeque<>();
  private @Nullable ByteBuf readBuffer;
  private long pooledBytes;
  private boolean isClearScheduled;

  BufferPool(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the buffer of the {@link ReadBufferAllocator}, which the garbage collector frees. */
  ByteBuf getReadBuffer() {
    if (readBuffer == null) {
      readBuffer =
          Unpooled.unreleasableBuffer(
              Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BUFFER_BYTES)));
    }
    return readBuffer;
  }

  FrameDecoder acquireDecoder() {
    FrameDecoder decoder = decoders.pollLast();
    if (decoder == null) {
      return new FrameDecoder();
    }
    pooledBytes -= decoder.getCapacityBytes();
    return decoder;
  }

  BinaryWriter acquireWriter() {
    BinaryWriter writer = writers.pollLast();
    if (writer == null) {
      return new BinaryWriter();
    }
    pooledBytes -= writer.getBuffer().length;
    return writer;
  }

  void releaseDecoder(FrameDecoder emptyDecoder) {
    if (tryReserve(emptyDecoder.getCapacityBytes())) {
      decoders.addLast(emptyDecoder);
    }
  }

  void releaseWriter(BinaryWriter writer) {
    if (tryReserve(writer.getBuffer().length)) {
      writer.clear();
      writers.addLast(writer);
    }
  }

  private boolean tryReserve(int capacityBytes) {
    if (pooledBytes + capacityBytes > BUDGET_BYTES) {
      return false;
    }
    pooledBytes += capacityBytes;
    if (!isClearScheduled) {
      isClearScheduled = true;
      loop.schedule(RETENTION_NANOS, this::clearBuffers);
    }
    return true;
  }

  private void clearBuffers() {
    decoders.clear();
    writers.clear();
    pooledBytes = 0;
    isClearScheduled = false;
  }
}
