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
  /**
   * The node or the replica cannot serve yet. Repeat the request, at another replica if possible.
   */
  NOT_READY,
  /**
   * The node refuses new transactions of the request's priority. The request holds nothing. Give up
   * the other reads of the transaction, and start it again after a delay.
   */
  NOT_ADMITTED,
  /** A queue of the node is at its bound. Repeat the request with backoff. */
  QUEUE_FULL,
  /** The shard's log is ahead of its disks or its followers. Repeat the request with backoff. */
  LOG_BACKLOG,
  /**
   * The request has waited in the leader for the longest allowed time, such as for an undecided
   * attempt. Repeat it at once.
   */
  WAIT_EXPIRED,
  /** The requested version is below the garbage collection version. */
  SNAPSHOT_TOO_OLD,
  /**
   * A version or the creation time of an id is far ahead of the shard's clock. This is transient.
   */
  FUTURE_VERSION,
  /** The request violates the protocol or a limit. A repetition fails too. */
  INVALID_REQUEST,
  /** A restore has locked the shard, or the sender no longer owns its restore. */
  RESTORE_IN_PROGRESS,

  /** The shard has no change feed for the namespace. */
  FEED_NOT_FOUND,

  /** The shard no longer has the requested changes of its feed. */
  FEED_EXPIRED,

  /** The sender's certificate lacks a role or a grant, or is revoked. A repetition fails too. */
  PERMISSION_DENIED
}
