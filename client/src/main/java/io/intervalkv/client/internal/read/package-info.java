/** Reads keys and ranges from single shards, for attempts and for snapshots. */
package io.intervalkv.client.internal.read;
