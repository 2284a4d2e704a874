package io.intervalkv.cli.server;

import static io.intervalkv.cli.Commands.runCommand;
import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.cli.Commands;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerCommandTest {
  private final int port = LocalClusterSettings.createWithFreePorts(2, 1).basePort();
  private final String address = "127.0.0.1:" + port;

  @TempDir Path directory;

  @Test
  void runsFromAFileAndProtectsItsPortAndDirectory() throws Exception {
    Path dataDirectory = directory.resolve("data");
    String configFlag =
        "--config="
            + writeConfig(
                "data-directory=" + dataDirectory,
                "listen=" + address,
                "shards=7",
                "loops=1",
                "warmup-seconds=0");
    Path logFile = directory.resolve("log");
    Process server =
        Commands.createCommand("server", configFlag, "--shards=2", "--warmup-seconds=1")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      Commands.runClient(address, "init").assertSuccess();
      Commands.runClient(address, "put", "a", "b", "--timeout=60").assertSuccess();
      assertThat(Commands.runClient(address, "status").getStdout()).contains("2 data shards");
      runCommand("server", configFlag, "--listen=127.0.0.1:" + (port + 1))
          .assertError(ExitCode.FAILURE, "data directory", "in use");
      runCommand("server", configFlag, "--data-directory=" + directory.resolve("other"))
          .assertError(ExitCode.FAILURE, address, "in use");
      assertThat(Commands.runClient(address, "get", "a").assertSuccess()).isEqualTo("b");

      server.destroy();
      assertThat(server.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(server.exitValue()).isEqualTo(ExitCode.SUCCESS);
      assertThat(logFile)
          .content()
          .contains("Warming up for 1 s", "Listening on " + address)
          .containsOnlyOnce("has started with")
          .doesNotContain("WARNING", "ERROR", "warm-up is incomplete");
    } finally {
      server.destroyForcibly();
    }

    runCommand("server", configFlag)
        .assertError(ExitCode.FAILURE, "shard count 2", "shard count 7");
    Path recordFile = dataDirectory.resolve("node.meta");
    byte[] futureRecord = replaceFormatVersion(Files.readAllBytes(recordFile), 99);
    Files.write(recordFile, futureRecord);
    runCommand("server", configFlag, "--shards=2")
        .assertError(ExitCode.FAILURE, "format version 99");
    assertThat(recordFile).hasBinaryContent(futureRecord);
  }

  @Test
  void deletesWarmupFilesOfKilledProcessButNotOfRunningOne() throws Exception {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    Process killed = startServer(temporaryDirectory, "--warmup-seconds=60");
    try {
      waitUntil(Duration.ofMinutes(1), () -> !listWarmupDirectories(temporaryDirectory).isEmpty());
      WarmupDirectory.deleteAbandonedDirectories(temporaryDirectory);
      assertThat(listWarmupDirectories(temporaryDirectory)).hasSize(1);
    } finally {
      killed.destroyForcibly().waitFor();
    }

    Process server = startServer(temporaryDirectory, "--warmup-seconds=1");
    try {
      Commands.runClient(address, "init").assertSuccess();
      Commands.runClient(address, "put", "a", "b", "--timeout=60").assertSuccess();
      assertThat(listWarmupDirectories(temporaryDirectory)).isEmpty();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private Process startServer(Path temporaryDirectory, String warmupFlag) throws IOException {
    ProcessBuilder builder =
        Commands.createCommand(
            "server",
            warmupFlag,
            "--data-directory=" + directory.resolve("data"),
            "--listen=" + address,
            "--memory-mib=1024",
            "--shards=1",
            "--loops=1");
    builder.environment().put("INTERVALKV_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporaryDirectory);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start();
  }

  /** Omits a directory that has no cluster yet. */
  private static List<Path> listWarmupDirectories(Path temporaryDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(temporaryDirectory)) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith("intervalkv-warmup-"))
          .filter(
              path -> Objects.requireNonNullElse(path.toFile().list(), new String[0]).length > 1)
          .toList();
    }
  }

  @Test
  void refusesInvalidSettingsBeforeItCreatesFiles() throws IOException {
    Path dataDirectory = directory.resolve("data");
    String directoryFlag = "--data-directory=" + dataDirectory;
    String listenFlag = "--listen=" + address;
    runCommand("server", listenFlag).assertError(ExitCode.USAGE_ERROR, "--data-directory");
    runCommand("server", directoryFlag, listenFlag, "--config=" + writeConfig("shard=3"))
        .assertError(ExitCode.USAGE_ERROR, "unknown key \"shard\"");
    runCommand("server", directoryFlag, listenFlag, "--config=" + writeConfig("shards=many"))
        .assertError(ExitCode.USAGE_ERROR, "node.properties", "many");
    runCommand("server", directoryFlag, listenFlag, "--advertise=0.0.0.0:" + port)
        .assertError(ExitCode.USAGE_ERROR, "wildcard");
    runCommand("server", directoryFlag, listenFlag, "--memory-mib=512")
        .assertError(ExitCode.USAGE_ERROR, "--memory-mib is 512");
    runCommand("server", directoryFlag, listenFlag, "--memory-mib=2000000000")
        .assertError(ExitCode.USAGE_ERROR, "--memory-mib is 2000000000");
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void checksAFileWithoutStartingTheNode() throws IOException {
    Path dataDirectory = directory.resolve("data");
    String configFlag = "--config=" + writeConfig("data-directory=" + dataDirectory, "shards=7");
    assertThat(runCommand("server", configFlag, "--zone=b", "--check").assertSuccess())
        .contains("shards=7\n", "zone=b\n", "replicas=1\n");
    runCommand("server", configFlag, "--zone=", "--check")
        .assertError(ExitCode.USAGE_ERROR, "zone");
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void tellsClientsThatItWaitsForInit() throws Exception {
    Process server =
        Commands.createCommand(
                "server",
                "--data-directory=" + directory.resolve("data"),
                "--listen=" + address,
                "--initial-nodes=" + address + ",127.0.0.1:" + (port + 1),
                "--loops=1",
                "--warmup-seconds=0")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      String stderr = "";
      while (!stderr.contains("'intervalkv init'")) {
        assertThat(System.nanoTime() - deadlineNanos).as(stderr).isNegative();
        stderr = Commands.runClient(address, "get", "a", "--timeout=1").stderr();
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void printsTheProjectVersion() {
    assertThat(runCommand("--version").assertSuccess())
        .matches("intervalkv \\d+\\.\\d+\\.\\d+\\S*\n");
  }

  private Path writeConfig(String... lines) throws IOException {
    return Files.write(directory.resolve("node.properties"), List.of(lines));
  }

  /** Returns an intact file: magic number, {@code version}, the same body, and a new checksum. */
  private static byte[] replaceFormatVersion(byte[] content, int version) {
    ByteBuffer buffer = ByteBuffer.wrap(content).putInt(Integer.BYTES, version);
    int checksumOffset = content.length - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, checksumOffset);
    return buffer.putInt(checksumOffset, (int) checksum.getValue()).array();
  }
}
