package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;

/**
 * The first sender of a request. Proxies and forwarding nodes preserve it.
 *
 * @param sessionId a random number from the node or proxy that accepted the sender's socket
 * @param principal the name in the sender's certificate, or empty without TLS
 * @param role {@link AccessRole#NODE} without TLS
 * @param proxyPrincipal the name of the proxy that has passed the request on, or empty. It is not
 *     encoded, because the node that the proxy has reached checks it.
 */
public record RequestOrigin(
    long sessionId, String principal, AccessRole role, String proxyPrincipal) implements Encodable {
  public RequestOrigin(long sessionId, String principal, AccessRole role) {
    this(sessionId, principal, role, "");
  }

  public static RequestOrigin createUnauthenticated(long sessionId) {
    return new RequestOrigin(sessionId, "", AccessRole.NODE);
  }

  /**
   * Returns {@code asserted}, on whose behalf this origin sends, with at most this origin's role. A
   * proxy's session without a certificate has the proxy's name.
   *
   * @throws MalformedDataException unless this origin is a node or a proxy
   */
  public RequestOrigin verifyAssertion(RequestOrigin asserted) {
    AccessRole maxRole =
        switch (role) {
          case NODE -> AccessRole.NODE;
          // Not PROXY, with which a session could assert further origins.
          case PROXY -> AccessRole.CLIENT;
          case MONITOR, CLIENT, ADMINISTRATOR ->
              throw new MalformedDataException(
                  "permission denied: asserting an origin requires the role proxy or node, but the certificate has the role "
                      + role);
        };
    return role == AccessRole.NODE
        ? asserted
        : new RequestOrigin(
            asserted.sessionId,
            asserted.principal.isEmpty() ? principal : asserted.principal,
            maxRole.includesRole(asserted.role) ? asserted.role : maxRole,
            principal);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(sessionId);
    writer.writeString(principal);
    writer.writeEnum(role);
  }

  public static RequestOrigin decode(BinaryReader reader) {
    return new RequestOrigin(
        reader.readLong(), reader.readString(), reader.readEnum(AccessRole.values()));
  }
}
