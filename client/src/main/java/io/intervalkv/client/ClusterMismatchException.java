package io.intervalkv.client;

/**
 * The nodes of a connect string belong to different clusters, or none of them belongs to the one
 * that its {@code cluster-id} names. A retry fails until the nodes or the connect string change.
 */
public final class ClusterMismatchException extends DatabaseException {
  public ClusterMismatchException(String message) {
    super(message);
  }
}
