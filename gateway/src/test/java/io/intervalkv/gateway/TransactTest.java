package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createKey;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static io.intervalkv.gateway.TestGateway.createWrites;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.intervalkv.client.Database;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Add;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.Delete;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TransactTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  @AutoClose private final TestGateway gateway = new TestGateway(CLUSTER);

  @Test
  void commitsInTwoRoundTripsWithAnIdThatAnotherGatewayResolves() throws Exception {
    gateway.commitWrites(createPut("old", "1"), createPut("empty", ""));
    TestGateway.Stream stream = gateway.openStream();
    TransactResponse read =
        stream.sendRequest(
            createWrites(createWrite("own").setPutCounter(-5))
                .setRead(
                    createRead("absent", "empty", "own", "old").getRead().toBuilder()
                        .addUpdateKeys(createKey("old"))));
    assertThat(read.getRows().getRowsList())
        .map(TransactTest::formatRow)
        .containsExactly("1", "absent", "", "counter -5", "1");

    TransactResponse commit =
        stream.sendRequest(createCommit(createWrite("old").setDelete(Delete.getDefaultInstance())));
    assertThat(commit.getTransactionId()).isEqualTo(read.getTransactionId());
    assertThat(stream.readResponse()).isNull();
    long version = commit.getCommitted().getVersion();
    assertThat(SessionToken.parse(commit.getSessionToken()).version())
        .isGreaterThanOrEqualTo(version);

    try (TestGateway otherGateway = new TestGateway(CLUSTER)) {
      GetOutcomeResponse outcome = otherGateway.getOutcome(read.getTransactionId());
      assertThat(outcome.getCommitted().getVersion()).isPositive().isEqualTo(version);
      assertThat(SessionToken.parse(outcome.getSessionToken()).version())
          .isGreaterThanOrEqualTo(version);
      assertThat(otherGateway.sendRequest(createRead("old", "own")).getRows().getRowsList())
          .map(TransactTest::formatRow)
          .containsExactly("absent", "counter -5");
    }
  }

  @Test
  void refusesCallersDuringRestore() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        TestGateway connectedGateway = new TestGateway(cluster);
        Database restoreSession = cluster.connect();
        RestoreRun run = ToolAccess.getAccess(restoreSession).createRestoreRun()) {
      run.beginWriting("backup", "/backup", /* isResumeAllowed= */ false).join();

      assertThat(
              List.of(
                  connectedGateway.sendRequest(createRead("key")),
                  connectedGateway.commitWrites(createPut("key", "1"))))
          .allSatisfy(
              response -> {
                assertThat(response.getError().getCode()).isEqualTo(Code.UNAVAILABLE);
                assertThat(response.getError().getMessage())
                    .contains("until its restore is complete");
              });

      run.unlockCluster().join();
      assertThat(connectedGateway.commitWrites(createPut("key", "1")).hasCommitted()).isTrue();
    }
  }

  @Test
  void ordersACommitAfterItsSessionToken() throws Exception {
    // Ahead of the clock, so that only the token can cause this order.
    SessionToken token =
        SessionToken.parse(gateway.commitWrites(createPut("token", "1")).getSessionToken());
    SessionToken laterToken = FutureTokens.createToken(CLUSTER, token.version() + 3_000_000);
    TransactResponse response =
        gateway.sendRequest(
            createCommit(createPut("unrelated", "1"))
                .setOptions(
                    TransactionOptions.newBuilder().setSessionToken(laterToken.toString())));
    assertThat(response.getCommitted().getVersion()).isGreaterThan(laterToken.version());
  }

  @Test
  void includesEveryAcknowledgedCommitInSnapshotWithoutToken() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        TestGateway writer = new TestGateway(cluster);
        TestGateway reader = new TestGateway(cluster)) {
      SessionToken token =
          SessionToken.parse(writer.commitWrites(createPut("other", "0")).getSessionToken());
      for (int index = 1; index <= 6; index++) {
        // Ahead of the clock, like a commit on a shard whose clock is fast.
        token = FutureTokens.createToken(cluster, token.version() + 1_000_000);
        writer.sendRequest(
            createCommit(createPut("parcel" + index, "1"))
                .setOptions(TransactionOptions.newBuilder().setSessionToken(token.toString())));
        TestGateway.Stream snapshot = reader.openStream();
        snapshot.sendRequest(
            createRead("other").setOptions(TransactionOptions.newBuilder().setSnapshot(true)));
        assertThat(snapshot.sendRequest(createRead("parcel" + index)).getRows().getRowsList())
            .map(TransactTest::formatRow)
            .containsExactly("1");
      }
    }
  }

  @Test
  void keepsInvalidTokenFromOtherCallers() throws Exception {
    SessionToken token =
        SessionToken.parse(gateway.commitWrites(createPut("token", "1")).getSessionToken());
    String invalidToken = new SessionToken(token.clusterId(), Long.MAX_VALUE).toString();
    gateway.sendRequest(
        createCommit().setOptions(TransactionOptions.newBuilder().setSessionToken(invalidToken)));
    for (int index = 0; index < 8; index++) {
      assertThat(gateway.sendRequest(createCommit()).getSessionToken()).isLessThan(invalidToken);
    }
  }

  @Test
  void returnsNoTokenBelowTheCallersFromAGatewayThatHasObservedNothing() throws Exception {
    String token = gateway.commitWrites(createPut("token", "1")).getSessionToken();

    try (TestGateway otherGateway = new TestGateway(CLUSTER)) {
      TransactResponse response =
          otherGateway.sendRequest(
              createCommit().setOptions(TransactionOptions.newBuilder().setSessionToken(token)));

      assertThat(response.hasCommitted()).isTrue();
      assertThat(response.getSessionToken()).isGreaterThanOrEqualTo(token);
    }
  }

  @Test
  void retriesOnTheSameStreamWithAnotherIdAndWithoutTheOldWrites() throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    String firstId = stream.sendRequest(createRead("conflict")).getTransactionId();
    gateway.commitWrites(createPut("conflict", "other"));
    TransactResponse retry =
        stream.sendRequest(createCommit(createPut("conflict", "1"), createPut("discarded", "1")));
    assertThat(retry.getRetry().getReason()).isEqualTo("STALE_READ");
    assertThat(retry.getRetry().getKey().getPartition().toStringUtf8()).isEqualTo("conflict");

    TransactResponse read =
        stream.sendRequest(createRead("conflict", "discarded").setRetryCount(1));
    assertThat(read.getRows().getRowsList())
        .map(TransactTest::formatRow)
        .containsExactly("other", "absent");
    stream.sendRequest(createCommit(createPut("conflict", "2")).setRetryCount(1));
    assertThat(gateway.getOutcome(firstId).hasAborted()).isTrue();
    assertThat(gateway.getOutcome(read.getTransactionId()).hasCommitted()).isTrue();
  }

  @Test
  void refusesAPipelinedCommitOfAnAbortedAttempt() throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    stream.sendRequest(createRead("first"));
    gateway.commitWrites(createPut("first", "1"), createPut("second", "1"));
    stream.call().write(createRead("second").build());
    assertThat(stream.sendRequest(createCommit(createPut("partial", "1"))).hasRetry()).isTrue();

    assertThat(stream.readResponse().getError().getMessage()).contains("retry_count is 0");
    assertThat(readValue("partial")).isEqualTo("absent");
  }

  @Test
  void neverCommitsAnAttemptThatAnOutcomeQueryReportedAsAborted() throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    String id = stream.sendRequest(createWrites(createPut("fenced", "1"))).getTransactionId();
    assertThat(gateway.getOutcome(id).hasAborted()).isTrue();
    assertThat(stream.sendRequest(createCommit()).hasRetry()).isTrue();
    assertThat(readValue("fenced")).isEqualTo("absent");
  }

  @Test
  void releasesRolledBackClosedCancelledAndSilentStreams() throws Exception {
    List<TestGateway.Stream> streams = new ArrayList<>();
    for (int timeoutMillis : new int[] {120_000, 120_000, 120_000, 500}) {
      streams.add(gateway.openStream());
      streams
          .getLast()
          .sendRequest(
              createWrites(createPut("abandoned", "1"))
                  .setOptions(TransactionOptions.newBuilder().setTimeoutMs(timeoutMillis)));
    }
    assertThat(
            streams
                .get(0)
                .sendRequest(createWrites().setRollback(Rollback.getDefaultInstance()))
                .hasRolledBack())
        .isTrue();
    streams.get(1).call().halfClose();
    streams.get(2).call().cancel("abandoned", null);
    assertThat(streams.get(3).readResponse().getError().getCode()).isEqualTo(Code.UNAVAILABLE);

    gateway.waitUntilIdle();
    assertThat(readValue("abandoned")).isEqualTo("absent");
  }

  @Test
  void reportsCounterErrorsWithTheirKey() throws Exception {
    gateway.commitWrites(createWrite("truck").setPutCounter(1), createPut("text", "1"));
    Add.Builder decrement = Add.newBuilder().setDelta(-1).setMin(0);
    assertThat(gateway.commitWrites(createWrite("truck").setAdd(decrement)).hasCommitted())
        .isTrue();
    for (var entry :
        Map.of(
                "truck",
                Code.BOUND_VIOLATED,
                "none",
                Code.COUNTER_ABSENT,
                "text",
                Code.NOT_A_COUNTER)
            .entrySet()) {
      var error = gateway.commitWrites(createWrite(entry.getKey()).setAdd(decrement)).getError();
      assertThat(error.getCode()).isEqualTo(entry.getValue());
      assertThat(error.getKey().getPartition().toStringUtf8()).isEqualTo(entry.getKey());
    }
    gateway.commitWrites(createWrite("truck").setAdd(decrement.clearMin()));
    assertThat(readValue("truck")).isEqualTo("counter -1");
  }

  @Test
  void scansPagesOfASnapshotInBothDirections() throws Exception {
    for (boolean isReverse : new boolean[] {false, true}) {
      putRows("old");
      TestGateway.Stream stream = gateway.openStream();
      TransactRequest.Builder request =
          createWrites()
              .setOptions(TransactionOptions.newBuilder().setSnapshot(true))
              .setScan(
                  Scan.newBuilder()
                      .setPartition(createKey("depot"))
                      .setPrefix(ByteString.copyFromUtf8("b"))
                      .setEndSort(ByteString.copyFromUtf8("b4"))
                      .setReverse(isReverse)
                      .setLimit(2));
      List<String> lines = new ArrayList<>();
      Rows page;
      do {
        page = stream.sendRequest(request).getRows();
        page.getRowsList().forEach(row -> lines.add(row.getSort().toStringUtf8() + formatRow(row)));
        request.clearOptions().setScan(page.getContinuation());
        putRows("new");
      } while (page.hasContinuation());
      assertThat(isReverse ? lines.reversed() : lines).containsExactly("b1old", "b2old", "b3old");
    }
  }

  @Test
  void replaysTheResultOfAnIdempotencyKey() throws Exception {
    IdempotencyKey.Builder key = IdempotencyKey.newBuilder().setScope("booking").setName("order-1");
    TransactRequest.Builder request =
        createWrites(createPut("order", "1"))
            .setOptions(TransactionOptions.newBuilder().setIdempotencyKey(key))
            .setCommit(Commit.newBuilder().setResult(ByteString.copyFromUtf8("bin 7")));
    TransactResponse first = gateway.sendRequest(request);
    TransactResponse second = gateway.sendRequest(request.setWrites(0, createPut("order", "2")));
    assertThat(second.getCommitted())
        .isEqualTo(first.getCommitted().toBuilder().setReplayed(true).build());
    assertThat(second.getCommitted().getResult().toStringUtf8()).isEqualTo("bin 7");
    assertThat(readValue("order")).isEqualTo("1");

    key.setRequest(ByteString.copyFromUtf8("other"));
    request.setOptions(TransactionOptions.newBuilder().setIdempotencyKey(key));
    assertThat(gateway.sendRequest(request).getError().getCode())
        .isEqualTo(Code.IDEMPOTENCY_MISMATCH);
  }

  @Test
  void namesTheCauseOfAnInvalidRequest() throws Exception {
    Map<String, TransactRequest.Builder> requestsByCause =
        Map.of(
            "no mutation", createCommit(createWrite("key")),
            "no key", createCommit(createPut("key", "").clearKey()),
            "scan.partition", createWrites().setScan(Scan.getDefaultInstance()),
            "min=2", createCommit(createWrite("key").setAdd(Add.newBuilder().setMin(2).setMax(1))),
            "timeout_ms=4294967295",
                createCommit().setOptions(TransactionOptions.newBuilder().setTimeoutMs(-1)),
            "belongs to cluster",
                createCommit()
                    .setOptions(
                        TransactionOptions.newBuilder()
                            .setSessionToken(new SessionToken(1, 1).toString())),
            "cannot have writes",
                createCommit(createPut("key", ""))
                    .setOptions(TransactionOptions.newBuilder().setSnapshot(true)));
    for (var entry : requestsByCause.entrySet()) {
      var error = gateway.sendRequest(entry.getValue()).getError();
      assertThat(error.getCode()).isEqualTo(Code.INVALID_REQUEST);
      assertThat(error.getMessage()).contains(entry.getKey());
    }
    var longTag = TransactionOptions.newBuilder().setTag("x".repeat(65));
    assertThat(gateway.sendRequest(createCommit().setOptions(longTag)).getError().getMessage())
        .contains("tag size");
    assertThat(gateway.getOutcome("17").getError().getMessage()).contains("transaction id \"17\"");
  }

  @Test
  void reportsAnUnknownOutcomeWithAnIdThatResolvesLater() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway otherGateway = new TestGateway(cluster)) {
      TestGateway.Stream stream = otherGateway.openStream();
      String id =
          stream
              .sendRequest(
                  createWrites(createPut("key", "1"))
                      .setOptions(TransactionOptions.newBuilder().setTimeoutMs(4000)))
              .getTransactionId();
      cluster.stopNode(0);
      TransactResponse response = stream.sendRequest(createCommit());
      assertThat(response.getError().getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
      assertThat(response.getTransactionId()).isEqualTo(id);

      cluster.startNode(0);
      cluster.waitUntilHealthy();
      assertThat(otherGateway.getOutcome(id).hasAborted()).isTrue();
    }
  }

  private void putRows(String value) throws Exception {
    gateway.commitWrites(
        List.of("a", "b1", "b2", "b3", "b4", "c").stream()
            .map(
                sort ->
                    createPut("", value)
                        .setKey(
                            createKey("depot").toBuilder().setSort(ByteString.copyFromUtf8(sort))))
            .toArray(Write.Builder[]::new));
  }

  private String readValue(String partition) throws Exception {
    return formatRow(gateway.sendRequest(createRead(partition)).getRows().getRows(0));
  }

  private static String formatRow(Row row) {
    return switch (row.getValueCase()) {
      case DATA -> row.getData().toStringUtf8();
      case COUNTER -> "counter " + row.getCounter();
      case VALUE_NOT_SET -> "absent";
    };
  }
}
