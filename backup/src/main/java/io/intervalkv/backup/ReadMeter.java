package io.intervalkv.backup;

import io.intervalkv.client.TransactionOptions;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts and limits the bytes that the transactions of one batch of an import read. The file does
 * not reveal them, because the cluster's values can have any size. Thread-safe.
 */
final class ReadMeter {
  private static final long MAX_READ_BYTES = 8 << 20;

  /** Nothing was written, and the batch has to be split. */
  static final class ReadLimitException extends RuntimeException {
    private ReadLimitException() {
      super("the existing values of one batch exceed " + MAX_READ_BYTES + " bytes");
    }
  }

  private final AtomicLong byteCount = new AtomicLong();
  private final boolean isSplittable;

  ReadMeter(Batch batch) {
    this.isSplittable = batch.rows().size() > 1;
  }

  /** Returns options whose reads are counted, and can throw {@link ReadLimitException}. */
  TransactionOptions createOptions() {
    return TransactionOptions.DEFAULT.withReadSizeListener(
        replyBytes -> {
          if (byteCount.addAndGet(replyBytes) > MAX_READ_BYTES && isSplittable) {
            throw new ReadLimitException();
          }
        });
  }

  long getByteCount() {
    return byteCount.get();
  }
}
