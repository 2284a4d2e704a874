package io.intervalkv.protocol;

import java.util.Arrays;

/** Derives the row of an idempotency key, for clients and for the check of their grants. */
public final class IdempotencyRowKeys {
  /** With the 32 bits of the hash position, two keys collide with a probability of 2^-96. */
  private static final int NAME_DIGEST_BYTES = 8;

  private IdempotencyRowKeys() {}

  /**
   * @param namedKey has the name as its partition key, and the scope as its sort key
   */
  public static Key createRowKey(Key namedKey) {
    // The suffix gives the row the hash position of the name, so that one shard has the rows of
    // all releases. The encoding of a key delimits its parts.
    byte[] partition =
        CrcSuffix.appendSuffix(
            Arrays.copyOf(Digests.computeDigest(namedKey.encodeToBytes()), NAME_DIGEST_BYTES),
            CrcSuffix.computeChecksum(namedKey.getPartition()));
    return Key.of(Key.IDEMPOTENCY_NAMESPACE, partition, new byte[0]);
  }
}
