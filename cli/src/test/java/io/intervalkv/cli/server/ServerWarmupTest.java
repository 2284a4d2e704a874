package io.intervalkv.cli.server;

import static io.intervalkv.cli.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.cli.Commands;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerWarmupTest {
  @TempDir Path root;

  @Test
  void opensNoPlaintextPortIfTheNodeUsesTls() throws Exception {
    CertificateAuthority.createAuthority(root.resolve("authority"))
        .issueCertificate(root.resolve("node"), CertificateRequest.createForRole(AccessRole.NODE));
    ProcessBuilder builder =
        Commands.createCommand(
            "server",
            "--warmup-seconds=60",
            "--tls-directory=" + root.resolve("node"),
            "--data-directory=" + root.resolve("data"),
            "--listen=" + LoopbackPorts.HOST + ":" + LoopbackPorts.findFreeRange(1),
            "--memory-mib=1024",
            "--loops=1");
    builder.environment().put("INTERVALKV_JAVA_OPTIONS", "-Djava.io.tmpdir=" + root);
    Process server =
        builder.redirectErrorStream(true).redirectOutput(root.resolve("log").toFile()).start();
    try {
      waitUntil(Duration.ofMinutes(1), () -> listListeningPorts(server).size() == 3);
      assertThat(listListeningPorts(server))
          .hasSize(3)
          .allSatisfy(
              port ->
                  assertThatThrownBy(
                          () -> Database.connect(LoopbackPorts.HOST + ":" + port).close())
                      .hasMessageContaining("the node requires TLS"));
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  /** The warm-up ignores errors, so an invalid request would silently leave code uncompiled. */
  @Test
  void commitsMostTransactionsOfItsLoad() {
    Random random = new Random(1);
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        Database database = cluster.connect()) {
      assertThat(
              Stream.generate(() -> WarmupLoad.runTransaction(database, random))
                  .limit(200)
                  .filter(CommitResult.Committed.class::isInstance))
          .hasSizeGreaterThan(150);
    }
  }

  @Test
  void discardsOnlyTheOutputOfItsOwnThreads() throws Exception {
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try (ExecutorService otherThread = Executors.newSingleThreadExecutor();
        ExecutorService childThread = Executors.newSingleThreadExecutor()) {
      otherThread.submit(() -> System.err.println("before")).get();
      try (WarmupLogFilter _ = WarmupLogFilter.installFilter()) {
        System.err.println("warm-up");
        childThread.submit(() -> System.err.println("warm-up child")).get();
        otherThread.submit(() -> System.err.println("during")).get();
      }
      childThread.submit(() -> System.err.println("after")).get();
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(UTF_8))
        .contains("before\n", "during\n", "after\n")
        .doesNotContain("warm-up");
  }

  /** Returns the ports of the listening sockets that {@code process} has open. */
  private static Set<Integer> listListeningPorts(Process process) {
    Path directory = Path.of("/proc", String.valueOf(process.pid()));
    Set<Integer> ports = new HashSet<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(directory.resolve("fd"))) {
      Set<String> targets = new HashSet<>();
      for (Path descriptor : descriptors) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // The process has closed the descriptor.
        }
      }
      for (Path table : List.of(directory.resolve("net/tcp"), directory.resolve("net/tcp6"))) {
        for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
          String[] columns = line.trim().split(" +", -1);
          boolean isListening = columns[3].equals("0A");
          if (isListening && targets.contains("socket:[" + columns[9] + "]")) {
            ports.add(Integer.parseInt(columns[1].substring(columns[1].indexOf(':') + 1), 16));
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return ports;
  }
}
