package io.intervalkv.transport.routing;

/** What a session's admission control needs to know about one shard. */
public interface ShardCapacity {
  /** Returns the window of the endpoint that presumably leads the shard. */
  CongestionWindow getWindow();

  /** Returns whether many requests are pending, and their replies are overdue. */
  boolean hasSilentBacklog(long nowNanos);
}
