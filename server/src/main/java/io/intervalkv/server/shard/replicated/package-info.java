/**
 * The commands of a data shard's log, and the state that every replica derives from them. All
 * encodings here are durable formats.
 */
package io.intervalkv.server.shard.replicated;
