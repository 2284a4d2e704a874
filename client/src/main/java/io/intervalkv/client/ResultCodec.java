package io.intervalkv.client;

import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the result of a transaction body to and from the bytes of its idempotency row. */
public record ResultCodec<T extends @Nullable Object>(
    Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  public static final ResultCodec<byte[]> BYTES = new ResultCodec<>(bytes -> bytes, bytes -> bytes);

  public static final ResultCodec<String> STRING =
      new ResultCodec<>(
          text -> text.getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));

  /** For a body that returns null. */
  public static final ResultCodec<@Nullable Void> VOID =
      new ResultCodec<@Nullable Void>(ignored -> new byte[0], bytes -> null);
}
