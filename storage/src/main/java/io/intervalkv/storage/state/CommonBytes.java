package io.intervalkv.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Measures the equal ends of two values, so that one can be stored as its difference. */
public final class CommonBytes {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private CommonBytes() {}

  /** Returns the count of equal bytes from both offsets on, up to {@code maxLength}. */
  public static int countPrefix(
      byte[] first, int firstOffset, byte[] second, int secondOffset, int maxLength) {
    int index =
        Arrays.mismatch(
            first,
            firstOffset,
            firstOffset + maxLength,
            second,
            secondOffset,
            secondOffset + maxLength);
    return index < 0 ? maxLength : index;
  }

  /** Returns the count of equal bytes before both end offsets, up to {@code maxLength}. */
  public static int countSuffix(
      byte[] first, int firstEnd, byte[] second, int secondEnd, int maxLength) {
    int length = 0;
    while (length + Long.BYTES <= maxLength
        && (long) LONG_VIEW.get(first, firstEnd - length - Long.BYTES)
            == (long) LONG_VIEW.get(second, secondEnd - length - Long.BYTES)) {
      length += Long.BYTES;
    }
    while (length < maxLength && first[firstEnd - length - 1] == second[secondEnd - length - 1]) {
      length++;
    }
    return length;
  }
}
