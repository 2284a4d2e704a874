package io.intervalkv.client.internal;

import io.intervalkv.client.ClusterMismatchException;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the transactions of one session share, and the access to their event loop. */
final class Session {
  private static final int MAX_HOME_DRAW_COUNT = 64;

  private final EventLoop loop;
  private final LoopAccess access;
  private final ShardRouter router;
  private final DatabaseOptions options;
  private final SlowLog slowLog;
  private final StartQueue startQueue;
  private final SessionLoad load;
  private final FreshVersionQuery freshVersionQuery;
  private final PendingTokens pendingTokens;
  private final ServerTimeQuery serverTimeQuery;
  private final MinPreferredVersionQuery minPreferredVersionQuery;
  private final long clusterId;
  private final KnownFences knownFences;
  private final Set<Delay> delays = new LinkedHashSet<>();
  private final HotKeys hotKeys = new HotKeys();
  private final WritePredictor writePredictor = new WritePredictor();
  private final OpenCalls openCalls = new OpenCalls();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  // Separate, so that the retries for an unavailable shard cannot starve those on healthy shards.
  private final RetryBudget conflictBudget;
  private final RetryBudget failureBudget;

  /** Written on the loop before a result is published, and read by any thread. */
  private volatile long version;

  private volatile ClusterMap publishedMap;
  private volatile @Nullable String mismatchMessage;

  /** Not null after an error has left the state of the session in doubt. Confined to the loop. */
  private @Nullable InternalError internalError;

  Session(
      EventLoop loop,
      LoopAccess access,
      ShardRouter router,
      DatabaseOptions options,
      long maxHeapBytes) {
    this.loop = loop;
    this.access = access;
    this.router = router;
    this.options = options;
    this.slowLog = new SlowLog(loop, options.slowThreshold());
    this.startQueue = new StartQueue(loop, maxHeapBytes / 2, openCalls::getCallCount);
    this.load = new SessionLoad(loop, startQueue);
    this.publishedMap = router.getClusterMap();
    router.setMapListener(map -> publishedMap = map);
    this.clusterId = publishedMap.getClusterId();
    this.knownFences =
        options.isShared() ? KnownFences.getSharedInstance(clusterId) : new KnownFences();
    knownFences.raiseMinPreferredVersion(router.getInitialMinPreferredVersion());
    this.freshVersionQuery = new FreshVersionQuery(this);
    this.pendingTokens = new PendingTokens(this);
    this.serverTimeQuery = new ServerTimeQuery(this);
    this.minPreferredVersionQuery = new MinPreferredVersionQuery(this);
    this.conflictBudget = new RetryBudget(this);
    this.failureBudget = new RetryBudget(this);
  }

  EventLoop getLoop() {
    return loop;
  }

  FutureRuntime getFutureRuntime() {
    return access.futureRuntime();
  }

  /** Lets {@code result}, which is not a {@link ClientFuture}, fail while the loop is blocked. */
  void watchCall(CompletableFuture<?> result, @Nullable CommitGate gate) {
    getFutureRuntime().callListener().accept(result, gate);
  }

  /** Starts a call that cannot lead to a commit, and waits for its internal result. */
  <T extends @Nullable Object> T awaitCall(Supplier<CompletableFuture<T>> submission) {
    checkBlockingAllowed();
    return awaitCall(submission, null);
  }

  /** Starts a call, whose failure by the watchdog also ends the transaction of {@code gate}. */
  <T extends @Nullable Object> T awaitCall(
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
  <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> submission) {
    LoopAccess.BlockingRunner runner = access.blockingRunner();
    return Futures.awaitResult(
        runner == null
            ? submission.get()
            : (CompletableFuture<T>) runner.runUntilComplete(submission::get));
  }

  /** Waits for the internal result of a call that cannot lead to a commit. */
  <T extends @Nullable Object> T awaitCall(CompletableFuture<T> result) {
    watchCall(result, null);
    return Futures.awaitResult(result);
  }

  AccessRole getRole() {
    return access.role();
  }

  ShardRouter getRouter() {
    return router;
  }

  SessionLoad getLoad() {
    return load;
  }

  /** Logs a step that began at {@code startNanos} and ends now, if it was slow. */
  void recordStep(
      Phase phase,
      long startNanos,
      int shardId,
      @Nullable AttemptId id,
      TransactionTag tag,
      @Nullable Key key) {
    long durationNanos = loop.getMonotonicNanos() - startNanos;
    if (slowLog.isSlow(durationNanos)) {
      slowLog.addEntry(
          getClusterId(),
          new SlowLog.Entry(
              "transaction",
              durationNanos,
              phase,
              durationNanos,
              shardId,
              id,
              tag,
              key == null ? null : new Blocker(key, null, TransactionTag.NONE)));
    }
  }

  WritePredictor getWritePredictor() {
    return writePredictor;
  }

  KnownFences getKnownFences() {
    return knownFences;
  }

  HotKeys getHotKeys() {
    return hotKeys;
  }

  RetryBudget getRetryBudget(boolean isConflict) {
    return isConflict ? conflictBudget : failureBudget;
  }

  NetworkCounters getNetworkCounters() {
    return access.counterSource().get();
  }

  long getClusterId() {
    return clusterId;
  }

  ClusterMap getPublishedMap() {
    return publishedMap;
  }

  long getVersion() {
    return version;
  }

  void raiseVersion(long observedVersion) {
    if (observedVersion > version) {
      version = observedVersion;
    }
  }

  /** Returns the highest version that the session has observed or was given in a token. */
  long getTokenVersion() {
    return Math.max(pendingTokens.getMaxVersion(), version);
  }

  PendingTokens getPendingTokens() {
    return pendingTokens;
  }

  ServerTimeQuery getServerTimeQuery() {
    return serverTimeQuery;
  }

  MinPreferredVersionQuery getMinPreferredVersionQuery() {
    return minPreferredVersionQuery;
  }

  FreshVersionQuery getFreshVersionQuery() {
    return freshVersionQuery;
  }

  /**
   * Returns how long a result at {@code resultVersion} must be withheld, so that each transaction
   * that begins after its acknowledgement gets a higher version. That is nearly always 0.
   */
  long computeAcknowledgementDelayNanos(long resultVersion) {
    return router.getPastVersionBound().computeDelayNanos(resultVersion);
  }

  /**
   * Raises the session version, and runs {@code acknowledgement} after the delay for {@code
   * resultVersion}. Calls {@code errorHandler} instead if the session closes during that delay.
   */
  void acknowledgeVersion(
      long resultVersion, Runnable acknowledgement, Consumer<RuntimeException> errorHandler) {
    raiseVersion(resultVersion);
    long delayNanos = computeAcknowledgementDelayNanos(resultVersion);
    if (delayNanos == 0) {
      acknowledgement.run();
    } else {
      scheduleAcknowledgement(delayNanos, acknowledgement, errorHandler);
    }
  }

  /** Like {@link #schedule}, but a close must not report a version early, and so fails the call. */
  void scheduleAcknowledgement(
      long delayNanos, Runnable acknowledgement, Consumer<RuntimeException> errorHandler) {
    schedule(
        delayNanos,
        () -> {
          if (isClosed()) {
            errorHandler.accept(createClosedException());
          } else {
            acknowledgement.run();
          }
        });
  }

  int findShardId(int hashPosition) {
    return router.getClusterMap().findShardId(hashPosition);
  }

  /** Returns a random hash position, if possible in a shard without a known outage. */
  int selectHomePosition() {
    int position = loop.getRandom().nextInt();
    for (int count = 1; count < MAX_HOME_DRAW_COUNT && hasOutage(findShardId(position)); count++) {
      position = loop.getRandom().nextInt();
    }
    return position;
  }

  boolean hasOutage(int shardId) {
    return router.wasShardUnavailable(shardId) || router.isShardUnavailable(shardId);
  }

  /** Returns the deadline of a call that starts now, and has no {@link TransactionOptions}. */
  long computeDeadlineNanos() {
    return loop.getMonotonicNanos() + options.timeout().toNanos();
  }

  /** Returns the deadline of a diagnostic query that starts now. */
  long computeStatusDeadlineNanos() {
    return loop.getMonotonicNanos() + options.statusTimeout().toNanos();
  }

  /** Returns the time until {@code deadlineNanos}, or 0 if that has passed. */
  long getRemainingNanos(long deadlineNanos) {
    return Math.max(0, deadlineNanos - loop.getMonotonicNanos());
  }

  long getTimeoutNanos(TransactionOptions transactionOptions) {
    return Objects.requireNonNullElse(transactionOptions.timeout(), options.timeout()).toNanos();
  }

  /** Orders all later transactions after the options' session token. Returns its version, or 0. */
  long adoptToken(TransactionOptions transactionOptions) {
    SessionToken token = transactionOptions.sessionToken();
    if (token == null) {
      return 0;
    }
    checkClusterId(token.clusterId(), "session token");
    if (!options.isShared()) {
      pendingTokens.addVersion(token.version());
    }
    return token.version();
  }

  void checkClusterId(long otherClusterId, String description) {
    if (otherClusterId != clusterId) {
      throw new IllegalArgumentException(
          "the %s belongs to cluster %016x, but this session is connected to cluster %016x"
              .formatted(description, otherClusterId, clusterId));
    }
  }

  boolean isClosed() {
    return isClosed.get();
  }

  boolean isLoopThread() {
    return getFutureRuntime().isLoopThread().getAsBoolean();
  }

  /** Throws {@link #createClosedException} if the session is closed. */
  void checkOpen() {
    if (isClosed()) {
      throw createClosedException();
    }
  }

  /** Must precede the operation of a blocking method, so that a refused call has no effect. */
  void checkBlockingAllowed() {
    if (access.blockingRunner() == null || isLoopThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; use the Async form");
    }
  }

  /**
   * Runs {@code operation} in a task of the loop, also if this is the loop's thread. So a loop of
   * asynchronous calls does not recurse, and the session's state never changes on the application's
   * stack, which may be about to overflow. See {@link #runOperation} for failures.
   */
  void submitOperation(CompletableFuture<?> result, Runnable operation) {
    if (!isClosed()) {
      loop.execute(() -> runOperation(result, operation));
    }
    // After a concurrent close, the loop may have discarded the task.
    if (isClosed()) {
      result.completeExceptionally(createClosedException());
    }
  }

  /** Returns the result of a call that needs no request, which must not complete at once either. */
  <T> CompletableFuture<T> submitValue(T value) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submitOperation(result, () -> result.complete(value));
    return result;
  }

  /**
   * Starts a transaction or a snapshot read: in a task if this is the loop's thread, and otherwise
   * through the {@link StartQueue}. Its start handler must call {@link #runOperation}. It runs on
   * the calling thread only if the session is closed, but the refusal handler may always do so.
   */
  void submitNewCall(StartQueue.Call call, int sizeBytes, long deadlineNanos) {
    if (isClosed()) {
      call.startHandler().run();
    } else if (isLoopThread()) {
      loop.execute(call.startHandler());
    } else {
      startQueue.addCall(call, sizeBytes, deadlineNanos);
    }
  }

  /** Like {@link #submitOperation}, but an overloaded session fails {@code result} instead. */
  void submitRefusableOperation(
      CompletableFuture<?> result, int sizeBytes, long deadlineNanos, Runnable operation) {
    submitNewCall(
        new StartQueue.Call(() -> runOperation(result, operation), result::completeExceptionally),
        sizeBytes,
        deadlineNanos);
  }

  /** Runs {@code task} after the delay, or as soon as the session closes, so that no call hangs. */
  EventLoop.Timer schedule(long delayNanos, Runnable task) {
    Delay delay = new Delay(task);
    delays.add(delay);
    delay.timer = loop.schedule(isClosed() ? 0 : delayNanos, delay::runTask);
    return delay;
  }

  /** Returns the exception for a request that got no reply. */
  RuntimeException createTimeoutException(String action, int shardId, String lastError) {
    return isClosed()
        ? createClosedException()
        : new DatabaseUnavailableException(
            action + " timed out on shard " + shardId + ": " + lastError);
  }

  RuntimeException createClosedException() {
    String message = mismatchMessage;
    return message == null
        ? new IllegalStateException("the database session is closed")
        : new ClusterMismatchException(message);
  }

  /** Closes the session, whose calls then fail with a {@link ClusterMismatchException}. */
  void closeAfterMismatch(String message) {
    mismatchMessage = message;
    close();
  }

  /** Stops all requests at once, and closes the session. Must be called on the loop. */
  void closeAfterError(Throwable error) {
    router.stopSending();
    if (internalError == null && mismatchMessage == null) {
      internalError = new InternalError("the session was closed after an internal error", error);
    }
    close();
  }

  void close() {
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
      openCalls.failCalls(internalError == null ? createClosedException() : internalError);
      startQueue.close();
    }
  }

  /**
   * Fails {@code result} if the session closes before it is complete. An exception of {@code
   * operation} closes the session. While the session is open, this must be called on the loop, and
   * not by the application's code.
   */
  void runOperation(CompletableFuture<?> result, Runnable operation) {
    if (isClosed()) {
      result.completeExceptionally(createClosedException());
      return;
    }
    try {
      openCalls.addCall(result);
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

  private final class Delay implements EventLoop.Timer {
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
      delays.remove(this);
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
