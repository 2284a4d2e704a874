package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Another thread offers twice the heap in values, while the session's loop stands still. */
class QueuedPayloadTest {
  private static final long MAX_HEAP_BYTES = 1 << 20;

  private final Database database =
      BlockingTimeoutTest.connectBlockingSession(new ScriptedCluster(), MAX_HEAP_BYTES);

  @Test
  void refusesSmallValuesBeforeTheyFillTheHeap() {
    assertQueuedValuesFit(/* valueBytes= */ 1024);
  }

  @Test
  void refusesLargeValuesBeforeTheyFillTheHeap() {
    assertQueuedValuesFit(/* valueBytes= */ 65_536);
  }

  private void assertQueuedValuesFit(int valueBytes) {
    long queuedCount =
        CompletableFuture.supplyAsync(
                () ->
                    Stream.generate(() -> startWrite(new byte[valueBytes]))
                        .limit(2 * MAX_HEAP_BYTES / valueBytes)
                        .filter(result -> !result.isDone())
                        .count(),
                task -> new Thread(task).start())
            .join();

    assertThat(queuedCount * valueBytes).isBetween(1L, MAX_HEAP_BYTES);
  }

  private CompletableFuture<Boolean> startWrite(byte[] value) {
    return database.runTransactionAsync(
        transaction -> {
          transaction.put(Key.of("key"), value);
          return CompletableFuture.completedFuture(true);
        });
  }
}
