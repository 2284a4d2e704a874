package io.intervalkv.client.internal.session;

import io.intervalkv.client.ClusterMismatchException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.future.FutureRuntime;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.future.OpenCalls;
import io.intervalkv.client.internal.limiter.StartQueue;
import io.intervalkv.client.internal.limiter.TransactionLimiter;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How calls enter the event loop of a {@link Session}, and how they end when it closes. No call
 * outlives the session, and after an internal error nothing more is sent.
 */
abstract class SessionLoop {
  private final IntrusiveList<Delay> delays = new IntrusiveList<>();
  private final EventLoop loop;
  private final LoopAccess access;
  private final ShardRouter router;
  private final ScopedEventLoop limiterScope;
  private final TransactionLimiter limiter;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile @Nullable String mismatchMessage;

  /** Not null after an error has left the state of the session in doubt. Confined to the loop. */
  private @Nullable InternalError internalError;

  SessionLoop(EventLoop loop, LoopAccess access, ShardRouter router, long maxHeapBytes) {
    this.loop = loop;
    this.access = access;
    this.router = router;
    this.limiterScope = new ScopedEventLoop(loop, "the limiter");
    this.limiter =
        new TransactionLimiter(
            limiterScope,
            maxHeapBytes,
            access.virtualThreadStarter(),
            router::getPendingRequestCount,
            router::getMeanLatencyNanos);
  }

  public long getNowNanos() {
    return loop.getMonotonicNanos();
  }

  public EventLoop getLoop() {
    return loop;
  }

  public ShardRouter getRouter() {
    return router;
  }

  public TransactionLimiter getLimiter() {
    return limiter;
  }

  public FutureRuntime getFutureRuntime() {
    return access.futureRuntime();
  }

  public AccessRole getRole() {
    return access.role();
  }

  public NetworkCounters getNetworkCounters() {
    return access.counterSource().get();
  }

  /** Returns the time until {@code deadlineNanos}, or 0 if that has passed. */
  public long getRemainingNanos(long deadlineNanos) {
    return Math.max(0, deadlineNanos - loop.getMonotonicNanos());
  }

  /**
   * Runs {@code operation} in a task of the loop, also if this is the loop's thread. So a loop of
   * asynchronous calls does not recurse, and the session's state never changes on the application's
   * stack, which may be about to overflow. See {@link #runOperation} for failures.
   */
  public void submitOperation(CompletableFuture<?> result, Runnable operation) {
    if (!isClosed()) {
      loop.execute(() -> runOperation(result, operation));
    }
    // After a concurrent close, the loop may have discarded the task.
    if (isClosed()) {
      result.completeExceptionally(createClosedException());
    }
  }

  /** Like {@link #submitOperation}, for an {@code operation} that completes the returned future. */
  public <T> CompletableFuture<T> submitCall(Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submitOperation(result, () -> operation.accept(result));
    return result;
  }

  /** Like {@link #submitOperation}, for a task that nobody waits for. */
  public void submitTask(Runnable task) {
    submitOperation(new CompletableFuture<>(), task);
  }

  /**
   * Starts a transaction or a snapshot read: in a task if this is the loop's thread and no call
   * waits, and otherwise through the {@link StartQueue}. Its start handler must call {@link
   * #runOperation}. It runs on the calling thread only if the session is closed, but the refusal
   * handler may always do so.
   */
  public void submitNewCall(
      CompletableFuture<?> result,
      StartQueue.Call call,
      TransactionLimiter.@Nullable BodyMemory memory,
      long deadlineNanos) {
    if (isClosed()) {
      call.startHandler().run();
      return;
    }
    if (!isLoopThread() && limiter.tryAcceptNestedCall(result, memory)) {
      limiter.startQueue.addNestedCall(call, deadlineNanos);
      return;
    }
    boolean canStart = isLoopThread() && limiter.canStartAtOnce(deadlineNanos);
    DatabaseOverloadedException refusal = limiter.tryAcceptCall(result, memory);
    if (refusal == null ? canStart : isLoopThread()) {
      loop.execute(
          refusal == null ? call.startHandler() : () -> call.refusalHandler().accept(refusal));
    } else if (refusal == null) {
      limiter.startQueue.addCall(call, deadlineNanos);
    } else {
      call.refusalHandler().accept(refusal);
    }
  }

  /** Like {@link #submitOperation}, but an overloaded session fails {@code result} instead. */
  public void submitRefusableOperation(
      CompletableFuture<?> result,
      TransactionLimiter.@Nullable BodyMemory memory,
      long deadlineNanos,
      Runnable operation) {
    submitNewCall(
        result,
        new StartQueue.Call(() -> runOperation(result, operation), result::completeExceptionally),
        memory,
        deadlineNanos);
  }

  /**
   * Fails {@code result} if the session is closed. An exception of {@code operation} closes the
   * session. While the session is open, this must be called on the loop, and not by the
   * application's code.
   */
  public void runOperation(CompletableFuture<?> result, Runnable operation) {
    if (isClosed()) {
      result.completeExceptionally(createClosedException());
      return;
    }
    try {
      operation.run();
    } catch (Throwable error) {
      closeAfterError(error);
      result.completeExceptionally(Objects.requireNonNullElse(internalError, error));
      // A task, because the caller may have further calls to end.
      loop.execute(
          () -> {
            throw Futures.throwUnchanged(error);
          });
    }
  }

  /** Runs {@code task} after the delay, or as soon as the session closes, so that no call hangs. */
  public EventLoop.Timer schedule(long delayNanos, Runnable task) {
    Delay delay = new Delay(task);
    delays.addLast(delay);
    delay.timer = loop.schedule(isClosed() ? 0 : delayNanos, delay::runTask);
    return delay;
  }

  /** Must precede the operation of a blocking method, so that a refused call has no effect. */
  public void checkBlockingAllowed() {
    if (access.blockingRunner() == null || isLoopThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; use the Async form");
    }
  }

  /** Lets {@code result} fail when the session closes, and while the loop is blocked. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  public void watchCall(CompletableFuture<?> result, @Nullable CommitGate gate) {
    OpenCalls.Call call = getFutureRuntime().addCall(result, gate);
    result.handle(
        (value, error) -> {
          call.finishCall();
          return null;
        });
  }

  /** Starts a call that cannot lead to a commit, and waits for its internal result. */
  public <T extends @Nullable Object> T awaitCall(Supplier<CompletableFuture<T>> submission) {
    checkBlockingAllowed();
    return awaitCall(submission, null);
  }

  /** Starts a call, whose failure by the watchdog also ends the transaction of {@code gate}. */
  public <T extends @Nullable Object> T awaitCall(
      Supplier<CompletableFuture<T>> submission, @Nullable CommitGate gate) {
    return awaitResult(
        () -> {
          CompletableFuture<T> result = submission.get();
          watchCall(result, gate);
          return result;
        });
  }

  /** Calls {@code submission}, and runs the loop on this thread, if possible, until its result. */
  @SuppressWarnings("unchecked") // The runner returns the future of the submission.
  public <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> submission) {
    LoopAccess.BlockingRunner runner = access.blockingRunner();
    return Futures.awaitResult(
        runner == null
            ? submission.get()
            : (CompletableFuture<T>) runner.runUntilComplete(submission::get));
  }

  public boolean isClosed() {
    return isClosed.get();
  }

  public boolean isLoopThread() {
    return getFutureRuntime().isLoopThread().getAsBoolean();
  }

  /** Throws {@link #createClosedException} if the session is closed. */
  public void checkOpen() {
    if (isClosed()) {
      throw createClosedException();
    }
  }

  public RuntimeException createClosedException() {
    String message = mismatchMessage;
    return message == null
        ? new IllegalStateException("the database session is closed")
        : new ClusterMismatchException(message);
  }

  /** Closes the session, whose calls then fail with a {@link ClusterMismatchException}. */
  public void closeAfterMismatch(String message) {
    mismatchMessage = message;
    close();
  }

  /** Stops all requests at once, and closes the session. Must be called on the loop. */
  public void closeAfterError(Throwable error) {
    router.stopSending();
    if (internalError == null && mismatchMessage == null) {
      internalError = new InternalError("the session was closed after an internal error", error);
    }
    close();
  }

  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    // Always a task: the caller may be a callback in the middle of the router's work.
    loop.execute(this::endOpenCalls);
    access.releaseLoop().run();
  }

  /** No call may depend on a later timer, which the terminating loop would discard. */
  private void endOpenCalls() {
    try {
      router.close();
      while (!delays.isEmpty()) {
        delays.iterator().next().runTask();
      }
    } finally {
      limiterScope.close();
      limiter.startQueue.close();
      getFutureRuntime()
          .openCalls()
          .close(internalError == null ? createClosedException() : internalError);
    }
  }

  private static final class Delay extends IntrusiveList.Node<Delay> implements EventLoop.Timer {
    private final Runnable task;
    private EventLoop.@Nullable Timer timer;

    Delay(Runnable task) {
      this.task = task;
    }

    void runTask() {
      cancel();
      task.run();
    }

    @Override
    public void cancel() {
      removeFromList();
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
