package io.intervalkv.transport.diagnostics;

/** What a slow transaction waited for. docs/monitoring.md lists the same phases. */
public enum Phase {
  /** Earlier requests of a busy event loop. */
  QUEUE,
  /** An election or a leadership transfer. */
  LEADER_CHANGE,
  /** The window for large values. */
  LARGE_TRANSFER,
  /** The write intent of a key. */
  INTENT_WAIT,
  /** The decision of another transaction that holds a key. */
  KEY_WAIT,
  /** A read from the state store. */
  STORAGE,
  /** The commit of a log entry. */
  REPLICATION,
  /** The decision of this transaction, while its vote holds keys. */
  DECISION_WAIT,
  /** In a client: a shard's reply to a read. */
  READ,
  /** In a client: a shard's vote. */
  VOTE,
  /** In a client: attempts that aborted. */
  RETRY
}
