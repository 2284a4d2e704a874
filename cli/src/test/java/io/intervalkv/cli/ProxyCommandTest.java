package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.localcluster.Signals;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ProxyCommandTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final List<Key> KEYS =
      IntStream.range(0, 40).mapToObj(index -> Key.of("count/" + index)).toList();

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(3, 6);

  private String address = LoopbackPorts.HOST + ":" + LoopbackPorts.findFreeRange(1);
  private final Queue<Increment> increments = new ConcurrentLinkedQueue<>();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final List<AtomicInteger> commitCounts =
      Stream.generate(AtomicInteger::new).limit(6).toList();
  private volatile boolean isStopped;
  private Process proxy;

  private record Increment(Set<Key> keys, CommitResult result) {}

  @AfterEach
  void killProxy() throws InterruptedException {
    if (proxy != null) {
      proxy.destroyForcibly().waitFor();
    }
  }

  @Test
  void appliesExactlyTheCommittedTransactionsAcrossAPauseAndAKill() throws Exception {
    startProxy();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> sessions = new ArrayList<>();
      commitCounts.forEach(
          commitCount -> sessions.add(executor.submit(() -> runSession(commitCount))));
      try {
        waitForCommits();
        assertThat(Signals.trySendSignal(proxy.toHandle(), "STOP")).isTrue();
        waitForFailures();
        assertThat(Signals.trySendSignal(proxy.toHandle(), "CONT")).isTrue();
        waitForCommits();
        killProxy();
        waitForFailures();
        startProxy();
        waitForCommits();
        CLUSTER.stopNode(0);
        waitForCommits();
        CLUSTER.startNode(0);
        CLUSTER.waitUntilHealthy();
        waitForCommits();
      } finally {
        isStopped = true;
      }
      for (Future<?> session : sessions) {
        session.get();
      }
    }
    try (Database database = CLUSTER.connect()) {
      Map<Key, Integer> expectedCounts = new HashMap<>();
      for (Increment increment : increments) {
        CommitResult result = increment.result();
        while (result instanceof CommitResult.Unknown unknown) {
          result = database.getOutcome(unknown.id());
        }
        if (result instanceof CommitResult.Committed) {
          increment.keys().forEach(key -> expectedCounts.merge(key, 1, Integer::sum));
        }
      }
      List<Optional<byte[]>> values =
          database.runTransaction(transaction -> transaction.getAll(KEYS));
      assertThat(values)
          .map(ProxyCommandTest::decodeCount)
          .isEqualTo(KEYS.stream().map(key -> expectedCounts.getOrDefault(key, 0)).toList());
    }
  }

  @Test
  void servesCommandsAndLargeValuesAndStopsCleanly() throws Exception {
    startProxy();
    Commands.runClient(address, "put", "a", "b").assertSuccess();
    assertThat(Commands.runClient(CLUSTER.getConnectString(), "get", "a").assertSuccess())
        .isEqualTo("b");
    byte[] value = new byte[1 << 20];
    new Random(1).nextBytes(value);
    List<Key> keys = IntStream.range(0, 8).mapToObj(index -> Key.of("large/" + index)).toList();
    try (Database database = Database.connect(address)) {
      TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));
      database.runTransaction(
          options,
          transaction -> {
            keys.forEach(key -> transaction.put(key, value));
            return true;
          });
      List<Optional<byte[]>> values =
          database.runTransaction(options, transaction -> transaction.getAll(keys));
      assertThat(values).allMatch(read -> Arrays.equals(read.orElseThrow(), value));
    }
    proxy.toHandle().destroy();
    assertThat(proxy.waitFor()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void servesAUnixSocketAndReplacesOnlyAStaleOne(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("proxy.sock"), "data");
    address = "unix:" + file;
    Commands.runClient(CLUSTER.getConnectString(), "proxy", "--listen=" + address)
        .assertError(ExitCode.FAILURE, "is not a socket");
    assertThat(file).hasContent("data");
    Files.delete(file);

    startProxy();
    Commands.runClient(CLUSTER.getConnectString(), "proxy", "--listen=" + address)
        .assertError(ExitCode.FAILURE, "in use");
    Commands.runClient(address, "put", "unix", "b").assertSuccess();
    try (Database database = Database.connect(address)) {
      killProxy();
      startProxy();
      TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));
      Optional<byte[]> value =
          database.runTransaction(options, transaction -> transaction.get(Key.of("unix")));
      assertThat(value.orElseThrow()).containsExactly('b');
    }

    proxy.toHandle().destroy();
    assertThat(proxy.waitFor()).isZero();
    assertThat(file).doesNotExist();
  }

  @Test
  void reportsAnInvalidListenAddress() {
    Commands.runClient(
            CLUSTER.getConnectString(),
            "proxy",
            "--listen=" + address.replace(LoopbackPorts.HOST, "0.0.0.0"))
        .assertError(ExitCode.USAGE_ERROR, "--insecure");
    NodeAddress nodeAddress = ConnectString.parse(CLUSTER.getConnectString()).seeds().getFirst();
    Commands.runClient(CLUSTER.getConnectString(), "proxy", "--listen=" + nodeAddress)
        .assertError(ExitCode.FAILURE, "cannot listen on " + nodeAddress, "in use");
  }

  private void startProxy() throws IOException {
    proxy =
        Commands.createCommand(
                "proxy",
                "--connect=" + CLUSTER.getConnectString(),
                "--listen=" + address,
                "--loops=2",
                "--parent-pid=" + ProcessHandle.current().pid())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(proxy.inputReader().readLine()).isEqualTo(address);
  }

  private void waitForCommits() throws Exception {
    commitCounts.forEach(count -> count.set(0));
    Conditions.waitUntil(
        PROGRESS_TIMEOUT, () -> commitCounts.stream().allMatch(count -> count.get() >= 20));
  }

  /** Also shows that the sessions have no other route to the nodes. */
  private void waitForFailures() throws Exception {
    failureCount.set(0);
    Conditions.waitUntil(PROGRESS_TIMEOUT, () -> failureCount.get() >= commitCounts.size());
  }

  private void runSession(AtomicInteger commitCount) {
    Random random = new Random(commitCounts.indexOf(commitCount));
    try (Database database = Database.connect(address)) {
      while (!isStopped) {
        List<Key> keys =
            random.ints(0, KEYS.size()).distinct().limit(3).mapToObj(KEYS::get).toList();
        Transaction transaction =
            database.beginTransaction(
                TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));
        try {
          List<Optional<byte[]>> values = transaction.getAllForUpdate(keys);
          for (int index = 0; index < keys.size(); index++) {
            transaction.put(
                keys.get(index),
                ByteBuffer.allocate(Integer.BYTES)
                    .putInt(decodeCount(values.get(index)) + 1)
                    .array());
          }
          CommitResult result = transaction.commit();
          increments.add(new Increment(Set.copyOf(keys), result));
          if (result instanceof CommitResult.Committed) {
            commitCount.incrementAndGet();
          } else if (result instanceof CommitResult.Unknown) {
            failureCount.incrementAndGet();
          }
        } catch (DatabaseException exception) {
          transaction.rollback();
          failureCount.incrementAndGet();
        }
      }
    }
  }

  private static int decodeCount(Optional<byte[]> value) {
    return value.map(bytes -> ByteBuffer.wrap(bytes).getInt()).orElse(0);
  }
}
