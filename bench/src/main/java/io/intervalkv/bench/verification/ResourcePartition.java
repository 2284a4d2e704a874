package io.intervalkv.bench.verification;

import io.intervalkv.bench.workload.IndexRange;
import java.util.function.BiConsumer;

/** A division of the resources among the machines, into parts that a store reads efficiently. */
public interface ResourcePartition {
  /** Returns the partition into consecutive indexes. */
  static ResourcePartition createRanges(
      int resourceCount,
      int partCount,
      BiConsumer<IndexRange, StoreReader.ValueConsumer> rangeReader) {
    return new ResourcePartition() {
      @Override
      public int findPart(int resourceIndex) {
        return IndexRange.findPart(resourceCount, partCount, resourceIndex);
      }

      @Override
      public void readPart(int partIndex, StoreReader.ValueConsumer consumer) {
        rangeReader.accept(IndexRange.computePart(resourceCount, partCount, partIndex), consumer);
      }
    };
  }

  int findPart(int resourceIndex);

  /** Reads the resources of one part. It may omit the absent ones. */
  void readPart(int partIndex, StoreReader.ValueConsumer consumer);
}
