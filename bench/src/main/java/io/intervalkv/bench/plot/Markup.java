package io.intervalkv.bench.plot;

/** Escapes text for HTML and SVG. */
final class Markup {
  private Markup() {}

  /** Also replaces the characters that XML forbids. */
  static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replaceAll("[\\p{Cc}\\uFFFE\\uFFFF&&[^\\n\\t]]", " ");
  }
}
