package io.intervalkv.transport.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The Netty loop of a session. It belongs to no fixed thread: {@link LoopThreads} lets a blocking
 * caller or the background thread run each iteration, one at a time.
 */
public final class SessionIoLoop extends AbstractIoLoop {
  /** Covers a handshake or a graceful close, whose input answers no request. */
  private static final long CHANNEL_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** About 16 KiB in compiled code, which is several times what an iteration uses. */
  private static final int STACK_PROBE_DEPTH = 192;

  /**
   * With about 30 concurrent transactions, the paced writes of the background thread save more than
   * its wake-ups cost.
   */
  private static final int MIN_BUSY_REQUEST_COUNT = 256;

  private final NettyEventLoop loop;
  final ChannelSelector selector = new ChannelSelector();
  private final Queue<Runnable> backgroundTasks = new ConcurrentLinkedQueue<>();
  private final Iterations iterations = new Iterations();
  private final Thread backgroundThread;
  private final LoopThreads threads;
  private volatile boolean isBusy;

  SessionIoLoop(NettyEventLoop loop, String threadName) {
    this.loop = loop;
    this.backgroundThread =
        new DefaultThreadFactory(threadName, /* daemon= */ true)
            .newThread(this::runBackgroundThread);
    this.threads = new LoopThreads(iterations, selector, backgroundThread);
  }

  void startBackgroundThread() {
    backgroundThread.start();
  }

  /**
   * Calls {@code submission}, which submits tasks and must not block, and runs the loop on this
   * thread until its result is complete. Returns at once if this thread must not run the loop: the
   * worker of a pool has to report its wait, and a stack overflow would close the session.
   */
  public CompletableFuture<?> runUntilComplete(Supplier<CompletableFuture<?>> submission) {
    return Thread.currentThread() instanceof ForkJoinWorkerThread || !hasStackSpace()
        ? submission.get()
        : threads.runUntilComplete(submission);
  }

  /** Runs {@code task} at once, unless this thread is a blocking caller that runs the loop. */
  public void runInBackground(Runnable task) {
    if (inEventLoop() && !backgroundThread.equals(Thread.currentThread())) {
      backgroundTasks.add(task);
    } else {
      task.run();
    }
  }

  /**
   * Starts {@code task} on a virtual thread and returns true, if such threads have recently made
   * the blocking calls.
   */
  public boolean tryStartVirtualThread(Runnable task) {
    boolean hasVirtualCallers = threads.hasVirtualCallers();
    if (hasVirtualCallers) {
      VirtualThreads.startThread(task);
    }
    return hasVirtualCallers;
  }

  /** Returns the thread that is running an iteration, or null. */
  public @Nullable Thread getRunningThread() {
    return threads.getRunner();
  }

  private static boolean hasStackSpace() {
    try {
      long value = STACK_PROBE_DEPTH;
      return probeStack(STACK_PROBE_DEPTH, value, value, value, value, value, value) != -1;
    } catch (StackOverflowError error) {
      return false;
    }
  }

  /** Uses its arguments after the call, so that they enlarge each frame. */
  private static long probeStack(int depth, long a, long b, long c, long d, long e, long f) {
    return depth == 0 ? 0 : probeStack(depth - 1, f, a, b, c, d, e) & a & b & c & d & e & f;
  }

  private void runBackgroundThread() {
    while (!isShuttingDown() || !threads.tryExcludeCallers()) {
      loop.runGuardedTask(threads::runBackgroundStep);
    }
    try {
      rejectLaterTasks();
      while (iterations.hasTasks()) {
        iterations.runIteration(List.of());
      }
      cancelScheduledTasks();
      selector.closeChannels();
    } catch (Exception exception) {
      loop.reportFatalError(exception);
    } finally {
      completeTermination();
      // Last, because it waits for a virtual poller, which may have no carrier.
      ChannelSelector.closeSelector(selector.getSelector());
    }
  }

  @Override
  void handleNewTask() {
    threads.handleNewTask();
  }

  @Override
  void handleShutdownRequest() {
    backgroundTasks.add(() -> {});
    threads.handleNewTask();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(threads.getRunner());
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    try {
      return newSucceededFuture(selector.registerChannel((NioIoHandle) handle));
    } catch (IOException exception) {
      return newFailedFuture(exception);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return NioIoHandle.class.isAssignableFrom(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType == NioIoHandler.class;
  }

  private final class Iterations implements LoopThreads.Work {
    private long channelChangeCount;
    private long channelChangeEndNanos;

    @Override
    public long getTimeNanos() {
      return SessionIoLoop.this.getTimeNanos();
    }

    @Override
    public boolean hasTasks() {
      return hasQueuedTasks() || !backgroundTasks.isEmpty();
    }

    @Override
    public boolean isBackgroundThreadRequired() {
      return isBusy || isShuttingDown() || !backgroundTasks.isEmpty();
    }

    @Override
    public void runIteration(List<ChannelSelector.Event> events) {
      boolean isBackground = backgroundThread.equals(Thread.currentThread());
      for (Runnable task; isBackground && (task = backgroundTasks.poll()) != null; ) {
        loop.runGuardedTask(task);
      }
      ChannelSelector.dispatchEvents(events);
      loop.runTasks(loop.startBusyPeriod());
      loop.finishIteration(/* mayPace= */ isBackground);
      long pauseNanos = loop.getPauseEndNanos() - loop.getMonotonicNanos();
      isBusy = loop.getPendingRequestCount() >= MIN_BUSY_REQUEST_COUNT;
      // The thread stays the runner, so that neither replies nor new calls wake anybody.
      while (pauseNanos > 0 && !isShutdown() && !Thread.interrupted()) {
        LockSupport.parkNanos(pauseNanos);
        pauseNanos = loop.getPauseEndNanos() - loop.getMonotonicNanos();
      }
    }

    @Override
    public long getFirstTimerNanos() {
      return getFirstTimerDeadlineNanos();
    }

    @Override
    public boolean isInputExpected() {
      if (channelChangeCount != selector.getChangeCount()) {
        channelChangeCount = selector.getChangeCount();
        channelChangeEndNanos = getTimeNanos() + CHANNEL_CHANGE_NANOS;
      }
      return loop.getPendingRequestCount() > 0 || getTimeNanos() < channelChangeEndNanos;
    }
  }
}
