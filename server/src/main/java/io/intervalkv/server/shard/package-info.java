/**
 * A data shard, in three layers. Each depends only on those before it, and no classes form a cycle.
 *
 * <ol>
 *   <li>{@code replicated}: the log's commands, and the state that every replica derives from them.
 *   <li>{@code concurrency}: a leader's versions, holds and votes, and the rules of validation.
 *   <li>{@code leader}: the handling of requests, with its queues, timers and replies.
 * </ol>
 *
 * <p>This package has what a node provides to them. docs/protocol.md defines the terms.
 */
package io.intervalkv.server.shard;
