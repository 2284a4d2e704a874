package io.intervalkv.transport;

/**
 * What the connecting side declares. The transport adds and negotiates the protocol version.
 *
 * @param clusterId the expected cluster, or 0 if the sender does not know it yet
 * @param sourceEndpoint the sender if it is a node, otherwise {@link Endpoints#NONE}
 * @param targetEndpoint selects the event loop that owns the accepted connection; {@link
 *     Endpoints#NONE} selects loop 0 of whichever node listens at the address
 * @param isAdministrative whether the sender asks for a connection from the administrators' reserve
 */
public record Handshake(
    Purpose purpose,
    long clusterId,
    int sourceEndpoint,
    int targetEndpoint,
    boolean isAdministrative) {
  public Handshake(Purpose purpose, long clusterId, int sourceEndpoint, int targetEndpoint) {
    this(purpose, clusterId, sourceEndpoint, targetEndpoint, false);
  }

  public Handshake toAdministrative() {
    return new Handshake(purpose, clusterId, sourceEndpoint, targetEndpoint, true);
  }

  /** Determines the frame types. The ordinals are part of the wire format. */
  public enum Purpose {
    /** Request frames and reply frames. */
    REQUESTS,
    /** Log entries and snapshots between nodes. */
    REPLICATION,
    /** Heartbeats and elections between nodes, which must not queue behind log entries. */
    CONTROL,
    /** Cluster formation. */
    BOOTSTRAP,
    /** The exchange of cluster maps between nodes. */
    GOSSIP,
    /** The requests of the {@code init} command. */
    INITIALIZATION
  }
}
