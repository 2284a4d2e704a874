package io.intervalkv.protocol.access;

/** The texts of the denials by which a gateway tells its own lack of access from its caller's. */
public final class Denials {
  private static final String REVOCATION_PREFIX = "permission denied: the certificates with ";
  private static final String GATEWAY_PREFIX =
      "permission denied: a gateway with a TLS listener needs all access, but ";

  private Denials() {}

  /** For the sender of a connection, or the proxy in front of it. */
  public static String describeRevocation(String name) {
    return REVOCATION_PREFIX + AccessList.describeName(name) + " are revoked";
  }

  /** For the caller that a gateway has declared. */
  public static String describeCallerRevocation(String name) {
    return "permission denied: the caller's certificates with %s are revoked"
        .formatted(AccessList.describeName(name));
  }

  public static String describeRestrictedGateway(String name) {
    return GATEWAY_PREFIX + AccessList.describeName(name) + " is revoked or restricted by grants";
  }

  /** Returns whether {@code message} quotes a denial that applies to all callers of a gateway. */
  public static boolean concernsGateway(String message) {
    return message.contains(REVOCATION_PREFIX) || message.contains(GATEWAY_PREFIX);
  }
}
