package io.intervalkv.cli;

import java.util.Locale;

/** The names of enum constants in text, JSON and metric labels. */
public final class EnumNames {
  private EnumNames() {}

  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
