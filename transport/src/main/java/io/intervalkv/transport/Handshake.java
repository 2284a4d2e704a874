package io.intervalkv.transport;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.RequestOrigin;
import org.jspecify.annotations.Nullable;

/**
 * What the connecting side declares. The transport adds and negotiates the protocol version.
 *
 * @param clusterId the expected cluster, or 0 if the sender does not know it yet
 * @param sourceEndpoint the sender if it is a node, otherwise {@link Endpoints#NONE}
 * @param targetEndpoint selects the event loop that owns the accepted connection; {@link
 *     Endpoints#NONE} selects loop 0 of whichever node listens at the address
 * @param isAdministrative whether the sender asks for a connection from the administrators' reserve
 * @param assertedOrigin the session on whose behalf a proxy connects
 */
public record Handshake(
    Purpose purpose,
    long clusterId,
    int sourceEndpoint,
    int targetEndpoint,
    boolean isAdministrative,
    @Nullable RequestOrigin assertedOrigin) {
  public Handshake(Purpose purpose, long clusterId, int sourceEndpoint, int targetEndpoint) {
    this(purpose, clusterId, sourceEndpoint, targetEndpoint, false, null);
  }

  public Handshake toAdministrative() {
    return new Handshake(purpose, clusterId, sourceEndpoint, targetEndpoint, true, assertedOrigin);
  }

  /** Returns whether a client sends its own requests, which is all that a proxy accepts. */
  public boolean isFromSession() {
    return purpose == Purpose.REQUESTS
        && sourceEndpoint == Endpoints.NONE
        && assertedOrigin == null;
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
    INITIALIZATION,
    /** The queries for the cluster time between nodes. */
    TIME
  }
}
