package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.createCommand;
import static io.intervalkv.cli.Commands.runCommand;
import static io.intervalkv.cli.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.NodeProcess;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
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
  void printsTheChangesOfAFeedAndContinuesAtItsCursor() {
    Key key = Key.of("bin/1").withNamespace("fed");
    runClient("changes", "fed").assertError(ExitCode.FAILURE, "no feed of namespace \"fed\"");
    runClient("feed", "create", "fed").assertSuccess();
    long version = commitWrite(transaction -> transaction.put(key, new byte[] {0}));

    List<String> lines = runClient("changes", "fed").assertSuccess().lines().toList();

    String line = "{\"version\":%d,\"namespace\":\"fed\",\"partition\":\"bin/1\",%s}";
    assertThat(lines)
        .filteredOn(text -> !text.startsWith("{\"watermark\""))
        .containsExactly(line.formatted(version, "\"value_base64\":\"AA==\""));
    JsonObject last = JsonParser.parseString(lines.getLast()).getAsJsonObject();
    assertThat(last.get("watermark").getAsLong()).isGreaterThanOrEqualTo(version);

    String cursor = last.get("cursor").getAsString();
    long deleteVersion = commitWrite(transaction -> transaction.delete(key));
    assertThat(runClient("changes", "fed", "--cursor", cursor).assertSuccess().lines())
        .filteredOn(text -> !text.startsWith("{\"watermark\""))
        .containsExactly(line.formatted(deleteVersion, "\"deleted\":true"));
    runClient("changes", "other", "--cursor", cursor).assertError(ExitCode.USAGE_ERROR, "belongs");
    assertThat(runClient("feed", "list").assertSuccess())
        .containsPattern("namespace \"fed\": retention_seconds=86400 .* on_all_shards=true");
    runClient("feed", "delete", "fed").assertSuccess();
    runClient("changes", "fed", "--cursor", cursor, "--follow")
        .assertError(ExitCode.FAILURE, "no feed");
  }

  private static long commitWrite(Consumer<Transaction> writer) {
    return database
        .runTransactionForResult(
            LONG_TIMEOUT,
            transaction -> {
              writer.accept(transaction);
              return true;
            })
        .commitVersion()
        .orElseThrow();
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
              .putInt(6)
              .putInt(6)
              .putInt(25, endpoint)
              .array();
      assertThat(exchangeBytes(node, "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8)))
          .contains("IntervalKV protocol");
      assertThat(exchangeBytes(node, handshake, HexFormat.of().parseHex("7fffffff")))
          .contains("frame size");
      String openChunk = "00000017" + "00" + "00000001" + "00".repeat(18);
      String dataChunk = "0000000e" + "01" + "00000001" + "000000050100010163";
      assertThat(exchangeBytes(node, handshake, HexFormat.of().parseHex(openChunk + dataChunk)))
          .contains("unknown request type 99");
    }
    runClient("put", "after malformed input", "1").assertSuccess();
    assertThat(cluster.getNodes()).allMatch(NodeProcess::isRunning);
  }

  @Test
  void runsTheReadmeExample() throws IOException {
    List<DocumentedProgram> programs = DocumentedProgram.compilePrograms("README.md", directory);
    assertThat(programs).hasSize(1);
    programs.getFirst().verifyOutput(cluster.getConnectString());
  }

  @TestFactory
  Stream<DynamicTest> runsTheRecipes() throws IOException {
    return DocumentedProgram.compilePrograms("docs/recipes.md", directory).stream()
        .map(
            program ->
                DynamicTest.dynamicTest(
                    program.className(), () -> program.verifyOutput(cluster.getConnectString())));
  }

  @Test
  void putsARowThatExpires() throws Exception {
    runClient("put", "hold", "1", "--ttl=0").assertError(ExitCode.USAGE_ERROR, "--ttl");
    runClient("put", "hold", "1", "--ttl=1", "--counter")
        .assertError(ExitCode.USAGE_ERROR, "cannot expire");
    runClient("put", "hold", "1", "--ttl=3600").assertSuccess();
    assertThat(runClient("get", "hold", "--json").assertSuccess()).contains("\"expiry_time\":\"2");
    runClient("put", "hold", "2", "--ttl=0.1").assertSuccess();

    Conditions.waitUntil(
        Duration.ofMinutes(1),
        () -> database.runTransaction(transaction -> transaction.get(Key.of("hold"))).isEmpty());
  }

  @Test
  void putsAddsToAndDeletesACounter() {
    runClient("add", "stock", "1").assertError(ExitCode.KEY_ABSENT, "is absent");
    runClient("put", "stock", "ten", "--counter").assertError(ExitCode.USAGE_ERROR, "integer");
    runClient("put", "stock", "10", "--counter").assertSuccess();
    assertThat(runClient("add", "stock", "-7", "--min=0").assertSuccess()).startsWith("COMMITTED");
    runClient("add", "stock", "-4", "--min=0").assertError(ExitCode.BOUND_VIOLATED, "stock");
    runClient("add", "stock", "1", "--min=1", "--max=0").assertError(ExitCode.USAGE_ERROR, "--min");
    assertThat(runClient("get", "stock").assertSuccess()).isEqualTo("3\n");
    assertThat(runClient("get", "stock", "--json").assertSuccess()).contains("\"value\":3,");
    runClient("delete", "stock").assertSuccess();
    runClient("put", "stock", "10").assertSuccess();
    runClient("add", "stock", "1").assertError(ExitCode.FAILURE, "NOT_A_COUNTER");
  }

  @Test
  void scansOneLinePerRow() {
    database.runTransaction(
        transaction -> {
          transaction.put(
              Key.of("route", "a\tb"), "é\n\\\u001b\u2028".getBytes(StandardCharsets.UTF_8));
          transaction.putCounter(Key.of("route", "b"), -3);
          transaction.put(Key.of("route", "c"), new byte[] {'x', (byte) 0xC3});
          return null;
        });
    assertThat(runClient("scan", "route").assertSuccess())
        .isEqualTo("a\\tb\té\\n\\\\\\x1b\\xe2\\x80\\xa8\nb\t-3\nc\tx\\xc3\n");
    assertThat(runClient("scan", "726f757465", "--hex", "--start=62", "--reverse").assertSuccess())
        .isEqualTo("63\t78c3\n62\t-3\n");
    assertThat(runClient("scan", "route", "--json", "--end=c").assertSuccess())
        .hasLineCount(2)
        .startsWith("{\"sort\":\"a\\tb\",\"value\":\"é\\n")
        .contains("{\"sort\":\"b\",\"value\":-3,\"version\":");
    runClient("scan", "route", "--json", "--prefix=c").assertError(ExitCode.FAILURE, "--hex");
    assertThat(runClient("scan", "route", "--start=c", "--end=a").assertSuccess()).isEmpty();
    runClient("scan", "route", "--limit=0").assertError(ExitCode.USAGE_ERROR, "--limit");
  }

  @Test
  void scansAPartitionOfManyPages() {
    List<String> sortKeys = IntStream.range(10_000, 22_000).mapToObj(Integer::toString).toList();
    for (List<String> half : List.of(sortKeys.subList(0, 6000), sortKeys.subList(6000, 12_000))) {
      database.runTransaction(
          LONG_TIMEOUT,
          transaction -> {
            half.forEach(sort -> transaction.put(Key.of("many-rows", sort), new byte[0]));
            return null;
          });
    }
    assertThat(runClient("scan", "many-rows").assertSuccess().lines().map(String::strip).toList())
        .isEqualTo(sortKeys);
    assertThat(
            runClient("scan", "many-rows", "--reverse", "--limit=11000")
                .assertSuccess()
                .lines()
                .map(String::strip)
                .toList())
        .isEqualTo(sortKeys.reversed().subList(0, 11_000));
  }

  @Test
  void listsContendedKeys() {
    Key key = Key.of("hot\nkey");
    assertThat(readStatusAfterConflicts(key, "status")).contains("contended key \"hot\\x0akey\"  ");
    assertThat(readStatusAfterConflicts(key, "status", "--json"))
        .contains("\"partition_hex\":\"686f740a6b6579\"");
  }

  /** Conflicts continue while the command runs, because a shard reports only recent ones. */
  private static String readStatusAfterConflicts(Key key, String... arguments) {
    causeLostUpdate(key);
    CompletableFuture<CommandResult> status =
        CompletableFuture.supplyAsync(() -> runClient(arguments));
    while (!status.isDone()) {
      causeLostUpdate(key);
    }
    return status.join().assertSuccess();
  }

  private static void causeLostUpdate(Key key) {
    List<Transaction> transactions =
        List.of(database.beginTransaction(), database.beginTransaction());
    for (Transaction transaction : transactions) {
      transaction.get(key);
      transaction.put(key, new byte[0]);
    }
    transactions.forEach(Transaction::commit);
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
      byte[] reply = {};
      for (byte[] message : messages) {
        socket.getOutputStream().write(message);
        int payloadBytes = ByteBuffer.wrap(socket.getInputStream().readNBytes(4)).getShort(2);
        reply = socket.getInputStream().readNBytes(payloadBytes);
      }
      return new String(reply, StandardCharsets.UTF_8);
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
