package io.intervalkv.gateway;

import static io.intervalkv.gateway.GatewayIsolationTest.findKey;
import static io.intervalkv.gateway.GatewayIsolationTest.stopTwoNodes;
import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createKey;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The calls that wait for a key on an available shard. */
class GatewayHeldKeyTest {
  private static final int MAX_CALL_COUNT = 16;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int CALL_INTERVAL_MILLIS = 250;

  @Test
  void refusesEachKindOfAccessThatAnOutageBlocksOnceItsShareIsFull() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = stopTwoNodes(cluster, map);
      String partition = findKey(map, shard -> !unavailableShards.contains(shard));
      holdKeys(database, partition, findKey(map, unavailableShards::contains));

      var writtenKey = createKey(partition);
      var readKey = writtenKey.toBuilder().setSort(ByteString.copyFromUtf8("read"));
      List<List<TransactRequest.Builder>> attempts =
          List.of(
              List.of(createRead(partition)),
              List.of(
                  createRead(partition)
                      .setOptions(TransactionOptions.newBuilder().setSnapshot(true))),
              List.of(createRead().setRead(Read.newBuilder().addUpdateKeys(writtenKey))),
              List.of(createRead().setScan(Scan.newBuilder().setPartition(writtenKey))),
              List.of(createCommit(createPut(partition, "value"))),
              List.of(
                  createRead().setRead(Read.newBuilder().addUpdateKeys(readKey)),
                  createCommit(createPut(partition, "value").setKey(readKey))));
      List<Future<Boolean>> results =
          attempts.stream()
              .map(attempt -> attempt.stream().map(TransactRequest.Builder::build).toList())
              .map(attempt -> executor.submit(() -> isRefusedForHeldKey(cluster, attempt)))
              .toList();
      for (int index = 0; index < attempts.size(); index++) {
        assertThat(results.get(index).get()).as("refusal of %s", attempts.get(index)).isTrue();
      }
    }
  }

  @Test
  void countsCallsThatWaitForAnIntentWithoutAnOutage() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 4);
        TestGateway gateway = new TestGateway(cluster, 100, 32 << 20)) {
      var read =
          createRead()
              .setRead(Read.newBuilder().addUpdateKeys(createKey("key")))
              .setOptions(TransactionOptions.newBuilder().setTimeoutMs(120_000))
              .build();
      for (int index = 0; index < 100; index++) {
        gateway.openStream().call().write(read);
      }
      gateway.waitUntil(budget -> budget.getCallCount() == 100);

      for (int count = 0; count < 40; count++) {
        Thread.sleep(100);
        assertThat(gateway.server.getBudget().getStalledCount()).isZero();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The first call for each held key is admitted, and then counts toward --max-calls",
      withExceptions = AssertionError.class)
  void servesAFreeKeyWhileEachCallWaitsForADifferentHeldKey() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        TestGateway gateway = new TestGateway(cluster, MAX_CALL_COUNT, 32 << 20)) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = stopTwoNodes(cluster, map);
      String partition = findKey(map, shard -> !unavailableShards.contains(shard));
      holdKeys(database, partition, findKey(map, unavailableShards::contains));

      var options = TransactionOptions.newBuilder().setTimeoutMs(120_000);
      for (int index = 0; index < 2 * MAX_CALL_COUNT; index++) {
        var read = createRowRead(partition, "held" + index).setOptions(options);
        gateway.openStream().call().write(read.build());
        Thread.sleep(CALL_INTERVAL_MILLIS);
      }
      gateway.waitUntil(budget -> budget.getStalledCount() == MAX_CALL_COUNT);

      assertThat(gateway.sendRequest(createRowRead(partition, "free")).getError().getMessage())
          .isEmpty();
    }
  }

  private static TransactRequest.Builder createRowRead(String partition, String sort) {
    var key = createKey(partition).toBuilder().setSort(ByteString.copyFromUtf8(sort));
    return createRead().setRead(Read.newBuilder().addKeys(key));
  }

  /** Leaves a transaction undecided. Requires a session that saw no outage. */
  private static void holdKeys(Database database, String partition, String unavailableKey) {
    database.runTransaction(
        transaction -> {
          transaction.put(Key.of(partition), new byte[0]);
          return true;
        });
    Transaction holder =
        database.beginTransaction(
            io.intervalkv.client.TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(3)));
    assertThat(holder.get(Key.of(partition, "read"))).isEmpty();
    holder.put(Key.of(partition), new byte[0]);
    for (int index = 0; index < 2 * MAX_CALL_COUNT; index++) {
      holder.put(Key.of(partition, "held" + index), new byte[0]);
    }
    holder.put(Key.of(unavailableKey), new byte[0]);
    assertThat(holder.commit()).isInstanceOf(CommitResult.Unknown.class);
  }

  /** Starts calls on a new gateway until one is refused for its key, for at most 30 s. */
  private static boolean isRefusedForHeldKey(EmbeddedCluster cluster, List<TransactRequest> attempt)
      throws InterruptedException {
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        TestGateway gateway = new TestGateway(cluster, MAX_CALL_COUNT, 32 << 20)) {
      for (int callCount = 1; callCount <= 30_000 / CALL_INTERVAL_MILLIS; callCount++) {
        var _ =
            executor.submit(() -> errors.add(runCall(gateway, attempt).getError().getMessage()));
        Thread.sleep(CALL_INTERVAL_MILLIS);
        if (errors.stream().anyMatch(error -> error.contains("a key of the request is held"))) {
          assertThat(callCount).isGreaterThan(MAX_CALL_COUNT);
          return true;
        }
      }
      return false;
    }
  }

  private static TransactResponse runCall(TestGateway gateway, List<TransactRequest> attempt)
      throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    var firstRequest = attempt.getFirst().toBuilder();
    firstRequest.setOptions(firstRequest.getOptions().toBuilder().setTimeoutMs(TIMEOUT_MILLIS));
    TransactResponse response = stream.sendRequest(firstRequest);
    int retryCount = 0;
    int index = 1;
    while (response.hasRetry() || (response.hasRows() && index < attempt.size())) {
      if (response.hasRetry()) {
        retryCount++;
        index = 0;
      }
      response = stream.sendRequest(attempt.get(index++).toBuilder().setRetryCount(retryCount));
    }
    stream.call().halfClose();
    return response;
  }
}
