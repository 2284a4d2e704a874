package io.intervalkv.client;

/**
 * The client and the nodes do not trust each other's certificates, or only one side uses TLS. A
 * retry fails until the configuration changes.
 */
public final class AuthenticationException extends DatabaseException {
  public AuthenticationException(String message) {
    super(message);
  }
}
