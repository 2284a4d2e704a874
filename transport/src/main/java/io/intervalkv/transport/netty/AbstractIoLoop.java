package io.intervalkv.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The tasks, the timers and the life cycle of a Netty loop that belongs to no fixed thread. It
 * either runs or rejects each task. Times are those of Netty's ticker.
 */
abstract class AbstractIoLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Promise<Void> termination = GlobalEventExecutor.INSTANCE.newPromise();
  private volatile boolean isShuttingDown;
  private volatile boolean isShutdown;

  /** Makes sure that an iteration starts after this call. Called on any thread. */
  abstract void handleNewTask();

  final long getTimeNanos() {
    return ticker().nanoTime();
  }

  /** Returns {@link Long#MAX_VALUE} if there is no timer. */
  final long getFirstTimerDeadlineNanos() {
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    return deadlineNanos == -1 ? Long.MAX_VALUE : deadlineNanos;
  }

  final @Nullable Runnable pollDueTimer(long nowNanos) {
    return pollScheduledTask(nowNanos);
  }

  final boolean hasQueuedTasks() {
    return !tasks.isEmpty();
  }

  final int countTasks() {
    return tasks.size();
  }

  final @Nullable Runnable pollNextTask() {
    return tasks.poll();
  }

  /** Must be followed by {@link #handleNewTask}. After the shutdown, {@code task} never runs. */
  final void addTask(Runnable task) {
    tasks.add(task);
  }

  /** The caller must then run the queued tasks. */
  final void rejectLaterTasks() {
    isShutdown = true;
  }

  final void completeTermination() {
    termination.setSuccess(null);
  }

  @Override
  public final void execute(Runnable task) {
    tasks.add(task);
    if (isShutdown && tasks.remove(task)) {
      throw new RejectedExecutionException("the event loop has terminated");
    }
    handleNewTask();
  }

  @Override
  @SuppressWarnings("deprecation") // Netty has no other way to register a channel.
  public final ChannelFuture register(Channel channel) {
    return register(channel, new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation") // The inherited method would call itself.
  public final ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public final ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public final IoEventLoop next() {
    return this;
  }

  @Override
  public final IoEventLoop parent() {
    return this;
  }

  @Override
  public final Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    shutdown();
    return termination;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public final void shutdown() {
    if (!isShuttingDown) {
      isShuttingDown = true;
      handleShutdownRequest();
    }
  }

  /** Called once, on any thread, after {@link #isShuttingDown} has become true. */
  void handleShutdownRequest() {
    handleNewTask();
  }

  @Override
  public final Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public final boolean isShuttingDown() {
    return isShuttingDown;
  }

  @Override
  public final boolean isShutdown() {
    return isShutdown;
  }

  @Override
  public final boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public final boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }
}
