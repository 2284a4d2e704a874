package io.intervalkv.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a key holds: a byte string or a counter. {@code toString} omits the content, because it
 * often reaches logs.
 */
public sealed interface Value {
  /** The value of {@link Transaction#put}. Each read returns a new array. */
  @SuppressWarnings("ArrayRecordComponent") // Equality is by content.
  record Bytes(byte[] bytes) implements Value {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return "Bytes[length=" + bytes.length + "]";
    }
  }

  /** The value of {@link Transaction#putCounter}, with all later adds. */
  record Counter(long value) implements Value {
    @Override
    public String toString() {
      return "Counter[]";
    }
  }
}
