package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static io.intervalkv.gateway.TestGateway.createWrites;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusException;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.testkit.EmbeddedCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Idempotent requests that the gateway reads late, or cannot read. */
class GatewayRepetitionTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(1, 2);
  @AutoClose private final TestGateway gateway = new TestGateway(CLUSTER, 2, 32 << 20);

  @Test
  void answersALargeRefusedRequestByItsIdempotencyKey() throws Exception {
    occupyAllCalls();
    TransactRequest.Builder request = createCommit(createPut("large", "v".repeat(1 << 20)));

    // A slow machine may exceed the wait for the request, which is no answer.
    assertThat(repeatUntilAnswered(request).getError().getCode()).isEqualTo(Code.OVERLOADED);
    request.setOptions(createOptions("large"));
    assertThat(repeatUntilAnswered(request).getError().getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void givesNoAnswerToARefusedStreamWithoutARequest() throws Exception {
    occupyAllCalls();

    assertThatThrownBy(gateway.openStream()::readResponse)
        .hasMessageStartingWith("UNAVAILABLE: the gateway has reached its limit of 2 calls");
  }

  @Test
  void commitsNoAbandonedRequestThatArrivesAfterASettledFailure() throws Exception {
    TransactRequest.Builder delayedRequest =
        createCommit(createPut("late", "booked")).setOptions(createOptions("late"));
    failRequest("late");

    TestGateway.Stream stream = gateway.openStream();
    stream.call().write(delayedRequest.build());
    stream.call().halfClose();

    assertThat(stream.readResponse().hasRetry()).isTrue();
    gateway.waitUntilIdle();
    assertThat(gateway.sendRequest(createRead("late")).getRows().getRows(0).hasData()).isFalse();
  }

  /** A shard with a fast clock can have issued such a token before the failure. */
  @Test
  void commitsNoAbandonedRequestWhoseTokenIsAboveTheFence() throws Exception {
    String token = failRequest("token").getSessionToken();

    TransactResponse response =
        gateway
            .openStream()
            .sendRequest(createCommit().setOptions(createOptions("token").setSessionToken(token)));

    assertThat(response.hasRetry()).isTrue();
  }

  @Test
  void commitsARepetitionThatAnswersTheRetry() throws Exception {
    failRequest("retry");
    TestGateway.Stream stream = gateway.openStream();
    TransactRequest.Builder request = createWrites(createPut("discarded", "booked"));
    assertThat(stream.sendRequest(request.setOptions(createOptions("retry"))).hasRetry()).isTrue();
    assertThat(stream.sendRequest(createCommit().setRetryCount(1)).hasCommitted()).isTrue();
    gateway.waitUntilIdle();
    assertThat(gateway.sendRequest(createRead("discarded")).getRows().getRows(0).hasData())
        .isFalse();
  }

  @Test
  void commitsAOneMessageRepetitionAfterACancelledStream() throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    stream.sendRequest(createRead("key").setOptions(createOptions("cancelled")));
    stream.call().cancel("abandoned", null);
    gateway.waitUntilIdle();

    assertThat(sendAndHalfClose(createOptions("cancelled")).hasCommitted()).isTrue();
  }

  @Test
  void commitsAOneMessageRepetitionOnlyWithTheTokenOfARetryAfterTheLastFence() throws Exception {
    String failureToken = failRequest("receipt").getSessionToken();
    String oldToken = sendAndHalfClose(createOptions("receipt")).getSessionToken();
    assertThat(oldToken).isGreaterThan(failureToken);
    TransactRequest.Builder rollback =
        TransactRequest.newBuilder().setRollback(Rollback.getDefaultInstance());
    assertThat(gateway.sendRequest(rollback.setOptions(createOptions("receipt"))).hasRolledBack())
        .isTrue();

    TransactResponse retry = sendAndHalfClose(createOptions("receipt").setSessionToken(oldToken));
    assertThat(retry.hasRetry()).isTrue();
    assertThat(
            sendAndHalfClose(createOptions("receipt").setSessionToken(retry.getSessionToken()))
                .hasCommitted())
        .isTrue();
  }

  @Test
  void commitsAPipelinedRepetitionWithTheTokenOfItsLastResponse() throws Exception {
    failRequest("pipelined");
    TestGateway.Stream refused = sendReadAndCommit(createOptions("pipelined"));
    assertThat(refused.readResponse().hasRetry()).isTrue();
    String token = refused.readResponse().getSessionToken();

    TestGateway.Stream stream =
        sendReadAndCommit(createOptions("pipelined").setSessionToken(token));

    assertThat(stream.readResponse().hasRows()).isTrue();
    assertThat(stream.readResponse().hasCommitted()).isTrue();
  }

  @Test
  void reportsAnUnknownOutcomeForARequestThatWasPipelinedBeforeARetry() throws Exception {
    failRequest("unfenced");
    TestGateway.Stream stream = sendReadAndCommit(createOptions("unfenced"));
    assertThat(stream.readResponse().hasRetry()).isTrue();

    var error = stream.readResponse().getError();

    assertThat(error.getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(error.getSettled()).isFalse();
    assertThat(error.getMessage()).contains("INVALID_REQUEST", "retry_count is 0");
  }

  private TestGateway.Stream sendReadAndCommit(TransactionOptions.Builder options)
      throws Exception {
    gateway.waitUntilIdle();
    TestGateway.Stream stream = gateway.openStream();
    stream.call().write(createRead("key").setOptions(options).build());
    stream.call().write(createCommit(createPut("key", "booked")).build());
    return stream;
  }

  private TransactResponse sendAndHalfClose(TransactionOptions.Builder options) throws Exception {
    gateway.waitUntilIdle();
    TestGateway.Stream stream = gateway.openStream();
    stream.call().write(createCommit(createPut("key", "booked")).setOptions(options).build());
    stream.call().halfClose();
    TransactResponse response = stream.readResponse();
    assertThat(stream.readResponse()).isNull();
    gateway.waitUntilIdle();
    return response;
  }

  private TransactResponse failRequest(String name) throws Exception {
    gateway.waitUntilIdle();
    TransactResponse response =
        gateway.sendRequest(
            createCommit(createWrite("no mutation")).setOptions(createOptions(name)));
    assertThat(response.getError().getSettled()).isTrue();
    return response;
  }

  private void occupyAllCalls() throws Exception {
    for (int index = 0; index < 2; index++) {
      TransactionOptions.Builder options = TransactionOptions.newBuilder().setTimeoutMs(120_000);
      assertThat(gateway.openStream().sendRequest(createRead("key").setOptions(options)).hasRows())
          .isTrue();
    }
  }

  private TransactResponse repeatUntilAnswered(TransactRequest.Builder request) throws Exception {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return gateway.sendRequest(request);
      } catch (StatusException exception) {
        assertThat(exception).hasMessageStartingWith("UNAVAILABLE");
        assertThat(attemptCount).isLessThan(20);
      }
    }
  }

  private static TransactionOptions.Builder createOptions(String name) {
    return TransactionOptions.newBuilder()
        .setTimeoutMs(60_000)
        .setIdempotencyKey(IdempotencyKey.newBuilder().setScope("booking").setName(name));
  }
}
