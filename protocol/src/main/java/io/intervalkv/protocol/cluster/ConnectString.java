package io.intervalkv.protocol.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster: {@code host:port,host:port}, optionally followed by {@code
 * ?tls-directory=PATH}. The path extends to the end of the text, and has no escapes.
 *
 * @param tlsDirectory null for plaintext connections
 */
public record ConnectString(List<NodeAddress> seeds, @Nullable Path tlsDirectory) {
  private static final String TLS_PARAMETER = "?tls-directory=";

  public ConnectString {
    seeds = List.copyOf(seeds);
  }

  public static ConnectString parse(String text) {
    int parameterIndex = text.indexOf('?');
    if (parameterIndex < 0) {
      return new ConnectString(NodeAddress.parseList(text), null);
    }
    int pathIndex = parameterIndex + TLS_PARAMETER.length();
    if (!text.startsWith(TLS_PARAMETER, parameterIndex) || pathIndex == text.length()) {
      throw new IllegalArgumentException(
          "the connect string ends with \"%s\"; expected %sPATH"
              .formatted(text.substring(parameterIndex), TLS_PARAMETER));
    }
    return new ConnectString(
        NodeAddress.parseList(text.substring(0, parameterIndex)),
        Path.of(text.substring(pathIndex)));
  }

  /** Returns a copy with {@code directory}, or this object if {@code directory} is null. */
  public ConnectString overrideTlsDirectory(@Nullable Path directory) {
    return directory == null ? this : new ConnectString(seeds, directory);
  }

  @Override
  public String toString() {
    return seeds.stream().map(NodeAddress::toString).collect(Collectors.joining(","))
        + (tlsDirectory == null ? "" : TLS_PARAMETER + tlsDirectory);
  }
}
