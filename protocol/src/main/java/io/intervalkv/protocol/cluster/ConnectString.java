package io.intervalkv.protocol.cluster;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster: {@code host:port,host:port} or a proxy's {@code unix:PATH},
 * optionally followed by {@code ?cluster-id=ID&tls-directory=PATH}. Both parameters are optional,
 * in any order, and have no escapes.
 *
 * @param clusterId the expected cluster, or 0 for the one to which all seeds belong
 * @param tlsDirectory null for plaintext connections
 */
public record ConnectString(List<NodeAddress> seeds, long clusterId, @Nullable Path tlsDirectory) {
  private static final String CLUSTER_ID_PREFIX = "cluster-id=";
  private static final String TLS_PREFIX = "tls-directory=";

  /** Any other ampersand is a part of the path. */
  private static final Pattern PARAMETER_SEPARATOR =
      Pattern.compile("&(?=" + CLUSTER_ID_PREFIX + "|" + TLS_PREFIX + ")");

  public ConnectString {
    seeds = List.copyOf(seeds);
  }

  /** Has no parameters. */
  public ConnectString(List<NodeAddress> seeds) {
    this(seeds, 0, null);
  }

  public static ConnectString parse(String text) {
    int parameterIndex = text.indexOf('?');
    if (parameterIndex < 0) {
      return new ConnectString(parseSeeds(text));
    }
    ConnectString result = new ConnectString(parseSeeds(text.substring(0, parameterIndex)));
    for (String parameter : PARAMETER_SEPARATOR.split(text.substring(parameterIndex + 1), -1)) {
      String value = parameter.substring(parameter.indexOf('=') + 1);
      if (parameter.startsWith(CLUSTER_ID_PREFIX) && result.clusterId == 0) {
        result = result.withClusterId(parseClusterId(value));
      } else if (parameter.startsWith(TLS_PREFIX)
          && result.tlsDirectory == null
          && !value.isEmpty()) {
        result = result.overrideTlsDirectory(Path.of(value));
      } else {
        throw new IllegalArgumentException(
            "the connect string ends with \"%s\"; expected ?%sPATH, ?%sID, or both separated by &"
                .formatted(text.substring(parameterIndex), TLS_PREFIX, CLUSTER_ID_PREFIX));
      }
    }
    return result;
  }

  private static List<NodeAddress> parseSeeds(String text) {
    return Arrays.stream(text.split(",", -1)).map(NodeAddress::parseTcpOrUnix).toList();
  }

  /** Parses the text form of a cluster id, which is never 0. */
  public static long parseClusterId(String text) {
    long clusterId = text.matches("\\p{XDigit}{16}") ? HexFormat.fromHexDigitsToLong(text) : 0;
    if (clusterId == 0) {
      throw new IllegalArgumentException(
          "cluster-id is \"%s\"; expected the 16 hexadecimal digits that init and status print"
              .formatted(text));
    }
    return clusterId;
  }

  public ConnectString withClusterId(long newClusterId) {
    return new ConnectString(seeds, newClusterId, tlsDirectory);
  }

  /** Returns a copy with {@code directory}, or this object if {@code directory} is null. */
  public ConnectString overrideTlsDirectory(@Nullable Path directory) {
    return directory == null ? this : new ConnectString(seeds, clusterId, directory);
  }

  @Override
  public String toString() {
    StringJoiner parameters = new StringJoiner("&", "?", "").setEmptyValue("");
    if (clusterId != 0) {
      parameters.add(CLUSTER_ID_PREFIX + HexFormat.of().toHexDigits(clusterId));
    }
    if (tlsDirectory != null) {
      parameters.add(TLS_PREFIX + tlsDirectory);
    }
    return seeds.stream().map(NodeAddress::toString).collect(Collectors.joining(",")) + parameters;
  }
}
