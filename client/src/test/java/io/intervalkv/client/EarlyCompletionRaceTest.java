package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another thread ends a call while the event loop is beginning its commit. */
class EarlyCompletionRaceTest extends ScriptedSessionFixture {
  private static final int ROUND_COUNT = 2000;

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private int prepareCount;

  @BeforeEach
  void acceptAllCommits() {
    cluster.script =
        call -> {
          cluster.calls.clear();
          if (call.getRequest() instanceof Prepare) {
            prepareCount++;
            call.sendReply(new Reply.StateReply(createVote(5)));
          }
        };
  }

  @AfterEach
  void stopExecutor() {
    executor.shutdown();
  }

  @Test
  void reportsTheTimeoutAndNotTheRefusalThatItCauses() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      var call = startWrite(TransactionOptions.DEFAULT);

      raceWithLoop(call, round, () -> call.orTimeout(0, TimeUnit.NANOSECONDS).isDone());

      Throwable failure = catchThrowable(call::join);
      if (prepareCount == 0) {
        assertThat(failure).hasCauseInstanceOf(TimeoutException.class);
      } else if (failure != null) {
        assertThat(failure).hasCauseInstanceOf(OutcomeUnknownException.class);
      }
    }
  }

  @Test
  void rollsBackExactlyIfCompleteReturnsTrue() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      var call = startWrite(TransactionOptions.DEFAULT);

      boolean isRolledBack = raceWithLoop(call, round, () -> call.complete(false));

      assertThat(call).isCompletedWithValue(!isRolledBack);
      assertThat(prepareCount).isEqualTo(isRolledBack ? 0 : 1);
    }
  }

  @Test
  void rollsBackExactlyIfTheHandleReturnsTrue() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      CancellationHandle handle = new CancellationHandle();
      var call = startWrite(TransactionOptions.DEFAULT.withCancellationHandle(handle));

      boolean isRolledBack = raceWithLoop(call, round, handle::cancel);

      assertThat(call.isCancelled()).isEqualTo(isRolledBack);
      assertThat(prepareCount).isEqualTo(isRolledBack ? 0 : 1);
    }
  }

  /** Returns the result of {@code action}, whose delay grows with {@code round}. */
  private boolean raceWithLoop(CompletableFuture<?> call, int round, Supplier<Boolean> action) {
    prepareCount = 0;
    AtomicBoolean isStarted = new AtomicBoolean();
    var result =
        CompletableFuture.supplyAsync(
            () -> {
              isStarted.set(true);
              waitBusily(round % 200 * 100L);
              return action.get();
            },
            executor);
    while (!isStarted.get()) {
      Thread.onSpinWait();
    }
    loop.advanceMillis(10);
    boolean value = result.join();
    CompletableFuture.allOf(call).exceptionally(error -> null).join();
    loop.advanceMillis(10);
    return value;
  }

  private static void waitBusily(long durationNanos) {
    for (long endNanos = System.nanoTime() + durationNanos; System.nanoTime() < endNanos; ) {
      Thread.onSpinWait();
    }
  }

  private CompletableFuture<Boolean> startWrite(TransactionOptions options) {
    return database.runTransactionAsync(
        options,
        transaction -> {
          transaction.put(KEY_1, VALUE);
          return CompletableFuture.completedFuture(true);
        });
  }
}
