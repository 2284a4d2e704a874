package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An application's name for a kind of transaction. Only diagnostics use it, and no log stores it.
 */
public final class TransactionTag implements Encodable {
  public static final int MAX_BYTES = 64;
  public static final TransactionTag NONE = new TransactionTag(new byte[0]);

  private final byte[] bytes;

  private TransactionTag(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns the tag for {@code text}, which is {@link #NONE} for empty text.
   *
   * @throws LimitExceededException if {@code text} has more than 64 bytes in UTF-8
   */
  public static TransactionTag of(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    Limits.checkLimit("tag size in bytes", bytes.length, MAX_BYTES);
    return bytes.length == 0 ? NONE : new TransactionTag(bytes);
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** Returns the unescaped text. */
  public String getText() {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeBytes(bytes);
  }

  public static TransactionTag decode(BinaryReader reader) {
    int length = reader.readVarInt();
    if (length > MAX_BYTES) {
      throw new MalformedDataException("tag of " + length + " bytes exceeds " + MAX_BYTES);
    }
    return length == 0 ? NONE : new TransactionTag(reader.readRawBytes(length));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TransactionTag tag && Arrays.equals(bytes, tag.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns quoted ASCII, with the escapes of {@link Key#toString}. */
  @Override
  public String toString() {
    return PrintableText.quoteBytes(bytes);
  }
}
