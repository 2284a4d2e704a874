package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads the pages of a pinned snapshot within the rate limits. Thread-safe. */
final class PageReader {
  private static final int PAGE_ROW_COUNT = 1000;

  record Page(List<Row> rows, Optional<EnumerationCursor> nextCursor) {}

  private final Database database;
  private final PinnedSnapshot snapshot;
  private final Predicate<Key> keyFilter;
  private final TransferSettings settings;
  private final Throttle throttle;

  PageReader(
      Database database,
      PinnedSnapshot snapshot,
      Predicate<Key> keyFilter,
      TransferSettings settings) {
    this.database = database;
    this.snapshot = snapshot;
    this.keyFilter = keyFilter;
    this.settings = settings;
    this.throttle = Throttle.createForReads(database, settings);
  }

  /**
   * Returns {@code page}, which {@code database} has just read, unless its rows may lack their
   * expiry times.
   *
   * @throws DatabaseUnavailableException if that is not yet known, so the read must be repeated
   */
  static <T> T checkReplyFormat(Database database, T page) {
    ToolAccess access = ToolAccess.getAccess(database);
    // A new map sets the second condition before it clears the first.
    if (access.hasUnconfirmedReplyFormat()) {
      throw new DatabaseUnavailableException(
          "the connection has an earlier format, and the session's cluster map is outdated");
    }
    if (access.hasReceivedEarlierFormat()) {
      throw new TransferException(
          "the connection has an earlier format than the cluster, and omits expiry times; upgrade the proxy, and continue with --resume");
    }
    return page;
  }

  Page readPage(EnumerationCursor cursor) throws InterruptedException {
    EnumerationPage page =
        Retries.callWithRetries(
            settings, () -> checkReplyFormat(database, snapshot.readPage(cursor, PAGE_ROW_COUNT)));
    List<Row> rows =
        page.rows().stream().map(value -> Objects.requireNonNull(Row.convertValue(value))).toList();
    // A page of deleted keys has no rows, but costs the node as much as a full one.
    throttle.waitForBatch(
        page.nextCursor().isPresent() && rows.isEmpty() ? PAGE_ROW_COUNT : rows.size(),
        Row.sumSizeBytes(rows));
    return new Page(
        rows.stream().filter(row -> keyFilter.test(row.key())).toList(), page.nextCursor());
  }
}
