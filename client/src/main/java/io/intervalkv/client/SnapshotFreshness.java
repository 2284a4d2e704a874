package io.intervalkv.client;

/**
 * Which commits of other sessions a {@link SnapshotTransaction} includes, whatever the nodes'
 * clocks show. It always includes what its session has observed. While the clocks agree, each
 * constant includes every commit that was acknowledged before the snapshot began.
 */
public enum SnapshotFreshness {
  /**
   * Those on the keys or the range of its first read. It contacts only the shards that it reads.
   */
  FIRST_READ,

  /**
   * Also all that were acknowledged before the session connected. The default. The session's first
   * snapshot runs as with {@link #SNAPSHOT_START}.
   */
  SESSION_START,

  /**
   * All that were acknowledged before the snapshot began. Its first read asks every shard for a
   * version, in a round that concurrent snapshots share. If a shard does not answer within 1 s, a
   * later read of a key that has changed since throws {@link DatabaseUnavailableException}.
   */
  SNAPSHOT_START
}
