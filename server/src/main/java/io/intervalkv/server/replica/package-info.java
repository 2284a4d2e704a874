/** Drives one Raft group: elections, leadership transfers, snapshots and replica moves. */
package io.intervalkv.server.replica;
