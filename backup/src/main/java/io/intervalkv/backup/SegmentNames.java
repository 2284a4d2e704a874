package io.intervalkv.backup;

import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of one backup's segments. Since format 3 they begin with the id of its pin, so that no
 * delayed request of another backup in the same location can create or delete one of them.
 *
 * @param prefix empty in formats 1 and 2
 */
record SegmentNames(String prefix) {
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          "(?<prefix>(?:(?<pinId>[0-9a-f]{16})-)?)(?:rows-\\d+(?:-\\d+)?|changes-(?<index>\\d{13}))\\.bin");

  static String formatPrefix(long pinId) {
    return HexFormat.of().toHexDigits(pinId) + "-";
  }

  /** Returns the name of the object that has the bytes of a file from {@code offset}. */
  String formatRowsName(int fileIndex, long offset) {
    String suffix = offset == 0 ? "" : String.format(Locale.ROOT, "-%013d", offset);
    return String.format(Locale.ROOT, "%srows-%05d%s.bin", prefix, fileIndex, suffix);
  }

  String formatChangesName(long segmentIndex) {
    return String.format(Locale.ROOT, "%schanges-%013d.bin", prefix, segmentIndex);
  }

  boolean containsName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches() && matcher.group("prefix").equals(prefix);
  }

  /** Inverts {@link #formatChangesName}. */
  OptionalLong findChangesIndex(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
            && matcher.group("prefix").equals(prefix)
            && matcher.group("index") != null
        ? OptionalLong.of(Long.parseLong(matcher.group("index")))
        : OptionalLong.empty();
  }

  /** Returns whether {@code name} is that of a segment of any backup. */
  static boolean isSegmentName(String name) {
    return NAME_PATTERN.matcher(name).matches();
  }

  static OptionalLong findPinId(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches() && matcher.group("pinId") != null
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group("pinId")))
        : OptionalLong.empty();
  }
}
