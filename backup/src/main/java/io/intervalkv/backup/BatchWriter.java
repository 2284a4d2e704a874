package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the batches of a restore or an import exactly once. The input consists of independent
 * sequences, and each batch commits together with the new position of its sequence. Thread-safe.
 */
final class BatchWriter {
  private final Database database;
  private final TransferSettings settings;
  private final String progressPrefix;
  private final Throttle writeThrottle;
  private final Throttle readThrottle;

  BatchWriter(Database database, TransferSettings settings, String jobId) {
    this(
        database,
        settings,
        jobId,
        Throttle.createForWrites(database, settings),
        Throttle.createForReads(database, settings));
  }

  BatchWriter(
      Database database,
      TransferSettings settings,
      String jobId,
      Throttle writeThrottle,
      Throttle readThrottle) {
    this.database = database;
    this.settings = settings;
    this.progressPrefix = "position/" + jobId + "/";
    this.writeThrottle = writeThrottle;
    this.readThrottle = readThrottle;
  }

  /** Returns the key of a row that {@link #deleteProgress} deletes. */
  Key createProgressKey(String name) {
    return WriteJob.createKey(progressPrefix + name);
  }

  /** Returns the position of each sequence, which is 0 before its first batch. */
  long[] readPositions(int sequenceCount) throws InterruptedException {
    return findPositions(sequenceCount).stream()
        .mapToLong(position -> position.orElse(0))
        .toArray();
  }

  /** Returns no position for a sequence before its first batch, or {@link #createPositions}. */
  List<OptionalLong> findPositions(int sequenceCount) throws InterruptedException {
    List<Key> keys = IntStream.range(0, sequenceCount).mapToObj(this::createPositionKey).toList();
    return Retries.callWithRetries(
        settings, () -> database.beginSnapshotTransaction().getAllCounters(keys));
  }

  /** Stores the position 0 for those of {@code sequenceIndexes} that have none. */
  void createPositions(IntStream sequenceIndexes) throws InterruptedException {
    List<Key> keys = sequenceIndexes.mapToObj(this::createPositionKey).toList();
    var _ =
        Retries.runTransaction(
            database,
            settings,
            transaction -> {
              for (VersionedValue row : transaction.getAllVersioned(keys)) {
                if (row.typedValue() == null) {
                  transaction.restoreRow(row.key(), new Value.Counter(0));
                }
              }
              return true;
            });
  }

  /**
   * Commits the effects of {@code rowWriter}, unless {@code batch} has committed before.
   *
   * @param prefetchedKeys keys that {@code rowWriter} reads, and that share the position's request
   */
  void writeBatch(Batch batch, List<Key> prefetchedKeys, Consumer<Transaction> rowWriter)
      throws InterruptedException {
    writeBatch(batch, prefetchedKeys, rowWriter, /* maxPosition= */ batch.end());
  }

  /**
   * Like {@link #writeBatch}, but another process may be any number of the same batches ahead. So
   * is a machine that still runs after a restore was resumed with another machine count.
   */
  void writeSharedBatch(Batch batch, Consumer<Transaction> rowWriter) throws InterruptedException {
    writeBatch(batch, List.of(), rowWriter, /* maxPosition= */ Long.MAX_VALUE);
  }

  private void writeBatch(
      Batch batch, List<Key> prefetchedKeys, Consumer<Transaction> rowWriter, long maxPosition)
      throws InterruptedException {
    writeThrottle.waitForBatch(batch.rows().size(), Row.sumSizeBytes(batch.rows()));
    readThrottle.waitForBatch(0, 0);
    ReadMeter meter = new ReadMeter(batch);
    try {
      commitBatch(batch, prefetchedKeys, rowWriter, maxPosition, meter);
    } finally {
      // The next batch waits for the existing values, whose size is known only now.
      readThrottle.reserveBatch(0, meter.getByteCount(), System.nanoTime());
    }
  }

  private void commitBatch(
      Batch batch,
      List<Key> prefetchedKeys,
      Consumer<Transaction> rowWriter,
      long maxPosition,
      ReadMeter meter)
      throws InterruptedException {
    Key positionKey = createPositionKey(batch.sequenceIndex());
    meter.runTransaction(
        database,
        settings,
        transaction -> {
          var _ =
              transaction.getAllVersioned(
                  Stream.concat(Stream.of(positionKey), prefetchedKeys.stream()).toList());
          long position = transaction.getCounter(positionKey).orElse(0);
          if (position == batch.start()) {
            rowWriter.accept(transaction);
            transaction.restoreRow(positionKey, new Value.Counter(batch.end()));
          } else if (position < batch.end() || position > maxPosition) {
            // At end, an earlier attempt with an unknown outcome has committed.
            throw TransferException.createTakeover();
          }
        });
  }

  /** Requires that no batch of the job can commit any more. */
  void deleteProgress() throws InterruptedException {
    try {
      Optional<ScanQuery> query = Optional.of(WriteJob.createQuery(progressPrefix));
      while (query.isPresent()) {
        ScanQuery pageQuery = query.get();
        query =
            Retries.runTransaction(
                database,
                settings,
                transaction -> {
                  ScanPage page = transaction.scan(pageQuery);
                  page.rows().forEach(row -> transaction.restoreRow(row.key(), null));
                  return page.continuation();
                });
      }
    } catch (DatabaseException exception) {
      // Only the id of the ended job refers to them, so they have no effect.
      settings.log().accept("warning: unused position rows remain: " + exception.getMessage());
    }
  }

  private Key createPositionKey(int sequenceIndex) {
    return createProgressKey(Integer.toString(sequenceIndex));
  }
}
