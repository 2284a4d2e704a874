/**
 * The handling of a data shard's requests: reads, prepares, intents, recovery and retention. {@code
 * DataShard} is the entry point, and {@code ShardLeader} creates the components of a term.
 */
package io.intervalkv.server.shard.leader;
