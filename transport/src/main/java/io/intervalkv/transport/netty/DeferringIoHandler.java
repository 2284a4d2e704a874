package io.intervalkv.transport.netty;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.ThreadAwareExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The selectors of a {@link LoopWorker}. They keep the sockets of clients from waking it while a
 * {@link RequestPoller} defers requests. The worker then waits in a second epoll instance, which
 * has only the urgent sockets, and afterwards reads all sockets as usual. With NIO, or without an
 * urgent socket, every socket wakes the worker.
 */
final class DeferringIoHandler {
  private final ThreadAwareExecutor executor;
  private final IoHandler mainHandler;
  private volatile @Nullable IoHandler urgentHandler;

  DeferringIoHandler(ThreadAwareExecutor executor) {
    this.executor = executor;
    this.mainHandler = createHandler();
  }

  private IoHandler createHandler() {
    IoHandler handler = Sockets.createIoHandlerFactory().newHandler(executor);
    handler.initialize();
    return handler;
  }

  IoHandler getMainHandler() {
    return mainHandler;
  }

  IoHandler getUrgentHandler() {
    IoHandler handler = urgentHandler;
    if (handler == null) {
      handler = createHandler();
      urgentHandler = handler;
    }
    return handler;
  }

  /** Waits for input as long as {@code context} allows, and passes it to the channels. */
  void handleInput(IoHandlerContext context, boolean isDeferring) {
    IoHandler handler = urgentHandler;
    if (handler != null && isDeferring && context.canBlock()) {
      handler.run(context);
    }
    mainHandler.run(context);
  }

  /** Only the handler that is waiting makes a system call. */
  void wakeUp() {
    IoHandler handler = urgentHandler;
    if (handler != null) {
      handler.wakeup();
    }
    mainHandler.wakeup();
  }

  void close() {
    mainHandler.destroy();
    IoHandler handler = urgentHandler;
    if (handler != null) {
      handler.destroy();
    }
  }
}
