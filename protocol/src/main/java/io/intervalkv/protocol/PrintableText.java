package io.intervalkv.protocol;

import java.util.HexFormat;

/** Converts users' bytes to ASCII that cannot end a field or a line, or control a terminal. */
public final class PrintableText {
  private static final int MAX_ABBREVIATED_LENGTH = 120;

  private PrintableText() {}

  /** Returns the text form of {@code key}. A long one is cut, and ends with a hash of the whole. */
  public static String abbreviateKey(Key key) {
    String text = key.toString();
    if (text.length() <= MAX_ABBREVIATED_LENGTH) {
      return text;
    }
    String prefix = text.substring(0, MAX_ABBREVIATED_LENGTH);
    boolean isQuoteOpen = prefix.chars().filter(character -> character == '"').count() % 2 == 1;
    // A final backslash would escape the closing quote.
    return prefix.replaceFirst("\\\\$", "")
        + (isQuoteOpen ? "\"..." : "...")
        + HexFormat.of().toHexDigits(text.hashCode());
  }

  public static String quoteBytes(byte[] bytes) {
    StringBuilder text = new StringBuilder("\"");
    for (byte value : bytes) {
      if (value >= ' ' && value <= '~' && value != '"' && value != '\\') {
        text.append((char) value);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(value));
      }
    }
    return text.append('"').toString();
  }
}
