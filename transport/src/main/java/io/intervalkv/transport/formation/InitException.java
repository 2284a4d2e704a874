package io.intervalkv.transport.formation;

/** A {@link ClusterInitializer} has failed. The message is for the operator. */
public final class InitException extends RuntimeException {
  /** Why the initialization has failed. */
  public enum Reason {
    /** A node belongs to a cluster that this call has not formed. */
    CLUSTER_EXISTS,
    /** The nodes' settings are contradictory, or a node has rejected the caller. */
    REFUSED,
    /** The message says whether the cluster has formed. */
    TIMEOUT
  }

  private final Reason reason;

  InitException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
