package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Names one request, so that repeating it from any process applies it only once. */
public final class IdempotencyKey {
  private final Key rowKey;
  private final byte[] fingerprint;

  /**
   * @param name unique for the request in the whole cluster, such as an order id; not empty
   * @param request the request's content. Only its SHA-256 digest is stored.
   */
  public IdempotencyKey(String name, byte[] request) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("the name of an idempotency key is empty");
    }
    this.rowKey = Key.of(name).withNamespace(Key.IDEMPOTENCY_NAMESPACE);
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
