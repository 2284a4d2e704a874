package io.intervalkv.client;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import org.jspecify.annotations.Nullable;

/** The result of one commit attempt, or of an outcome query. */
public sealed interface CommitResult {
  /** Names the four kinds of result. */
  enum Status {
    COMMITTED,
    NO_WRITES,
    ABORTED,
    UNKNOWN
  }

  Status getStatus();

  /** The writes are durable, and visible from {@code version} on. */
  record Committed(long version) implements CommitResult {
    @Override
    public Status getStatus() {
      return Status.COMMITTED;
    }
  }

  /** The transaction wrote nothing, and its reads are consistent. */
  record NoWrites() implements CommitResult {
    @Override
    public Status getStatus() {
      return Status.NO_WRITES;
    }
  }

  /**
   * No write was or will be applied.
   *
   * @param key the conflicting key, if it is known
   * @param detail a server's or the client's explanation; may be empty
   */
  record Aborted(AbortReason reason, @Nullable Key key, String detail) implements CommitResult {
    @Override
    public Status getStatus() {
      return Status.ABORTED;
    }
  }

  /** The transaction may have committed, or may still do so. {@link Database#getOutcome} tells. */
  record Unknown(TransactionId id, String detail) implements CommitResult {
    @Override
    public Status getStatus() {
      return Status.UNKNOWN;
    }
  }
}
