package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.bench.documents.DocumentBenchmark;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Database;
import io.intervalkv.gateway.GatewayServer;
import io.intervalkv.gateway.GatewaySettings;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchWorkloadsTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startTemporary(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void reusesDocumentsAndWritesReport(@TempDir Path directory) throws IOException {
    String flags = "documents --keys 150 --rate 40 --warmup-seconds 0 --seconds 1 --reuse-data";
    assertThat(runBenchmark(flags).get("load_seconds").getAsDouble()).isPositive();

    Path reportFile = directory.resolve("report.html");
    JsonObject result = runBenchmark(flags + " --update-percent 100 --report " + reportFile);
    assertThat(result.get("load_seconds").getAsDouble()).isZero();
    assertThat(result.get("request_count").getAsInt()).isEqualTo(40);
    assertThat(result.get("verified_group_count").getAsInt()).isPositive();
    assertThat(Files.readString(reportFile)).contains("<svg", "documents on 150 keys");
  }

  @Test
  void loadsDocumentsFromTwoMachinesAndResumesWithoutRewritingThem() {
    String flags =
        "documents --dataset 1 --keys 1500 --value-bytes 48000 --rate 20 --warmup-seconds 0 --seconds 1 --reuse-data --verify-all";
    String machineFlags =
        "%s --machine-count 2 --coordinator %s:%d --machine-index "
            .formatted(flags, LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1));
    CompletableFuture<CommandResult> otherMachine =
        CompletableFuture.supplyAsync(
            () -> runCommand(machineFlags + 1), Thread::startVirtualThread);
    JsonObject result = runBenchmark(machineFlags + 0 + " --seed 1");
    assertThat(otherMachine.join().exitCode()).as(otherMachine.join().stderr()).isZero();
    assertThat(result.get("verified_document_count").getAsInt()).isEqualTo(1500);
    assertThat(result.get("request_count").getAsInt()).isBetween(1, 19);

    // Without its marker, the load counts as interrupted after its last segment.
    try (Database database = Database.connect(cluster.getConnectString())) {
      database.runTransaction(
          transaction -> {
            transaction.delete(createDocumentKey(-1));
            transaction.delete(createDocumentKey(1499));
            return true;
          });
    }
    CommandResult resumption = runCommand(flags);
    assertThat(resumption.stderr()).contains("Loading 1,500 documents");
    assertThat(resumption.getStdout()).contains("absent document: index 1499");
    assertThat(resumption.exitCode()).isEqualTo(ExitCode.VIOLATION);
  }

  private static Key createDocumentKey(int index) {
    return Key.of(ByteBuffer.allocate(6).putShort((short) 1).putInt(index).array())
        .withNamespace(DocumentBenchmark.NAMESPACE);
  }

  @Test
  void timesEachOperationThroughEachInterface() {
    JsonObject result = runBenchmark("operations --warmup-seconds 0 --seconds 1");
    // 12 cases for each form of the Java client and for the gateway, and 8 for the command line.
    assertThat(result.getAsJsonArray("cases")).hasSize(44);
  }

  @Test
  void verifiesContendedReservationsThroughAGateway() throws IOException {
    try (GatewayServer gateway =
        GatewayServer.start(
            new GatewaySettings(
                new NodeAddress(LoopbackPorts.HOST, 0),
                ConnectString.parse(cluster.getConnectString()),
                /* isListenerPlaintext= */ false,
                /* isInsecure= */ false,
                /* loopCount= */ 1,
                GatewaySettings.DEFAULT_MAX_CALL_COUNT,
                GatewaySettings.MAX_MESSAGE_BYTES))) {
      JsonObject result =
          runBenchmark(
              "reservation --keys 1000 --capacity 2 --rate 100 --warmup-seconds 1 --seconds 2 --no-hints --sessions 4 --gateway %s:%d"
                  .formatted(LoopbackPorts.HOST, gateway.getPort()));

      assertThat(result.get("committed_count").getAsLong())
          .isBetween(1L, gateway.getLoad().responseCounts().get("committed"));
      assertThat(result.get("history_transaction_count").getAsInt()).isPositive();
    }
  }

  private static CommandResult runCommand(String flags) {
    return Commands.runClient(
        cluster.getConnectString(), ("bench " + flags + " --json").split(" "));
  }

  private static JsonObject runBenchmark(String flags) {
    CommandResult result = runCommand(flags);
    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    return JsonParser.parseString(result.getStdout()).getAsJsonObject();
  }
}
