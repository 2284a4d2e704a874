package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.NoRouteToHostException;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** Selects epoll where it is available and NIO elsewhere. */
public final class Sockets {
  /** The epoll transport writes "finishConnect(..) failed with error(-111): " before the cause. */
  private static final Pattern SYSTEM_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  /**
   * For loops that only platform threads run. Has no cache for each thread, in which Netty's
   * default allocator keeps megabytes while the loop is idle.
   */
  static final ByteBufAllocator CLIENT_ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          PooledByteBufAllocator.defaultNumHeapArena(),
          PooledByteBufAllocator.defaultNumDirectArena(),
          /* pageSize= */ 8192,
          /* maxOrder= */ 7,
          /* smallCacheSize= */ 0,
          /* normalCacheSize= */ 0,
          /* useCacheForAllThreads= */ false);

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

  /**
   * Lets the kernel close a socket whose other machine is lost after two minutes. By default that
   * takes over two hours, or 15 minutes with unacknowledged bytes. Only epoll has these options.
   */
  static void configureTcp(SocketChannel channel) {
    channel.config().setTcpNoDelay(true).setKeepAlive(true);
    if (channel instanceof EpollSocketChannel epoll) {
      // One recovery can use the connections between all nodes. Their probes must not coincide,
      // because some networks open a tunnel for each. See journal/two-terabytes.md.
      int idleSeconds = ThreadLocalRandom.current().nextInt(30, 90);
      epoll.config().setTcpKeepIdle(idleSeconds).setTcpKeepIntvl(10).setTcpUserTimeout(120_000);
    }
  }

  static DuplexChannel createChannelFor(NodeAddress address, NettyEventLoop loop) {
    if (address.isUnixSocket()) {
      return loop.usesEpoll() ? new EpollDomainSocketChannel() : new NioDomainSocketChannel();
    }
    return loop.usesEpoll() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static SocketAddress createUnixAddress(String path, NettyEventLoop loop) {
    return loop.usesEpoll() ? new DomainSocketAddress(path) : UnixDomainSocketAddress.of(path);
  }

  /** Throws a {@link ChannelException} if the platform does not support {@code address}. */
  static ServerChannel createServerChannelFor(NodeAddress address) {
    checkSupported(address);
    return address.isUnixSocket() ? new EpollServerDomainSocketChannel() : createServerChannel();
  }

  public static boolean hasUnixSockets() {
    return Epoll.isAvailable();
  }

  private static void checkSupported(NodeAddress address) {
    if (address.isUnixSocket() && !hasUnixSockets()) {
      throw new ChannelException("a Unix domain socket requires Netty's epoll transport on Linux");
    }
  }

  /** Stops reading {@code channel}, registers it with {@code loop}, and runs {@code task} there. */
  @SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose registration fails.
  static void moveChannel(DuplexChannel channel, NettyEventLoop loop, Runnable task) {
    channel.config().setAutoRead(false);
    // The thread is no criterion, because it may run several loops.
    if (channel.eventLoop().equals(loop.getIoLoop())) {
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

  static String describeError(Throwable error) {
    // Netty wraps a SocketException to append the address, which the callers report themselves.
    if (error instanceof SocketException && error.getCause() instanceof SocketException cause) {
      return describeError(cause);
    }
    // The epoll transport creates this exception without a message.
    if (error instanceof NoRouteToHostException && error.getMessage() == null) {
      return "No route to host";
    }
    String message =
        Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    return SYSTEM_CALL_PREFIX.matcher(message).replaceFirst("");
  }
}
