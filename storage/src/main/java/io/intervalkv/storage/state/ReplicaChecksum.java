package io.intervalkv.storage.state;

/** A hash of a replica's logical state after the log entry {@code appliedIndex}. */
public record ReplicaChecksum(long appliedIndex, long checksum) {}
