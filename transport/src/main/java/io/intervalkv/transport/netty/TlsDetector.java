package io.intervalkv.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Queues the TLS handshake of an accepted channel when its first byte arrives. Any other input
 * passes unchanged to the next handler, which refuses it with a plaintext reason.
 */
final class TlsDetector extends ChannelInboundHandlerAdapter {
  private static final byte HANDSHAKE_RECORD_TYPE = 0x16;

  private final TlsHandshaker handshaker;

  /** More than one buffer only if the other side closes, after which epoll reads all input. */
  private final Queue<ByteBuf> queuedInput = new ArrayDeque<>(1);

  TlsDetector(TlsHandshaker handshaker) {
    this.handshaker = handshaker;
  }

  static boolean isTlsHandshake(byte firstByte) {
    return firstByte == HANDSHAKE_RECORD_TYPE;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (!queuedInput.isEmpty()) {
      queuedInput.add(input);
    } else if (isTlsHandshake(input.getByte(input.readerIndex()))) {
      queuedInput.add(input);
      context.channel().config().setAutoRead(false);
      handshaker.queueHandshake(context.channel(), () -> startHandshake(context));
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queuedInput.forEach(ByteBuf::release);
    queuedInput.clear();
  }

  private void startHandshake(ChannelHandlerContext context) {
    try {
      context.pipeline().addAfter(context.name(), null, handshaker.createServerHandler());
    } catch (RuntimeException failure) {
      context.fireExceptionCaught(failure);
      return;
    }
    context.channel().config().setAutoRead(true);
    while (!queuedInput.isEmpty()) {
      context.fireChannelRead(queuedInput.remove());
    }
    context.fireChannelReadComplete();
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }
}
