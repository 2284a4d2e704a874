package io.intervalkv.bench.workload;

/** The indexes from {@code start} to {@code end - 1}. */
public record IndexRange(int start, int end) {
  /** Divides {@code totalCount} indexes into {@code partCount} ranges, and returns one of them. */
  public static IndexRange computePart(int totalCount, int partCount, int partIndex) {
    long partSize = Math.ceilDiv(totalCount, partCount);
    return new IndexRange(
        (int) Math.min(totalCount, partIndex * partSize),
        (int) Math.min(totalCount, (partIndex + 1) * partSize));
  }

  /** Returns the {@code partIndex} for which {@link #computePart} contains {@code index}. */
  public static int findPart(int totalCount, int partCount, int index) {
    return index / Math.ceilDiv(totalCount, partCount);
  }

  public int getSize() {
    return end - start;
  }
}
