package io.intervalkv.transport.netty;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the input buffers that the clients of one loop hold between reads, apart from the grants
 * of the {@link LargeFrameBudget}. Confined to the loop.
 */
final class IncompleteFrameBudget {
  static final long BUDGET_BYTES = 32 << 20;

  /** A socket or a connection. */
  interface Input {
    /** Returns the capacity of the input buffer beyond a grant of the {@link LargeFrameBudget}. */
    int getUngrantedInputBytes();

    void trimInput();

    /** Closes the input, and logs and sends {@code reason}. */
    void failBothSides(String reason);
  }

  /** Starts with the input that has received nothing for the longest time. */
  private final Map<Input, Integer> bytesByInput = new LinkedHashMap<>();

  private long totalBytes;

  /** Reports that a read of {@code input} has ended inside a frame. */
  void addInput(Input input) {
    removeInput(input);
    int inputBytes = input.getUngrantedInputBytes();
    bytesByInput.put(input, inputBytes);
    totalBytes += inputBytes;
    if (totalBytes > BUDGET_BYTES) {
      bytesByInput.replaceAll(this::trimInput);
    }
    while (totalBytes > BUDGET_BYTES) {
      Input oldest = bytesByInput.keySet().iterator().next();
      removeInput(oldest);
      oldest.failBothSides(
          "the incomplete frames of all clients exceed the limit of " + BUDGET_BYTES + " bytes");
    }
  }

  void removeInput(Input input) {
    Integer inputBytes = bytesByInput.remove(input);
    totalBytes -= inputBytes == null ? 0 : inputBytes;
  }

  private int trimInput(Input input, int previousBytes) {
    if (previousBytes > 0) {
      input.trimInput();
    }
    int inputBytes = input.getUngrantedInputBytes();
    totalBytes += inputBytes - previousBytes;
    return inputBytes;
  }
}
