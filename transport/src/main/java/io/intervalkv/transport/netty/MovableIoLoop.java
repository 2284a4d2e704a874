package io.intervalkv.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The Netty loop of a node, a proxy or a tool. It moves between {@link LoopWorker}s together with
 * its tasks, timers and channels, which do not notice that.
 */
final class MovableIoLoop extends AbstractIoLoop {
  final NettyEventLoop loop;

  /** Runs this loop unless it shares another one's worker, and ends with it. */
  final LoopWorker homeWorker;

  private final Set<Registration> registrations = new LinkedHashSet<>();

  /** Null during a move. */
  private volatile @Nullable LoopWorker worker;

  MovableIoLoop(NettyEventLoop loop, ThreadFactory threadFactory) {
    this.loop = loop;
    this.homeWorker = new LoopWorker(this, threadFactory);
  }

  /** Called by {@code newWorker}, between two iterations. */
  void attachWorker(LoopWorker newWorker) {
    worker = newWorker;
    for (Registration registration : List.copyOf(registrations)) {
      try {
        registration.attachWorker(newWorker);
      } catch (Exception exception) {
        registration.closeHandle();
      }
    }
  }

  /** Called by the present worker, between two iterations. */
  void detachWorker() {
    registrations.forEach(Registration::detachWorker);
    worker = null;
  }

  /** Must be called on this loop. */
  LoopWorker getWorker() {
    return Objects.requireNonNull(worker);
  }

  /**
   * Lets the input of {@code channel} wake the loop while it defers requests, until the channel
   * closes. Called on the loop, which must never stop reading the channel.
   */
  void addUrgentChannel(Channel channel) throws Exception {
    if (channel instanceof UnixChannel unix && channel.isOpen()) {
      Registration registration =
          addRegistration(new WakeupHandle(unix.fd()), DeferringIoHandler::getUrgentHandler);
      channel.closeFuture().addListener(ignored -> registration.cancel());
      registration.submit(EpollIoOps.EPOLLIN);
    }
  }

  void closeChannels() {
    List.copyOf(registrations).forEach(Registration::closeHandle);
  }

  void discardTimers() {
    cancelScheduledTasks();
  }

  @Override
  void handleNewTask() {
    LoopWorker present = worker;
    if (present != null) {
      present.wakeUp();
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    LoopWorker present = worker;
    return present != null && present.isExecutorThread(thread);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    try {
      return newSucceededFuture(addRegistration(handle, DeferringIoHandler::getMainHandler));
    } catch (Exception exception) {
      return newFailedFuture(exception);
    }
  }

  private Registration addRegistration(
      IoHandle handle, Function<DeferringIoHandler, IoHandler> handlerSelector) throws Exception {
    Registration registration = new Registration(handle, handlerSelector);
    registration.attachWorker(getWorker());
    registrations.add(registration);
    return registration;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return homeWorker.ioHandler.getMainHandler().isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType == homeWorker.ioHandler.getMainHandler().getClass();
  }

  /** Outlasts the registrations with the selectors of the workers. Confined to the loop. */
  private final class Registration implements IoRegistration {
    private final IoHandle handle;
    private final Function<DeferringIoHandler, IoHandler> handlerSelector;
    private @Nullable IoRegistration delegate;
    private @Nullable IoOps lastOps;

    Registration(IoHandle handle, Function<DeferringIoHandler, IoHandler> handlerSelector) {
      this.handle = handle;
      this.handlerSelector = handlerSelector;
    }

    void attachWorker(LoopWorker newWorker) throws Exception {
      delegate = handlerSelector.apply(newWorker.ioHandler).register(handle);
      if (lastOps != null) {
        delegate.submit(lastOps);
      }
    }

    void detachWorker() {
      if (delegate != null) {
        delegate.cancel();
        delegate = null;
      }
    }

    void closeHandle() {
      cancel();
      try {
        handle.close();
      } catch (Exception exception) {
        loop.reportFatalError(exception);
      }
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The interface requires it.
    public <T> T attachment() {
      return Objects.requireNonNull(delegate).attachment();
    }

    @Override
    public long submit(IoOps ops) {
      lastOps = ops;
      return delegate == null ? -1 : delegate.submit(ops);
    }

    @Override
    public boolean isValid() {
      return delegate != null && delegate.isValid();
    }

    @Override
    public boolean cancel() {
      if (delegate != null) {
        delegate.cancel();
      }
      return registrations.remove(this);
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
