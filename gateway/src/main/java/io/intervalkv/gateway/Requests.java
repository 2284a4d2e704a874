package io.intervalkv.gateway;

import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.gateway.v1.Add;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** Converts requests to arguments of the client. Throws {@link IllegalArgumentException}. */
final class Requests {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds how long a silent caller occupies the gateway. */
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(2);

  private Requests() {}

  static TransactionOptions decodeOptions(io.intervalkv.gateway.v1.TransactionOptions message) {
    Duration timeout = decodeTimeout(message);
    if (timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout_ms=" + timeout.toMillis() + " is above " + MAX_TIMEOUT.toMillis());
    }
    TransactionOptions options =
        TransactionOptions.DEFAULT.withTimeout(timeout).withTag(message.getTag());
    if (!message.getSessionToken().isEmpty()) {
      options = options.withSessionToken(SessionToken.parse(message.getSessionToken()));
    }
    if (!message.hasIdempotencyKey()) {
      return options;
    }
    if (message.getSnapshot()) {
      throw new IllegalArgumentException("a snapshot transaction cannot have an idempotency_key");
    }
    return addIdempotencyKey(options, message);
  }

  private static Duration decodeTimeout(io.intervalkv.gateway.v1.TransactionOptions message) {
    long timeoutMillis = Integer.toUnsignedLong(message.getTimeoutMs());
    return timeoutMillis == 0 ? DEFAULT_TIMEOUT : Duration.ofMillis(timeoutMillis);
  }

  /** Returns whether {@code message} has an idempotency key with which a stream can commit. */
  static boolean hasValidIdempotencyKey(io.intervalkv.gateway.v1.TransactionOptions message) {
    try {
      return message.hasIdempotencyKey()
          && !message.getSnapshot()
          && addIdempotencyKey(TransactionOptions.DEFAULT, message).idempotencyKey() != null;
    } catch (IllegalArgumentException invalidKey) {
      return false;
    }
  }

  private static TransactionOptions addIdempotencyKey(
      TransactionOptions options, io.intervalkv.gateway.v1.TransactionOptions message) {
    var fields = message.getIdempotencyKey();
    IdempotencyKey key =
        new IdempotencyKey(fields.getScope(), fields.getName(), fields.getRequest().toByteArray());
    return options.withIdempotencyKey(fields.getOwnsUnscopedName() ? key.withUnscopedName() : key);
  }

  static List<Key> decodeKeys(List<io.intervalkv.gateway.v1.Key> messages) {
    Limits.checkLimit("key count of a read", messages.size(), Limits.MAX_TRANSACTION_KEY_COUNT);
    return messages.stream().map(Requests::decodeKey).toList();
  }

  static ScanQuery decodeScan(Scan scan) {
    if (!scan.hasPartition() || !scan.getPartition().getSort().isEmpty()) {
      throw new IllegalArgumentException("scan.partition must be a key with an empty sort");
    }
    ScanQuery query =
        ScanQuery.of(decodeKey(scan.getPartition()))
            .withStart(scan.getStartSort().toByteArray())
            .withPrefix(scan.getPrefix().toByteArray())
            .withReverse(scan.getReverse())
            .withLimit(scan.getLimit() == 0 ? ScanQuery.DEFAULT_LIMIT : scan.getLimit());
    return scan.hasEndSort() ? query.withEnd(scan.getEndSort().toByteArray()) : query;
  }

  /** Returns the key of {@code write}. */
  static Key applyWrite(Write write, Transaction transaction) {
    if (!write.hasKey()) {
      throw new IllegalArgumentException("a write has no key");
    }
    Key key = decodeKey(write.getKey());
    switch (write.getMutationCase()) {
      case PUT -> transaction.put(key, write.getPut().toByteArray());
      case PUT_EXPIRING ->
          transaction.put(
              key,
              write.getPutExpiring().getValue().toByteArray(),
              Duration.ofMillis(write.getPutExpiring().getTtlMs()));
      case PUT_COUNTER -> transaction.putCounter(key, write.getPutCounter());
      case ADD -> {
        Add add = write.getAdd();
        transaction.add(
            key,
            add.getDelta(),
            add.hasMin() ? add.getMin() : Long.MIN_VALUE,
            add.hasMax() ? add.getMax() : Long.MAX_VALUE);
      }
      case DELETE -> transaction.delete(key);
      case MUTATION_NOT_SET ->
          throw new IllegalArgumentException("the write of key " + key + " has no mutation");
    }
    return key;
  }

  private static Key decodeKey(io.intervalkv.gateway.v1.Key message) {
    return Key.of(
        message.getNamespace().isEmpty() ? Key.DEFAULT_NAMESPACE : message.getNamespace(),
        message.getPartition().toByteArray(),
        message.getSort().toByteArray());
  }
}
