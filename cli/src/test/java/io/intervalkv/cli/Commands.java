package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code bin/intervalkv} as a user does, but with the classes of this build. */
public final class Commands {
  public static final Path PROJECT_ROOT = Path.of("..").toAbsolutePath().normalize();

  private static final long TIMEOUT_SECONDS = 180;

  private Commands() {}

  public static ProcessBuilder createCommand(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(PROJECT_ROOT.resolve("bin/intervalkv").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("INTERVALKV_CLASS_PATH", System.getProperty("java.class.path"));
    builder.environment().put("INTERVALKV_JAVA_HOME", System.getProperty("java.home"));
    if (List.of(arguments).indexOf("server") == 0) {
      // The default of a machine with 2 cores. A node maps its whole heap, and tests run in
      // parallel.
      builder.environment().putIfAbsent("INTERVALKV_JAVA_OPTIONS", "-XX:ErgoHeapSizeLimit=4g");
    }
    return builder;
  }

  public static CommandResult runCommand(String... arguments) {
    return runProcess(createCommand(arguments));
  }

  public static CommandResult runClient(String connectString, String... arguments) {
    ProcessBuilder builder = createCommand(arguments);
    builder.command().add("--connect=" + connectString);
    return runProcess(builder);
  }

  public static CommandResult runProcess(ProcessBuilder builder) {
    // The JVM reports these variables on stderr.
    builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    try {
      Path stdoutFile = Files.createTempFile("intervalkv-test-", ".stdout");
      Path stderrFile = Files.createTempFile("intervalkv-test-", ".stderr");
      Process process =
          builder.redirectOutput(stdoutFile.toFile()).redirectError(stderrFile.toFile()).start();
      try {
        assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .as("%s has exited", builder.command())
            .isTrue();
        return new CommandResult(
            process.exitValue(), Files.readAllBytes(stdoutFile), Files.readString(stderrFile));
      } finally {
        process.destroyForcibly();
        Files.delete(stdoutFile);
        Files.delete(stderrFile);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }
}
