package io.intervalkv.storage.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads memory into the CPU's cache, since Java has no prefetch instruction. The misses of these
 * independent loads overlap, unlike those of a parser or a hash table. See journal/replica-path.md.
 * Confined to one thread.
 */
public final class ArrayPrefetcher {
  private static final int LINE_BYTES = 64;
  private static final int LINE_LONG_COUNT = LINE_BYTES / Long.BYTES;
  private static final int LINE_REFERENCE_COUNT = LINE_BYTES / Integer.BYTES;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Loads {@code array} from {@code startOffset} to {@code endOffset}, exclusive. */
  public void loadBytes(byte[] array, int startOffset, int endOffset) {
    long sum = startOffset < endOffset ? array[endOffset - 1] : 0;
    for (int offset = startOffset; offset < endOffset; offset += LINE_BYTES) {
      sum += array[offset];
    }
    loadedSum += sum;
  }

  /** Loads the header of each element. */
  public void loadObjects(List<?> objects) {
    long sum = 0;
    for (int index = 0; index < objects.size(); index++) {
      sum += objects.get(index) instanceof ArrayPrefetcher ? 1 : 0;
    }
    loadedSum += sum;
  }

  public void loadElement(long[] array, int index) {
    loadedSum += array[index];
  }

  /** Loads the first {@code count} elements of {@code array}, or all if it is shorter. */
  void loadLongs(long[] array, int count) {
    long sum = 0;
    for (int index = 0; index < Math.min(count, array.length); index += LINE_LONG_COUNT) {
      sum += array[index];
    }
    loadedSum += sum;
  }

  void loadReferences(@Nullable Object[] array) {
    long sum = 0;
    for (int index = 0; index < array.length; index += LINE_REFERENCE_COUNT) {
      sum += array[index] == null ? 0 : 1;
    }
    loadedSum += sum;
  }
}
