package io.intervalkv.bench.store;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.VersionedValue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads all rows of a namespace in some shards. A row costs the servers about a quarter of a point
 * read. See journal/load-generator.md.
 */
final class ShardEnumeration {
  /** Short, because the pin of a killed benchmark delays the garbage collection of the next run. */
  private static final Duration PIN_DURATION = Duration.ofSeconds(60);

  private static final long RENEWAL_INTERVAL_NANOS = PIN_DURATION.toNanos() / 3;
  private static final int PAGE_ROW_COUNT = 1000;

  private final PinnedSnapshot pin;
  private final Consumer<List<VersionedValue>> pageConsumer;
  private long renewalNanos = System.nanoTime();

  private ShardEnumeration(PinnedSnapshot pin, Consumer<List<VersionedValue>> pageConsumer) {
    this.pin = pin;
    this.pageConsumer = pageConsumer;
  }

  /** Calls {@code pageConsumer} on the threads of {@code sessions}, concurrently. */
  static void readRows(
      List<Database> sessions,
      String namespace,
      Predicate<EnumerationCursor> isSelected,
      PendingCalls calls,
      Consumer<List<VersionedValue>> pageConsumer) {
    try (PinnedSnapshot pin = sessions.getFirst().pinSnapshot(PIN_DURATION)) {
      ShardEnumeration enumeration = new ShardEnumeration(pin, pageConsumer);
      List<EnumerationCursor> cursors =
          pin.createCursors(namespace).stream().filter(isSelected).toList();
      for (int index = 0; index < cursors.size(); index++) {
        PinnedSnapshot view = sessions.get(index % sessions.size()).openSnapshot(pin.getToken());
        calls.addCall(enumeration.readPages(view, cursors.get(index)));
      }
      calls.waitForAll();
    }
  }

  private CompletableFuture<Void> readPages(PinnedSnapshot view, EnumerationCursor cursor) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    readNextPage(view, cursor, result);
    return result;
  }

  /** Completes {@code result} directly: a chain of one future per page would overflow the stack. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last callback keeps any error.
  private void readNextPage(
      PinnedSnapshot view, EnumerationCursor cursor, CompletableFuture<Void> result) {
    renewPinIfDue()
        .thenCompose(_ -> view.readPageAsync(cursor, PAGE_ROW_COUNT))
        .thenAccept(
            page -> {
              pageConsumer.accept(page.rows());
              page.nextCursor()
                  .ifPresentOrElse(
                      next -> readNextPage(view, next, result), () -> result.complete(null));
            })
        .exceptionally(
            error -> {
              result.completeExceptionally(error);
              return null;
            });
  }

  private synchronized CompletableFuture<Void> renewPinIfDue() {
    if (System.nanoTime() - renewalNanos < RENEWAL_INTERVAL_NANOS) {
      return CompletableFuture.completedFuture(null);
    }
    renewalNanos = System.nanoTime();
    return pin.renewAsync(PIN_DURATION);
  }
}
