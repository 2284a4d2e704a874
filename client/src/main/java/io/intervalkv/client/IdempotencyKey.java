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
  }

  /** Returns the key of the row that stores the fingerprint and the result. */
  public Key getRowKey() {
    return rowKey;
  }

  public byte[] getFingerprint() {
    return fingerprint.clone();
  }
}
