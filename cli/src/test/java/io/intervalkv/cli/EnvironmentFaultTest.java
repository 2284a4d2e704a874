package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.runClient;
import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.Transaction;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs processes with a full log pipe, few descriptors, a changed address, or a failing JVM. */
@EnabledOnOs(OS.LINUX)
class EnvironmentFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final int port = LocalClusterSettings.createWithFreePorts(3, 1).basePort();
  private final String address = "127.0.0.1:" + port;
  private final List<Process> processes = new ArrayList<>();
  private final List<Database> sessions = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    sessions.forEach(Database::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "delete", "server"})
  void reportsAJvmThatCannotStartOnStderr(String command) {
    ProcessBuilder builder = Commands.createCommand(command, "key");
    builder.environment().put("INTERVALKV_JAVA_OPTIONS", "-Xmx1k");
    CommandResult result = Commands.runProcess(builder);

    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.getStdout()).isEmpty();
    assertThat(result.stderr()).contains("intervalkv: the JVM", "heap");
  }

  @Test
  void servesAndExitsWhileTheLogPipeIsFull() throws Exception {
    Path pipe = directory.resolve("pipe");
    Commands.runProcess(new ProcessBuilder("mkfifo", pipe.toString())).assertSuccess();
    try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      Process node = startProcess(createNode("node", address), pipe);
      initializeCluster(address, "");
      assertThat(
              Commands.runProcess(
                      new ProcessBuilder(
                          "dd", "if=/dev/zero", "of=" + pipe, "bs=1", "oflag=nonblock"))
                  .exitCode())
          .isNotZero();
      Process gateway =
          startProcess(
              Commands.createCommand(
                  "gateway",
                  "--connect=" + address,
                  "--loops=1",
                  "--listen=127.0.0.1:" + (port + 1)),
              pipe);

      // The node logs a warning, and the JVMs print their threads at a safepoint.
      waitUntil(TIMEOUT, () -> sendHttpRequest(port) && sendHttpRequest(port + 1));
      Commands.runProcess(
              new ProcessBuilder("sh", "-c", "kill -QUIT " + node.pid() + " " + gateway.pid()))
          .assertSuccess();
      runClient(address, "put", "key", "value", "--timeout=60").assertSuccess();

      for (Process process : List.of(gateway, node)) {
        process.destroy();
        assertSuccessfulExit(process);
      }
    }
  }

  @Test
  void refusesExcessSessionsWhileAnOperatorListsAndReleasesAPin() throws Exception {
    ProcessBuilder node = createNode("node", address);
    node.command().addAll(0, List.of("bash", "-c", "ulimit -n 640 && exec \"$@\"", "bash"));
    startProcess(node, directory.resolve("log"));
    initializeCluster(address, "");
    sessions.add(
        Database.connect(
            address, DatabaseOptions.DEFAULT.withTimeout(TIMEOUT).withConnectTimeout(TIMEOUT)));
    PinnedSnapshot snapshot = sessions.getFirst().pinSnapshot(Duration.ofHours(1));
    String pinId = HexFormat.of().toHexDigits(snapshot.getToken().pinId());

    assertThatThrownBy(this::openManySessions)
        .isInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining("limit of 131 client connections");

    assertThat(runClient(address, "status").assertSuccess())
        .contains("healthy", "of at most 131 client connections", "pin count 1");
    assertThat(runClient(address, "pins", "list").assertSuccess())
        .startsWith(pinId)
        .contains("on 2 of 2 shards");
    runClient(address, "pins", "release", pinId).assertSuccess();
    assertThatThrownBy(() -> snapshot.renew(Duration.ofHours(1)))
        .isInstanceOf(SnapshotTooOldException.class);
    assertThat(runClient(address, "pins", "list", "--json").assertSuccess()).isEmpty();
    runClient(address, "pins", "release", pinId)
        .assertError(ExitCode.FAILURE, "no shard has the pin");
    runClient(address, "pins", "release", "7")
        .assertError(ExitCode.USAGE_ERROR, "16 hexadecimal digits");
    assertThat(directory.resolve("log")).content().doesNotContain("Too many open files");
  }

  /** The limit on the file size causes a disk error, as does a flush without a descriptor. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void restartsTheNodeOnlyAfterAShortageOfDescriptors(int maxFileCount) throws Exception {
    Path log = directory.resolve("log");
    Process node = startProcess(createNode("node", address), log);
    initializeCluster(address, "");
    Database database =
        Database.connect(
            address, DatabaseOptions.DEFAULT.withTimeout(TIMEOUT).withConnectTimeout(TIMEOUT));
    sessions.add(database);
    Key key = Key.of("key");
    byte[] value = new byte[100_000];
    new SplittableRandom(1).nextBytes(value);
    database.runTransaction(
        transaction -> {
          transaction.put(key, value);
          return true;
        });

    // The write-ahead log is longer than this limit, and the node's output is shorter.
    setLimits(node, "--nofile=" + maxFileCount + ":", "--fsize=50000:");
    Transaction transaction = database.beginTransaction();
    transaction.put(Key.of("other"), value);
    var _ = transaction.commitAsync();
    waitUntil(TIMEOUT, () -> Files.readString(log).contains("The node has stopped after"));
    waitUntil(
        TIMEOUT,
        () -> !node.isAlive() || Files.readString(log).contains("waits for file descriptors"));
    assertThat(node.isAlive()).as(Files.readString(log)).isTrue();

    setLimits(node, "--nofile=1024:", "--fsize=unlimited:");
    assertThat(database.beginTransaction().get(key)).contains(value);
  }

  @Test
  void reachesAMovedNodeFromAnApplicationThatCachesNamesForever() throws Exception {
    Path hostsFile = directory.resolve("hosts");
    String hostsOption = "-Djdk.net.hosts.file=" + hostsFile;
    String cacheOption = "-Dsun.net.inetaddr.ttl=-1";
    String nodeOptions = hostsOption + " " + cacheOption;
    String connectString = "db0.test:%d,db1.test:%d".formatted(port, port + 1);
    Files.writeString(hostsFile, "127.0.0.1 db0.test\n127.0.0.1 db1.test\n");
    startNamedNode(0, "127.0.0.1", connectString, nodeOptions);
    Process movingNode = startNamedNode(1, "127.0.0.1", connectString, nodeOptions);
    initializeCluster(connectString, hostsOption);
    Path applicationLog = directory.resolve("application.log");
    Process application =
        startProcess(
            new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                hostsOption,
                cacheOption,
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName(),
                connectString),
            applicationLog);
    waitUntil(TIMEOUT, () -> Files.readString(applicationLog).contains("healthy"));

    movingNode.destroyForcibly().waitFor();
    Files.writeString(hostsFile, "127.0.0.1 db0.test\n127.0.0.2 db1.test\n");
    startNamedNode(1, "127.0.0.2", connectString, nodeOptions);
    application.getOutputStream().close();
    assertSuccessfulExit(application);
  }

  /** Waits for a healthy cluster before and after the end of its input, in one session. */
  static final class Application {
    private Application() {}

    public static void main(String[] arguments) throws Exception {
      try (Database database =
          Database.connect(arguments[0], DatabaseOptions.DEFAULT.withConnectTimeout(TIMEOUT))) {
        waitUntil(TIMEOUT, () -> database.getClusterStatus().isHealthy());
        System.out.println("healthy");
        System.in.readAllBytes();
        waitUntil(TIMEOUT, () -> database.getClusterStatus().isHealthy());
      }
    }
  }

  private static void setLimits(Process process, String... limits) {
    ProcessBuilder builder = new ProcessBuilder("prlimit", "--pid=" + process.pid());
    builder.command().addAll(List.of(limits));
    Commands.runProcess(builder).assertSuccess();
  }

  private void openManySessions() {
    while (sessions.size() < 640) {
      sessions.add(Database.connect(address));
      var _ = sessions.getLast().getClusterStatus();
    }
  }

  private Process startNamedNode(
      int index, String ipAddress, String initialNodes, String jvmOptions) throws IOException {
    String name = "db" + index + ".test";
    ProcessBuilder node = createNode(name, ipAddress + ":" + (port + index));
    node.command()
        .addAll(
            List.of(
                "--advertise=" + name + ":" + (port + index), "--initial-nodes=" + initialNodes));
    node.environment().put("INTERVALKV_JAVA_OPTIONS", jvmOptions);
    return startProcess(node, directory.resolve(name + ".log"));
  }

  private ProcessBuilder createNode(String name, String listenAddress) {
    return Commands.createCommand(
        "server",
        "--data-directory=" + directory.resolve(name),
        "--listen=" + listenAddress,
        "--memory-mib=1024",
        "--loops=1",
        "--shards=2",
        "--warmup-seconds=0");
  }

  private Process startProcess(ProcessBuilder builder, Path output) throws IOException {
    processes.add(builder.redirectErrorStream(true).redirectOutput(output.toFile()).start());
    return processes.getLast();
  }

  private static void initializeCluster(String connectString, String jvmOptions) {
    ProcessBuilder builder =
        Commands.createCommand("init", "--connect=" + connectString, "--timeout=120");
    builder.environment().put("INTERVALKV_JAVA_OPTIONS", jvmOptions);
    CommandResult result = Commands.runProcess(builder);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
  }

  private static boolean sendHttpRequest(int targetPort) {
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), targetPort)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void assertSuccessfulExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).as("has exited").isTrue();
    assertThat(process.exitValue()).isEqualTo(ExitCode.SUCCESS);
  }
}
