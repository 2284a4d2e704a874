package io.intervalkv.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads the whole database at one version, for as long as the shards keep its pin. Reads never
 * abort and never block writers. Thread-safe.
 *
 * <p>After the pin has ended, a read returns the correct result or throws {@link
 * SnapshotTooOldException}. A failed call does not affect later ones.
 */
public interface PinnedSnapshot extends ReadView, AutoCloseable {
  int DEFAULT_PAGE_ROW_COUNT = 1000;
  int DEFAULT_PARALLELISM = 8;

  /** Returns the token with which {@link Database#openSnapshot} opens this snapshot. */
  SnapshotToken getToken();

  /**
   * Returns independent cursors, one per shard, that together return each row of {@code namespace}
   * once. Sends no request.
   *
   * @throws IllegalArgumentException if the namespace is empty or reserved
   */
  List<EnumerationCursor> createCursors(String namespace);

  /** Like {@link #createCursors(String)} for the rows of all namespaces, reserved ones included. */
  List<EnumerationCursor> createCursorsForAllNamespaces();

  default EnumerationPage readPage(EnumerationCursor cursor) {
    return readPage(cursor, DEFAULT_PAGE_ROW_COUNT);
  }

  /** Reads up to {@code maxRowCount} rows, and about 512 KiB. May be repeated with one cursor. */
  EnumerationPage readPage(EnumerationCursor cursor, int maxRowCount);

  CompletableFuture<EnumerationPage> readPageAsync(EnumerationCursor cursor, int maxRowCount);

  /** Calls {@code visitor} on the calling thread for each row of {@code namespace}, in no order. */
  default void visitRows(String namespace, Consumer<VersionedValue> visitor) {
    visitRows(namespace, DEFAULT_PARALLELISM, visitor);
  }

  /** Like {@link #visitRows(String, Consumer)}, and requests {@code parallelism} pages ahead. */
  void visitRows(String namespace, int parallelism, Consumer<VersionedValue> visitor);

  /** Like {@link #visitRows(String, int, Consumer)}, but {@code visitor} runs on the event loop. */
  CompletableFuture<Void> visitRowsAsync(
      String namespace, int parallelism, Consumer<VersionedValue> visitor);

  /** Makes the pin end {@code duration} from now, which is at most 24 hours. */
  void renew(Duration duration);

  CompletableFuture<Void> renewAsync(Duration duration);

  /** Removes the pin, for all processes that have opened the snapshot. */
  void release();

  CompletableFuture<Void> releaseAsync();

  /**
   * Releases the pin if this object came from {@link Database#pinSnapshot}. Does not wait on the
   * event loop, and ignores a failure, after which the pin expires.
   */
  @Override
  void close();
}
