package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * A host name or IP address, and a TCP port. Only a proxy can instead have a Unix domain socket,
 * whose absolute path is the {@code host}.
 */
public record NodeAddress(String host, int port) implements Encodable {
  private static final int MAX_PORT = 65_535;
  private static final String UNIX_PREFIX = "unix:";

  /** The most that both Linux and the JDK accept. */
  private static final int MAX_PATH_BYTES = 106;

  /** Parses {@code host:port}. An IPv6 address is written in brackets. */
  public static NodeAddress parse(String text) {
    String trimmed = text.strip();
    if (trimmed.matches("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}")) {
      int separatorIndex = trimmed.lastIndexOf(':');
      int port = Integer.parseInt(trimmed.substring(separatorIndex + 1));
      if (port >= 1 && port <= MAX_PORT) {
        return new NodeAddress(
            trimmed.substring(0, separatorIndex).replaceAll("[\\[\\]]", ""), port);
      }
    }
    throw new IllegalArgumentException(
        "address \"" + text + "\" is not host:port with a port from 1 to " + MAX_PORT);
  }

  /** Like {@link #parse}, but also accepts {@code unix:PATH}. */
  public static NodeAddress parseTcpOrUnix(String text) {
    String trimmed = text.strip();
    if (!trimmed.startsWith(UNIX_PREFIX) || trimmed.matches(UNIX_PREFIX + "\\d+")) {
      return parse(text);
    }
    String path = trimmed.substring(UNIX_PREFIX.length());
    if (!isValidSocketPath(path)) {
      throw new IllegalArgumentException(
          "address \"%s\" requires an absolute path of at most %d ASCII characters, without ',' and '?'"
              .formatted(text, MAX_PATH_BYTES));
    }
    return new NodeAddress(path, 0);
  }

  public static boolean isValidSocketPath(String path) {
    return path.matches("/[\\p{Print}&&[^,?]]+") && path.length() <= MAX_PATH_BYTES;
  }

  public boolean isUnixSocket() {
    return host.startsWith("/");
  }

  /** Parses a comma-separated list of addresses. */
  public static List<NodeAddress> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(NodeAddress::parse).toList();
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeString(host);
    writer.writeVarLong(port);
  }

  public static NodeAddress decode(BinaryReader reader) {
    NodeAddress address = new NodeAddress(reader.readString(), reader.readVarInt());
    if (address.port > MAX_PORT) {
      throw new MalformedDataException("port " + address.port + " exceeds " + MAX_PORT);
    }
    if (address.isUnixSocket()) {
      throw new MalformedDataException("host is a path; expected a host name or an IP address");
    }
    return address;
  }

  @Override
  public String toString() {
    if (isUnixSocket()) {
      return UNIX_PREFIX + host;
    }
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  /** Returns the host in a form that is equal for all loopback addresses. It resolves no name. */
  public String getMachineName() {
    String name = host.toLowerCase(Locale.ROOT);
    return name.startsWith("127.") || name.equals("::1") ? "localhost" : name;
  }
}
