package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A loop of calls that need no request does not grow the stack. */
class AsynchronousLoopTest extends ScriptedSessionFixture {
  private static final int CALL_COUNT = 50_000;

  @Test
  void repeatsACachedRead() {
    Transaction transaction = database.beginTransaction();
    var read = transaction.getAsync(KEY_1);
    answerRead(1, createRead(1, 9));
    assertThat(getResult(read)).isPresent();

    assertLoopCompletes(() -> transaction.getAsync(KEY_1));
  }

  @Test
  void repeatsATransactionWithoutAccesses() {
    assertLoopCompletes(
        () -> database.runTransactionAsync(transaction -> CompletableFuture.completedFuture(true)));
  }

  @Test
  void repeatsAnEmptySnapshotRead() {
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();

    assertLoopCompletes(() -> snapshot.getAllAsync(List.of()));
  }

  private void assertLoopCompletes(Supplier<CompletableFuture<?>> call) {
    assertThat(getResult(repeatCall(call, 0))).isEqualTo(CALL_COUNT);
  }

  private static CompletableFuture<Integer> repeatCall(
      Supplier<CompletableFuture<?>> call, int callCount) {
    return callCount == CALL_COUNT
        ? CompletableFuture.completedFuture(callCount)
        : call.get().thenCompose(value -> repeatCall(call, callCount + 1));
  }
}
