package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Another thread ends a chain of transactions while the event loop is running it. */
class EarlyCompletionRaceTest {
  private static final int ROUND_COUNT = 100;

  /** The traversal of a long chain leaves the loop time to interfere. */
  private static final int STAGE_COUNT = 2000;

  @Test
  void reportsTheTimeoutAndNotTheRefusalThatItCauses() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      new Round().checkTimeout();
    }
  }

  @Test
  void rollsBackNothingIfCompleteReturnsFalse() throws InterruptedException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      new Round().checkCompletion(round * 10_000L);
    }
  }

  private static final class Round extends ScriptedSessionFixture {
    private int prepareCount;

    Round() {
      cluster.script =
          call -> {
            cluster.calls.clear();
            if (call.getRequest() instanceof Prepare) {
              prepareCount++;
              call.sendReply(new Reply.StateReply(createVote(5)));
            }
          };
    }

    void checkTimeout() {
      CompletableFuture<Boolean> chain = startWrite(CompletableFuture.completedFuture(true));
      for (int count = 0; count < STAGE_COUNT; count++) {
        chain = chain.thenCompose(value -> startWrite(CompletableFuture.completedFuture(true)));
      }
      chain = chain.thenCompose(value -> new CompletableFuture<>());

      awaitOnLoop(chain.orTimeout(100, TimeUnit.MICROSECONDS));

      assertThat(catchThrowable(chain::join).getCause())
          .isInstanceOf(prepareCount > 0 ? OutcomeUnknownException.class : TimeoutException.class);
    }

    void checkCompletion(long delayNanos) throws InterruptedException {
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      CompletableFuture<Boolean> chain = startWrite(signal);
      for (int count = 0; count < STAGE_COUNT; count++) {
        chain = chain.thenApplyAsync(value -> value, loop::execute);
      }
      var stage = chain.thenCompose(value -> startWrite(signal));
      CountDownLatch start = new CountDownLatch(1);
      var completion =
          CompletableFuture.supplyAsync(
              () -> {
                start.countDown();
                return stage.complete(false);
              },
              task -> new Thread(task).start());
      start.await();
      for (long endNanos = System.nanoTime() + delayNanos; System.nanoTime() < endNanos; ) {
        Thread.onSpinWait();
      }

      loop.execute(() -> signal.complete(true));
      awaitOnLoop(CompletableFuture.allOf(stage.exceptionally(error -> false), completion));

      assertThat(stage).isCompletedWithValue(!completion.join());
      assertThat(prepareCount).isEqualTo(completion.join() ? 0 : 2);
    }

    private void awaitOnLoop(CompletableFuture<?> future) {
      while (!future.isDone()) {
        loop.advanceMillis(1);
      }
      loop.advanceMillis(10);
    }

    private CompletableFuture<Boolean> startWrite(CompletableFuture<Boolean> signal) {
      return database.runTransactionAsync(
          transaction -> {
            transaction.put(KEY_1, VALUE);
            return signal;
          });
    }
  }
}
