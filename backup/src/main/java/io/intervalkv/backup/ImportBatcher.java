package io.intervalkv.backup;

import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Groups the rows of an import into one sequence of batches per hash range. A batch therefore
 * touches few shards, and the lines of one key commit in their order. Confined to one thread.
 */
final class ImportBatcher implements AutoCloseable {
  /** Part of the stored progress, whose positions are line numbers. */
  private static final int SEQUENCE_BITS = 6;

  static final int SEQUENCE_COUNT = 1 << SEQUENCE_BITS;

  private static final int BATCH_ROW_COUNT = 1000;

  /** With its last row, a batch mostly stays below the 512 KiB that a shard logs in one round. */
  private static final int BATCH_BYTES = 448 << 10;

  private static final int QUEUED_BATCH_COUNT = 8;

  private static final class Sequence {
    List<ImportBatch.Line> lines = new ArrayList<>();
    int byteCount;

    /** The size of the current batch, in {@link #SEQUENCE_COUNT}ths of the limits. */
    int sizeShare;

    long submittedLineNumber;
    long lastLineNumber;
    Future<Boolean> pendingBatch = CompletableFuture.completedFuture(true);
  }

  private final ImportBatchRunner runner;
  private final Progress progress;
  private final List<Sequence> sequences = new ArrayList<>();
  private final Semaphore batchPermits;
  private final WorkerPool pool;

  /**
   * @param positions the last line of each sequence that an earlier run has handled
   */
  ImportBatcher(ImportBatchRunner runner, long[] positions, int parallelism, Progress progress) {
    this.runner = runner;
    this.progress = progress;
    for (long position : positions) {
      Sequence sequence = new Sequence();
      sequence.submittedLineNumber = position;
      sequences.add(sequence);
      // Equal first batches would fill together, and reading and writing would then take turns.
      sequence.sizeShare = sequences.size();
    }
    this.batchPermits = new Semaphore(parallelism + QUEUED_BATCH_COUNT);
    this.pool = new WorkerPool(parallelism);
  }

  static int getSequenceIndex(Key key) {
    return key.getHashPosition() >>> (Integer.SIZE - SEQUENCE_BITS);
  }

  /** Ignores a row that an earlier run has written. */
  void addRow(long lineNumber, Row row) throws IOException, InterruptedException {
    int sequenceIndex = getSequenceIndex(row.key());
    Sequence sequence = sequences.get(sequenceIndex);
    if (lineNumber > sequence.submittedLineNumber) {
      sequence.lines.add(new ImportBatch.Line(lineNumber, row));
      sequence.byteCount += row.getSizeBytes();
      sequence.lastLineNumber = lineNumber;
      if (sequence.lines.size() >= BATCH_ROW_COUNT * sequence.sizeShare / SEQUENCE_COUNT
          || sequence.byteCount >= BATCH_BYTES * sequence.sizeShare / SEQUENCE_COUNT) {
        submitBatch(sequenceIndex);
      }
    }
  }

  /** Returns when all rows were handled. */
  void flushRows() throws IOException, InterruptedException {
    for (int sequenceIndex = 0; sequenceIndex < sequences.size(); sequenceIndex++) {
      if (!sequences.get(sequenceIndex).lines.isEmpty()) {
        submitBatch(sequenceIndex);
      }
    }
    for (Sequence sequence : sequences) {
      WorkerPool.awaitResult(sequence.pendingBatch);
    }
  }

  private void submitBatch(int sequenceIndex) throws IOException, InterruptedException {
    Sequence sequence = sequences.get(sequenceIndex);
    batchPermits.acquire();
    for (Sequence other : sequences) {
      // Orders the batches of this sequence, and reports the failure of any other one promptly.
      if (other.equals(sequence) || other.pendingBatch.isDone()) {
        WorkerPool.awaitResult(other.pendingBatch);
      }
    }
    ImportBatch batch =
        new ImportBatch(
            sequenceIndex, sequence.submittedLineNumber, sequence.lastLineNumber, sequence.lines);
    int byteCount = sequence.byteCount;
    sequence.pendingBatch =
        pool.submitCall(
            () -> {
              try {
                runner.runBatch(batch);
                progress.addWork(batch.lines().size(), byteCount);
                return true;
              } finally {
                batchPermits.release();
              }
            });
    sequence.lines = new ArrayList<>();
    sequence.byteCount = 0;
    sequence.sizeShare = SEQUENCE_COUNT;
    sequence.submittedLineNumber = batch.end();
  }

  @Override
  public void close() {
    pool.close();
  }
}
