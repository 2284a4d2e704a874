package io.intervalkv.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.ThreadAwareExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sockets of clients from waking a loop whose {@link RequestPoller} defers requests. The
 * loop then waits in a second epoll instance, which has only the urgent sockets, and afterwards
 * reads all sockets as usual. With NIO, or without an urgent socket, every socket wakes the loop.
 */
final class DeferringIoHandler implements IoHandler {
  private final ThreadAwareExecutor executor;
  private final RequestPoller poller;
  private final IoHandler mainHandler;
  private volatile @Nullable IoHandler urgentHandler;

  DeferringIoHandler(ThreadAwareExecutor executor, RequestPoller poller) {
    this.executor = executor;
    this.poller = poller;
    this.mainHandler = Sockets.createIoHandlerFactory().newHandler(executor);
  }

  /**
   * Lets the input of {@code channel} wake the loop at any time, until the channel closes. Called
   * on the loop, which must never stop reading the channel.
   */
  void addUrgentChannel(Channel channel) throws Exception {
    if (!(channel instanceof UnixChannel unix) || !channel.isOpen()) {
      return;
    }
    IoHandler handler = urgentHandler;
    if (handler == null) {
      handler = Sockets.createIoHandlerFactory().newHandler(executor);
      handler.initialize();
      urgentHandler = handler;
    }
    IoRegistration registration = handler.register(new WakeupHandle(unix.fd()));
    channel.closeFuture().addListener(ignored -> registration.cancel());
    registration.submit(EpollIoOps.EPOLLIN);
  }

  @Override
  public int run(IoHandlerContext context) {
    IoHandler handler = urgentHandler;
    if (handler != null && poller.isDeferring() && context.canBlock()) {
      handler.run(context);
    }
    return mainHandler.run(context);
  }

  /** Only the handler that is waiting makes a system call. */
  @Override
  public void wakeup() {
    IoHandler handler = urgentHandler;
    if (handler != null) {
      handler.wakeup();
    }
    mainHandler.wakeup();
  }

  @Override
  public void initialize() {
    mainHandler.initialize();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return mainHandler.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return mainHandler.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    mainHandler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    mainHandler.destroy();
    IoHandler handler = urgentHandler;
    if (handler != null) {
      handler.destroy();
    }
  }

  /** Only ends the wait. The channel's own registration reads and closes the descriptor. */
  private record WakeupHandle(FileDescriptor fd) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {}

    @Override
    public void close() {}
  }
}
