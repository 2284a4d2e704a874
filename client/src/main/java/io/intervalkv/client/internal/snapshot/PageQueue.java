package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.VersionedValue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a bounded number of enumeration pages requested ahead. Used by one thread. */
final class PageQueue {
  private static final int MAX_PARALLELISM = 256;

  private final PinnedSnapshot snapshot;
  private final int parallelism;
  private final ArrayDeque<EnumerationCursor> waitingCursors;
  private final ArrayDeque<CompletableFuture<EnumerationPage>> requestedPages = new ArrayDeque<>();

  PageQueue(PinnedSnapshot snapshot, List<EnumerationCursor> cursors, int parallelism) {
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new IllegalArgumentException(
          "parallelism=" + parallelism + " is outside 1 to " + MAX_PARALLELISM);
    }
    this.snapshot = snapshot;
    this.parallelism = parallelism;
    this.waitingCursors = new ArrayDeque<>(cursors);
  }

  /**
   * Returns the oldest requested page, which must be passed to {@link #visitPage}, or null at the
   * end.
   */
  @Nullable CompletableFuture<EnumerationPage> pollPage() {
    requestPages();
    return requestedPages.poll();
  }

  void visitPage(EnumerationPage page, Consumer<VersionedValue> visitor) {
    page.nextCursor().ifPresent(waitingCursors::addLast);
    requestPages();
    page.rows().forEach(visitor);
  }

  private void requestPages() {
    while (requestedPages.size() < parallelism && !waitingCursors.isEmpty()) {
      requestedPages.add(
          snapshot.readPageAsync(waitingCursors.remove(), PinnedSnapshot.DEFAULT_PAGE_ROW_COUNT));
    }
  }
}
