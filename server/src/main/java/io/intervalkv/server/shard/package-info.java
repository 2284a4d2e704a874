/**
 * A data shard: its replicated state in {@link io.intervalkv.server.shard.ShardStateMachine}, and
 * the reads, validation and recovery of its leader, whose entry point is {@code ShardLeader}.
 * docs/protocol.md defines the terms.
 */
package io.intervalkv.server.shard;
