package io.intervalkv.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketChannelConfig;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** A channel without a socket, whose writes complete only when a test transfers their bytes. */
final class ManualChannel {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final CoalescingBufferQueue writes = new CoalescingBufferQueue(channel);

  ManualChannel() {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                writes.add((ByteBuf) bytes, done);
              }
            });
  }

  /** Returns a view that ignores all socket options. */
  SocketChannel asSocketChannel() {
    SocketChannelConfig config =
        createProxy(
            SocketChannelConfig.class,
            (proxy, method, arguments) -> method.getName().startsWith("get") ? null : proxy);
    return createProxy(
        SocketChannel.class,
        (proxy, method, arguments) ->
            method.getName().equals("config") ? config : method.invoke(channel, arguments));
  }

  /**
   * Lets {@code target} read up to {@code maxBytes} of the written bytes, and returns the count.
   */
  int transferBytes(ManualChannel target, int maxBytes) {
    int byteCount = Math.min(maxBytes, writes.readableBytes());
    if (byteCount > 0) {
      ChannelPromise completion = channel.newPromise();
      target.channel.writeInbound(writes.remove(byteCount, completion));
      completion.trySuccess();
    }
    return byteCount;
  }

  void close() {
    writes.releaseAndFailAll(new IllegalStateException("the test has ended"));
    channel.finishAndReleaseAll();
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
