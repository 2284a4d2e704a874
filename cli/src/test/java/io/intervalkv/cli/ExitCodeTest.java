package io.intervalkv.cli;

import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit codes of commands that get a signal, or lack an output or a descriptor. */
@EnabledOnOs(OS.LINUX)
class ExitCodeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(1, 1);

  private final List<Process> processes = new ArrayList<>();

  @TempDir Path directory;

  /** Otherwise {@code node wait} can print its progress before the expected error. */
  @BeforeAll
  static void waitForWarmUp() {
    assertThat(Commands.runClient(CLUSTER.getConnectString(), "node", "wait").exitCode()).isZero();
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"status --json", "locate key", "node list", "node wait --json", "put --help"})
  void failsAQueryWhoseOutputCannotBeWritten(String arguments) {
    runWithFullOutput(arguments).assertError(ExitCode.FAILURE, "stdout");
  }

  @Test
  void failsACheckWhoseOutputCannotBeWritten() throws IOException {
    Path rows = directory.resolve("rows.jsonl");
    Files.writeString(rows, "{\"partition\":\"key\",\"value\":\"value\"}\n");
    for (ProcessBuilder builder :
        List.of(
            Commands.createCommand("server", "--check", "--data-directory=" + directory),
            Commands.createCommand("import", "--verify-only", rows.toString()))) {
      CommandResult result = runWithFullOutput(builder);
      assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(result.stderr()).contains("cannot write the output to stdout");
    }
  }

  @Test
  void reportsNoSuccessAfterASignalDuringACheck() throws Exception {
    Path config = directory.resolve("config");
    Commands.runProcess(new ProcessBuilder("mkfifo", config.toString())).assertSuccess();
    Process check = startProcess(Commands.createCommand("server", "--check", "--config=" + config));
    // A named pipe opens once the command reads it.
    try (var _ = Files.newOutputStream(config)) {
      check.destroy();

      assertThat(awaitExit(check)).isEqualTo(128 + 15);
    }
  }

  @Test
  void reportsACommitWhoseOutputCannotBeWrittenAsSuccess() {
    runWithFullOutput("put key value --timeout=60").assertSuccess();
  }

  @Test
  void printsTheIdOfACommitThatASignalInterrupts() throws Exception {
    int nodePort = LocalClusterSettings.createWithFreePorts(1, 1).basePort();
    try (StallingForwarder forwarder = new StallingForwarder(nodePort, "stalled value")) {
      String address = "127.0.0.1:" + forwarder.getPort();
      startProcess(
          Commands.createCommand(
              "server",
              "--data-directory=" + directory.resolve("data"),
              "--listen=127.0.0.1:" + nodePort,
              "--advertise=" + address,
              "--http-listen=off",
              "--memory-mib=1024",
              "--loops=1",
              "--shards=1",
              "--warmup-seconds=0"));
      assertThat(Commands.runClient(address, "init").exitCode()).isZero();
      Path output = directory.resolve("output");
      Process put =
          startProcess(
              Commands.createCommand(
                      "put", "key", "stalled value", "--timeout=600", "--connect=" + address)
                  .redirectOutput(output.toFile()));
      waitUntil(TIMEOUT, forwarder::hasStalled);

      put.destroy();

      assertThat(awaitExit(put)).isIn(ExitCode.OUTCOME_UNKNOWN, 128 + 15);
      assertThat(output).content().startsWith("UNKNOWN id=");
    }
  }

  @Test
  void exitsWithSuccessAfterASignalDuringTheStartup() throws Exception {
    try (ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      silentNode.setSoTimeout((int) TIMEOUT.toMillis());
      Process gateway = startGateway("--connect=127.0.0.1:" + silentNode.getLocalPort());
      try (Socket _ = silentNode.accept()) {
        gateway.destroy();

        assertThat(awaitExit(gateway)).isEqualTo(ExitCode.SUCCESS);
      }
    }
  }

  @Test
  void followsItsParentWithoutAFreeDescriptor() throws Exception {
    Process parent = startProcess(new ProcessBuilder("sleep", "600"));
    Process gateway =
        startGateway("--connect=" + CLUSTER.getConnectString(), "--parent-pid=" + parent.pid());
    waitUntil(TIMEOUT, () -> Files.readString(directory.resolve("output")).contains("127.0.0.1:"));

    limitOpenFiles(gateway, 3);
    assertThat(gateway.waitFor(3, TimeUnit.SECONDS)).as("has exited").isFalse();
    limitOpenFiles(gateway, 1024);
    parent.destroy();

    assertThat(awaitExit(gateway)).isEqualTo(ExitCode.SUCCESS);
  }

  private static CommandResult runWithFullOutput(String arguments) {
    ProcessBuilder builder = Commands.createCommand(arguments.split(" ", -1));
    builder.command().add("--connect=" + CLUSTER.getConnectString());
    return runWithFullOutput(builder);
  }

  private static CommandResult runWithFullOutput(ProcessBuilder builder) {
    builder.command().addAll(0, List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
    return Commands.runProcess(builder);
  }

  private static void limitOpenFiles(Process process, int maxCount) {
    Commands.runProcess(
            new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--nofile=" + maxCount + ":"))
        .assertSuccess();
  }

  private Process startGateway(String... flags) throws IOException {
    int port = LocalClusterSettings.createWithFreePorts(1, 1).basePort();
    ProcessBuilder builder =
        Commands.createCommand("gateway", "--loops=1", "--listen=127.0.0.1:" + port);
    builder.command().addAll(List.of(flags));
    return startProcess(builder.redirectOutput(directory.resolve("output").toFile()));
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    processes.add(builder.redirectError(ProcessBuilder.Redirect.DISCARD).start());
    return processes.getLast();
  }

  private static int awaitExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).as("has exited").isTrue();
    return process.exitValue();
  }
}
