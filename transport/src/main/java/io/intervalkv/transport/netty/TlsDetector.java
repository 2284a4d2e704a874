package io.intervalkv.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Semaphore;

/**
 * Starts the TLS handshake of an accepted channel when its first byte arrives. Any other input
 * passes unchanged to the next handler, which refuses it with a plaintext reason.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail in a way that matters.
final class TlsDetector extends ChannelInboundHandlerAdapter {
  /** Further handshakes would wait until their timeout, and then waste the CPU that they got. */
  static final int MAX_HANDSHAKE_COUNT_PER_THREAD = 128;

  private static final byte HANDSHAKE_RECORD_TYPE = 0x16;

  private final TlsHandshaker handshaker;
  private final Semaphore handshakePermits;

  TlsDetector(TlsHandshaker handshaker, Semaphore handshakePermits) {
    this.handshaker = handshaker;
    this.handshakePermits = handshakePermits;
  }

  static boolean isTlsHandshake(byte firstByte) {
    return firstByte == HANDSHAKE_RECORD_TYPE;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (isTlsHandshake(input.getByte(input.readerIndex()))) {
      if (!handshakePermits.tryAcquire()) {
        input.release();
        context.close();
        return;
      }
      SslHandler handler = handshaker.createServerHandler();
      handler.handshakeFuture().addListener(ignored -> handshakePermits.release());
      context.pipeline().addAfter(context.name(), null, handler);
    }
    context.pipeline().remove(this);
    context.fireChannelRead(input);
  }
}
