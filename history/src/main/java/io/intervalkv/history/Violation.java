package io.intervalkv.history;

/** A broken guarantee. {@code message} names the transactions and keys. */
public record Violation(Kind kind, String message) {
  /** The guarantee that was broken. */
  public enum Kind {
    /** No committed transaction wrote the returned value at the returned version. */
    UNCOMMITTED_READ,
    /** Two writes of one key share a version. */
    DUPLICATE_VERSION,
    /** A committed transaction read something other than the latest write below its version. */
    NOT_SERIALIZABLE,
    /** The reads of one transaction have no common version. */
    INCONSISTENT_READS,
    /** A transaction is ordered before one that its session had finished. */
    SESSION_ORDER,
    /**
     * A transaction is ordered before one that was acknowledged, to any session, before it started.
     */
    REAL_TIME_ORDER,
    /** A read missed a commit that was acknowledged before it started. */
    STALE_READ,
    /** Two reports of one attempt's outcome differ. */
    OUTCOME_CHANGED,
    /** A committed add found no counter, or exceeds its bounds in some order of its version. */
    BOUND_EXCEEDED,
    /** An add was reported as failed, but succeeds at each version that the reads allow. */
    FALSE_ADD_FAILURE,
    /** A pin is below a commit that was acknowledged before its creation. */
    STALE_PIN
  }

  @Override
  public String toString() {
    return kind + ": " + message;
  }
}
