package io.intervalkv.protocol.message;

/**
 * Why a node did not serve a request. None of these is a vote: a copy of the same request may have
 * been served elsewhere. The ordinals are part of the wire format.
 */
public enum ErrorCode {
  /** The replica is not a serving leader. Repeat the request at the hinted or another replica. */
  NOT_LEADER,
  /**
   * The node does not host the shard, or the request's keys belong to another one. Reload the map.
   */
  WRONG_SHARD,
  /** Repeat the request after a delay. */
  OVERLOADED,
  /** The requested version is below the garbage collection version. */
  SNAPSHOT_TOO_OLD,
  /**
   * A version or the creation time of an id is far ahead of the shard's clock. This is transient.
   */
  FUTURE_VERSION,
  /** The request violates the protocol or a limit. A repetition fails too. */
  INVALID_REQUEST,
  /** A restore has locked the shard, or the sender no longer owns its restore. */
  RESTORE_IN_PROGRESS
}
