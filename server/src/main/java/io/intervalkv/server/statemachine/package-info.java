/** The interfaces between a replica and its state machine, a data shard or the metadata shard. */
package io.intervalkv.server.statemachine;
