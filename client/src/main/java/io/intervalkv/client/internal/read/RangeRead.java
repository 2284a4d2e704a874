package io.intervalkv.client.internal.read;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScannedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first rows of a range at one version. If the first page selects that version, it is
 * fresh for the later pages too: a page that omits a writer ends the read, or is replaced.
 */
public final class RangeRead extends ReadScope.ShardRead {
  private static final int TARGET_RESULT_BYTES = 4 * 1024 * 1024;

  /** Each page that deleted rows have left incomplete multiplies the rows of the next request. */
  private static final int DELETED_ROW_FACTOR = 4;

  private final boolean isReverse;
  private final int maxRowCount;
  private final boolean isSizeLimited;
  private final Predicate<Key> isDeleted;
  private final List<ScannedRow> rows = new ArrayList<>();
  private final List<ScanRange> pageRanges = new ArrayList<>(1);
  private Consumer<RangeResult> resultHandler = result -> {};
  private ScanRange remainingRange;
  private long atVersion;
  private long validFrom;
  private long sizeBytes;
  private int deletedRowCount;
  private long startNanos;
  private long lastPageNanos;

  /**
   * @param range not empty
   * @param isSizeLimited whether a few megabytes end the read before it has {@code maxRowCount}
   *     rows
   * @param isDeleted selects the rows that do not count toward {@code maxRowCount}
   */
  public RangeRead(
      ReadScope scope,
      ScanRange range,
      boolean isReverse,
      long atVersion,
      int maxRowCount,
      boolean isSizeLimited,
      Predicate<Key> isDeleted) {
    super(scope, scope.session.findShardId(range.partition()));
    this.remainingRange = range;
    this.isReverse = isReverse;
    this.atVersion = atVersion;
    this.maxRowCount = maxRowCount;
    this.isSizeLimited = isSizeLimited;
    this.isDeleted = isDeleted;
  }

  public void startRead(@Nullable IntentClaim claim, Consumer<RangeResult> newResultHandler) {
    resultHandler = newResultHandler;
    startNanos = scope.session.getNowNanos();
    lastPageNanos = startNanos;
    requestPage(claim);
  }

  private int countMissingRows() {
    return maxRowCount - (rows.size() - deletedRowCount);
  }

  private void requestPage(@Nullable IntentClaim claim) {
    int rowCount =
        Math.min(
            countMissingRows() + DELETED_ROW_FACTOR * deletedRowCount, Limits.MAX_PAGE_ROW_COUNT);
    requestRows(rowCount, claim);
  }

  private void requestRows(int rowCount, @Nullable IntentClaim claim) {
    List<Integer> silentShardIds = scope.getSilentShardIds();
    sendRequest(
        new Request.Scan(
            scope.getSessionVersion(),
            silentShardIds.isEmpty() ? atVersion : Request.Read.LATEST,
            remainingRange,
            rowCount,
            isReverse,
            claim,
            scope.options.tag(),
            silentShardIds));
  }

  @Override
  protected boolean acceptReply(Reply reply) {
    if (!(reply instanceof Reply.ScanReply page)) {
      return false;
    }
    if (atVersion == Request.Read.LATEST
        && page.hasOmittedWriter()
        && page.rows().stream().anyMatch(row -> isDeleted.test(row.key()))) {
      // The read must continue where this version is not fresh. The shard omits no writer from a
      // request with the largest row count.
      requestRows(Limits.MAX_PAGE_ROW_COUNT, null);
      return true;
    }
    for (ScannedRow row : page.rows()) {
      rows.add(row);
      deletedRowCount += isDeleted.test(row.key()) ? 1 : 0;
      sizeBytes += (long) row.key().getSizeBytes() + row.value().length;
    }
    atVersion =
        pageRanges.isEmpty() ? page.validThrough() : Math.min(atVersion, page.validThrough());
    validFrom = Math.max(validFrom, page.validFrom());
    Key lastKey = page.lastKey();
    pageRanges.add(
        lastKey == null ? remainingRange : remainingRange.getPartThrough(lastKey, isReverse));
    if (lastKey != null) {
      remainingRange = remainingRange.getPartAfter(lastKey, isReverse);
    }
    if (lastKey == null
        || remainingRange.isEmpty()
        || countMissingRows() <= 0
        || (isSizeLimited && sizeBytes >= TARGET_RESULT_BYTES)) {
      resultHandler.accept(
          new RangeResult(
              rows, pageRanges, lastKey, validFrom, atVersion, page.hasOmittedWriter()));
    } else {
      lastPageNanos = scope.session.getNowNanos();
      requestPage(null);
    }
    return true;
  }

  /** The last request is the cause only if it has taken most of the time. */
  @Override
  protected String describeTimeout(String lastError) {
    long waitNanos = scope.session.getNowNanos() - lastPageNanos;
    if (waitNanos >= lastPageNanos - startNanos) {
      return lastError;
    }
    return ("the scan was still progressing, with %d rows in %d pages, the last of them %d ms ago."
            + " Keys that are absent at its version also fill pages; narrow its range, or raise the timeout")
        .formatted(rows.size(), pageRanges.size(), TimeUnit.NANOSECONDS.toMillis(waitNanos));
  }
}
