package io.intervalkv.bench.documents;

import io.intervalkv.bench.store.PendingCalls;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes revision 0 of documents, in batches of one shard each. */
final class DocumentLoader {
  static final int BATCH_BYTES = 512 << 10;

  private static final int MAX_BATCH_KEY_COUNT = 500;

  private static final class Batch {
    final List<Integer> documentIndexes = new ArrayList<>();
    int valueBytes;
  }

  private final BulkTransactions transactions;
  private final Dataset dataset;
  private final ClusterMap map;

  DocumentLoader(BulkTransactions transactions, Dataset dataset, ClusterMap map) {
    this.transactions = transactions;
    this.dataset = dataset;
    this.map = map;
  }

  /** Returns whether a complete load has written at least these documents, in the same sizes. */
  boolean isLoaded() {
    return PendingCalls.waitForResult(
            transactions.runTransaction(
                transaction -> transaction.getAsync(dataset.createLoadMarkerKey())))
        .map(ByteBuffer::wrap)
        .filter(marker -> marker.getInt() >= dataset.getDocumentCount())
        .filter(marker -> marker.getInt() == dataset.getFormat().fixedBytes())
        .isPresent();
  }

  /**
   * @param documentCount 0 before a load, because an interrupted one leaves groups with mixed
   *     revisions
   */
  void writeLoadMarker(int documentCount) {
    ByteBuffer marker = ByteBuffer.allocate(2 * Integer.BYTES);
    marker.putInt(documentCount).putInt(dataset.getFormat().fixedBytes());
    PendingCalls.waitForResult(
        transactions.runTransaction(
            transaction -> {
              transaction.put(dataset.createLoadMarkerKey(), marker.array());
              return CompletableFuture.completedFuture(true);
            }));
  }

  /** Returns the calls in a random order, so that concurrent ones reach different nodes. */
  List<Supplier<CompletableFuture<?>>> createCalls(IndexRange groupIndexes) {
    List<Batch> batches = new ArrayList<>();
    Map<Integer, Batch> openBatchesByShard = new HashMap<>();
    int endIndex = dataset.computeGroup(groupIndexes.end()).firstDocumentIndex();
    for (int index = dataset.computeGroup(groupIndexes.start()).firstDocumentIndex();
        index < endIndex;
        index++) {
      int shardId = map.findShard(dataset.createKey(index).getHashPosition()).shardId();
      Batch batch = openBatchesByShard.computeIfAbsent(shardId, _ -> new Batch());
      batch.documentIndexes.add(index);
      batch.valueBytes += dataset.getFormat().computeSize(index);
      if (batch.valueBytes >= BATCH_BYTES || batch.documentIndexes.size() == MAX_BATCH_KEY_COUNT) {
        openBatchesByShard.remove(shardId);
        batches.add(batch);
      }
    }
    batches.addAll(openBatchesByShard.values());
    Collections.shuffle(batches);
    return batches.stream()
        .<Supplier<CompletableFuture<?>>>map(batch -> () -> writeBatch(batch))
        .toList();
  }

  private CompletableFuture<?> writeBatch(Batch batch) {
    return transactions.runTransaction(
        transaction -> {
          for (int index : batch.documentIndexes) {
            transaction.put(
                dataset.createKey(index),
                dataset.getFormat().encodeDocument(index, Revision.LOADED));
          }
          return CompletableFuture.completedFuture(true);
        });
  }
}
