package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.testkit.EmbeddedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefusalPacerTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(600);

  @Test
  void delaysOnlyRefusalsBeyondABurstAndWithinTheirTimeout() {
    RefusalPacer pacer = new RefusalPacer(/* loopCount= */ 1, /* nowNanos= */ 0);
    for (int index = 0; index < RefusalPacer.REFUSALS_PER_LOOP_SECOND; index++) {
      assertThat(pacer.reserveDelay(LONG_TIMEOUT, 0)).isZero();
    }
    for (int millis = 1; millis <= RefusalPacer.MAX_DELAY.toMillis(); millis++) {
      assertThat(pacer.reserveDelay(LONG_TIMEOUT, 0)).hasMillis(millis);
    }

    assertThat(pacer.reserveDelay(LONG_TIMEOUT, 0)).isEqualTo(RefusalPacer.MAX_DELAY);
    assertThat(pacer.reserveDelay(SHORT_TIMEOUT, 0)).isEqualTo(SHORT_TIMEOUT.dividedBy(2));
    assertThat(pacer.reserveDelay(LONG_TIMEOUT, RefusalPacer.MAX_DELAY.plusMillis(1).toNanos()))
        .isZero();
  }

  @Test
  void delaysTheSameAnswersAfterManyRefusals() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway gateway = new TestGateway(cluster, /* maxCallCount= */ 1, 256 << 20)) {
      var options = TransactionOptions.newBuilder().setTimeoutMs((int) LONG_TIMEOUT.toMillis());
      var admitted = gateway.openStream().sendRequest(createRead("key").setOptions(options));
      assertThat(admitted.hasRows()).isTrue();

      options.setTimeoutMs((int) SHORT_TIMEOUT.toMillis());
      assertThat(awaitDelayedRefusal(gateway, options)).isEqualTo(Code.OVERLOADED);
      options.setIdempotencyKey(IdempotencyKey.newBuilder().setScope("booking").setName("request"));
      assertThat(awaitDelayedRefusal(gateway, options)).isEqualTo(Code.OUTCOME_UNKNOWN);
    }
  }

  /** Neither a further request nor the end of the input may replace or hasten the answer. */
  private static Code awaitDelayedRefusal(TestGateway gateway, TransactionOptions.Builder options)
      throws Exception {
    var refused =
        (CallBudget.Account) gateway.server.getBudget().newServerStreamTracer("", new Metadata());
    for (int index = 0; index < 20 * RefusalPacer.REFUSALS_PER_LOOP_SECOND; index++) {
      refused.reserveRefusalDelay(LONG_TIMEOUT);
    }
    refused.releaseReference();

    long startNanos = System.nanoTime();
    TestGateway.Stream stream = gateway.openStream();
    stream.call().write(createRead("key").setOptions(options).build());
    stream.call().write(createCommit(createPut("key", "value")).build());
    stream.call().halfClose();
    Code code = stream.readResponse().getError().getCode();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(SHORT_TIMEOUT.dividedBy(2));
    assertThat(stream.readResponse()).isNull();
    return code;
  }
}
