package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.tooling.TracedTransaction;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.function.Consumer;

/**
 * The result listener of attempts, which reports their commit calls and aborts. The session orders
 * its calls after those of the transaction body.
 */
public final class AttemptTimer implements Consumer<CommitResult> {
  private final AttemptObserver observer;
  private TransactionTrace trace = TransactionTrace.NONE;
  private boolean isCommitting;
  private long commitStartNanos;

  public AttemptTimer(AttemptObserver observer) {
    this.observer = observer;
  }

  /** Must be the first action of a transaction body. */
  public void startAttempt(Transaction transaction) {
    transaction.setResultListener(this);
    trace = ((TracedTransaction) transaction).getTrace();
  }

  /** Returns {@code result} with the stages of its transaction, if that is sampled. */
  RequestResult addBudget(RequestResult result) {
    return trace.isSampled() ? result.withBudget(trace.createBudget()) : result;
  }

  /** Must be the last action of a transaction body with writes. */
  public void startCommitCall() {
    isCommitting = true;
    commitStartNanos = System.nanoTime();
  }

  @Override
  public void accept(CommitResult result) {
    // A violated bound is the answer "sold out".
    if (result instanceof CommitResult.Aborted aborted
        && aborted.reason() != AbortReason.BOUND_VIOLATED) {
      observer.recordAbort(aborted.reason().name());
    }
    if (isCommitting) {
      isCommitting = false;
      observer.recordCommitCall(System.nanoTime() - commitStartNanos);
      TransactionTrace.Budget budget = trace.isSampled() ? trace.getLastCommit() : null;
      if (budget != null) {
        observer.recordCommitBudget(budget);
      }
    }
  }
}
