package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writes the batches of a {@link WriteJob} exactly once. The input consists of independent
 * sequences, and each batch commits together with the new position of its sequence. Thread-safe.
 */
final class JobWriter {
  private static final int DELETE_BATCH_SIZE = 1000;

  private final Database database;
  private final TransferSettings settings;
  private final WriteJob job;
  private final Throttle throttle;

  private JobWriter(Database database, TransferSettings settings, WriteJob job) {
    this.database = database;
    this.settings = settings;
    this.job = job;
    this.throttle = Throttle.createForWrites(database, settings);
  }

  /** Returns the stored job with the key of {@code newJob}, if resuming it is allowed. */
  static Optional<WriteJob> findResumableJob(
      Database database, TransferSettings settings, WriteJob newJob) throws InterruptedException {
    Optional<WriteJob> storedJob = findJob(database, settings, newJob);
    storedJob.ifPresent(job -> checkResumable(settings, job, newJob));
    return storedJob;
  }

  /** Stores {@code newJob}, or continues the job that has its key. */
  static JobWriter startJob(Database database, TransferSettings settings, WriteJob newJob)
      throws InterruptedException {
    WriteJob job =
        runTransaction(
            database,
            settings,
            transaction -> {
              Optional<WriteJob> storedJob = readJob(transaction, newJob);
              if (storedJob.isEmpty()) {
                transaction.restoreRow(newJob.getKey(), newJob.encodeJob());
              }
              return storedJob.orElse(newJob);
            });
    if (!job.equals(newJob)) {
      checkResumable(settings, job, newJob);
      settings.log().accept("resuming the " + job.describeJob());
    }
    return new JobWriter(database, settings, job);
  }

  /** Removes the job with the key of {@code template}. The rows that it has written stay. */
  static void abandonJob(Database database, TransferSettings settings, WriteJob template)
      throws InterruptedException {
    WriteJob job =
        findJob(database, settings, template)
            .orElseThrow(
                () -> new TransferException("the cluster has no " + template.describeJob()));
    new JobWriter(database, settings, job).removeJob();
  }

  private static void checkResumable(
      TransferSettings settings, WriteJob storedJob, WriteJob newJob) {
    if (!storedJob.contentId().equals(newJob.contentId())) {
      throw new TransferException(
          "the cluster has an %s, whose input was %s, not %s; resume it with that input, or discard its progress with --abandon"
              .formatted(storedJob.describeJob(), storedJob.contentId(), newJob.contentId()));
    }
    if (!settings.isResumeAllowed()) {
      throw TransferException.createUnfinishedRefusal(
          "the cluster has an " + storedJob.describeJob());
    }
  }

  /** Returns the position of each sequence, which is 0 before its first batch. */
  long[] readPositions(int sequenceCount) throws InterruptedException {
    List<Key> keys = IntStream.range(0, sequenceCount).mapToObj(job::getPositionKey).toList();
    return Retries.callWithRetries(
            settings, () -> database.beginSnapshotTransaction().getAllCounters(keys))
        .stream()
        .mapToLong(position -> position.orElse(0))
        .toArray();
  }

  /** Writes {@code rows}, and moves their sequence from {@code start} to {@code end}. */
  void writeBatch(int sequenceIndex, long start, long end, List<Row> rows)
      throws InterruptedException {
    throttle.waitForBatch(rows.size(), Row.sumSizeBytes(rows));
    Key positionKey = job.getPositionKey(sequenceIndex);
    runTransaction(
        database,
        settings,
        transaction -> {
          List<VersionedValue> state =
              transaction.getAllVersioned(List.of(job.getKey(), positionKey));
          long position = state.get(1).counter().orElse(0);
          if (!state.get(0).value().map(WriteJob::decodeJob).equals(Optional.of(job))
              || (position != start && position != end)) {
            throw new TransferException(
                "another process has continued, finished or abandoned the %s of %s"
                    .formatted(job.operation(), job.path()));
          }
          // At end, an earlier attempt with an unknown outcome has committed.
          if (position == start) {
            rows.forEach(row -> transaction.restoreRow(row.key(), row.value()));
            transaction.restoreRow(positionKey, new Value.Counter(end));
          }
          return true;
        });
  }

  /** Deletes the job, after which no batch commits, and then its positions. */
  void removeJob() throws InterruptedException {
    runTransaction(
        database,
        settings,
        transaction -> {
          if (readJob(transaction, job).equals(Optional.of(job))) {
            transaction.restoreRow(job.getKey(), null);
          }
          return true;
        });
    try {
      List<VersionedValue> rows = job.listPositionRows(database.beginSnapshotTransaction());
      for (int start = 0; start < rows.size(); start += DELETE_BATCH_SIZE) {
        List<VersionedValue> batch =
            rows.subList(start, Math.min(rows.size(), start + DELETE_BATCH_SIZE));
        runTransaction(
            database,
            settings,
            transaction -> {
              batch.forEach(row -> transaction.restoreRow(row.key(), null));
              return true;
            });
      }
    } catch (DatabaseException exception) {
      // Only the job's runId refers to them, so they have no effect.
      settings.log().accept("warning: unused position rows remain: " + exception.getMessage());
    }
  }

  private static Optional<WriteJob> findJob(
      Database database, TransferSettings settings, WriteJob template) throws InterruptedException {
    return Retries.callWithRetries(
        settings, () -> readJob(database.beginSnapshotTransaction(), template));
  }

  private static Optional<WriteJob> readJob(ReadView view, WriteJob template) {
    return view.get(template.getKey()).map(WriteJob::decodeJob);
  }

  private static <T> T runTransaction(
      Database database, TransferSettings settings, Function<Transaction, T> body)
      throws InterruptedException {
    return Retries.callWithRetries(settings, () -> database.runTransaction(body));
  }
}
