package io.intervalkv.verification.load;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads through the Java client. */
class ClientReads implements ReadCalls {
  private final ReadView view;
  final boolean isAsync;

  /** With {@code isAsync}, each call uses the asynchronous form and waits for its future. */
  ClientReads(ReadView view, boolean isAsync) {
    this.view = view;
    this.isAsync = isAsync;
  }

  /** Throws the exception with which {@code future} failed, as the blocking form would. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  @Override
  public List<VersionedValue> readValues(List<Key> keys) {
    return isAsync ? awaitResult(view.getAllVersionedAsync(keys)) : view.getAllVersioned(keys);
  }

  @Override
  public Iterator<List<VersionedValue>> scanPages(Key partition, ScanOptions options) {
    return new Iterator<>() {
      private Optional<ScanQuery> nextQuery = Optional.of(createQuery(partition, options));

      @Override
      public boolean hasNext() {
        return nextQuery.isPresent();
      }

      @Override
      public List<VersionedValue> next() {
        ScanQuery query = nextQuery.orElseThrow();
        ScanPage page = isAsync ? awaitResult(view.scanAsync(query)) : view.scan(query);
        nextQuery = page.continuation();
        return page.rows();
      }
    };
  }

  private static ScanQuery createQuery(Key partition, ScanOptions options) {
    ScanQuery query =
        ScanQuery.of(partition)
            .withStart(options.start().getBytes(StandardCharsets.UTF_8))
            .withPrefix(options.prefix().getBytes(StandardCharsets.UTF_8))
            .withLimit(options.pageRowCount())
            .withReverse(options.isReverse());
    String end = options.end();
    return end == null ? query : query.withEnd(end.getBytes(StandardCharsets.UTF_8));
  }
}
