package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.internal.future.FutureRuntime;
import io.intervalkv.client.internal.future.OpenCalls;
import io.intervalkv.client.internal.session.LoopAccess;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A blocking read gets no reply. Each further wait after its timeout would put a virtual thread
 * behind all runnable ones again. The test's thread is the session's loop.
 */
@Timeout(30)
class BlockingTimeoutTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Database database =
      connectBlockingSession(cluster, Runtime.getRuntime().maxMemory());
  private final CountDownLatch readEnd = new CountDownLatch(1);

  @Test
  void failsAReadWithoutAWaitAfterItsTimeout() throws InterruptedException {
    assertNoWaitAfterTimeout(() -> readKey(database.beginTransaction()));
  }

  @Test
  void failsRunTransactionWithoutAWaitAfterItsTimeout() throws InterruptedException {
    assertNoWaitAfterTimeout(() -> database.runTransaction(this::readKey));
  }

  private void assertNoWaitAfterTimeout(Runnable blockingCall) throws InterruptedException {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<?> result = start.thenRun(blockingCall);
    Thread caller = new Thread(() -> start.complete(true));
    caller.start();
    awaitParkOrExit(caller);
    // advanceTime holds the loop's monitor, so it runs no task that the caller adds meanwhile.
    cluster.loop.advanceTime(DatabaseOptions.DEFAULT.timeout().plusSeconds(1));
    readEnd.await();

    Thread.State stateAfterTimeout = awaitParkOrExit(caller);
    cluster.loop.advanceMillis(1);
    caller.join();

    assertThatThrownBy(result::join).hasCauseInstanceOf(DatabaseUnavailableException.class);
    assertThat(stateAfterTimeout).isEqualTo(Thread.State.TERMINATED);
  }

  private boolean readKey(Transaction transaction) {
    try {
      return transaction.get(Key.of("key")).isPresent();
    } finally {
      readEnd.countDown();
    }
  }

  private static Thread.State awaitParkOrExit(Thread thread) throws InterruptedException {
    Thread.State state;
    while ((state = thread.getState()) == Thread.State.RUNNABLE || state == Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    return state;
  }

  static Database connectBlockingSession(ScriptedCluster cluster, long maxHeapBytes) {
    Thread loopThread = Thread.currentThread();
    LoopAccess access =
        new LoopAccess(
            Supplier::get,
            /* virtualThreadStarter= */ task -> false,
            cluster.getRole(),
            () -> new NetworkCounters(0, 0),
            () -> {},
            new FutureRuntime(
                () -> Thread.currentThread().equals(loopThread),
                delayNanos -> new CompletableFuture<>(),
                new OpenCalls(),
                Runnable::run),
            /* logExecutor= */ Runnable::run);
    CompletableFuture<ShardRouter> router = new CompletableFuture<>();
    ShardRouter.connect(
        cluster.loop,
        cluster,
        new ConnectString(cluster.getSeeds()),
        DatabaseOptions.DEFAULT.connectTimeout().toNanos(),
        router::complete,
        (reason, details) -> router.completeExceptionally(new IllegalStateException(details)));
    cluster.loop.advanceTime(DatabaseOptions.DEFAULT.connectTimeout());
    return new SessionDatabase(
        new Session(cluster.loop, access, router.join(), DatabaseOptions.DEFAULT, maxHeapBytes));
  }
}
