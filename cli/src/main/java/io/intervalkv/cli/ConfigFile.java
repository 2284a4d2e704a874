package io.intervalkv.cli;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import picocli.CommandLine.Model.CommandSpec;

/** A properties file whose keys are the names of a command's flags, without the dashes. */
final class ConfigFile {
  private ConfigFile() {}

  /** Returns the entries of {@code file} as flags. Refuses a key that {@code command} lacks. */
  static List<String> readFlags(Path file, CommandSpec command) {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException exception) {
      throw new IllegalArgumentException("cannot read --config: " + exception, exception);
    }
    List<String> flags = new ArrayList<>();
    for (String key : new TreeSet<>(properties.stringPropertyNames())) {
      if (!command.optionsMap().containsKey("--" + key)) {
        throw new IllegalArgumentException("unknown key \"" + key + "\" in " + file);
      }
      flags.add("--" + key + "=" + properties.getProperty(key).strip());
    }
    return flags;
  }
}
