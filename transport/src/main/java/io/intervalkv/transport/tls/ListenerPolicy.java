package io.intervalkv.transport.tls;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.net.InetSocketAddress;

/** The rule for every listening socket: loopback, TLS, or an explicit {@code --insecure}. */
public final class ListenerPolicy {
  private ListenerPolicy() {}

  /**
   * Resolves {@code address} if the rule depends on it.
   *
   * @param flagName the flag that set {@code address}, for the error message
   * @throws IllegalArgumentException if the rule forbids the listener
   */
  public static void checkAddress(
      String flagName, NodeAddress address, boolean hasTls, boolean isInsecure) {
    if (hasTls || isInsecure) {
      return;
    }
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException(
          "cannot resolve %s %s: unknown host name".formatted(flagName, address));
    }
    if (!resolved.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "%s %s is not a loopback address; use TLS (--tls-directory), or add --insecure to listen without authentication and encryption"
              .formatted(flagName, address));
    }
  }
}
