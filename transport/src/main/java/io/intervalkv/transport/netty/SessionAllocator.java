package io.intervalkv.transport.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ScatteringByteChannel;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The buffers of one {@link SessionIoLoop}. Lock-free: Netty's pools have locks that all sessions
 * would share, and a virtual thread that waits for one stops its loop until it gets a carrier, and
 * all later waiters too. See journal/bugs/sessions-shared-locks.md.
 */
final class SessionAllocator extends AbstractByteBufAllocator {
  // Each write of a TLS socket takes an array for a full record, which has about 17 KiB.
  private static final int MIN_SPARE_BYTES = 16 << 10;
  private static final int MAX_SPARE_BYTES = 32 << 10;

  final StagingBuffer stagingBuffer = new StagingBuffer();
  private final AtomicReference<byte @Nullable []> spareArray = new AtomicReference<>();

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected byte[] allocateArray(int length) {
        byte[] spare = spareArray.get();
        return spare != null && spare.length == length && spareArray.compareAndSet(spare, null)
            ? spare
            : new byte[length];
      }

      @Override
      protected void freeArray(byte[] array) {
        if (array.length > MIN_SPARE_BYTES && array.length < MAX_SPARE_BYTES) {
          spareArray.set(array);
        }
      }

      @Override
      public int setBytes(int index, ScatteringByteChannel channel, int length) throws IOException {
        try {
          return stagingBuffer.readBytes(channel, array(), index, length);
        } catch (ClosedChannelException exception) {
          // As in the superclass.
          return -1;
        }
      }
    };
  }

  /** Sockets read and write the heap buffer through the {@link StagingBuffer}. */
  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }
}
