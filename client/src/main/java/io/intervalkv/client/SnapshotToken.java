package io.intervalkv.client;

import java.util.HexFormat;

/** Names a {@link PinnedSnapshot}, so that another process can open it. */
public record SnapshotToken(long clusterId, long pinId, long version) {
  public SnapshotToken {
    if (version <= 0) {
      throw new IllegalArgumentException("snapshot token has the invalid version " + version);
    }
  }

  /** Parses the result of {@link #toString}. */
  public static SnapshotToken parse(String text) {
    if (!text.matches("\\p{XDigit}{16}(-\\p{XDigit}{16}){2}")) {
      throw new IllegalArgumentException(
          "snapshot token \""
              + text
              + "\" is not 3 groups of 16 hexadecimal digits separated by hyphens");
    }
    String[] fields = text.split("-", -1);
    return new SnapshotToken(
        HexFormat.fromHexDigitsToLong(fields[0]),
        HexFormat.fromHexDigitsToLong(fields[1]),
        HexFormat.fromHexDigitsToLong(fields[2]));
  }

  @Override
  public String toString() {
    return "%016x-%016x-%016x".formatted(clusterId, pinId, version);
  }
}
