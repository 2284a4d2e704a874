package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Digests;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.FormatRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored format of the rows of one idempotency key. A result row holds a digest and the result.
 * The rows of earlier releases, which start with a type, are only read. See
 * journal/idempotency-rows.md for the sizes of the digests.
 */
public final class IdempotencyRows {
  /** The whole fingerprint and the result, under the name alone. */
  private static final byte UNSCOPED_RESULT = 1;

  /** A prefix of the fingerprint and the result, under the name and the scope. */
  private static final byte SCOPED_RESULT = 2;

  /** No content. It stands for an absent row, but invalidates the earlier reads of that row. */
  private static final byte FENCE = 3;

  private static final int SCOPED_FINGERPRINT_BYTES = 16;

  /**
   * Covers the scope, the name and the request, so a key whose row key collides with that of
   * another one gets a mismatch, and not the other's result.
   */
  private static final int DIGEST_BYTES = 8;

  private final Key namedKey;
  private final List<Key> keys;
  private final byte[] fingerprint;
  private final byte[] digest;

  /** The next 64 bits of the digest. Without them, 2^32 steps find two requests with one digest. */
  private final long digestExtension;

  private final boolean ownsUnscopedName;
  private final long clusterId;

  IdempotencyRows(IdempotencyKey key, long clusterId) {
    this.ownsUnscopedName = key.ownsUnscopedName();
    this.clusterId = clusterId;
    this.fingerprint = key.getFingerprint();
    this.namedKey = key.getNamedKey();
    this.keys = List.of(key.getRowKey(), namedKey, namedKey.withSort(new byte[0]));
    byte[] wholeDigest =
        Digests.computeDigest(concatenateBytes(namedKey.encodeToBytes(), fingerprint));
    this.digest = Arrays.copyOf(wholeDigest, DIGEST_BYTES);
    this.digestExtension = ByteBuffer.wrap(wholeDigest).getLong(DIGEST_BYTES);
  }

  /** Returns the keys of the present row, and of those of earlier releases, all on one shard. */
  List<Key> getKeys() {
    return keys;
  }

  public static boolean isFence(VersionedValue row) {
    return row.key().isIdempotencyRow()
        && Arrays.equals(row.value().orElse(null), createFenceValue());
  }

  /** Returns the one of the rows of {@link #getKeys} that records a commit, or null. */
  @Nullable VersionedValue findResultRow(List<VersionedValue> rows) {
    // An unscoped row may belong to any scope, so ignoring it could commit its key twice.
    for (VersionedValue row : rows) {
      if (row.typedValue() != null && !isFence(row)) {
        return row;
      }
    }
    return null;
  }

  /**
   * Returns the encoded result in a row from {@link #findResultRow}, which {@code attempt} has
   * read.
   *
   * @throws IdempotencyMismatchException if the row has another fingerprint
   * @throws UnsettledRequestException if the row is unscoped, and may belong to another operation
   */
  byte[] extractResult(Attempt attempt, VersionedValue row) {
    boolean isScoped = !row.key().equals(keys.get(2));
    byte[] header = createHeader(row.key());
    byte[] bytes = row.value().orElseThrow();
    if (bytes.length < header.length || (!row.key().equals(keys.get(0)) && bytes[0] != header[0])) {
      throw new DatabaseException("the row " + row.key() + " is no result of an idempotency key");
    }
    byte[] tagged = Objects.requireNonNull(attempt.accesses.findReadValue(row.key()));
    if (!hasPrefix(bytes, header)
        || TaggedValues.hasOtherDigestExtension(tagged, digestExtension)) {
      throw new IdempotencyMismatchException(namedKey, row.writeVersion());
    }
    if (!isScoped && !ownsUnscopedName) {
      // If the row is of this scope, the request has committed, so the call may not deny that.
      throw new UnsettledRequestException(
          clusterId,
          new DatabaseException(
              ("release 0.1.0 committed a request with the name and bytes of idempotency key %s at"
                      + " version %d, and stored no scope. If this operation sent it, declare that"
                      + " with IdempotencyKey.withUnscopedName (in the gateway: owns_unscoped_name);"
                      + " otherwise use another name")
                  .formatted(namedKey, row.writeVersion())));
    }
    return Arrays.copyOfRange(bytes, header.length, bytes.length);
  }

  /** Returns what precedes the result in the row {@code rowKey}, if that is of this request. */
  private byte[] createHeader(Key rowKey) {
    if (rowKey.equals(keys.get(0))) {
      return digest;
    }
    return rowKey.equals(namedKey)
        ? concatenateBytes(
            new byte[] {SCOPED_RESULT}, Arrays.copyOf(fingerprint, SCOPED_FINGERPRINT_BYTES))
        : concatenateBytes(new byte[] {UNSCOPED_RESULT}, fingerprint);
  }

  void writeResult(Attempt attempt, byte[] encodedResult) {
    byte[] row = concatenateBytes(digest, encodedResult);
    if (attempt.session.getRouter().getClusterMap().getFormat().activeVersion()
        >= FormatRange.VERSION_7) {
      attempt.putWithDigestExtension(keys.get(0), row, digestExtension);
    } else {
      attempt.putReserved(keys.get(0), row);
    }
  }

  /** A delete would not do: its tombstone is collected before a delayed prepare request expires. */
  void writeFence(Attempt attempt) {
    attempt.putReserved(keys.get(0), createFenceValue());
  }

  public static byte[] createFenceValue() {
    return new byte[] {FENCE};
  }

  private static boolean hasPrefix(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
