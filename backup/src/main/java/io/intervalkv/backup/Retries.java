package io.intervalkv.backup;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionAbortedException;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats idempotent calls while the cluster is unavailable or overloaded. */
final class Retries {
  private static final Duration DELAY = Duration.ofMillis(500);

  private Retries() {}

  static <T> T callWithRetries(TransferSettings settings, Supplier<T> call)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (DatabaseUnavailableException
          | OutcomeUnknownException
          | TransactionAbortedException
          | KeyOverloadedException exception) {
        if (System.nanoTime() - startNanos >= settings.retryTimeout().toNanos()) {
          throw exception;
        }
        settings.log().accept("repeating a request: " + exception.getMessage());
        Thread.sleep(DELAY);
      }
    }
  }
}
