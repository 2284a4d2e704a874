package io.intervalkv.server.restart;

/** What is known against the disk of a replica. The ordinals are part of the log format. */
enum DiskSuspicion {
  NONE,
  /** The log was empty or a copy, so the answers of a majority do not suffice. */
  COPIED,
  /**
   * The disk has lost durable data, or the replica is new, so the replica must catch up from a
   * leader.
   */
  OLD
}
