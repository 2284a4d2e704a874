package io.intervalkv.protocol;

/** Why an attempt did not commit. The ordinals are part of the wire and log formats. */
public enum AbortReason {
  /** A key that the transaction read was overwritten before the transaction could be ordered. */
  STALE_READ,
  /**
   * Another undecided transaction held a key that this one writes for longer than the wait limit.
   */
  WRITE_CONFLICT,
  /** Each shard accepted the transaction, but their version intervals have no common version. */
  DISJOINT_INTERVALS,
  /** Recovery or an outcome query reached a shard before the commit request did. */
  ABORTED_BY_RECOVERY,
  /** The attempt is older than a shard accepts. */
  TRANSACTION_TOO_OLD,
  /** A shard had too much pending work. */
  OVERLOADED,
  /** A shard was unavailable, and the client or another shard refused to wait for it. */
  SHARD_UNAVAILABLE,
  /** The session version is far ahead of a shard's clock. */
  FUTURE_VERSION,
  /** The abort is recorded, but its reason is not. */
  UNSPECIFIED,
  /**
   * An add found no counter, or one that its bounds exclude. This is not yet an answer for the
   * application, because the transaction's reads may be stale.
   */
  COUNTER_CHECK_FAILED,
  /** An add would leave its bounds. The client has confirmed this, and does not retry. */
  BOUND_VIOLATED,
  /** The key of an add is absent. The client has confirmed this, and does not retry. */
  COUNTER_ABSENT,
  /** The key of an add holds a byte string. The client has confirmed this, and does not retry. */
  NOT_A_COUNTER,
  /** The queue for a key's intent is too long for the timeout. The client does not retry. */
  KEY_OVERLOADED,
  /** A restore has locked the cluster. The client does not retry. */
  RESTORE_IN_PROGRESS,
  /**
   * The session's certificate lacks a role or a grant, or is revoked. The client does not retry.
   */
  PERMISSION_DENIED
}
