package io.intervalkv.cli;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Converts bytes to text that cannot end a field or a line, or control a terminal. */
public final class FieldEscaper {
  private static final HexFormat BYTE_ESCAPE = HexFormat.of().withPrefix("\\x");

  private FieldEscaper() {}

  public static String escapeText(String text) {
    return escapeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Keeps printable UTF-8. Bash's {@code printf %b} reverses the escapes. */
  public static String escapeBytes(byte[] bytes) {
    StringBuilder text = new StringBuilder(bytes.length);
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    CharBuffer decoded = CharBuffer.allocate(bytes.length);
    while (input.hasRemaining()) {
      boolean isMalformed = decoder.decode(input, decoded.clear(), true).isError();
      for (decoded.flip(); decoded.hasRemaining(); ) {
        appendCharacter(text, decoded.get());
      }
      if (isMalformed) {
        BYTE_ESCAPE.formatHex(text, new byte[] {input.get()});
      }
    }
    return text.toString();
  }

  private static void appendCharacter(StringBuilder text, char character) {
    switch (character) {
      case '\\' -> text.append("\\\\");
      case '\t' -> text.append("\\t");
      case '\n' -> text.append("\\n");
      default -> {
        // Some programs also split lines at the Unicode line and paragraph separators.
        if (Character.isISOControl(character) || character == 0x2028 || character == 0x2029) {
          BYTE_ESCAPE.formatHex(text, String.valueOf(character).getBytes(StandardCharsets.UTF_8));
        } else {
          text.append(character);
        }
      }
    }
  }
}
