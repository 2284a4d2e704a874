package io.intervalkv.transport.routing;

/** Receives the failure of {@link ShardRouter#connect}. */
public interface ConnectFailureHandler {
  /** Why no router was created. */
  enum Reason {
    TIMEOUT,
    /** A seed has not answered, and is no present or former member of the answering cluster. */
    UNVERIFIED_CLUSTER,
    /** All seeds have failed, one or more in the authentication. */
    AUTHENTICATION,
    /**
     * The seeds belong to different clusters, or all to another than the expected one. After a slow
     * seed's reply, it can follow the success; the router is then closed.
     */
    CLUSTER_MISMATCH
  }

  /**
   * @param details the last error or the cluster id of each seed concerned
   */
  void handleFailure(Reason reason, String details);
}
