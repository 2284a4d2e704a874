package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A callback on the future of a call gets its exception without a wrapper. No shard answers. */
class CallbackExceptionTest extends ScriptedSessionFixture {
  @Test
  void passesTheUnknownOutcomeOfAnIdempotentCall() {
    assertCallbackException(
        database.runTransactionAsync(
            TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", VALUE),
            ResultCodec.STRING,
            transaction -> CompletableFuture.completedFuture("booked")),
        OutcomeUnknownException.class);
  }

  @Test
  void passesTheFailureOfAPin() {
    assertCallbackException(
        database.pinSnapshotAsync(Duration.ofHours(1)), DatabaseUnavailableException.class);
  }

  private void assertCallbackException(CompletableFuture<?> call, Class<?> expectedType) {
    var callbackError = call.handle((value, error) -> error);
    loop.advanceMillis(30_000);
    assertThat(getResult(callbackError)).isInstanceOf(expectedType);
  }
}
