package io.intervalkv.client;

import io.intervalkv.protocol.Digests;
import io.intervalkv.protocol.IdempotencyRowKeys;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;

/** Names one request, so that repeating it from any process applies it only once. */
public final class IdempotencyKey {
  public static final int MAX_SCOPE_BYTES = 64;

  private final Key namedKey;
  private final Key rowKey;
  private final byte[] fingerprint;
  private final boolean ownsUnscopedName;

  /**
   * @param scope names the application and the operation, such as {@code billing.charge}; 1 to 64
   *     bytes in UTF-8. Keys with different scopes are independent.
   * @param name unique for the request within {@code scope}, such as an order id; not empty
   * @param request the request's content. Only a digest is stored.
   */
  public IdempotencyKey(String scope, String name, byte[] request) {
    if (scope.isEmpty()) {
      throw new IllegalArgumentException(
          "the scope of an idempotency key is empty; name the application and the operation,"
              + " such as \"billing.charge\"");
    }
    if (name.isEmpty()) {
      throw new IllegalArgumentException("the name of an idempotency key is empty");
    }
    this.namedKey = Key.of(name, scope).withNamespace(Key.NAMED_IDEMPOTENCY_NAMESPACE);
    Limits.checkLimit(
        "size in bytes of the scope of an idempotency key",
        namedKey.getSort().length,
        MAX_SCOPE_BYTES);
    this.rowKey = IdempotencyRowKeys.createRowKey(namedKey);
    this.fingerprint = Digests.computeDigest(request);
    this.ownsUnscopedName = false;
  }

  private IdempotencyKey(IdempotencyKey other, boolean ownsUnscopedName) {
    this.namedKey = other.namedKey;
    this.rowKey = other.rowKey;
    this.fingerprint = other.fingerprint;
    this.ownsUnscopedName = ownsUnscopedName;
  }

  /**
   * Declares that a result that release 0.1.0 stored under this name belongs to this scope, so that
   * a repetition returns it. That release stored no scope, so only the application can know this.
   * Declare it for each operation that used idempotency keys with 0.1.0, and for no other.
   */
  public IdempotencyKey withUnscopedName() {
    return new IdempotencyKey(this, /* ownsUnscopedName= */ true);
  }

  /** See {@link #withUnscopedName}. */
  public boolean ownsUnscopedName() {
    return ownsUnscopedName;
  }

  /** Returns the key of the row that stores the fingerprint and the result. */
  public Key getRowKey() {
    return rowKey;
  }

  /** Returns the name as a partition key, and the scope as its sort key. */
  public Key getNamedKey() {
    return namedKey;
  }

  public byte[] getFingerprint() {
    return fingerprint.clone();
  }
}
