package io.intervalkv.client;

/**
 * How a {@link SnapshotTransaction} finds a version that includes the commits of other sessions. It
 * always includes what its session has observed.
 */
public enum SnapshotFreshness {
  /**
   * Contacts only the shards that it reads, and so is the fastest. It is certain to include the
   * commits on the keys or the range of its first read. Those on other keys depend on the cluster
   * time, like the real-time order of transactions.
   */
  FIRST_READ,

  /** The default, which equals {@link #SNAPSHOT_START}. */
  SESSION_START,

  /**
   * Includes all commits that were acknowledged before the snapshot began, without any clock. Its
   * first read asks every shard for a version, in a round that concurrent snapshots share. If a
   * shard does not answer within 1 s, a later read can throw {@link DatabaseUnavailableException}.
   * That needs a key that has changed since, on a shard that has committed with the silent one or
   * changed its leader.
   */
  SNAPSHOT_START
}
