package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.createCommand;
import static io.intervalkv.cli.Commands.runCommand;
import static io.intervalkv.cli.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.bench.cluster.NodeProcess;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.Endpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands and programs against one healthy cluster of three processes. */
class ClientCommandsTest {
  private static final TransactionOptions LONG_TIMEOUT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));

  private static LocalCluster cluster;
  private static Database database;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startTemporary(3, 4);
    database = Database.connect(cluster.getConnectString());
  }

  @AfterAll
  static void deleteCluster() {
    database.close();
    cluster.close();
    assertThat(cluster.getDirectory()).doesNotExist();
    assertThat(cluster.getNodes()).noneMatch(NodeProcess::isRunning);
  }

  @Test
  void putsGetsAndDeletesAKey() {
    assertThat(runClient("put", "bin/1", "a b\n").assertSuccess()).startsWith("COMMITTED id=");
    assertThat(runClient("get", "bin/1").assertSuccess()).isEqualTo("a b\n");
    assertThat(runClient("delete", "bin/1").assertSuccess()).startsWith("COMMITTED id=");
    runClient("get", "bin/1").assertError(ExitCode.KEY_ABSENT, "\"bin/1\" is absent");
    CommandResult secondDelete = runClient("delete", "bin/1", "--json");
    assertThat(secondDelete.exitCode()).isEqualTo(ExitCode.KEY_ABSENT);
    assertThat(secondDelete.getStdout()).isEqualTo("{\"found\":false}\n");
  }

  @Test
  void distinguishesAnEmptyValueFromAnAbsentKey() {
    runClient("put", "empty", "").assertSuccess();
    assertThat(runClient("get", "empty").assertSuccess()).isEmpty();
  }

  @Test
  void readsAndPrintsHexadecimal() {
    runClient("put", "00ff", "c328", "--sort", "01", "--namespace", "depot", "--hex")
        .assertSuccess();
    Key key = Key.of(new byte[] {0, -1}, new byte[] {1}).withNamespace("depot");
    assertThat(readValue(key)).containsExactly(0xC3, 0x28);
    assertThat(runClient("get", "00ff", "--sort=01", "--namespace=depot", "--hex").assertSuccess())
        .isEqualTo("c328\n");
  }

  @Test
  void keepsArgumentsAsPlainText() throws IOException {
    String fileArgument = "@" + Files.writeString(directory.resolve("arguments"), "other");
    runClient("put", fileArgument, "-5").assertSuccess();
    assertThat(readValue(Key.of(fileArgument))).asString().isEqualTo("-5");

    // The shell creates the non-ASCII bytes, because this JVM may itself run under LANG=C.
    ProcessBuilder builder = createCommand("put", "--connect", cluster.getConnectString(), "--");
    builder
        .command()
        .addAll(0, List.of("bash", "-c", "\"$@\" $'\\xc3\\xa9' $'--\\xe2\\x82\\xac'", "-"));
    builder.environment().put("LC_ALL", "C");
    runProcess(builder).assertSuccess();
    assertThat(readValue(Key.of("é"))).asString(StandardCharsets.UTF_8).isEqualTo("--€");
  }

  @Test
  void reportsOutcomesAndValuesAsJson() {
    JsonObject put = parseJson(runClient("put", "json", "\"<a>\"", "--json"));
    assertThat(put.get("status").getAsString()).isEqualTo("COMMITTED");
    assertThat(parseJson(runClient("outcome", put.get("id").getAsString(), "--json")))
        .isEqualTo(put);
    JsonObject get = parseJson(runClient("get", "json", "--json"));
    assertThat(get.get("value").getAsString()).isEqualTo("\"<a>\"");
    assertThat(get.get("version")).isEqualTo(put.get("version"));
  }

  @Test
  void abortsAnUncommittedTransactionOnAnOutcomeQuery() {
    Transaction transaction = database.beginTransaction();
    transaction.put(Key.of("uncommitted"), new byte[1]);
    assertThat(runClient("outcome", transaction.getId().toString()).assertSuccess())
        .isEqualTo("ABORTED id=" + transaction.getId() + "\n");
    assertThat(transaction.commit()).isInstanceOf(CommitResult.Aborted.class);
  }

  @Test
  void printsTheStatus() {
    cluster.waitUntilServing();
    JsonObject status = parseJson(runClient("status", "--json"));
    assertThat(status.get("tolerated_failure_count").getAsInt()).isEqualTo(1);
    assertThat(status.getAsJsonArray("nodes")).hasSize(3);
    assertThat(runClient("status").assertSuccess()).contains("4 data shards", "zone3");
  }

  @Test
  void reportsUsageErrors() {
    runCommand().assertError(ExitCode.USAGE_ERROR, "subcommand");
    runClient("get", "a", "--unknown\nflag").assertError(ExitCode.USAGE_ERROR, "--unknown flag");
    runClient("put", "a").assertError(ExitCode.USAGE_ERROR, "--value-file");
    runClient("get", "abc", "--hex").assertError(ExitCode.USAGE_ERROR, "not hexadecimal");
    runClient("outcome", "17").assertError(ExitCode.USAGE_ERROR, "transaction id");
    runClient("status", "--timeout=0").assertError(ExitCode.USAGE_ERROR, "--timeout");
    runCommand("status", "--connect=a").assertError(ExitCode.USAGE_ERROR, "not host:port");
  }

  @Test
  void storesTheLargestValueAndRefusesLargerInput() throws IOException {
    byte[] value = createRandomBytes(Limits.MAX_VALUE_BYTES);
    Path file = Files.write(directory.resolve("value"), value);
    runProcess(
            createCommand("put", "large", "--value-file=-", "--connect", cluster.getConnectString())
                .redirectInput(file.toFile()))
        .assertSuccess();
    Files.write(file, new byte[Limits.MAX_VALUE_BYTES + 1]);
    runClient("put", "large", "--value-file=" + file).assertError(ExitCode.FAILURE, "4194304");
    runClient("get", "k".repeat(4097)).assertError(ExitCode.FAILURE, "key size", "4096");
    runClient("get", "large", "--json").assertError(ExitCode.FAILURE, "--hex");
    assertThat(runClient("get", "large").stdoutBytes()).isEqualTo(value);
  }

  @Test
  void commitsTheLargestTransactionOnOneShard() {
    List<Key> keys = IntStream.range(0, 4).mapToObj(index -> Key.of("bytes", "" + index)).toList();
    byte[] value = createRandomBytes(Limits.MAX_VALUE_BYTES - keys.getFirst().getSizeBytes());
    commitLargestTransaction(keys, value);
  }

  @Test
  void commitsTheLargestKeyCount() {
    commitLargestTransaction(
        IntStream.range(0, Limits.MAX_TRANSACTION_KEY_COUNT)
            .mapToObj(index -> Key.of("count/" + index))
            .toList(),
        createRandomBytes(100));
  }

  @Test
  void closesOnlyTheConnectionThatSendsMalformedInput() throws IOException {
    for (NodeProcess node : cluster.getNodes()) {
      int endpoint = Endpoints.createEndpoint(node.getNumber(), 0);
      byte[] handshake =
          ByteBuffer.allocate(29)
              .putInt(0x49564B56)
              .putInt(1)
              .putInt(1)
              .putInt(25, endpoint)
              .array();
      assertThat(exchangeBytes(node, "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8)))
          .contains("IntervalKV protocol");
      assertThat(exchangeBytes(node, handshake, HexFormat.of().parseHex("7fffffff")))
          .contains("frame size");
      assertThat(exchangeBytes(node, handshake, HexFormat.of().parseHex("0000000401010163")))
          .contains("unknown request type 99");
    }
    runClient("put", "after malformed input", "1").assertSuccess();
    assertThat(cluster.getNodes()).allMatch(NodeProcess::isRunning);
  }

  @Test
  void runsTheReadmeExample() throws IOException {
    Matcher example =
        Pattern.compile("```java\n(.*?)```.*?```text\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Commands.PROJECT_ROOT.resolve("README.md")));
    assertThat(example.find()).isTrue();
    Path source = Files.writeString(directory.resolve("Reserve.java"), example.group(1));
    String binaries = System.getProperty("java.home") + "/bin/";
    String classPath = directory + ":" + runCommand("class-path").assertSuccess().strip();
    runProcess(
            new ProcessBuilder(
                binaries + "javac", "--release=17", "-cp", classPath, source.toString()))
        .assertSuccess();
    CommandResult result =
        runProcess(
            new ProcessBuilder(
                binaries + "java", "-cp", classPath, "Reserve", cluster.getConnectString()));
    assertThat(result.getStdout()).as(result.stderr()).isEqualTo(example.group(2));
    assertThat(result.exitCode()).isZero();
  }

  /** Writes {@code keys}, checks that the transaction accepts nothing more, and reads them back. */
  private static void commitLargestTransaction(List<Key> keys, byte[] value) {
    database.runTransaction(
        LONG_TIMEOUT,
        transaction -> {
          keys.forEach(key -> transaction.put(key, value));
          assertThatThrownBy(() -> transaction.put(Key.of("excess"), new byte[0]))
              .isInstanceOf(LimitExceededException.class);
          return null;
        });
    List<Optional<byte[]>> values =
        database.runTransaction(LONG_TIMEOUT, transaction -> transaction.getAll(keys));
    assertThat(values)
        .hasSameSizeAs(keys)
        .allMatch(actual -> Arrays.equals(actual.orElseThrow(), value));
  }

  /** Sends each message after the answer to the last, and returns the rest of the stream. */
  private static String exchangeBytes(NodeProcess node, byte[]... messages) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.getAddress().port())) {
      socket.setSoTimeout(30_000);
      for (int index = 0; index < messages.length; index++) {
        socket.getOutputStream().write(messages[index]);
        int payloadBytes = ByteBuffer.wrap(socket.getInputStream().readNBytes(4)).getShort(2);
        if (index < messages.length - 1) {
          socket.getInputStream().skipNBytes(payloadBytes);
        }
      }
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static byte[] readValue(Key key) {
    return database.runTransaction(transaction -> transaction.get(key)).orElseThrow();
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  private static JsonObject parseJson(CommandResult result) {
    return JsonParser.parseString(result.assertSuccess()).getAsJsonObject();
  }

  private static CommandResult runClient(String... arguments) {
    return Commands.runClient(cluster.getConnectString(), arguments);
  }
}
