package io.intervalkv.transport.diagnostics;

/**
 * A part of the latency of a sampled transaction, in the order of a request's path. At any time, a
 * transaction is in exactly one stage. docs/monitoring.md lists the same stages.
 */
public enum Stage {
  /** The application's code, and the wake-up of its thread. */
  APPLICATION,
  /** The wait before a retry. */
  BACKOFF,
  /** The wait for an admission threshold. */
  ADMISSION,
  /** A call or a reply waits for the session's thread. */
  SESSION_QUEUE,
  /** The time until the answered copy of a request was sent: redirects, refusals and searches. */
  LEADER_SEARCH,
  /** A request waits for the session's socket write. */
  CLIENT_PASS,
  /** From a socket write to its read, between a session and its proxy, in both directions. */
  PROXY_LINK,
  /** From a proxy's read of a request to its write. */
  PROXY_PASS,
  /** From a socket write to its read, to and from a node. Includes a stall of either reader. */
  NETWORK,
  /** From a node's read of a request until its shard gets it. */
  NODE_QUEUE,
  /** See {@link Phase#LEADER_CHANGE}. */
  LEADER_CHANGE,
  /** See {@link Phase#INTENT_WAIT}. */
  INTENT_WAIT,
  /** See {@link Phase#KEY_WAIT}. */
  KEY_WAIT,
  /** See {@link Phase#STORAGE}. */
  STORAGE,
  /** A vote or a barrier waits for the proposal of its log entry. */
  ROUND,
  /** From the proposal of a log entry until it is committed and applied. */
  REPLICATION,
  /** A reply waits for the node's socket write. */
  REPLY_PASS,
  /** From a proxy's read of a reply to its write. */
  PROXY_REPLY,
  /** From the last vote to the result, which includes the wait for real-time order. */
  ACKNOWLEDGEMENT,
  /** A request whose reply had no trace. */
  UNTRACED
}
