package io.intervalkv.client;

/** A shard no longer keeps the snapshot's version. */
public final class SnapshotTooOldException extends DatabaseException {
  public SnapshotTooOldException(String message) {
    super(message);
  }
}
