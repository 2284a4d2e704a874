package io.intervalkv.client;

/**
 * How a {@link SnapshotTransaction} finds a version that includes the commits of other sessions. It
 * always includes what its session has observed. While the nodes are synchronized with the cluster
 * time, each constant includes every commit that was acknowledged before the snapshot began.
 */
public enum SnapshotFreshness {
  /**
   * Contacts only the shards that it reads. If one of them is not synchronized, the snapshot is
   * only certain to include the commits on the keys or the range of its first read.
   */
  FIRST_READ,

  /**
   * Includes all commits that were acknowledged before the snapshot began, and so also all before
   * the session connected. The default. It runs as with {@link #SNAPSHOT_START} only if a shard of
   * its first read is not synchronized.
   */
  SESSION_START,

  /**
   * Includes all commits that were acknowledged before the snapshot began, without any clock. Its
   * first read asks every shard for a version, in a round that concurrent snapshots share. If a
   * shard does not answer within 1 s, a later read of a key that has changed since throws {@link
   * DatabaseUnavailableException}.
   */
  SNAPSHOT_START
}
