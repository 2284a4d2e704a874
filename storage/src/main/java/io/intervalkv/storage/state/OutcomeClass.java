package io.intervalkv.storage.state;

/** Groups outcome records by how long they are kept. The ordinals are part of the disk format. */
public enum OutcomeClass {
  /** Kept on a shard other than the home shard, until the resolved watermark passes. */
  PARTICIPANT,
  /** Kept on the home shard, for outcome queries. */
  HOME,
  /** Kept longer on the home shard: a resolver set it, so the client may not have learned it. */
  HOME_RESOLVED
}
