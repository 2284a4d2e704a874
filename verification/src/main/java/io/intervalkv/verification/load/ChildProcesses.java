package io.intervalkv.verification.load;

import io.intervalkv.localcluster.JavaCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Starts small JVMs on the class path of this one. */
public final class ChildProcesses {
  /** The exit code of a command, and its stdout and stderr together. */
  public record CommandResult(int exitCode, String output) {}

  private ChildProcesses() {}

  static ProcessBuilder createBuilder(int heapMebibytes, String mainClass, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                JavaCommand.getClassPath(mainClass),
                mainClass));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  static ProcessBuilder createCommandBuilder(List<String> arguments) {
    return createBuilder(1024, JavaCommand.CLI_MAIN_CLASS, arguments);
  }

  /** Runs {@code intervalkv arguments}, and sends it SIGKILL after {@code timeout}. */
  public static CommandResult runCommand(List<String> arguments, Duration timeout) {
    try {
      Path outputFile = Files.createTempFile("intervalkv-verify-", ".log");
      try {
        Process process =
            createCommandBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        if (!process.waitFor(timeout)) {
          process.destroyForcibly();
        }
        return new CommandResult(process.waitFor(), Files.readString(outputFile));
      } finally {
        Files.delete(outputFile);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw Threads.convertInterrupt(exception);
    }
  }
}
