package io.intervalkv.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256, without the checked exception of its provider. */
public final class Digests {
  private Digests() {}

  public static byte[] computeDigest(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java platform must provide SHA-256", exception);
    }
  }
}
