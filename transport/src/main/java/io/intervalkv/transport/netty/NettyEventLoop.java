package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.IterationPacer;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.tls.TlsDirectory;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks, timers and socket I/O, on a {@link MovableIoLoop} or a {@link SessionIoLoop}. Each
 * iteration handles socket input, then due timers, then tasks, and then passes the connections'
 * frames to the {@link WriteScheduler}.
 *
 * <p>The monotonic and the wall clock, the counters, {@link #execute} and {@link #close} may be
 * used on any thread.
 */
public final class NettyEventLoop implements EventLoop, Connector, AutoCloseable {
  /** How long tasks that were submitted by other tasks may delay socket I/O. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime() - 1;
  public static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final Consumer<Throwable> fatalErrorHandler;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Set<MultiplexedSocket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<NettyConnection> connections = new LinkedHashSet<>();
  private final AtomicLong socketWriteCount = new AtomicLong();
  private final AtomicLong sentBytes = new AtomicLong();
  final LargeFrameBudget largeFrameBudget = new LargeFrameBudget(this);
  final IncompleteFrameBudget incompleteFrameBudget = new IncompleteFrameBudget();
  final ChunkHandoff handoff = new ChunkHandoff();
  final RequestPoller poller = new RequestPoller(this);
  final LoopGroup group;
  final WriteScheduler writeScheduler;
  final BufferPool bufferPool = new BufferPool(this);
  final @Nullable TlsHandshaker tlsHandshaker;

  /** Allocates the buffers of the sockets that this loop opens for sessions. */
  final ByteBufAllocator clientAllocator;

  private final AbstractIoLoop ioLoop;
  private final ThreadCpuClock cpuClock = new ThreadCpuClock();
  private IntSupplier pendingRequestCount = () -> 0;
  private final IterationPacer pacer = new IterationPacer(() -> pendingRequestCount.getAsInt());
  private long pauseEndNanos;
  private boolean isAdministrative;
  private boolean isClosing;
  private long finishedBusyNanos;

  /** When the present iteration began its work, or 0 between iterations. */
  private long busyStartNanos;

  /** Creates a loop with plaintext connections. */
  public NettyEventLoop(
      String threadName, boolean isDaemon, Consumer<Throwable> fatalErrorHandler) {
    this(threadName, isDaemon, null, fatalErrorHandler);
  }

  /** Creates a loop that shares no socket with another one. */
  public NettyEventLoop(
      String threadName,
      boolean isDaemon,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler) {
    this(new LoopGroup(), threadName, isDaemon, tls, fatalErrorHandler);
  }

  /**
   * @param tls if not null, all opened and accepted connections use mutual TLS
   * @param fatalErrorHandler receives, on the loop's thread, whatever a task, a timer, an acceptor
   *     or a listener throws; the loop continues if the handler returns
   */
  public NettyEventLoop(
      LoopGroup group,
      String threadName,
      boolean isDaemon,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        group,
        threadName,
        tls,
        fatalErrorHandler,
        loop -> new MovableIoLoop(loop, group.createThreadFactory(threadName, isDaemon)));
    LoopWorker worker = getMovableLoop().homeWorker;
    group.balancer.addWorker(worker);
    worker.startThread();
  }

  private NettyEventLoop(
      LoopGroup group,
      String threadName,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler,
      Function<NettyEventLoop, AbstractIoLoop> ioLoopFactory) {
    this.fatalErrorHandler = fatalErrorHandler;
    this.ioLoop = ioLoopFactory.apply(this);
    this.clientAllocator =
        ioLoop instanceof SessionIoLoop ? new SessionAllocator() : Sockets.CLIENT_ALLOCATOR;
    this.tlsHandshaker =
        tls == null ? null : new TlsHandshaker(threadName + "-tls", tls, usesEpoll());
    this.group = group;
    this.writeScheduler = new WriteScheduler(this, group);
    group.addLoop(this);
  }

  /** Starts a loop whose blocking callers can run it, through {@link #getSessionLoop}. */
  public static NettyEventLoop startSessionLoop(
      String threadName, @Nullable TlsDirectory tls, Consumer<Throwable> fatalErrorHandler) {
    NettyEventLoop sessionLoop =
        new NettyEventLoop(
            new LoopGroup(),
            threadName,
            tls,
            fatalErrorHandler,
            loop -> new SessionIoLoop(loop, threadName));
    sessionLoop.getSessionLoop().startBackgroundThread();
    return sessionLoop;
  }

  /** Requires a loop of {@link #startSessionLoop}. */
  public SessionIoLoop getSessionLoop() {
    return (SessionIoLoop) ioLoop;
  }

  /** Returns the monotonic time of all loops of this process. */
  public static long getProcessNanos() {
    return System.nanoTime() - CLOCK_ORIGIN_NANOS;
  }

  @Override
  public long getMonotonicNanos() {
    return getProcessNanos();
  }

  @Override
  public long getWallClockMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long getCpuNanos() {
    return cpuClock.getCpuNanos();
  }

  @Override
  public long getBusyNanos() {
    return finishedBusyNanos + (busyStartNanos == 0 ? 0 : getMonotonicNanos() - busyStartNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Discards {@code task} if the loop has terminated. */
  @Override
  public void execute(Runnable task) {
    try {
      ioLoop.execute(task);
    } catch (RejectedExecutionException exception) {
      if (!ioLoop.isShutdown()) {
        throw exception;
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future =
        ioLoop.schedule(() -> runGuardedTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void deferRequests(long deadlineNanos) {
    poller.deferRequests(deadlineNanos);
  }

  @Override
  public void reportProposals(long roundNumber, long intervalNanos) {
    writeScheduler.roundProgress.recordProposals(roundNumber, getMonotonicNanos(), intervalNanos);
  }

  @Override
  public void reportCommit(long roundNumber) {
    writeScheduler.roundProgress.recordCommit(roundNumber);
  }

  @Override
  public void announceLoadIncrease() {
    getMovableLoop().getWorker().requestSplit();
  }

  @Override
  public Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener) {
    NettyConnection connection =
        group.createConnection(
            this, address, isAdministrative ? handshake.toAdministrative() : handshake);
    connection.startConnecting(listener);
    return connection;
  }

  @Override
  public AccessRole getRole() {
    return tlsHandshaker == null ? Connector.super.getRole() : tlsHandshaker.getRole();
  }

  @Override
  public void resolveHost(NodeAddress address, Consumer<String> handler) {
    group
        .getAddressQueries()
        .resolveAddress(
            address,
            result ->
                result.ifPresent(
                    ipAddress -> execute(() -> handler.accept(ipAddress.getHostAddress()))));
  }

  /**
   * Lets a session's loop wait for the replies to its pending requests, and delay frames for fewer
   * packets while there are many.
   */
  public void startPacing(IntSupplier newPendingRequestCount) {
    pendingRequestCount = newPendingRequestCount;
  }

  /**
   * Runs {@code call}, and then its result as a task of this loop. The call may block briefly, and
   * must neither throw nor use the loop's state. It runs on {@code fallback}, unless one thread
   * runs all loops of the group and none has rounds. That thread then runs one such call itself
   * after the present iteration, which saves two wake-ups.
   */
  public void executeBlocking(Supplier<Runnable> call, Executor fallback) {
    MovableIoLoop movableLoop = getMovableLoop();
    movableLoop
        .getWorker()
        .addBlockingCall(new BlockingCallGroup.Call(movableLoop, call, fallback));
  }

  /** Sets {@link Handshake#isAdministrative} for all later connections. */
  public void setAdministrative(boolean newValue) {
    isAdministrative = newValue;
  }

  public boolean isLoopThread() {
    return ioLoop.inEventLoop();
  }

  public long getSocketWriteCount() {
    return socketWriteCount.get();
  }

  public long getSentBytes() {
    return sentBytes.get();
  }

  /**
   * Runs the tasks submitted so far, writes the frames that they sent, closes all connections
   * without notifying their listeners, and stops the thread. On other threads it waits for that,
   * for at most {@link #CLOSE_TIMEOUT_SECONDS}.
   */
  @Override
  public void close() {
    execute(
        () -> {
          isClosing = true;
          if (tlsHandshaker != null) {
            tlsHandshaker.close(() -> execute(this::stopIfDrained));
          }
          List.copyOf(connections).forEach(NettyConnection::close);
          List.copyOf(sockets).forEach(MultiplexedSocket::close);
          stopIfDrained();
        });
    if (!isLoopThread()) {
      ioLoop.terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Waits without a timeout until the thread has stopped. Call it after {@link #close}. */
  public void awaitTermination() {
    ioLoop.terminationFuture().awaitUninterruptibly();
  }

  io.netty.channel.EventLoop getIoLoop() {
    return ioLoop;
  }

  MovableIoLoop getMovableLoop() {
    return (MovableIoLoop) ioLoop;
  }

  boolean usesEpoll() {
    return !(ioLoop instanceof SessionIoLoop) && Epoll.isAvailable();
  }

  int getPendingRequestCount() {
    return pendingRequestCount.getAsInt();
  }

  /** Returns the time before which a pacing loop must begin no further iteration. */
  long getPauseEndNanos() {
    return pauseEndNanos;
  }

  boolean isClosing() {
    return isClosing;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
  }

  int getSocketCount() {
    return sockets.size();
  }

  void addSocket(MultiplexedSocket socket) {
    sockets.add(socket);
  }

  void removeSocket(MultiplexedSocket socket) {
    sockets.remove(socket);
    stopIfDrained();
  }

  /** Records that the present iteration has stopped waiting for input, and returns when it did. */
  long startBusyPeriod() {
    if (busyStartNanos == 0) {
      busyStartNanos = getMonotonicNanos();
    }
    return busyStartNanos;
  }

  void recordSocketWrite(int byteCount) {
    socketWriteCount.lazySet(socketWriteCount.get() + 1);
    sentBytes.lazySet(sentBytes.get() + byteCount);
  }

  void reportFatalError(Throwable error) {
    fatalErrorHandler.accept(error);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // close() waits for the termination future.
  private void stopIfDrained() {
    if (isClosing && sockets.isEmpty() && (tlsHandshaker == null || tlsHandshaker.isTerminated())) {
      ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private void pollRequestsIfDue() {
    if (poller.tryStartPoll()) {
      handoff.deliverInboundChunks();
      // The other loops poll at the same time, and have read their sockets by now.
      handoff.deliverInboundChunks();
    }
  }

  /** Continues an iteration that began at {@code iterationStartNanos}, after its input. */
  void runTasks(long iterationStartNanos) {
    busyStartNanos = iterationStartNanos;
    handoff.notifyTargets();
    // Read before the poll, so that a timer at the end of a deferral runs after its last poll.
    long timerNanos = ioLoop.getTimeNanos();
    pollRequestsIfDue();
    for (Runnable timer; (timer = ioLoop.pollDueTimer(timerNanos)) != null; ) {
      timer.run();
    }
    // All tasks that are queued now run, so that input cannot add tasks faster than they finish.
    int requiredCount = ioLoop.countTasks();
    long startNanos = requiredCount == 0 ? 0 : ioLoop.getTimeNanos();
    for (Runnable task; (task = ioLoop.pollNextTask()) != null; ) {
      runGuardedTask(task);
      if (--requiredCount <= 0 && ioLoop.getTimeNanos() - startNanos >= TASK_QUANTUM_NANOS) {
        break;
      }
    }
  }

  /** Writes the frames of the iteration, and returns the time of its end. */
  long finishIteration(boolean mayPace) {
    long iterationStartNanos = busyStartNanos;
    int writeCount = 0;
    if (!mayPace
        || pacer.isWriteDue(iterationStartNanos)
        || pacer.isWriteDue(getMonotonicNanos())) {
      writeCount = writeScheduler.flushConnections();
    } else if (writeScheduler.hasUnflushedOutput()) {
      // A queued task keeps the next iteration from waiting for input.
      execute(() -> {});
    }
    // A task that resumes or writes a socket can cause a read.
    handoff.notifyTargets();
    long endNanos = getMonotonicNanos();
    finishedBusyNanos += endNanos - iterationStartNanos;
    busyStartNanos = 0;
    pauseEndNanos =
        endNanos + (mayPace ? pacer.finishIteration(writeCount, pauseEndNanos, endNanos) : 0);
    return endNanos;
  }

  /** Blocks the thread of a busy client or proxy, so that its input shares wake-ups. */
  void pauseAfterIteration(long iterationNanos) {
    LockSupport.parkNanos(pauseEndNanos - getMonotonicNanos());
    writeScheduler.pauseUntilNextPoll(iterationNanos);
  }

  void runGuardedTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      reportFatalError(error);
    }
  }
}
