package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one partition whose sort keys are at or above {@code startSort} and below {@code
 * endSort}, in unsigned order. Nobody may modify the arrays.
 *
 * @param partition a key of the partition, with an empty sort key
 * @param endSort null for no upper bound
 */
public record ScanRange(Key partition, byte[] startSort, byte @Nullable [] endSort)
    implements Encodable {
  /** The successor of the longest sort key is one byte longer. */
  private static final int MAX_BOUND_BYTES = Limits.MAX_KEY_BYTES + 1;

  // Not compact: javac omits the nullness annotation of an array from a compact constructor.
  public ScanRange(Key partition, byte[] startSort, byte @Nullable [] endSort) {
    if (partition.getSort().length > 0) {
      throw new IllegalArgumentException("partition " + partition + " must have no sort key");
    }
    Limits.checkLimit(
        "scan bound size in bytes",
        Math.max(startSort.length, endSort == null ? 0 : endSort.length),
        MAX_BOUND_BYTES);
    this.partition = partition;
    this.startSort = startSort;
    this.endSort = endSort;
  }

  public boolean contains(Key key) {
    return key.isInSamePartition(partition)
        && key.compareSort(startSort) >= 0
        && (endSort == null || key.compareSort(endSort) < 0);
  }

  /**
   * Returns the first of the ascending {@code keys} that a scan of this range would reach, by
   * binary search, or null.
   */
  public @Nullable Key findFirstKey(Key[] keys, boolean isReverse) {
    byte[] bound = isReverse ? endSort : startSort;
    int low = 0;
    int high = keys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBeforeBound(keys[middle], bound)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    int index = isReverse ? low - 1 : low;
    return index >= 0 && index < keys.length && contains(keys[index]) ? keys[index] : null;
  }

  private boolean isBeforeBound(Key key, byte @Nullable [] bound) {
    return key.isInSamePartition(partition)
        ? bound == null || key.compareSort(bound) < 0
        : key.compareTo(partition) < 0;
  }

  public boolean isEmpty() {
    return endSort != null && Arrays.compareUnsigned(startSort, endSort) >= 0;
  }

  public boolean containsRange(ScanRange other) {
    return partition.equals(other.partition)
        && Arrays.compareUnsigned(startSort, other.startSort) <= 0
        && (endSort == null
            || (other.endSort != null && Arrays.compareUnsigned(other.endSort, endSort) <= 0));
  }

  /** Returns the part that a scan has covered when it stops at {@code lastKey}, including that. */
  public ScanRange getPartThrough(Key lastKey, boolean isReverse) {
    return isReverse
        ? new ScanRange(partition, lastKey.getSort(), endSort)
        : new ScanRange(partition, startSort, computeSuccessor(lastKey));
  }

  /** Returns the part that a scan has not covered when it stops at {@code lastKey}. */
  public ScanRange getPartAfter(Key lastKey, boolean isReverse) {
    return isReverse
        ? new ScanRange(partition, startSort, lastKey.getSort())
        : new ScanRange(partition, computeSuccessor(lastKey), endSort);
  }

  private static byte[] computeSuccessor(Key key) {
    byte[] sort = key.getSort();
    return Arrays.copyOf(sort, sort.length + 1);
  }

  /** Returns the size that counts toward the transaction limit. */
  public int getSizeBytes() {
    return partition.getSizeBytes() + startSort.length + (endSort == null ? 0 : endSort.length);
  }

  @Override
  public void encode(BinaryWriter writer) {
    partition.encode(writer);
    writer.writeBytes(startSort);
    writer.writeNullableBytes(endSort);
  }

  public static ScanRange decode(BinaryReader reader) {
    try {
      return new ScanRange(Key.decode(reader), reader.readBytes(), reader.readNullableBytes());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid scan range: " + exception.getMessage(), exception);
    }
  }
}
