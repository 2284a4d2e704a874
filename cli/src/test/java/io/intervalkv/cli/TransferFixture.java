package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.Value;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Shared steps of the tests of {@code backup}, {@code restore}, {@code export} and {@code import}.
 */
public final class TransferFixture {
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private TransferFixture() {}

  public static LocalCluster startCluster(int nodeCount, int shardCount) {
    return LocalCluster.startTemporary(
        LocalClusterSettings.createWithFreePorts(nodeCount, shardCount).withLoopCount(1));
  }

  public static Database connect(LocalCluster cluster) {
    return Database.connect(
        cluster.getConnectString(), DatabaseOptions.DEFAULT.withTimeout(TIMEOUT));
  }

  public static CommandResult runCommand(LocalCluster cluster, Object... arguments) {
    return Commands.runProcess(createCommand(cluster, arguments));
  }

  /** Returns stdout. Progress may appear on stderr. */
  public static String runSuccessfully(LocalCluster cluster, Object... arguments) {
    CommandResult result = runCommand(cluster, arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result.getStdout();
  }

  public static Process startCommand(LocalCluster cluster, Object... arguments) throws IOException {
    ProcessBuilder builder = createCommand(cluster, arguments);
    Path logFile = Files.createTempFile(cluster.getDirectory(), "command", ".log");
    return builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
  }

  public static void killProcess(Process process) throws InterruptedException {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly().waitFor();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  /** Returns the segment of a backup that has {@code name} after its prefix. */
  public static Optional<Path> findSegment(Path backup, String name) throws IOException {
    if (!Files.isDirectory(backup)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.list(backup)) {
      return files.filter(file -> file.toString().endsWith(name)).findAny();
    }
  }

  /** Returns whether a running backup has a segment, or the checkpoint of an export a row. */
  public static boolean hasCheckpointedRows(Path workDirectory) throws IOException {
    Path file = workDirectory.resolve("checkpoint.json");
    return findSegment(workDirectory.resolveSibling(""), "rows-00000.bin").isPresent()
        || (Files.exists(file)
            && Pattern.compile("\"row_count\": [1-9]").matcher(Files.readString(file)).find());
  }

  /** Reads the namespaces by name, which is not the path that a backup takes. */
  public static Map<Key, Value> readRows(Database database, String... namespaces) {
    Map<Key, Value> rows = new HashMap<>();
    try (PinnedSnapshot snapshot = database.pinSnapshot(TIMEOUT)) {
      for (String namespace : namespaces) {
        snapshot.visitRows(namespace, row -> rows.put(row.key(), row.typedValue()));
      }
    }
    return rows;
  }

  private static ProcessBuilder createCommand(LocalCluster cluster, Object... arguments) {
    ProcessBuilder builder =
        Commands.createCommand(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    builder.command().add("--connect=" + cluster.getConnectString());
    // Short runs spend most of their CPU time in the optimizing compiler.
    builder.environment().put("INTERVALKV_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    return builder;
  }
}
