package io.intervalkv.client.internal.future;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * A stage that the application has derived from a {@link ClientFuture}. Its functions can start or
 * await any transaction, which the client cannot see. So it rolls nothing back, and never ends
 * early with a result that reads as a rollback.
 */
final class DerivedStage<T extends @Nullable Object> extends GuardedFuture<T> {
  DerivedStage(FutureRuntime runtime, long clusterId) {
    super(runtime, clusterId);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }

  @Override
  boolean tryCompleteEarly(Runnable completion) {
    return false;
  }

  @Override
  void handleTimeout(Runnable completion) {
    setError(createUnknownOutcome("the timeout of a derived stage expired"));
  }

  @Override
  void handleStalledPool() {
    setError(createUnknownOutcome("a full ForkJoinPool cannot run a derived stage"));
  }

  private OutcomeUnknownException createUnknownOutcome(String reason) {
    return new OutcomeUnknownException(
        TransactionId.createPlaceholder(clusterId), reason + ", and its transactions continue");
  }
}
