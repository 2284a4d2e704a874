package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each timer of the session is late, so its window closes and never grows. The test's thread is the
 * session's loop, and no read gets a value.
 */
@Timeout(30)
class SaturatedWindowTest {
  private static final Duration STEP = Duration.ofMillis(30);
  private static final Key HOT_KEY = Key.of("hot");
  private static final Key FREE_KEY = Key.of("free");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Database database = BlockingTimeoutTest.connectBlockingSession(cluster, 1 << 30);
  private final AtomicInteger startedCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsACallWhileOthersWaitForAKey(boolean isForUpdate) {
    fillWindow(
        transaction ->
            isForUpdate ? transaction.getForUpdateAsync(HOT_KEY) : transaction.getAsync(HOT_KEY));
    startCall(transaction -> transaction.getAsync(FREE_KEY));
    cluster.loop.advanceMillis(1);
    assertThat(startedCount).hasValue(20);

    cluster.loop.advanceClocks(STEP);
    runSteps(5);

    assertThat(startedCount).hasValue(21);
  }

  @Test
  void startsACallAtOnceWhenOthersQueueForAContendedKey() {
    fillWindow(
        transaction ->
            transaction.getAllForUpdateAsync(List.of(HOT_KEY, Key.of("other" + startedCount))));
    for (ScriptedCluster.Call call : cluster.getCalls(Request.Read.class)) {
      if (((Request.Read) call.getRequest()).keys().contains(HOT_KEY)) {
        call.sendReply(new Reply.KeyOverloaded(HOT_KEY, 1_000_000));
      }
    }
    startCall(transaction -> transaction.getAsync(FREE_KEY));
    cluster.loop.advanceMillis(5);

    assertThat(startedCount).hasValue(21);
  }

  /** A pending commit keeps the session from detecting that its window waits for itself. */
  @ParameterizedTest
  @ValueSource(strings = {"runTransaction", "beginTransaction"})
  void startsTheCallOfABlockingBodyWhileTheWindowIsClosed(String method) throws Exception {
    var bodyStart = new CompletableFuture<Boolean>();
    var nestedStart = new CompletableFuture<Boolean>();
    Runnable nestedRead =
        method.equals("runTransaction")
            ? () -> database.runTransaction(transaction -> transaction.get(FREE_KEY))
            : () -> database.beginTransaction().get(FREE_KEY);
    CompletableFuture<?> call =
        CompletableFuture.runAsync(
            () ->
                database.runTransaction(
                    transaction -> {
                      bodyStart.complete(true);
                      nestedStart.join();
                      nestedRead.run();
                      return true;
                    }),
            task -> new Thread(task).start());
    bodyStart.join();
    fillWindow(
        transaction -> {
          transaction.put(HOT_KEY, new byte[1]);
          return CompletableFuture.completedFuture(true);
        });
    startCall(transaction -> transaction.getAsync(HOT_KEY));

    runSteps(1);
    nestedStart.complete(true);
    for (int step = 0; step < 100 && !hasRead(FREE_KEY); step++) {
      Thread.sleep(step);
      runSteps(1);
    }

    assertThat(hasRead(FREE_KEY)).isTrue();
    assertThat(hasRead(HOT_KEY)).isFalse();
    database.close();
    cluster.loop.advanceMillis(1);
    assertThat(call).failsWithin(Duration.ofSeconds(20));
  }

  /** The last call finds the first late timer, which closes the window. */
  private void fillWindow(Function<Transaction, CompletableFuture<?>> body) {
    for (int index = 0; index < 19; index++) {
      startCall(body);
    }
    runSteps(1);
    startCall(body);
    cluster.loop.advanceMillis(2);
  }

  private void startCall(Function<Transaction, CompletableFuture<?>> body) {
    CompletableFuture<?> unused =
        database.runTransactionAsync(
            transaction -> {
              startedCount.incrementAndGet();
              return body.apply(transaction).thenApply(value -> true);
            });
  }

  private boolean hasRead(Key key) {
    return cluster.getCalls(Request.Read.class).stream()
        .anyMatch(call -> ((Request.Read) call.getRequest()).keys().contains(key));
  }

  /** Each step runs the tasks that are due, and then blocks the loop. */
  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      cluster.loop.advanceMillis(2);
      cluster.loop.advanceClocks(STEP);
    }
  }
}
