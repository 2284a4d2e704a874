package io.intervalkv.backup;

import java.io.IOException;

/**
 * Passes a batch of an import to a handler that reads its keys. It splits a batch whose existing
 * values are too large, and reports a conflict only for the last line of a key. Thread-safe.
 */
final class ImportBatchRunner {
  private static final int SPLIT_FACTOR = 4;

  /** Called concurrently for different sequences. */
  interface BatchHandler {
    void handleBatch(Batch batch) throws InterruptedException;
  }

  private final BatchHandler handler;
  private final SupersededLines supersededLines;

  ImportBatchRunner(BatchHandler handler, SupersededLines supersededLines) {
    this.handler = handler;
    this.supersededLines = supersededLines;
  }

  void runBatch(ImportBatch batch) throws IOException, InterruptedException {
    int maxLineCount = batch.lines().size();
    for (ImportBatch remainder = batch; remainder.start() < remainder.end(); ) {
      ImportBatch prefix = remainder.getPrefix(maxLineCount);
      try {
        handler.handleBatch(prefix.createBatch());
        remainder = remainder.removePrefix(prefix);
      } catch (ReadMeter.ReadLimitException _) {
        // Otherwise each part with a line of a key would read its existing value again.
        remainder = remainder.removeRepeatedKeys();
        maxLineCount = Math.ceilDiv(prefix.lines().size(), SPLIT_FACTOR);
      } catch (ImportWriter.ConflictException conflict) {
        ImportBatch lastLines = supersededLines.removeSupersededLines(remainder);
        if (lastLines.lines().size() == remainder.lines().size()) {
          throw new TransferException(String.valueOf(conflict.getMessage()), conflict);
        }
        remainder = lastLines;
      }
    }
  }
}
