package io.intervalkv.bench.workload;

import io.intervalkv.transport.diagnostics.TransactionTrace;

/** Receives measurements of the attempts of one request. */
public interface AttemptObserver {
  AttemptObserver NONE = new AttemptObserver() {};

  /** Receives the duration of one commit call, whatever its result. */
  default void recordCommitCall(long durationNanos) {}

  /** Receives the stages of a sampled commit call. */
  default void recordCommitBudget(TransactionTrace.Budget budget) {}

  /** Receives the reason of an attempt that the store aborted, in a read or in its commit. */
  default void recordAbort(String reason) {}

  /** Returns an observer that informs this one and {@code other}. */
  default AttemptObserver combineWith(AttemptObserver other) {
    AttemptObserver first = this;
    return new AttemptObserver() {
      @Override
      public void recordCommitCall(long durationNanos) {
        first.recordCommitCall(durationNanos);
        other.recordCommitCall(durationNanos);
      }

      @Override
      public void recordCommitBudget(TransactionTrace.Budget budget) {
        first.recordCommitBudget(budget);
        other.recordCommitBudget(budget);
      }

      @Override
      public void recordAbort(String reason) {
        first.recordAbort(reason);
        other.recordAbort(reason);
      }
    };
  }
}
