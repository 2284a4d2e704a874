package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static io.intervalkv.gateway.TestGateway.createWrites;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.Value;
import io.intervalkv.gateway.v1.Add;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.Collections;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GatewayIdempotencyTest {
  enum Ending {
    ROLLBACK,
    END_OF_INPUT,
    COUNTER_ERROR,
    INVALID_WRITE
  }

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  @AutoClose private final TestGateway gateway = new TestGateway(CLUSTER);

  @ParameterizedTest
  @EnumSource
  void abortsAnEarlierAttemptAfterARepetitionEndsWithoutACommit(Ending ending) throws Exception {
    TestGateway.Stream first = beginStream(gateway, ending.name());
    TestGateway.Stream second = beginStream(gateway, ending.name());
    switch (ending) {
      case ROLLBACK -> assertThat(second.sendRequest(createRollback()).hasRolledBack()).isTrue();
      case END_OF_INPUT -> {
        second.call().halfClose();
        assertThat(second.readResponse()).isNull();
      }
      case COUNTER_ERROR ->
          assertErrorCode(
              second.sendRequest(createCommit(createWrite("absent").setAdd(Add.newBuilder()))),
              Code.COUNTER_ABSENT);
      case INVALID_WRITE ->
          assertErrorCode(
              second.sendRequest(createCommit(createWrite("no mutation"))), Code.INVALID_REQUEST);
    }
    assertUnknownOutcome(first.sendRequest(createCommit()), "this call wrote nothing");
    TransactRequest.Builder rollback =
        createRollback().setOptions(createOptions("booking", ending.name()));
    assertThat(gateway.sendRequest(rollback).hasRolledBack()).isTrue();
  }

  @Test
  void answersARollbackWithTheCommitOfAnEarlierStream() throws Exception {
    TestGateway.Stream first = beginStream(gateway, "late commit");
    TestGateway.Stream second = beginStream(gateway, "late commit");
    Committed commit = first.sendRequest(createCommit()).getCommitted();
    assertThat(second.sendRequest(createRollback()).getCommitted())
        .isEqualTo(commit.toBuilder().setReplayed(true).build());
  }

  @Test
  void answersARollbackWithAnUnknownOutcomeWhileTheShardIsDown() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway otherGateway = new TestGateway(cluster)) {
      TestGateway.Stream stream = beginStream(otherGateway, "outage");
      cluster.stopNode(0);
      TransactResponse response = stream.sendRequest(createRollback());
      assertErrorCode(response, Code.OUTCOME_UNKNOWN);
      assertThat(otherGateway.getOutcome(response.getTransactionId()).getError().getMessage())
          .contains("repeat the request");
    }
  }

  @Test
  void answersARepetitionAboveTheCallLimitWithAnUnknownOutcome() throws Exception {
    try (TestGateway smallGateway = new TestGateway(CLUSTER, 1, 32 << 20)) {
      TestGateway.Stream first = beginStream(smallGateway, "overload");
      TransactRequest.Builder repetition =
          createCommit().setOptions(createOptions("booking", "overload"));
      assertUnknownOutcome(smallGateway.sendRequest(repetition), "limit of 1 calls");
      first.call().halfClose();
    }
  }

  @Test
  void answersAnInvalidRepetitionWithAnUnknownOutcomeUnlessItHasFenced() throws Exception {
    TransactionOptions options = createOptions("booking", "invalid").build();
    assertUnknownOutcome(
        gateway.sendRequest(createCommit().setOptions(options.toBuilder().setTimeoutMs(999_999))),
        "INVALID_REQUEST: timeout_ms");
    assertUnknownOutcome(
        gateway.sendRequest(
            createCommit()
                .setOptions(options)
                .addAllWrites(Collections.nCopies(400_000, Write.getDefaultInstance()))),
        "LIMIT_EXCEEDED");
    TransactResponse fenced =
        gateway.sendRequest(createCommit(createWrite("no mutation")).setOptions(options));
    assertErrorCode(fenced, Code.INVALID_REQUEST);
    assertThat(fenced.getError().getSettled()).isTrue();
  }

  @Test
  void requiresAScopeAndSeparatesScopes() throws Exception {
    TransactResponse refusal =
        gateway.sendRequest(createCommit().setOptions(createOptions("", "id")));
    assertErrorCode(refusal, Code.INVALID_REQUEST);
    assertThat(refusal.getError().getMessage()).contains("scope");
    assertThat(refusal.getError().getSettled()).isFalse();
    for (String scope : new String[] {"booking", "billing"}) {
      TransactResponse response =
          gateway.sendRequest(createCommit().setOptions(createOptions(scope, "id")));
      assertThat(response.getCommitted().getVersion()).isPositive();
      assertThat(response.getCommitted().getReplayed()).isFalse();
    }
  }

  @Test
  void replaysAnUnscopedResultOnlyInTheScopeThatOwnsItsName() throws Exception {
    // The row of release 0.1.0: its type, the digest of an empty request, and the result "bin 17".
    byte[] row =
        HexFormat.of()
            .parseHex(
                "01e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b85562696e203137");
    try (Database database = CLUSTER.connect()) {
      database.runTransaction(
          transaction -> {
            transaction.restoreRow(
                Key.of("unscoped").withNamespace(Key.NAMED_IDEMPOTENCY_NAMESPACE),
                new Value.Bytes(row));
            return true;
          });
    }
    TransactionOptions.Builder options = createOptions("booking", "unscoped");
    assertUnknownOutcome(
        gateway.sendRequest(createCommit().setOptions(options)), "owns_unscoped_name");

    options.setIdempotencyKey(options.getIdempotencyKey().toBuilder().setOwnsUnscopedName(true));
    Committed replay = gateway.sendRequest(createCommit().setOptions(options)).getCommitted();
    assertThat(replay.getReplayed()).isTrue();
    assertThat(replay.getResult().toStringUtf8()).isEqualTo("bin 17");
  }

  private static TestGateway.Stream beginStream(TestGateway target, String name) throws Exception {
    TestGateway.Stream stream = target.openStream();
    TransactResponse response =
        stream.sendRequest(
            createWrites(createPut(name, "booked")).setOptions(createOptions("booking", name)));
    assertThat(response.getResultCase()).isEqualTo(TransactResponse.ResultCase.RESULT_NOT_SET);
    return stream;
  }

  private static TransactionOptions.Builder createOptions(String scope, String name) {
    return TransactionOptions.newBuilder()
        .setTimeoutMs(5000)
        .setIdempotencyKey(IdempotencyKey.newBuilder().setScope(scope).setName(name));
  }

  private static TransactRequest.Builder createRollback() {
    return TransactRequest.newBuilder().setRollback(Rollback.getDefaultInstance());
  }

  private static void assertUnknownOutcome(TransactResponse response, String expectedCause) {
    assertErrorCode(response, Code.OUTCOME_UNKNOWN);
    assertThat(response.getError().getSettled()).isFalse();
    assertThat(response.getError().getMessage()).contains(expectedCause);
    assertThat(TransactionId.parse(response.getTransactionId()).isPlaceholder()).isTrue();
  }

  private static void assertErrorCode(TransactResponse response, Code expectedCode) {
    assertThat(response.getError().getCode()).as("%s", response).isEqualTo(expectedCode);
  }
}
