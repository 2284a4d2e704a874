package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the seeds with a rolling upgrade on a build with one more format. Its patch changes a log
 * command, the request envelope, a reply and the cluster map.
 */
class NextFormatTest {
  private static final Path REPOSITORY = Path.of("..").toAbsolutePath();
  private static final Path PATCH =
      Path.of("src/test/resources/next-format.patch").toAbsolutePath();
  private static final String PATH_PREFIX = "+++ b/";
  private static final int SEED_COUNT = 12;

  @TempDir Path directory;

  /** Runs in the JVM with the patched classes. */
  public static void main(String[] arguments) {
    List<SimulationResult> results =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .map(index -> Simulation.FIRST_UPGRADE_SEED + index * Simulation.UPGRADE_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    results.forEach(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull());
    assertThat(results)
        .flatMap(result -> result.counters().keySet())
        .contains(
            "node.rolled_back",
            "node.old_release_refused",
            "upgrade.finalized_under_faults",
            "check.marked_directories",
            "check.commands_in_new_format");
  }

  @Test
  void upgradesRollsBackAndFinalizesUnderFaults() throws Exception {
    String classPath = System.getProperty("java.class.path");
    Path classes = directory.resolve("classes");
    List<String> compilerArguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes.toString()));
    compilerArguments.addAll(createPatchedSources());
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, compilerArguments.toArray(String[]::new)))
        .isZero();

    runCommand(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        classes + File.pathSeparator + classPath,
        NextFormatTest.class.getName());
  }

  private List<String> createPatchedSources() throws IOException, InterruptedException {
    List<String> paths = new ArrayList<>();
    for (String line : Files.readAllLines(PATCH)) {
      if (line.startsWith(PATH_PREFIX)) {
        String relativePath = line.substring(PATH_PREFIX.length());
        Path copy = directory.resolve(relativePath);
        Files.createDirectories(copy.getParent());
        paths.add(Files.copy(REPOSITORY.resolve(relativePath), copy).toString());
      }
    }
    runCommand("git", "apply", "--unidiff-zero", PATCH.toString());
    return paths;
  }

  private void runCommand(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
