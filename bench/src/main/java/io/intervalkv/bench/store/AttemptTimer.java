package io.intervalkv.bench.store;

import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.protocol.AbortReason;
import java.util.function.Consumer;

/**
 * The result listener of attempts, which reports their commit calls and aborts. The session orders
 * its calls after those of the transaction body.
 */
public final class AttemptTimer implements Consumer<CommitResult> {
  private final AttemptObserver observer;
  private boolean isCommitting;
  private long commitStartNanos;

  public AttemptTimer(AttemptObserver observer) {
    this.observer = observer;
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
    }
  }
}
