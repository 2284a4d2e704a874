package io.intervalkv.storage.state;

/** A part of a replica's snapshot, for {@link ReplicaState#writeSnapshotChunk}. */
public record SnapshotChunk(byte[] data, boolean isLast) {}
