package io.intervalkv.bench.documents;

import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.store.PendingCalls;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Divides one pass over a dataset among the machines. Each claims the next segment of groups when
 * it has started the calls of its previous one, so a slow machine does less. The claims and the
 * complete segments are stored in one row, from which an interrupted pass resumes.
 */
final class SegmentQueue {
  /** Each segment costs two commits of the shared row. */
  private static final long MIN_SEGMENT_BYTES = 32L << 20;

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What a pass does.
   *
   * @param verb starts each line of progress
   * @param progressKey the row of its {@link SegmentProgress}
   * @param callFactory returns the calls for a range of group indexes
   */
  record Pass(
      String verb,
      Key progressKey,
      int maxPendingCount,
      Function<IndexRange, List<Supplier<CompletableFuture<?>>>> callFactory) {}

  private final MachineGroup group;
  private final BulkTransactions transactions;
  private final Dataset dataset;
  private final int segmentCount;
  private final Consumer<String> progress;

  /**
   * @param segmentBytes must not change between a pass and its resumption
   */
  SegmentQueue(
      MachineGroup group,
      BulkTransactions transactions,
      Dataset dataset,
      long segmentBytes,
      Consumer<String> progress) {
    this.group = group;
    this.transactions = transactions;
    this.dataset = dataset;
    this.segmentCount =
        Math.clamp(
            dataset.getValueBytes() / Math.max(MIN_SEGMENT_BYTES, segmentBytes),
            1,
            dataset.getGroupCount());
    this.progress = progress;
  }

  /** Is collective. Returns when each segment is complete. */
  void runPass(Pass pass, boolean isResumed) throws IOException, InterruptedException {
    boolean isCoordinator = group.getSettings().isCoordinator();
    if (isCoordinator && !isResumed) {
      waitForUpdate(pass, _ -> SegmentProgress.createEmpty(dataset));
    }
    // A claim with an unknown outcome can skip a segment, which the next round then processes.
    while (true) {
      long completeCount =
          group.findMaximum(
              isCoordinator
                  ? waitForUpdate(pass, SegmentProgress::releaseClaims)
                      .completeIndexes()
                      .cardinality()
                  : 0);
      if (completeCount >= segmentCount) {
        return;
      }
      processSegments(pass, completeCount);
      // No machine has a claim when the coordinator releases them.
      group.waitForMachines();
    }
  }

  private void processSegments(Pass pass, long initialCompleteCount) {
    PendingCalls pendingCalls = new PendingCalls(pass.maxPendingCount);
    long startNanos = System.nanoTime();
    long reportNanos = startNanos;
    while (true) {
      SegmentProgress claim = waitForUpdate(pass, SegmentProgress::claimSegment);
      int index = claim.nextIndex() - 1;
      if (index >= segmentCount) {
        pendingCalls.waitForAll();
        return;
      }
      if (System.nanoTime() - reportNanos >= PROGRESS_INTERVAL_NANOS) {
        reportNanos = System.nanoTime();
        reportProgress(
            pass,
            claim.completeIndexes().cardinality(),
            initialCompleteCount,
            reportNanos - startNanos);
      }
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (Supplier<CompletableFuture<?>> call :
          pass.callFactory.apply(
              IndexRange.computePart(dataset.getGroupCount(), segmentCount, index))) {
        calls.add(call.get());
        pendingCalls.addCall(calls.getLast());
      }
      pendingCalls.addCall(
          CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> updateProgress(pass, stored -> stored.completeSegment(index))));
    }
  }

  private void reportProgress(
      Pass pass, long completeCount, long initialCompleteCount, long elapsedNanos) {
    double segmentMegabytes = dataset.getValueBytes() / 1e6 / segmentCount;
    progress.accept(
        "%s %,.0f of %,d MB, at %,.0f MB/s"
            .formatted(
                pass.verb,
                completeCount * segmentMegabytes,
                dataset.getValueBytes() / 1_000_000,
                (completeCount - initialCompleteCount) * segmentMegabytes * 1e9 / elapsedNanos));
  }

  private SegmentProgress waitForUpdate(Pass pass, UnaryOperator<SegmentProgress> update) {
    return PendingCalls.waitForResult(updateProgress(pass, update));
  }

  private CompletableFuture<SegmentProgress> updateProgress(
      Pass pass, UnaryOperator<SegmentProgress> update) {
    return transactions.runTransaction(
        transaction ->
            transaction
                .getForUpdateAsync(pass.progressKey)
                .thenApply(
                    value -> {
                      SegmentProgress updated =
                          update.apply(
                              SegmentProgress.decodeProgress(value.orElse(new byte[0]), dataset));
                      transaction.put(pass.progressKey, updated.encodeProgress());
                      return updated;
                    }));
  }
}
