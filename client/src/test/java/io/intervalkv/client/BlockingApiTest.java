package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyServer;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.io.IOException;
import java.net.BindException;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the threaded client against a node on loopback that accepts every second attempt. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockingApiTest {
  private static final Key KEY = Key.of("key");
  private static final String BLOCKED_LOOP_TEXT = "blocks the client's event loop";

  private final AtomicInteger prepareCount = new AtomicInteger();
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<Request> decisions = new LinkedBlockingQueue<>();
  private final BlockingQueue<Request.UpdateIntents> intentUpdates = new LinkedBlockingQueue<>();
  private final BlockingQueue<Request> ignoredRequests = new LinkedBlockingQueue<>();
  private final NettyEventLoop serverLoop = new NettyEventLoop("node", true, fatalErrors::add);
  private NettyServer server;
  private volatile NodeAddress address;
  private volatile boolean isReadReplyInvalid;
  private volatile boolean isReadIgnored;
  private volatile boolean isPrepareIgnored;

  @BeforeEach
  void startNode() throws BindException {
    Acceptor acceptor = (handshake, connection) -> createListener(connection);
    server =
        NettyServer.listen(new NodeAddress("127.0.0.1", 0), List.of(serverLoop), List.of(acceptor));
    address = new NodeAddress("127.0.0.1", server.getPort());
  }

  @AfterEach
  void stopNode() {
    serverLoop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void runsTransactionsOnManyThreadsAndDeliversEveryDecisionBeforeClosing() throws Exception {
    Database database = Database.connect(address.toString());
    IntStream.range(0, 200)
        .parallel()
        .forEach(
            index -> {
              TransactionResult<TransactionId> result =
                  database.runTransactionForResult(
                      TransactionOptions.DEFAULT,
                      transaction -> {
                        assertThat(transaction.get(KEY)).isEmpty();
                        transaction.put(KEY, new byte[1]);
                        return transaction.getId();
                      });
              assertThat(result.attemptCount()).isEqualTo(2);
              assertThat(result.commitVersion()).hasValue(9);
            });
    assertThat(database.getNetworkCounters().packetsSent()).isPositive();
    database.close();
    for (int index = 0; index < 200; index++) {
      assertThat(((Request.Decide) decisions.take()).decision())
          .isEqualTo(new ParticipantState.Committed(9));
    }
    assertThatThrownBy(database::getClusterStatus).hasMessageContaining("closed");
  }

  @Test
  void runsTheListenerOfABlockingCommitOnTheLoop() {
    try (Database database = Database.connect(address.toString())) {
      BlockingQueue<Throwable> refusals = new LinkedBlockingQueue<>();
      for (int index = 0; index < 200; index++) {
        Transaction transaction = database.beginTransaction();
        transaction.setResultListener(
            result -> refusals.add(catchThrowable(database::getClusterStatus)));
        assertThat(transaction.commit()).isInstanceOf(CommitResult.NoWrites.class);
      }

      assertThat(refusals)
          .hasSize(200)
          .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("event loop"));
    }
  }

  @Test
  void runsACallbackOnTheLoopWhenABlockingCommitEndsItsRead() throws InterruptedException {
    isReadIgnored = true;
    try (Database database = Database.connect(address.toString())) {
      for (int index = 0; index < 20; index++) {
        Transaction transaction = database.beginTransaction();
        CompletableFuture<Thread> thread =
            transaction.getAsync(KEY).handle((value, error) -> Thread.currentThread());
        ignoredRequests.take();

        transaction.commit();

        assertThat(thread.join()).isNotSameAs(Thread.currentThread());
      }
    }
  }

  @Test
  void rethrowsTheBodysExceptionAndRefusesBlockingCallsOnTheLoop() {
    try (Database database = Database.connect(address.toString())) {
      assertThatThrownBy(
              () -> database.runTransaction(transaction -> transaction.get(KEY).orElseThrow()))
          .isInstanceOf(NoSuchElementException.class);
      var result =
          database.runTransactionAsync(
              transaction -> CompletableFuture.completedFuture(transaction.get(KEY)));
      assertThatThrownBy(result::join).hasMessageContaining("would deadlock");
    }
  }

  @Test
  void refusesToWaitForAnIncompleteFutureOnTheLoop() {
    try (Database database = Database.connect(address.toString())) {
      List<Function<Transaction, CompletableFuture<?>>> calls =
          List.of(
              transaction -> transaction.getAsync(KEY),
              transaction -> transaction.getAsync(KEY).thenApply(Optional::isEmpty).copy(),
              transaction -> database.beginSnapshotTransaction().getAsync(KEY),
              transaction -> database.runTransactionAsync(other -> other.getAsync(KEY)),
              transaction -> database.getOutcomeAsync(transaction.getId()),
              transaction -> database.getClusterStatusAsync(),
              transaction -> database.pinSnapshotAsync(Duration.ofMinutes(1)));
      for (var call : calls) {
        var result =
            database.runTransactionAsync(
                transaction -> {
                  CompletableFuture<?> future = call.apply(transaction);
                  assertThatThrownBy(future::get).isInstanceOf(IllegalStateException.class);
                  assertThatThrownBy(() -> future.get(1, TimeUnit.DAYS))
                      .isInstanceOf(IllegalStateException.class);
                  return CompletableFuture.completedFuture(future.join());
                });
        assertThatThrownBy(result::join)
            .hasCauseInstanceOf(IllegalStateException.class)
            .hasMessageContaining("would deadlock");
      }
      assertThat(database.beginTransaction().get(KEY)).isEmpty();
    }
  }

  @Test
  void failsOnlyTheBodyThatWaitsForAllOfItsReads() throws InterruptedException {
    try (Database database = Database.connect(address.toString())) {
      CountDownLatch bodySignal = new CountDownLatch(1);
      var result =
          database.runTransactionAsync(
              transaction -> {
                bodySignal.countDown();
                CompletableFuture.allOf(
                        transaction.getAsync(KEY), transaction.getAsync(Key.of("other")))
                    .join();
                return CompletableFuture.completedFuture(true);
              });
      bodySignal.await();
      assertThat(database.beginTransaction().get(KEY)).isEmpty();
      assertThatThrownBy(result::join)
          .hasCauseInstanceOf(IllegalStateException.class)
          .hasMessageContainingAll(BLOCKED_LOOP_TEXT, "BlockingApiTest.java");
    }
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The second call only blocks the loop.
  void reportsACommitThatTheLoopWaitsForAsUnknown() throws InterruptedException {
    try (Database database = Database.connect(address.toString())) {
      isPrepareIgnored = true;
      var commit = database.runTransactionAsync(BlockingApiTest::writeKey);
      ignoredRequests.take();
      database.runTransactionAsync(
          other -> CompletableFuture.completedFuture(CompletableFuture.allOf(commit).join()));
      assertThatThrownBy(commit::join)
          .hasCauseInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining(BLOCKED_LOOP_TEXT);
    }
  }

  @Test
  void rollsBackATransactionThatTheLoopStartsAndWaitsFor() {
    try (Database database = Database.connect(address.toString())) {
      var result =
          database.runTransactionAsync(
              outer -> {
                var commit = database.runTransactionAsync(BlockingApiTest::writeKey);
                CompletableFuture.allOf(commit).join();
                return commit;
              });
      assertThatThrownBy(result::join)
          .hasCauseInstanceOf(IllegalStateException.class)
          .hasMessageContaining(BLOCKED_LOOP_TEXT);
      assertThat(database.beginTransaction().get(KEY)).isEmpty();
    }
    assertThat(prepareCount).hasValue(0);
  }

  @Test
  void interruptsAWaitThatTheFailureOfAReadDoesNotEnd() {
    try (Database database = Database.connect(address.toString())) {
      var result =
          database.runTransactionAsync(
              transaction -> {
                CountDownLatch readSignal = new CountDownLatch(1);
                var read = transaction.getAsync(KEY).thenRun(readSignal::countDown);
                try {
                  readSignal.await();
                } catch (InterruptedException exception) {
                  Thread.currentThread().interrupt();
                }
                return read;
              });
      assertThatThrownBy(result::join).hasMessageContaining(BLOCKED_LOOP_TEXT);
      var isInterrupted =
          database.runTransactionAsync(
              transaction -> transaction.getAsync(KEY).thenApply(value -> Thread.interrupted()));
      assertThat(isInterrupted.join()).isFalse();
    }
  }

  @Test
  void endsABusyWaitForARead() {
    try (Database database = Database.connect(address.toString())) {
      var result =
          database.runTransactionAsync(
              transaction -> {
                var read = transaction.getAsync(KEY);
                while (!read.isDone()) {
                  Thread.onSpinWait();
                }
                return read;
              });
      assertThatThrownBy(result::join).hasMessageContaining(BLOCKED_LOOP_TEXT);
    }
  }

  @Test
  void failsOtherCallsWhileTheLoopStaysBlockedAndNeverCommitsThem() {
    try (Database database = Database.connect(address.toString())) {
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      var result =
          database.runTransactionAsync(
              transaction -> CompletableFuture.completedFuture(signal.join()));
      var write = database.runTransactionAsync(BlockingApiTest::writeKey);
      List<Runnable> calls =
          List.of(
              result::join,
              write::join,
              () -> database.beginTransaction().get(KEY),
              () -> database.runTransaction(transaction -> writeKey(transaction).join()));
      for (Runnable call : calls) {
        assertThatThrownBy(call::run).hasMessageContaining(BLOCKED_LOOP_TEXT);
      }
      TransactionOptions options =
          TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", new byte[0]);
      assertThatThrownBy(
              () -> database.runTransaction(options, ResultCodec.STRING, transaction -> ""))
          .isInstanceOf(UnsettledRequestException.class);

      signal.complete(true);
      // A call fails until the loop has run its queued tasks.
      while (database
          .beginTransaction()
          .getAsync(KEY)
          .handle((value, error) -> error != null)
          .join()) {
        Thread.onSpinWait();
      }
    }
    assertThat(prepareCount).hasValue(0);
  }

  private static CompletableFuture<Boolean> writeKey(Transaction transaction) {
    transaction.put(KEY, new byte[1]);
    return CompletableFuture.completedFuture(true);
  }

  @Test
  void releasesIntentsAfterACheckedExceptionOrAnError() throws InterruptedException {
    try (Database database = Database.connect(address.toString())) {
      for (Throwable error : List.of(new IOException("body"), new StackOverflowError())) {
        assertThatThrownBy(
                () ->
                    database.runTransaction(
                        transaction -> {
                          assertThat(transaction.getForUpdate(KEY)).isEmpty();
                          return throwUndeclared(error);
                        }))
            .isSameAs(error);
        assertThat(intentUpdates.take().isRelease()).isTrue();
      }
    }
  }

  @Test
  void rollsBackWhenTheTimeoutOfItsFutureExpiresBeforeTheCommit() throws InterruptedException {
    try (Database database = Database.connect(address.toString())) {
      CountDownLatch readSignal = new CountDownLatch(1);
      var result =
          database.runTransactionAsync(
              transaction ->
                  transaction
                      .getForUpdateAsync(KEY)
                      .thenRun(readSignal::countDown)
                      .thenCompose(ignored -> new CompletableFuture<String>()));
      readSignal.await();
      assertThatThrownBy(result.orTimeout(1, TimeUnit.MILLISECONDS)::join)
          .hasCauseInstanceOf(TimeoutException.class);
      assertThat(intentUpdates.take().isRelease()).isTrue();
    }
  }

  /** The test's thread stands for a virtual thread that shares the handle and has no carrier. */
  @Test
  void commitsWhileAnotherThreadHoldsTheMonitorOfItsHandle() {
    try (Database database = Database.connect(address.toString())) {
      CancellationHandle handle = new CancellationHandle();
      TransactionOptions options = TransactionOptions.DEFAULT.withCancellationHandle(handle);
      synchronized (handle) {
        assertThat(database.runTransactionAsync(options, BlockingApiTest::writeKey).join())
            .isTrue();
        assertThat(database.beginTransaction().get(KEY)).isEmpty();
      }
    }
  }

  @Test
  void endsTheReadOfABlockingBodyWhenItsHandleIsCancelled() {
    isReadIgnored = true;
    try (Database database = Database.connect(address.toString())) {
      CancellationHandle handle = new CancellationHandle();
      TransactionOptions options =
          TransactionOptions.DEFAULT
              .withTimeout(Duration.ofMinutes(1))
              .withCancellationHandle(handle);
      FutureTask<Boolean> cancellation =
          new FutureTask<>(() -> ignoredRequests.take() != null && handle.cancel());
      new Thread(cancellation).start();

      assertThatThrownBy(
              () -> database.runTransaction(options, transaction -> transaction.get(KEY)))
          .isInstanceOf(CancellationException.class);

      assertThat(cancellation).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(true);
    }
  }

  @Test
  void returnsTheCommitToAnInterruptedCaller() {
    try (Database database = Database.connect(address.toString())) {
      String result =
          database.runTransaction(
              transaction -> {
                transaction.put(KEY, new byte[1]);
                Thread.currentThread().interrupt();
                return "committed";
              });
      assertThat(Thread.interrupted()).isTrue();
      assertThat(result).isEqualTo("committed");
    }
  }

  @Test
  void returnsTheCommitInAPoolThatCanStartNoThread() throws Exception {
    ForkJoinPool pool = createFixedPool();
    try (Database database = Database.connect(address.toString())) {
      List<Callable<Object>> calls =
          List.of(
              () -> database.runTransaction(transaction -> writeKey(transaction).join()),
              () -> database.runTransactionAsync(BlockingApiTest::writeKey).join(),
              () -> database.runTransactionAsync(BlockingApiTest::writeKey).get(),
              () -> database.runTransactionAsync(BlockingApiTest::writeKey).get(1, TimeUnit.DAYS));
      for (Callable<Object> call : calls) {
        FutureTask<Object> task = new FutureTask<>(call);
        pool.execute(task);
        assertThat(task.get()).isEqualTo(true);
      }
    } finally {
      pool.shutdown();
    }
  }

  @Test
  void letsAPoolRunTheStageThatItsOnlyWorkerWaitsFor() throws Exception {
    assertThat(joinStageInPool(new ForkJoinPool(1))).isTrue();
  }

  @Test
  void reportsAnUnknownOutcomeIfAFullPoolCannotRunTheStage() {
    assertThatThrownBy(() -> joinStageInPool(createFixedPool()))
        .hasRootCauseInstanceOf(OutcomeUnknownException.class);
  }

  private boolean joinStageInPool(ForkJoinPool pool) throws Exception {
    try (Database database = Database.connect(address.toString())) {
      var call = database.runTransactionAsync(BlockingApiTest::writeKey);
      call.join();
      FutureTask<Boolean> task =
          new FutureTask<>(() -> call.thenApplyAsync(result -> true, pool).join());
      pool.execute(task);
      return task.get(20, TimeUnit.SECONDS);
    } finally {
      pool.shutdown();
    }
  }

  private static ForkJoinPool createFixedPool() {
    return new ForkJoinPool(
        1,
        ForkJoinPool.defaultForkJoinWorkerThreadFactory,
        null,
        false,
        1,
        1,
        1,
        null,
        1,
        TimeUnit.MINUTES);
  }

  @Test
  void survivesAStackOverflowOfABlockingCaller() {
    try (Database database = Database.connect(address.toString())) {
      Runnable read = () -> database.runTransaction(transaction -> transaction.get(KEY));
      read.run(); // Initializes the classes, which an overflow would make unusable.

      StackOverflows.runAtEachDepth(read);

      assertThat(database.beginTransaction().get(KEY)).isEmpty();
    }
  }

  @Test
  void endsABlockingCommitThatRacesWithTheClose() {
    for (int index = 0; index < 200; index++) {
      Database database = Database.connect(address.toString());
      Thread closer = new Thread(database::close);
      int spinCount = index * 50;
      Throwable error =
          catchThrowable(
              () ->
                  database.runTransaction(
                      transaction -> {
                        transaction.setResultListener(result -> {});
                        transaction.put(KEY, new byte[1]);
                        if (closer.getState() == Thread.State.NEW) {
                          closer.start();
                          IntStream.range(0, spinCount).forEach(count -> Thread.onSpinWait());
                        }
                        return true;
                      }));
      assertThat(error)
          .satisfiesAnyOf(
              failure -> assertThat(failure).isNull(),
              failure ->
                  assertThat(failure)
                      .isInstanceOfAny(IllegalStateException.class, OutcomeUnknownException.class));
    }
  }

  @Test
  void endsTheDeadlockOfTwoSessionsThatReadInEachOther() {
    try (Database first = Database.connect(address.toString());
        Database second = Database.connect(address.toString())) {
      CountDownLatch bodyCount = new CountDownLatch(2);
      List<CompletableFuture<Optional<byte[]>>> results =
          List.of(readInBody(first, second, bodyCount), readInBody(second, first, bodyCount));

      assertThatThrownBy(CompletableFuture.allOf(results.get(0), results.get(1))::join)
          .hasMessageContainingAll(BLOCKED_LOOP_TEXT, "BlockingApiTest.java");
    }
  }

  private static CompletableFuture<Optional<byte[]>> readInBody(
      Database outer, Database inner, CountDownLatch bodyCount) {
    return outer.runTransactionAsync(
        transaction -> {
          bodyCount.countDown();
          assertThatCode(bodyCount::await).doesNotThrowAnyException();
          return CompletableFuture.completedFuture(inner.beginTransaction().get(KEY));
        });
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The next stage waits for the nested future.
  void endsAWaitInAMethodReference() {
    try (Database database = Database.connect(address.toString())) {
      var result =
          database.runTransactionAsync(
              transaction ->
                  transaction
                      .getAsync(KEY)
                      .thenApply(
                          value -> CompletableFuture.allOf(transaction.getAsync(Key.of("other"))))
                      .thenAccept(CompletableFuture::join));

      assertThatThrownBy(result::join).hasMessageContaining(BLOCKED_LOOP_TEXT);
    }
  }

  @Test
  void reportsARefusedIdempotentCallAsUnsettled() {
    try (Database database = Database.connect(address.toString())) {
      TransactionOptions options =
          TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", new byte[0]);
      TransactionOptions foreignOptions = options.withSessionToken(new SessionToken(2, 1));
      List<Runnable> calls =
          List.of(
              () -> database.runTransaction(foreignOptions, ResultCodec.STRING, transaction -> ""),
              () -> database.runTransaction(options, transaction -> ""),
              () ->
                  database
                      .runTransactionAsync(
                          foreignOptions,
                          ResultCodec.STRING,
                          transaction -> CompletableFuture.completedFuture(""))
                      .join(),
              () ->
                  database
                      .runTransactionAsync(
                          outer ->
                              CompletableFuture.completedFuture(
                                  database.runTransaction(
                                      options, ResultCodec.STRING, inner -> "")))
                      .join());
      for (Runnable call : calls) {
        Throwable error = catchThrowable(call::run);
        assertThat(error instanceof CompletionException ? error.getCause() : error)
            .isInstanceOf(UnsettledRequestException.class);
      }
    }
  }

  @Test
  void rethrowsTheWrapperExceptionOfABodyUnchanged() {
    TransactionOptions options =
        TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", new byte[0]);
    IOException cause = new IOException();
    try (Database database = Database.connect(address.toString())) {
      for (Exception error :
          List.of(new CompletionException(cause), new ExecutionException(cause))) {
        Function<Transaction, String> body = transaction -> throwUndeclared(error);
        assertThatThrownBy(() -> database.runTransaction(body)).isSameAs(error);
        assertThatThrownBy(() -> database.runTransaction(options, ResultCodec.STRING, body))
            .isSameAs(error);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static <E extends Throwable> String throwUndeclared(Throwable error) throws E {
    throw (E) error;
  }

  @Test
  void namesTheAddressThatDoesNotAnswer() {
    server.close();
    DatabaseOptions options = DatabaseOptions.DEFAULT.withConnectTimeout(Duration.ofMillis(200));
    assertThatThrownBy(() -> Database.connect(address.toString(), options))
        .isInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining(address.toString());
  }

  @Test
  void failsTheCallWhoseReplyHandlerThrows() {
    isReadReplyInvalid = true;
    try (Database database = Database.connect(address.toString())) {
      assertThatThrownBy(() -> database.beginTransaction().get(KEY))
          .hasMessageContaining("internal error");
    }
  }

  private ConnectionListener createListener(Connection connection) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader reader) {
        RequestFrame frame = RequestFrame.decode(reader);
        if (frame.request() instanceof Request.Decide) {
          decisions.add(frame.request());
        } else if (frame.request() instanceof Request.UpdateIntents update) {
          intentUpdates.add(update);
        } else if ((isReadIgnored && frame.request() instanceof Request.Read)
            || (isPrepareIgnored && frame.request() instanceof Request.Prepare)) {
          ignoredRequests.add(frame.request());
        } else {
          connection.send(
              new ReplyFrame(
                  frame.requestId(),
                  serverLoop.getWallClockMicros(),
                  0,
                  0,
                  0,
                  0,
                  false,
                  createReply(frame.request())));
        }
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {}
    };
  }

  private Reply createReply(Request request) {
    if (request instanceof Request.Read && isReadReplyInvalid) {
      return new Reply.ReadReply(List.of(new ReadResult(new byte[0], 1, 1, 1)));
    }
    if (request instanceof Request.Read read) {
      return new Reply.ReadReply(List.of(new ReadResult(null, 0, 0, read.sessionVersion() + 1)));
    }
    if (request instanceof Request.Prepare prepare) {
      prepareCount.incrementAndGet();
      return new Reply.StateReply(
          prepare.attemptNumber() == 1
              ? ParticipantState.Aborted.UNSPECIFIED
              : new ParticipantState.Vote(9, 9, 9));
    }
    ClusterMap map = ScriptedCluster.createMap(1, List.of(1));
    return new Reply.MapReply(
        new ClusterMap(
            1,
            1,
            List.of(new NodeInfo(1, address, "zone", 1)),
            map.getMetadataShard(),
            map.getDataShards()));
  }
}
