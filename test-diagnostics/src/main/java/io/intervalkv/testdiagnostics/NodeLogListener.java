package io.intervalkv.testdiagnostics;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * Keeps the node logs of a test class that has failed, and prints their last lines. A temporary
 * cluster saves them in {@code INTERVALKV_NODE_LOG_DIRECTORY} when it closes, also in a child
 * process. Surefire gives each test JVM its own directory.
 */
public final class NodeLogListener implements TestExecutionListener {
  private static final int PRINTED_LINE_COUNT = 40;

  private boolean hasFailure;

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    hasFailure |= result.getStatus() == TestExecutionResult.Status.FAILED;
    String directory = System.getenv("INTERVALKV_NODE_LOG_DIRECTORY");
    if (directory != null
        && test.getSource().orElse(null) instanceof ClassSource source
        && source.getJavaClass().getEnclosingClass() == null) {
      try {
        collectLogs(Path.of(directory), source.getJavaClass().getSimpleName());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      } finally {
        hasFailure = false;
      }
    }
  }

  private void collectLogs(Path directory, String className) throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      for (Path file : files.sorted().toList()) {
        if (hasFailure) {
          Path classDirectory = Files.createDirectories(directory.resolveSibling(className));
          printLastLines(Files.move(file, classDirectory.resolve(file.getFileName())));
        } else {
          Files.delete(file);
        }
      }
    }
  }

  private static void printLastLines(Path file) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList();
    System.out.println("The end of " + file + ":");
    lines.stream()
        .skip(Math.max(0, lines.size() - PRINTED_LINE_COUNT))
        .forEach(System.out::println);
  }
}
