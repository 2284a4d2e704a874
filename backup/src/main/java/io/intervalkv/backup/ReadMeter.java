package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Counts and limits the bytes that the transactions of one batch read. The input does not reveal
 * them, because the cluster's values can have any size. Thread-safe.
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
  private final AtomicLong attemptByteCount = new AtomicLong();
  private final boolean isSplittable;

  ReadMeter(Batch batch) {
    this.isSplittable = batch.rows().size() > 1;
  }

  /** Like {@link Retries#runTransaction}, but a read can throw {@link ReadLimitException}. */
  void runTransaction(Database database, TransferSettings settings, Consumer<Transaction> body)
      throws InterruptedException {
    Retries.runTransaction(
        database,
        settings,
        TransactionOptions.DEFAULT.withReadSizeListener(this::countReply),
        transaction -> {
          // A retry must not split a batch that an attempt with an unknown outcome has committed.
          attemptByteCount.set(0);
          body.accept(transaction);
          return true;
        });
  }

  private void countReply(long replyBytes) {
    byteCount.addAndGet(replyBytes);
    if (attemptByteCount.addAndGet(replyBytes) > MAX_READ_BYTES && isSplittable) {
      throw new ReadLimitException();
    }
  }

  long getByteCount() {
    return byteCount.get();
  }
}
