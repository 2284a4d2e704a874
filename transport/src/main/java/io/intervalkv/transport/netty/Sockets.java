package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.runtime.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Selects epoll where it is available and NIO elsewhere, and resolves host names. */
public final class Sockets {
  private static final ThreadPoolExecutor RESOLVER_POOL = createResolverPool();

  private Sockets() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static SocketChannel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static ServerSocketChannel createServerChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Passes the address to {@code callback} on {@code loop}; it is unresolved on a failure. */
  static void resolveAddress(
      NodeAddress address, EventLoop loop, Consumer<InetSocketAddress> callback) {
    Runnable lookup =
        () -> {
          InetSocketAddress result = new InetSocketAddress(address.host(), address.port());
          loop.execute(() -> callback.accept(result));
        };
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      lookup.run();
      return;
    }
    try {
      RESOLVER_POOL.execute(lookup);
    } catch (RejectedExecutionException exception) {
      loop.execute(
          () ->
              callback.accept(InetSocketAddress.createUnresolved(address.host(), address.port())));
    }
  }

  /** Stops reading {@code channel}, registers it with {@code loop}, and runs {@code task} there. */
  @SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose registration fails.
  static void moveChannel(SocketChannel channel, NettyEventLoop loop, Runnable task) {
    channel.config().setAutoRead(false);
    if (loop.isLoopThread()) {
      loop.execute(task);
      return;
    }
    channel
        .deregister()
        .addListener(
            ignored -> {
              if (loop.getIoLoop().isShuttingDown()) {
                channel.close();
              } else {
                loop.getIoLoop().register(channel).addListener(registration -> loop.execute(task));
              }
            });
  }

  private static ThreadPoolExecutor createResolverPool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            4,
            4,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(4096),
            new DefaultThreadFactory("intervalkv-resolver", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
