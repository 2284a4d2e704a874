package io.intervalkv.bench.measurement;

import io.intervalkv.transport.diagnostics.TransactionTrace;
import org.jspecify.annotations.Nullable;

/**
 * How one request ended.
 *
 * @param attemptCount includes internal retries; 0 for a shed request
 * @param failureCause a category, such as the name of an exception class; may be empty
 * @param refusalCause empty unless the store refused the request because of overload
 * @param budget null unless the request was sampled
 */
public record RequestResult(
    Status status,
    int attemptCount,
    String failureCause,
    String refusalCause,
    TransactionTrace.@Nullable Budget budget) {
  public static final RequestResult SHED = new RequestResult(Status.SHED, 0);

  public RequestResult(Status status, int attemptCount) {
    this(status, attemptCount, "");
  }

  public RequestResult(Status status, int attemptCount, String failureCause) {
    this(status, attemptCount, failureCause, "", null);
  }

  public RequestResult withRefusalCause(String newCause) {
    return new RequestResult(status, attemptCount, failureCause, newCause, budget);
  }

  public RequestResult withBudget(TransactionTrace.Budget newBudget) {
    return new RequestResult(status, attemptCount, failureCause, refusalCause, newBudget);
  }

  /** The last three constants are failures. */
  public enum Status {
    COMMITTED,
    /** The workload declined to write, because a resource had no capacity. */
    SOLD_OUT,
    /** Refused or timed out, with nothing written. */
    FAILED,
    /** Timed out while the outcome of its commit was unknown. */
    UNKNOWN,
    /** Not sent, because the limit of in-flight requests was reached. */
    SHED
  }
}
