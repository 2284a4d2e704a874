package io.intervalkv.bench.measurement;

/**
 * How one request ended.
 *
 * @param attemptCount includes internal retries; 0 for a shed request
 * @param failureCause a category, such as the name of an exception class; may be empty
 */
public record RequestResult(Status status, int attemptCount, String failureCause) {
  public static final RequestResult SHED = new RequestResult(Status.SHED, 0);

  public RequestResult(Status status, int attemptCount) {
    this(status, attemptCount, "");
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
