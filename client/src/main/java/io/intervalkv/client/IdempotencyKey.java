package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Names one request, so that repeating it from any process applies it only once. */
public final class IdempotencyKey {
  public static final int MAX_SCOPE_BYTES = 64;

  private final Key rowKey;
  private final byte[] fingerprint;
  private final boolean ownsUnscopedName;

  /**
   * @param scope names the application and the operation, such as {@code billing.charge}; 1 to 64
   *     bytes in UTF-8. Keys with different scopes are independent. Each row stores it.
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
    // The name alone selects the shard, which therefore also has the name's row without a scope.
    this.rowKey = Key.of(name, scope).withNamespace(Key.IDEMPOTENCY_NAMESPACE);
    Limits.checkLimit(
        "size in bytes of the scope of an idempotency key",
        rowKey.getSort().length,
        MAX_SCOPE_BYTES);
    try {
      this.fingerprint = MessageDigest.getInstance("SHA-256").digest(request);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java platform must provide SHA-256", exception);
    }
    this.ownsUnscopedName = false;
  }

  private IdempotencyKey(Key rowKey, byte[] fingerprint, boolean ownsUnscopedName) {
    this.rowKey = rowKey;
    this.fingerprint = fingerprint;
    this.ownsUnscopedName = ownsUnscopedName;
  }

  /**
   * Declares that a result that release 0.1.0 stored under this name belongs to this scope, so that
   * a repetition returns it. That release stored no scope, so only the application can know this.
   * Declare it for each operation that used idempotency keys with 0.1.0, and for no other.
   */
  public IdempotencyKey withUnscopedName() {
    return new IdempotencyKey(rowKey, fingerprint, /* ownsUnscopedName= */ true);
  }

  /** See {@link #withUnscopedName}. */
  public boolean ownsUnscopedName() {
    return ownsUnscopedName;
  }

  /** Returns the key of the row that stores the fingerprint and the result. */
  public Key getRowKey() {
    return rowKey;
  }

  public byte[] getFingerprint() {
    return fingerprint.clone();
  }
}
