package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as one tag byte and a payload: a byte string, one that follows its 64-bit TTL,
 * expiry time or digest extension, or a 64-bit counter. Messages, logs and rows all carry values in
 * this form.
 */
public final class TaggedValues {
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  public static final int COUNTER_BYTES = 1 + Long.BYTES;
  public static final int MAX_TAGGED_BYTES = HEADER_BYTES + Limits.MAX_VALUE_BYTES;

  private static final byte BYTE_STRING_TAG = 0;
  private static final byte COUNTER_TAG = 1;
  private static final byte TTL_TAG = 2;
  private static final byte EXPIRY_TIME_TAG = 3;
  private static final byte DIGEST_EXTENSION_TAG = 4;
  private static final byte KEPT_EXPIRY_TAG = 5;

  /** About 100 years. */
  public static final long MAX_TTL_MICROS = TimeUnit.DAYS.toMicros(36_500);

  /** The end of the year 9999, which is the last one in RFC 3339. */
  public static final long MAX_EXPIRY_MICROS = TimeUnit.SECONDS.toMicros(253_402_300_800L) - 1;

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

  /** Encodes a byte string that expires {@code ttlMicros} after its commit. */
  public static byte[] encodeWithTtl(byte[] value, long ttlMicros) {
    return encodeWithHeader(TTL_TAG, ttlMicros, value);
  }

  /** Encodes a byte string that expires at the cluster time {@code expiryMicros}. */
  public static byte[] encodeWithExpiryTime(byte[] value, long expiryMicros) {
    return encodeWithHeader(EXPIRY_TIME_TAG, expiryMicros, value);
  }

  /**
   * Marks the result of {@link #encodeWithExpiryTime} as having the expiry of the row that it
   * replaces, and so the rest of its TTL. Modifies {@code tagged}.
   */
  public static void markExpiryAsKept(byte[] tagged) {
    tagged[0] = KEPT_EXPIRY_TAG;
  }

  public static boolean hasTtl(byte[] tagged) {
    return isExpiring(tagged) && tagged[0] == TTL_TAG;
  }

  public static boolean isExpiryKept(byte[] tagged) {
    return isExpiring(tagged) && tagged[0] == KEPT_EXPIRY_TAG;
  }

  /** Encodes the row of an idempotency key, with the part of its digest that format 6 lacks. */
  public static byte[] encodeWithDigestExtension(byte[] value, long extension) {
    return encodeWithHeader(DIGEST_EXTENSION_TAG, extension, value);
  }

  /** Returns whether {@code tagged} has a digest extension that differs from {@code extension}. */
  public static boolean hasOtherDigestExtension(byte[] tagged, long extension) {
    return hasHeader(tagged)
        && tagged[0] == DIGEST_EXTENSION_TAG
        && ByteBuffer.wrap(tagged).getLong(1) != extension;
  }

  /** Returns whether 64 bits precede the byte string of {@code tagged}, which needs format 7. */
  public static boolean hasHeader(byte[] tagged) {
    return tagged.length >= HEADER_BYTES && tagged[0] >= TTL_TAG && tagged[0] <= KEPT_EXPIRY_TAG;
  }

  private static byte[] encodeWithHeader(byte tag, long header, byte[] value) {
    return ByteBuffer.allocate(HEADER_BYTES + value.length)
        .put(tag)
        .putLong(header)
        .put(value)
        .array();
  }

  /** Returns whether {@code tagged} is a byte string, with no expiry or with a valid one. */
  public static boolean isByteString(byte[] tagged) {
    if (!isExpiring(tagged)) {
      return hasHeader(tagged) || (tagged.length > 0 && tagged[0] == BYTE_STRING_TAG);
    }
    long micros = ByteBuffer.wrap(tagged).getLong(1);
    return micros > 0 && micros <= (tagged[0] == TTL_TAG ? MAX_TTL_MICROS : MAX_EXPIRY_MICROS);
  }

  /** Returns whether {@code tagged} has a TTL or an expiry time. Null is a delete. */
  public static boolean isExpiring(byte @Nullable [] tagged) {
    return tagged != null
        && tagged.length >= HEADER_BYTES
        && (tagged[0] == TTL_TAG || tagged[0] == EXPIRY_TIME_TAG || tagged[0] == KEPT_EXPIRY_TAG);
  }

  /**
   * Replaces a TTL with the expiry time that follows from {@code commitMicros}, as in each row.
   * Returns any other value itself.
   */
  public static byte @Nullable [] resolveTtl(byte @Nullable [] tagged, long commitMicros) {
    if (tagged == null || !hasTtl(tagged)) {
      return tagged;
    }
    ByteBuffer row = ByteBuffer.wrap(tagged.clone());
    return row.put(0, EXPIRY_TIME_TAG).putLong(1, commitMicros + row.getLong(1)).array();
  }

  /** Returns a row's value for a reader of {@code formatVersion}. Format 6 has no header. */
  public static byte[] convertToFormat(byte[] tagged, int formatVersion) {
    return formatVersion < FormatRange.VERSION_7 && hasHeader(tagged)
        ? encodeByteString(decodeByteString(tagged))
        : tagged;
  }

  /** Writes the value of a row, or null for an absent one, in the format of {@code writer}. */
  public static void writeNullableValue(byte @Nullable [] tagged, BinaryWriter writer) {
    writer.writeNullableBytes(
        tagged == null ? null : convertToFormat(tagged, writer.getFormatVersion()));
  }

  /** Returns the expiry time or the TTL of a value for which {@link #isExpiring} holds. */
  public static long decodeExpiry(byte[] tagged) {
    return ByteBuffer.wrap(tagged).getLong(1);
  }

  /** Returns the size that counts toward the value limit. */
  public static int getValueBytes(byte[] tagged) {
    return tagged.length - (hasHeader(tagged) ? HEADER_BYTES : 1);
  }

  public static boolean isCounter(byte[] tagged) {
    return tagged.length == COUNTER_BYTES && tagged[0] == COUNTER_TAG;
  }

  /** Returns a copy of the payload of a value for which {@link #isByteString} holds. */
  public static byte[] decodeByteString(byte[] tagged) {
    return Arrays.copyOfRange(tagged, tagged.length - getValueBytes(tagged), tagged.length);
  }

  /** Returns the payload of a value for which {@link #isCounter} holds. */
  public static long decodeCounter(byte[] tagged) {
    return ByteBuffer.wrap(tagged).getLong(1);
  }

  /** Returns the size that counts toward the transaction limit. */
  public static int getPayloadBytes(byte[] tagged) {
    return tagged.length - 1;
  }
}
