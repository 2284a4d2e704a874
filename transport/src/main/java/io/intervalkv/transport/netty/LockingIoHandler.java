package io.intervalkv.transport.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets another thread use the state of an idle loop. The loop's thread holds a lock at all times,
 * except from the start of a wait in epoll to its first event. The lock does not cover Netty's own
 * state. With NIO it is never released. See journal/blocking-sessions.md.
 */
final class LockingIoHandler implements IoHandler {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final IoHandler delegate;
  private final Ticker ticker = Ticker.systemTicker();
  private final ReentrantLock lock = new ReentrantLock();

  /** Set after a task was queued, and cleared before the loop checks its queue. */
  private volatile boolean mayHaveTask;

  private volatile boolean isEnabled;

  /** Confined to the loop's thread. */
  private boolean isReleased;

  // Guarded by the lock.
  private long waitDeadlineNanos = NO_DEADLINE;
  private boolean wasUsedDuringWait;

  /**
   * The shortest delay of a timer of another thread, or 0. No wait is longer, so the next such
   * timer needs no wake-up. A wait of that length without a use of the lock resets it.
   */
  private long maxWaitNanos;

  LockingIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  IoHandler getDelegate() {
    return delegate;
  }

  /** Called once, on the loop's thread. Until then the lock has no cost. */
  @SuppressWarnings("LockNotBeforeTry") // The loop's thread keeps the lock when it ends.
  void enableLock() {
    lock.lock();
    isEnabled = Epoll.isAvailable();
  }

  /** Must follow the submission of each task, which later users of the lock must not overtake. */
  void recordTask() {
    if (isEnabled) {
      mayHaveTask = true;
    }
  }

  /** Succeeds only while the loop is waiting and has no task. */
  boolean tryLock() {
    if (!isEnabled || lock.isLocked() || lock.hasQueuedThreads() || !lock.tryLock()) {
      return false;
    }
    if (mayHaveTask) {
      lock.unlock();
      return false;
    }
    wasUsedDuringWait = true;
    return true;
  }

  void unlock() {
    lock.unlock();
  }

  /**
   * Reports a timer of the lock's holder, and returns whether the loop would wait past it.
   *
   * @param deadlineNanos a time of Netty's ticker
   */
  boolean recordTimer(long deadlineNanos) {
    if (!lock.isHeldByCurrentThread()) {
      return true;
    }
    long delayNanos = Math.max(0, deadlineNanos - ticker.nanoTime());
    maxWaitNanos = maxWaitNanos == 0 ? delayNanos : Math.min(maxWaitNanos, delayNanos);
    return deadlineNanos < waitDeadlineNanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (!isEnabled) {
      return delegate.run(context);
    }
    mayHaveTask = false;
    if (!context.canBlock()) {
      return delegate.run(context);
    }
    long limitNanos = maxWaitNanos == 0 ? NO_DEADLINE : ticker.nanoTime() + maxWaitNanos;
    long timerNanos = context.deadlineNanos();
    boolean isLimited = limitNanos < (timerNanos == -1 ? NO_DEADLINE : timerNanos);
    waitDeadlineNanos = isLimited || timerNanos == -1 ? limitNanos : timerNanos;
    wasUsedDuringWait = false;
    isReleased = true;
    lock.unlock();
    try {
      return delegate.run(isLimited ? new LimitedContext(context, limitNanos) : context);
    } finally {
      acquireIfReleased();
      if (isLimited && !wasUsedDuringWait && ticker.nanoTime() >= limitNanos) {
        maxWaitNanos = 0;
      }
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The next wait releases it.
  private void acquireIfReleased() {
    if (isReleased) {
      isReleased = false;
      lock.lock();
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(
        isEnabled && handle instanceof EpollIoHandle epoll ? new LockingHandle(epoll) : handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  private record LimitedContext(IoHandlerContext context, long deadlineNanos)
      implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return context.canBlock();
    }

    @Override
    public long delayNanos(long systemNanos) {
      return Math.max(0, deadlineNanos - (systemNanos - Ticker.systemTicker().initialNanoTime()));
    }
  }

  @SuppressWarnings("try") // Netty's interface declares the exception of close().
  private final class LockingHandle implements EpollIoHandle {
    private final EpollIoHandle handle;

    LockingHandle(EpollIoHandle handle) {
      this.handle = handle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      acquireIfReleased();
      handle.handle(registration, event);
    }

    @Override
    public FileDescriptor fd() {
      return handle.fd();
    }

    @Override
    public void registered() {
      handle.registered();
    }

    @Override
    public void unregistered() {
      handle.unregistered();
    }

    @Override
    public void close() throws Exception {
      handle.close();
    }
  }
}
