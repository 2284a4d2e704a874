package io.intervalkv.localcluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Starts child processes with this JVM's executable and class path, and a node's JVM options. */
public final class JavaCommand {
  public static final String CLI_MAIN_CLASS = "io.intervalkv.cli.Main";

  private JavaCommand() {}

  /** Returns a builder that runs {@code mainClass}. The caller sets the redirections. */
  public static ProcessBuilder createProcessBuilder(
      HeapOptions heap, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("common-jvm.options"));
    command.addAll(readOptions("node-jvm.options"));
    command.addAll(heap.options());
    String userOptions = System.getenv("INTERVALKV_JAVA_OPTIONS");
    if (userOptions != null && !userOptions.isBlank()) {
      command.addAll(List.of(userOptions.strip().split("\\s+")));
    }
    command.add(mainClass);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // ProcessHandle.Info truncates long command lines, and NodeProcess needs the last arguments.
    builder.environment().put("CLASSPATH", getClassPath(mainClass));
    // Each arena keeps its own free memory. bin/intervalkv sets the same value.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "1048576");
    return builder;
  }

  /** Returns this JVM's class path, but only its product part for {@link #CLI_MAIN_CLASS}. */
  public static String getClassPath(String mainClass) {
    String classPath = System.getProperty("java.class.path");
    // bin/intervalkv sets this property for the tool commands.
    return mainClass.equals(CLI_MAIN_CLASS)
        ? System.getProperty("intervalkv.productClassPath", classPath)
        : classPath;
  }

  static List<String> readOptions(String resourceName) {
    try (InputStream input = JavaCommand.class.getResourceAsStream(resourceName)) {
      return new String(
              Objects.requireNonNull(input, resourceName).readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
