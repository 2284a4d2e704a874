package io.intervalkv.server.restart;

/** The node must start again from its files, to be admitted in place of a process that exits. */
public final class MutualReplacementException extends RuntimeException {
  MutualReplacementException(int shardId) {
    super(
        "shard %d has admitted another process with this node id, which this one replaces in another shard"
            .formatted(shardId));
  }
}
