package io.intervalkv.cli.server;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** A properties file whose keys are the names of a command's flags, without the dashes. */
final class ConfigFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** A form of a value that the properties format would take literally, and its correction. */
  private record AmbiguousForm(Pattern pattern, String correction) {
    AmbiguousForm(String regex, String correction) {
      this(Pattern.compile(regex), correction);
    }
  }

  private static final List<AmbiguousForm> AMBIGUOUS_FORMS =
      List.of(
          // The parser of the flags would take an empty boolean for false.
          new AmbiguousForm("^$", "set a value, or remove the line"),
          new AmbiguousForm("^[\"'\\p{Pi}]", "remove the quotes"),
          new AmbiguousForm("(^|\\s)[#;]", "move the comment to its own line, after a #"),
          new AmbiguousForm("^~", "a ~ is not expanded, so use an absolute path"),
          // Such a character would put the node into a zone of its own.
          new AmbiguousForm(
              "[\\p{Cf}\\p{Zs}&&[^ ]]", "remove its no-break space or invisible character"));

  /** A line that is no comment, and has a backslash that is neither doubled nor at its end. */
  private static final Pattern LINE_WITH_ESCAPE =
      Pattern.compile("(?m)^(?!\\h*[#!])(?:[^\\\\\\r\\n]|\\\\\\\\)*+\\\\.+");

  private ConfigFile() {}

  /** Returns the entries of {@code file} as flags. Refuses a key that {@code command} lacks. */
  static List<String> readFlags(Path file, CommandSpec command) {
    Properties properties = readProperties(file);
    List<String> flags = new ArrayList<>();
    for (String key : new TreeSet<>(properties.stringPropertyNames())) {
      if (!command.optionsMap().containsKey("--" + key)) {
        throw new IllegalArgumentException("unknown key \"" + key + "\" in " + file);
      }
      String value = properties.getProperty(key).strip();
      for (AmbiguousForm form : AMBIGUOUS_FORMS) {
        if (form.pattern().matcher(value).find()) {
          throw new IllegalArgumentException(
              "%s: %s is %s; %s"
                  .formatted(file, key, value.isEmpty() ? "empty" : value, form.correction()));
        }
      }
      flags.add("--" + key + "=" + value);
    }
    return flags;
  }

  private static Properties readProperties(Path file) {
    Properties properties =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            if (containsKey(key)) {
              throw new IllegalArgumentException("the key \"" + key + "\" appears twice");
            }
            return super.put(key, value);
          }
        };
    String text;
    try {
      String content = Files.readString(file);
      text = content.startsWith(BYTE_ORDER_MARK) ? content.substring(1) : content;
      properties.load(new StringReader(text));
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(file + " is not encoded in UTF-8", exception);
    } catch (IOException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "cannot read --config " + file + ": " + exception, exception);
    }
    Matcher escapeMatcher = LINE_WITH_ESCAPE.matcher(text);
    if (escapeMatcher.find()) {
      throw new IllegalArgumentException(
          "%s: the backslash in \"%s\" would be dropped; remove it, or write two for one"
              .formatted(file, escapeMatcher.group()));
    }
    return properties;
  }
}
