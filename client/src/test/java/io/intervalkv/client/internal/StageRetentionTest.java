package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.TransactionId;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The memory of a stage's scope does not grow with the number of its finished transactions. */
class StageRetentionTest {
  private static final int CALL_COUNT = 5000;

  private final List<WeakReference<CommitGate>> gates = new ArrayList<>();
  private final ArrayDeque<Runnable> iterations = new ArrayDeque<>();
  private final List<StageFunction> retainedFunctions = new ArrayList<>();
  private CommitGate lastGate = new CommitGate(() -> {});

  @Test
  void releasesTheEndedCallsOfARunningFunction() {
    assertWorkerReleasesGates(() -> runCall(() -> true));
  }

  @Test
  void releasesTheFailedCallsOfARunningFunction() {
    Supplier<Boolean> body =
        () -> {
          throw new ArithmeticException();
        };
    assertWorkerReleasesGates(
        () -> assertThatThrownBy(() -> runCall(body)).isInstanceOf(ArithmeticException.class));
  }

  @Test
  void releasesTheDroppedTransactionsOfARunningFunction() {
    assertWorkerReleasesGates(
        () -> {
          if (gates.size() < CALL_COUNT / 4) {
            StageFunction.registerGate(
                watchGate(CommitGate.createForOwner(new Object(), owner -> {})));
          } else {
            if (gates.size() == CALL_COUNT / 4) {
              System.gc();
            }
            runCall(() -> true);
          }
        });
  }

  @Test
  void remembersOneCommitAmongManyCalls() {
    StageFunction function = createFunction();
    function
        .wrapRunnable(
            () -> {
              for (int index = 0; index < 100; index++) {
                CommitGate gate = new CommitGate(() -> {});
                StageFunction.registerGate(gate);
                if (index == 50) {
                  gate.tryBeginCommit(TransactionId.createPlaceholder(1));
                  gate.recordEnd();
                } else {
                  gate.refuseAttempts();
                }
              }
            })
        .run();

    assertThat(function.getStageScope().tryCancel()).isFalse();
  }

  @Test
  void releasesTheIterationsOfAnAsynchronousLoop() {
    scheduleIteration();
    while (gates.size() < CALL_COUNT) {
      iterations.remove().run();
    }

    assertFewGatesRetained();

    retainedFunctions.get(1).getStageScope().abandonAfterTimeout(1, new Exception());
    iterations.remove().run();
    assertThat(lastGate.isCancelled()).isTrue();
  }

  private void scheduleIteration() {
    StageFunction function = createFunction();
    if (gates.isEmpty() || gates.size() == 37) {
      retainedFunctions.add(function);
    }
    iterations.add(
        function.wrapRunnable(
            () -> {
              runCall(() -> true);
              scheduleIteration();
            }));
  }

  private static StageFunction createFunction() {
    return new StageFunction(StageScope.EMPTY, /* isComposition= */ false);
  }

  private void runCall(Supplier<Boolean> body) {
    lastGate = watchGate(new CommitGate(() -> {}));
    lastGate.runBlockingCall(body);
  }

  private CommitGate watchGate(CommitGate gate) {
    gates.add(new WeakReference<>(gate));
    return gate;
  }

  private void assertWorkerReleasesGates(Runnable call) {
    createFunction()
        .wrapRunnable(
            () -> {
              for (int count = 0; count < CALL_COUNT; count++) {
                call.run();
              }
              assertFewGatesRetained();
            })
        .run();
  }

  private void assertFewGatesRetained() {
    System.gc();
    assertThat(gates.stream().filter(gate -> !gate.refersTo(null)).count())
        .isLessThan(CALL_COUNT / 20);
  }
}
