package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a transaction body so that it commits once per idempotency key. The row is the attempt's
 * first read, so it is absent in every state that the body sees or that confirms a counter failure.
 * The row holds a format byte, the fingerprint and the encoded result.
 */
final class IdempotentBody<T extends @Nullable Object> {
  private static final byte ROW_FORMAT = 1;

  /** The result of one attempt. {@code storedVersion} is present if the body did not run. */
  record Outcome<T extends @Nullable Object>(T value, OptionalLong storedVersion) {
    @Override
    public String toString() {
      return "Outcome[storedVersion=" + storedVersion + "]";
    }
  }

  private final Key rowKey;
  private final byte[] header;
  private final ResultCodec<T> codec;

  IdempotentBody(IdempotencyKey key, ResultCodec<T> codec) {
    byte[] fingerprint = key.getFingerprint();
    this.rowKey = key.getRowKey();
    this.header =
        ByteBuffer.allocate(1 + fingerprint.length).put(ROW_FORMAT).put(fingerprint).array();
    this.codec = codec;
  }

  Outcome<T> runBlocking(Attempt attempt, Function<Transaction, T> body) {
    VersionedValue row = attempt.getVersioned(rowKey);
    return row.typedValue() != null ? decodeRow(row) : writeRow(attempt, body.apply(attempt));
  }

  CompletionStage<Outcome<T>> runAsync(
      Attempt attempt, Function<Transaction, CompletionStage<T>> body) {
    return attempt
        .getAllVersionedAsync(List.of(rowKey))
        .thenCompose(
            rows ->
                rows.get(0).typedValue() != null
                    ? CompletableFuture.completedFuture(decodeRow(rows.get(0)))
                    : body.apply(attempt).thenApply(value -> writeRow(attempt, value)));
  }

  TransactionResult<T> convertResult(TransactionResult<Outcome<T>> result) {
    Outcome<T> outcome = result.value();
    boolean isReplayed = outcome.storedVersion().isPresent();
    return new TransactionResult<>(
        outcome.value(),
        isReplayed ? outcome.storedVersion() : result.commitVersion(),
        result.attemptCount(),
        isReplayed);
  }

  private Outcome<T> writeRow(Attempt attempt, T value) {
    byte[] encoded = codec.encoder().apply(value);
    attempt.putReserved(
        rowKey,
        ByteBuffer.allocate(header.length + encoded.length).put(header).put(encoded).array());
    return new Outcome<>(value, OptionalLong.empty());
  }

  private Outcome<T> decodeRow(VersionedValue row) {
    byte[] bytes = row.value().orElseThrow();
    if (bytes.length < header.length || bytes[0] != ROW_FORMAT) {
      throw new DatabaseException("the row " + rowKey + " does not have format " + ROW_FORMAT);
    }
    if (!Arrays.equals(bytes, 0, header.length, header, 0, header.length)) {
      throw new IdempotencyMismatchException(rowKey, row.writeVersion());
    }
    return new Outcome<>(
        codec.decoder().apply(Arrays.copyOfRange(bytes, header.length, bytes.length)),
        OptionalLong.of(row.writeVersion()));
  }
}
