package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.runCommand;
import static io.intervalkv.cli.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A Java block of a documentation page, and the text block after it, which shows its output. */
record DocumentedProgram(String className, String classPath, String expectedOutput) {
  private static final String BINARY_DIRECTORY = System.getProperty("java.home") + "/bin/";
  private static final Pattern BLOCKS =
      Pattern.compile(
          "```java\n(.*?public class (\\w+).*?)```.*?```text\n(.*?)```", Pattern.DOTALL);

  /** Compiles all programs of {@code page} for the oldest Java version that the client supports. */
  static List<DocumentedProgram> compilePrograms(String page, Path outputDirectory)
      throws IOException {
    String text = Files.readString(Commands.PROJECT_ROOT.resolve(page));
    String classPath = outputDirectory + ":" + runCommand("class-path").assertSuccess().strip();
    ProcessBuilder compiler =
        new ProcessBuilder(BINARY_DIRECTORY + "javac", "--release=17", "-cp", classPath);
    List<DocumentedProgram> programs = new ArrayList<>();
    for (Matcher blocks = BLOCKS.matcher(text); blocks.find(); ) {
      Path source = outputDirectory.resolve(blocks.group(2) + ".java");
      compiler.command().add(Files.writeString(source, blocks.group(1)).toString());
      programs.add(new DocumentedProgram(blocks.group(2), classPath, blocks.group(3)));
    }
    assertThat(programs).hasSize((int) text.lines().filter("```java"::equals).count());
    runProcess(compiler).assertSuccess();
    return programs;
  }

  void verifyOutput(String connectString) {
    // The programs use parallel streams, which would have no concurrency on a small machine.
    CommandResult result =
        runProcess(
            new ProcessBuilder(
                BINARY_DIRECTORY + "java",
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=8",
                "-cp",
                classPath,
                className,
                connectString));
    assertThat(result.getStdout()).as(result.stderr()).isEqualTo(expectedOutput);
    assertThat(result.exitCode()).isZero();
  }
}
