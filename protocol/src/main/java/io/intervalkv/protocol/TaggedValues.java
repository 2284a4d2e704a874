package io.intervalkv.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes a value as one tag byte and a payload: a byte string or a 64-bit counter. Messages, logs
 * and rows all carry values in this form.
 */
public final class TaggedValues {
  public static final int COUNTER_BYTES = 1 + Long.BYTES;
  public static final int MAX_TAGGED_BYTES = 1 + Limits.MAX_VALUE_BYTES;

  private static final byte BYTE_STRING_TAG = 0;
  private static final byte COUNTER_TAG = 1;

  private TaggedValues() {}

  public static byte[] encodeByteString(byte[] value) {
    byte[] tagged = new byte[1 + value.length];
    tagged[0] = BYTE_STRING_TAG;
    System.arraycopy(value, 0, tagged, 1, value.length);
    return tagged;
  }

  public static byte[] encodeCounter(long value) {
    return ByteBuffer.allocate(COUNTER_BYTES).put(COUNTER_TAG).putLong(value).array();
  }

  public static boolean isByteString(byte[] tagged) {
    return tagged.length > 0 && tagged[0] == BYTE_STRING_TAG;
  }

  public static boolean isCounter(byte[] tagged) {
    return tagged.length == COUNTER_BYTES && tagged[0] == COUNTER_TAG;
  }

  /** Returns a copy of the payload of a value for which {@link #isByteString} holds. */
  public static byte[] decodeByteString(byte[] tagged) {
    return Arrays.copyOfRange(tagged, 1, tagged.length);
  }

  /** Returns the payload of a value for which {@link #isCounter} holds. */
  public static long decodeCounter(byte[] tagged) {
    return ByteBuffer.wrap(tagged).getLong(1);
  }

  /** Returns the size that counts toward the value and transaction limits. */
  public static int getPayloadBytes(byte[] tagged) {
    return tagged.length - 1;
  }
}
