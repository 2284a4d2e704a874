package io.intervalkv.bench.documents;

import io.intervalkv.bench.store.PendingCalls;
import io.intervalkv.client.Database;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes revision 0 of every document, in concurrent batches of one shard each. */
final class DocumentLoader {
  static final TransactionOptions BULK_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));

  private static final int BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_KEY_COUNT = 500;
  private static final int PENDING_COUNT_PER_SESSION = 8;

  private static final class Batch {
    final List<Integer> documentIndexes = new ArrayList<>();
    int valueBytes;
  }

  private final List<Database> sessions;
  private final Dataset dataset;
  private final PendingCalls pendingCalls;
  private int batchCount;

  DocumentLoader(List<Database> sessions, Dataset dataset) {
    this.sessions = sessions;
    this.dataset = dataset;
    pendingCalls = new PendingCalls(PENDING_COUNT_PER_SESSION * sessions.size());
  }

  /** Returns whether a complete load has written at least these documents, in the same sizes. */
  boolean isLoaded() {
    return sessions
        .getFirst()
        .runTransaction(BULK_OPTIONS, transaction -> transaction.get(dataset.createLoadMarkerKey()))
        .map(ByteBuffer::wrap)
        .filter(marker -> marker.getInt() >= dataset.getDocumentCount())
        .filter(marker -> marker.getInt() == dataset.getFormat().fixedBytes())
        .isPresent();
  }

  void loadDocuments() {
    // An interrupted load leaves groups with mixed revisions, which no run may reuse.
    writeLoadMarker(0);
    ClusterMap map = sessions.getFirst().getClusterMap();
    Map<Integer, Batch> batchesByShard = new HashMap<>();
    for (int index = 0; index < dataset.getDocumentCount(); index++) {
      int shardId = map.findShard(dataset.createKey(index).getHashPosition()).shardId();
      Batch batch = batchesByShard.computeIfAbsent(shardId, _ -> new Batch());
      batch.documentIndexes.add(index);
      batch.valueBytes += dataset.getFormat().computeSize(index);
      if (batch.valueBytes >= BATCH_BYTES || batch.documentIndexes.size() == MAX_BATCH_KEY_COUNT) {
        batchesByShard.remove(shardId);
        writeBatch(batch);
      }
    }
    batchesByShard.values().forEach(this::writeBatch);
    pendingCalls.waitForAll();
    writeLoadMarker(dataset.getDocumentCount());
  }

  private void writeBatch(Batch batch) {
    pendingCalls.addCall(
        sessions
            .get(batchCount++ % sessions.size())
            .runTransactionAsync(
                BULK_OPTIONS,
                transaction -> {
                  for (int index : batch.documentIndexes) {
                    transaction.put(
                        dataset.createKey(index),
                        dataset.getFormat().encodeDocument(index, Revision.LOADED));
                  }
                  return CompletableFuture.completedFuture(true);
                }));
  }

  private void writeLoadMarker(int documentCount) {
    ByteBuffer marker = ByteBuffer.allocate(2 * Integer.BYTES);
    marker.putInt(documentCount).putInt(dataset.getFormat().fixedBytes());
    sessions
        .getFirst()
        .runTransaction(
            BULK_OPTIONS,
            transaction -> {
              transaction.put(dataset.createLoadMarkerKey(), marker.array());
              return true;
            });
  }
}
