package io.intervalkv.client;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Carries session order between processes: the highest version that a session has observed. */
public record SessionToken(long clusterId, long version) {
  private static final Pattern TEXT_PATTERN =
      Pattern.compile("\\p{XDigit}{16}-\\p{XDigit}{16}(-f\\p{XDigit}{16})?");

  public SessionToken {
    if (version < 0) {
      throw new IllegalArgumentException("session token has the negative version " + version);
    }
  }

  /** Parses the result of {@link #toString}, or a token of a gateway, which may have a suffix. */
  public static SessionToken parse(String text) {
    if (!TEXT_PATTERN.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "session token \""
              + text
              + "\" is not 16 and 16 hexadecimal digits separated by a hyphen");
    }
    String[] fields = text.split("-", -1);
    return new SessionToken(
        HexFormat.fromHexDigitsToLong(fields[0]), HexFormat.fromHexDigitsToLong(fields[1]));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(clusterId) + "-" + HexFormat.of().toHexDigits(version);
  }
}
