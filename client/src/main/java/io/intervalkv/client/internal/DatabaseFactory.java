package io.intervalkv.client.internal;

import io.intervalkv.client.AuthenticationException;
import io.intervalkv.client.ClusterMismatchException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.internal.future.ClientFuture;
import io.intervalkv.client.internal.future.FutureRuntime;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.future.LoopWatchdog;
import io.intervalkv.client.internal.future.OpenCalls;
import io.intervalkv.client.internal.session.ErrorReportingLoop;
import io.intervalkv.client.internal.session.LoopAccess;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.tls.TlsDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates sessions. Only this class and {@link LoopWatchdog} know about threads and sockets. */
public final class DatabaseFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseFactory.class);

  /**
   * The application's virtual threads hold and wait for the lock of its logger, so no loop may take
   * that. Unlike other pools, this one has no lock in its queue. Its daemon thread ends when idle.
   */
  private static final Executor LOG_EXECUTOR =
      new ForkJoinPool(
          1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, /* asyncMode= */ true);

  private DatabaseFactory() {}

  public static Database connect(ConnectString connectString, DatabaseOptions options) {
    TlsDirectory tls =
        TlsDirectory.openIfPresent(
            connectString.overrideTlsDirectory(options.tlsDirectory()).tlsDirectory());
    CompletableFuture<Database> database = new CompletableFuture<>();
    NettyEventLoop loop =
        NettyEventLoop.startSessionLoop(
            "intervalkv-client", tls, error -> handleFatalError(database, error));
    loop.execute(() -> loop.setAdministrative(options.isAdministrative()));
    loop.execute(
        () ->
            openSession(
                loop,
                loop,
                createWatchedAccess(loop),
                connectString,
                options,
                database,
                router -> loop.startPacing(router::getPendingRequestCount)));
    try {
      return Futures.awaitResult(database);
    } catch (RuntimeException exception) {
      loop.close();
      throw exception;
    }
  }

  private static LoopAccess createWatchedAccess(NettyEventLoop loop) {
    OpenCalls openCalls = new OpenCalls();
    LoopWatchdog.watchLoop(loop.getSessionLoop(), openCalls);
    return new LoopAccess(
        loop.getSessionLoop()::runUntilComplete,
        loop.getSessionLoop()::tryStartVirtualThread,
        loop.getRole(),
        createCounterSource(loop),
        loop::close,
        new FutureRuntime(
            loop::isLoopThread,
            DatabaseFactory::startTimer,
            openCalls,
            loop.getSessionLoop()::runInBackground),
        LOG_EXECUTOR);
  }

  public static CompletableFuture<Database> connectOnLoop(
      EventLoop loop, Connector connector, ConnectString connectString, DatabaseOptions options) {
    if (options.tlsDirectory() != null) {
      throw new IllegalArgumentException(
          "options.tlsDirectory is set, but connectOnLoop uses the TLS settings of connector");
    }
    CompletableFuture<Database> database = new CompletableFuture<>();
    Thread loopThread = Thread.currentThread();
    // No watchdog: the caller owns this thread, and its callbacks may run on no other.
    FutureRuntime runtime =
        new FutureRuntime(
            () -> Thread.currentThread().equals(loopThread),
            DatabaseFactory::startTimer,
            new OpenCalls(),
            Runnable::run);
    LoopAccess access =
        new LoopAccess(
            /* blockingRunner= */ null,
            /* virtualThreadStarter= */ task -> false,
            connector.getRole(),
            createCounterSource(connector),
            () -> {},
            runtime,
            /* logExecutor= */ Runnable::run);
    ErrorReportingLoop reportingLoop =
        new ErrorReportingLoop(loop, connector, error -> closeAfterError(database, error));
    openSession(
        reportingLoop, reportingLoop, access, connectString, options, database, router -> {});
    return new ClientFuture<Database>(runtime, /* clusterId= */ 0, null, false)
        .copyResource(database, Database::close);
  }

  private static void openSession(
      EventLoop loop,
      Connector connector,
      LoopAccess access,
      ConnectString connectString,
      DatabaseOptions options,
      CompletableFuture<Database> database,
      Consumer<ShardRouter> routerListener) {
    ShardRouter.connect(
        loop,
        connector,
        connectString,
        options.connectTimeout().toNanos(),
        router -> {
          routerListener.accept(router);
          long maxHeapBytes = Runtime.getRuntime().maxMemory();
          router.runWithMinPreferredVersion(
              () -> {
                // A second cluster may have answered meanwhile.
                if (!database.isDone()) {
                  database.complete(
                      new SessionDatabase(
                          new Session(loop, access, router, options, maxHeapBytes)));
                }
              });
        },
        (reason, details) -> {
          switch (reason) {
            case TIMEOUT ->
                database.completeExceptionally(
                    new DatabaseUnavailableException(
                        "no node answered within %d ms: %s"
                            .formatted(options.connectTimeout().toMillis(), details)));
            case UNVERIFIED_CLUSTER ->
                database.completeExceptionally(new DatabaseUnavailableException(details));
            case AUTHENTICATION ->
                database.completeExceptionally(
                    new AuthenticationException("authentication failed: " + details));
            case CLUSTER_MISMATCH -> handleMismatch(database, "cluster id mismatch: " + details);
          }
        });
  }

  /** If the session is open already, throws on its loop, so that the loop's owner stops too. */
  private static void handleMismatch(CompletableFuture<Database> database, String message) {
    ClusterMismatchException mismatch = new ClusterMismatchException(message);
    if (!database.completeExceptionally(mismatch) && !database.isCompletedExceptionally()) {
      ((SessionDatabase) database.join()).closeAfterMismatch(message);
      throw mismatch;
    }
  }

  private static CompletableFuture<Boolean> startTimer(long delayNanos) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
  }

  private static Supplier<NetworkCounters> createCounterSource(Connector connector) {
    return () ->
        connector instanceof NettyEventLoop loop
            ? new NetworkCounters(loop.getSocketWriteCount(), loop.getSentBytes())
            : new NetworkCounters(0, 0);
  }

  private static void handleFatalError(CompletableFuture<Database> database, Throwable error) {
    closeAfterError(database, error);
    LOGGER.error("Closing the IntervalKV session after a fatal error", error);
  }

  private static void closeAfterError(CompletableFuture<Database> database, Throwable error) {
    if (!database.completeExceptionally(error) && !database.isCompletedExceptionally()) {
      ((SessionDatabase) database.join()).closeAfterError(error);
    }
  }
}
