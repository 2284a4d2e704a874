package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.PrintableText;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Compares the rows of an input with the cluster, within the rate limits of reads. Thread-safe. */
final class RowComparison {
  private final Database database;
  private final TransferSettings settings;
  private final Throttle throttle;

  RowComparison(Database database, TransferSettings settings) {
    this.database = database;
    this.settings = settings;
    this.throttle = Throttle.createForReads(database, settings);
  }

  /**
   * Runs {@code batchCheck}, which reads the keys of {@code batch}, in a transaction.
   *
   * @throws ReadMeter.ReadLimitException if the caller has to split {@code batch}
   */
  void checkBatch(Batch batch, BiConsumer<ReadView, Batch> batchCheck) throws InterruptedException {
    throttle.waitForBatch(
        batch.rows().size(),
        batch.rows().stream().mapToLong(row -> row.key().getSizeBytes()).sum());
    ReadMeter meter = new ReadMeter(batch);
    try {
      meter.runTransaction(database, settings, view -> batchCheck.accept(view, batch));
    } finally {
      throttle.reserveBatch(0, meter.getByteCount(), System.nanoTime());
    }
  }

  /**
   * Describes a key of {@code batch} that is absent from {@code view}, or has another value there.
   * An expired row may be absent.
   *
   * @param allowsOtherValues whether only an absent key is a difference
   */
  static Optional<String> findDifference(ReadView view, Batch batch, boolean allowsOtherValues) {
    Map<Key, Row> expectedRows = batch.collectRows();
    for (VersionedValue row : view.getAllVersioned(List.copyOf(expectedRows.keySet()))) {
      Row expectedRow = Objects.requireNonNull(expectedRows.get(row.key()));
      Row storedRow = Row.convertValue(row);
      if (storedRow == null
          ? !hasExpired(expectedRow, row.validThrough())
          : !(allowsOtherValues || storedRow.equals(expectedRow))) {
        return Optional.of(
            "the key %s %s"
                .formatted(
                    PrintableText.abbreviateKey(row.key()),
                    storedRow == null ? "is absent" : "has another value"));
      }
    }
    return Optional.empty();
  }

  private static boolean hasExpired(Row row, long version) {
    return row.expiryTime() != null && VersionTimes.convertToVersion(row.expiryTime()) <= version;
  }
}
