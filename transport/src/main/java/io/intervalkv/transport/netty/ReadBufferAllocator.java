package io.intervalkv.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Lets all plaintext sockets of a loop read into one buffer, which {@link MultiplexedSocket} copies
 * at once. Netty would allocate one per read, and after small packets too small a one.
 */
final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Netty's default for sockets. */
  private static final int MAX_READS_PER_EVENT = 16;

  private @Nullable ByteBuf loopBuffer;

  ReadBufferAllocator() {
    super(MAX_READS_PER_EVENT);
  }

  /** Called once the channel has reached its loop. Its handshake is read on another one. */
  void setLoopBuffer(ByteBuf buffer) {
    loopBuffer = buffer;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return WireFormat.MAX_CONTROL_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return loopBuffer == null ? super.allocate(allocator) : loopBuffer.clear();
      }
    };
  }
}
