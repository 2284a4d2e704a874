package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.tls.TlsDirectory;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs tasks, timers and socket I/O. Each iteration handles socket input, then due
 * timers, then tasks, and then writes each connection's frames with one socket write.
 *
 * <p>The clocks, the counters, {@link #execute} and {@link #close} may be used on any thread.
 */
public final class NettyEventLoop implements EventLoop, Connector, AutoCloseable {
  /** How long tasks that were submitted by other tasks may delay socket I/O. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime() - 1;
  public static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final Consumer<Throwable> fatalErrorHandler;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final ArrayDeque<NettyConnection> unflushedConnections = new ArrayDeque<>();
  private final Set<NettyConnection> connections = new LinkedHashSet<>();
  private final AtomicLong socketWriteCount = new AtomicLong();
  private final AtomicLong sentBytes = new AtomicLong();
  final LargeFrameBudget largeFrameBudget = new LargeFrameBudget(this);
  final IncompleteFrameBudget incompleteFrameBudget = new IncompleteFrameBudget();
  final AddressQueries addressQueries = new AddressQueries(this);
  final HostResolver hostResolver =
      new HostResolver(this, InetAddress::getAllByName, addressQueries::sendQuery);
  final BufferPool bufferPool = new BufferPool(this);
  final @Nullable TlsHandshaker tlsHandshaker;
  private final IoLoop ioLoop;
  private @Nullable IterationPacer pacer;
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

  /**
   * @param tls if not null, all opened and accepted connections use mutual TLS
   * @param fatalErrorHandler receives, on the loop's thread, whatever a task, a timer, an acceptor
   *     or a listener throws; the loop continues if the handler returns
   */
  public NettyEventLoop(
      String threadName,
      boolean isDaemon,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler) {
    this.tlsHandshaker = tls == null ? null : new TlsHandshaker(threadName + "-tls", tls);
    this.fatalErrorHandler = fatalErrorHandler;
    this.ioLoop = new IoLoop(threadName, isDaemon);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - CLOCK_ORIGIN_NANOS;
  }

  @Override
  public long getWallClockMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long getCpuNanos() {
    // Not a constant, so that clients never load the management classes.
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : 0;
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
  public Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener) {
    NettyConnection connection = new NettyConnection(this, address.toString(), AccessRole.NODE);
    connection.startConnecting(
        address, isAdministrative ? handshake.toAdministrative() : handshake, listener);
    return connection;
  }

  /** Delays frames by up to 8 ms for fewer packets, while many requests are pending. */
  public void startPacing(IntSupplier pendingRequestCount) {
    pacer = new IterationPacer(pendingRequestCount);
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

  SingleThreadEventLoop getIoLoop() {
    return ioLoop;
  }

  boolean isClosing() {
    return isClosing;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
    stopIfDrained();
  }

  /** Records that the present iteration has stopped waiting for input. */
  void startBusyPeriod() {
    if (busyStartNanos == 0) {
      busyStartNanos = getMonotonicNanos();
    }
  }

  void requestFlush(NettyConnection connection) {
    unflushedConnections.add(connection);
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
    if (isClosing
        && connections.isEmpty()
        && (tlsHandshaker == null || tlsHandshaker.isTerminated())) {
      ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private void runGuardedTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      reportFatalError(error);
    }
  }

  /** Replaces Netty's task phase, which swallows exceptions and may delay I/O for a second. */
  private final class IoLoop extends SingleThreadIoEventLoop {
    IoLoop(String threadName, boolean isDaemon) {
      super(null, new DefaultThreadFactory(threadName, isDaemon), Sockets.createIoHandlerFactory());
    }

    @Override
    protected boolean runAllTasks(long ignoredTimeoutNanos) {
      startBusyPeriod();
      long startNanos = ticker().nanoTime();
      for (Runnable timer; (timer = pollScheduledTask(startNanos)) != null; ) {
        timer.run();
      }
      // All tasks that are queued now run, so that input cannot add tasks faster than they finish.
      int requiredCount = pendingTasks();
      while (requiredCount-- > 0 || ticker().nanoTime() - startNanos < TASK_QUANTUM_NANOS) {
        Runnable task = pollTask();
        if (task == null) {
          break;
        }
        runGuardedTask(task);
      }
      int writeCount = 0;
      if (pacer == null || pacer.isWriteDue()) {
        for (NettyConnection connection; (connection = unflushedConnections.poll()) != null; ) {
          connection.flushFrames();
          writeCount++;
        }
      } else if (!unflushedConnections.isEmpty()) {
        // A queued task keeps the next iteration from waiting for input.
        execute(() -> {});
      }
      afterRunningAllTasks();
      finishedBusyNanos = getBusyNanos();
      busyStartNanos = 0;
      if (pacer != null) {
        pacer.finishIteration(writeCount);
      }
      return true;
    }
  }
}
