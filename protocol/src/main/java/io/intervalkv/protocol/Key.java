package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable key: a namespace, a partition key and a sort key. The partition key selects the
 * shard. The three parts together are limited to 4 KiB.
 */
public final class Key implements Encodable, Comparable<Key> {
  public static final String DEFAULT_NAMESPACE = "default";

  /** Starts the names of the namespaces that hold the store's own rows. */
  public static final String RESERVED_NAMESPACE_PREFIX = "intervalkv.";

  private static final byte[] RESERVED_PREFIX_BYTES =
      RESERVED_NAMESPACE_PREFIX.getBytes(StandardCharsets.UTF_8);

  /** Reserved for the rows of idempotency keys, which shards delete after a retention period. */
  public static final String IDEMPOTENCY_NAMESPACE = "intervalkv.requests";

  /** The same for the rows of releases up to 0.2.0, which have whole names as their keys. */
  public static final String NAMED_IDEMPOTENCY_NAMESPACE = "intervalkv.idempotency";

  /** Reserved for the records of unfinished imports and restores. */
  public static final String TRANSFER_NAMESPACE = "intervalkv.transfer";

  /** Has no rows. A session reads it to test whether a shard serves. */
  public static final String PROBE_NAMESPACE = "intervalkv.probe";

  /** Abbreviates {@link #IDEMPOTENCY_NAMESPACE} in each of its many rows. It is not UTF-8. */
  private static final byte IDEMPOTENCY_ABBREVIATION = (byte) 0xFF;

  private static final byte[] EMPTY = new byte[0];

  /**
   * The namespace, the partition key and the sort key, each after its length. The empty string,
   * which is not a legal namespace, abbreviates the default one. Each key has exactly one encoding,
   * so comparing, hashing and sending a key touch one array and convert nothing.
   */
  private final byte[] encoding;

  private final short namespaceLength;
  private final short partitionLength;
  private final short sortLength;
  private final int hashPosition;
  private final int hashCode;

  private Key(byte[] encoding, int namespaceLength, int partitionLength, int sortLength) {
    this.encoding = encoding;
    this.namespaceLength = (short) namespaceLength;
    this.partitionLength = (short) partitionLength;
    this.sortLength = (short) sortLength;
    this.hashPosition = computeHash(encoding, getPartitionEnd() - partitionLength, partitionLength);
    this.hashCode = computeHash(encoding, 0, encoding.length);
  }

  private static Key createKey(String namespace, byte[] partition, byte[] sort) {
    if (namespace.isEmpty()) {
      throw new IllegalArgumentException("namespace is empty");
    }
    byte[] name = namespace.equals(DEFAULT_NAMESPACE) ? EMPTY : encodeNamespace(namespace);
    checkSize(name.length, partition.length, sort.length);
    BinaryWriter writer =
        new BinaryWriter(name.length + partition.length + sort.length + 2 * Long.BYTES);
    writer.writeBytes(name);
    writer.writeBytes(partition);
    writer.writeBytes(sort);
    return new Key(writer.toByteArray(), name.length, partition.length, sort.length);
  }

  /** Returns the bytes of {@code namespace} in a key, unless it is the default one. */
  public static byte[] encodeNamespace(String namespace) {
    return namespace.equals(IDEMPOTENCY_NAMESPACE)
        ? new byte[] {IDEMPOTENCY_ABBREVIATION}
        : encodeText(namespace);
  }

  /** Returns the key with this UTF-8 partition key and no sort key, in the default namespace. */
  public static Key of(String partition) {
    return createKey(DEFAULT_NAMESPACE, encodeText(partition), EMPTY);
  }

  /** Returns the key with these UTF-8 parts, in the default namespace. */
  public static Key of(String partition, String sort) {
    return createKey(DEFAULT_NAMESPACE, encodeText(partition), encodeText(sort));
  }

  /** Returns the key with this partition key and no sort key, in the default namespace. */
  public static Key of(byte[] partition) {
    return of(partition, EMPTY);
  }

  /** Returns the key with these parts, in the default namespace. */
  public static Key of(byte[] partition, byte[] sort) {
    return of(DEFAULT_NAMESPACE, partition, sort);
  }

  /** Returns the key with these parts, in a non-empty namespace. */
  public static Key of(String namespace, byte[] partition, byte[] sort) {
    return createKey(namespace, partition, sort);
  }

  /** Returns the key with the same partition key and sort key in another, non-empty namespace. */
  public Key withNamespace(String newNamespace) {
    return createKey(newNamespace, getPartition(), getSort());
  }

  /** Returns the key with the same namespace and partition key and another sort key. */
  public Key withSort(byte[] newSort) {
    return createKey(getNamespace(), getPartition(), newSort);
  }

  /** Returns whether {@code other} has the same namespace and partition key. */
  public boolean isInSamePartition(Key other) {
    return hashPosition == other.hashPosition
        && Arrays.equals(
            encoding, 0, getPartitionEnd(), other.encoding, 0, other.getPartitionEnd());
  }

  public boolean isInSameNamespace(Key other) {
    return Arrays.equals(
        encoding, 0, getNamespaceEnd(), other.encoding, 0, other.getNamespaceEnd());
  }

  int compareSort(byte[] otherSort) {
    return compareSort(otherSort, otherSort.length);
  }

  /** Compares the sort key with the last {@code length} bytes of {@code bytes}. */
  private int compareSort(byte[] bytes, int length) {
    return Arrays.compareUnsigned(
        encoding,
        encoding.length - sortLength,
        encoding.length,
        bytes,
        bytes.length - length,
        bytes.length);
  }

  public String getNamespace() {
    if (hasIdempotencyAbbreviation()) {
      return IDEMPOTENCY_NAMESPACE;
    }
    return namespaceLength == 0
        ? DEFAULT_NAMESPACE
        : new String(
            encoding, getNamespaceEnd() - namespaceLength, namespaceLength, StandardCharsets.UTF_8);
  }

  private boolean hasIdempotencyAbbreviation() {
    return namespaceLength == 1 && encoding[1] == IDEMPOTENCY_ABBREVIATION;
  }

  /** Returns whether this is the row of an idempotency key, in the format of any release. */
  public boolean isIdempotencyRow() {
    return hasIdempotencyAbbreviation() || getNamespace().equals(NAMED_IDEMPOTENCY_NAMESPACE);
  }

  public boolean isInReservedNamespace() {
    int start = getNamespaceEnd() - namespaceLength;
    int length = RESERVED_PREFIX_BYTES.length;
    return hasIdempotencyAbbreviation()
        || (namespaceLength >= length
            && Arrays.equals(encoding, start, start + length, RESERVED_PREFIX_BYTES, 0, length));
  }

  public byte[] getPartition() {
    return Arrays.copyOfRange(encoding, getPartitionEnd() - partitionLength, getPartitionEnd());
  }

  public byte[] getSort() {
    return Arrays.copyOfRange(encoding, encoding.length - sortLength, encoding.length);
  }

  /** Returns the size that counts toward the key and transaction limits. */
  public int getSizeBytes() {
    return (int) computeSize(namespaceLength, partitionLength, sortLength);
  }

  /** Returns the number of bytes that {@link #encode} writes. */
  public int getEncodedLength() {
    return encoding.length;
  }

  /** Returns the position in the hash space, an unsigned 32-bit integer. */
  public int getHashPosition() {
    return hashPosition;
  }

  /** Returns the {@link #getHashPosition} of all keys with this partition key. */
  public static int computeHashPosition(byte[] partition) {
    return computeHash(partition, 0, partition.length);
  }

  /** Like {@link #computeHashPosition(byte[])}, for a part of {@code bytes}. */
  public static int computeHashPosition(byte[] bytes, int offset, int length) {
    return computeHash(bytes, offset, length);
  }

  /** Returns a partition key of 4 bytes with {@code hashPosition}, by inverting the hash. */
  public static byte[] createPartitionAt(int hashPosition) {
    int hash = (hashPosition ^ (hashPosition >>> 16)) * 0x7ED1B41D;
    hash = (hash ^ (hash >>> 13) ^ (hash >>> 26)) * 0xA5CB9243;
    return CrcSuffix.appendSuffix(EMPTY, hash ^ (hash >>> 16));
  }

  /**
   * Computes CRC-32C of a part of {@code bytes}, followed by the 32-bit finalizer of MurmurHash3,
   * which removes the linear structure of a CRC. This function is part of the durable format.
   */
  private static int computeHash(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    int hash = (int) checksum.getValue();
    hash = (hash ^ (hash >>> 16)) * 0x85EBCA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
    return hash ^ (hash >>> 16);
  }

  private int getNamespaceEnd() {
    return getFieldBytes(namespaceLength);
  }

  private int getPartitionEnd() {
    return getNamespaceEnd() + getFieldBytes(partitionLength);
  }

  /** Returns the size of a part with its length prefix, which has 2 bytes at most. */
  private static int getFieldBytes(int length) {
    return length + (length < 0x80 ? 1 : 2);
  }

  private static long computeSize(int namespaceLength, long partitionLength, long sortLength) {
    return (namespaceLength == 0 ? DEFAULT_NAMESPACE.length() : namespaceLength)
        + partitionLength
        + sortLength;
  }

  private static void checkSize(int namespaceLength, int partitionLength, int sortLength) {
    Limits.checkLimit(
        "key size in bytes",
        computeSize(namespaceLength, partitionLength, sortLength),
        Limits.MAX_KEY_BYTES);
  }

  /** Refuses unpaired surrogates: UTF-8 would replace them, and distinct keys would collide. */
  private static byte[] encodeText(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("key text has an unpaired surrogate at index " + index);
      }
      index += Character.charCount(codePoint);
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeRawBytes(encoding, 0, encoding.length);
  }

  public static Key decode(BinaryReader reader) {
    int start = reader.getPosition();
    int namespaceLength = skipField(reader);
    int partitionLength = skipField(reader);
    int sortLength = skipField(reader);
    try {
      checkSize(namespaceLength, partitionLength, sortLength);
    } catch (LimitExceededException exception) {
      throw new MalformedDataException("invalid key: " + exception.getMessage(), exception);
    }
    byte[] encoding = reader.copyBytesSince(start);
    if (encoding.length
        != getFieldBytes(namespaceLength)
            + getFieldBytes(partitionLength)
            + getFieldBytes(sortLength)) {
      throw new MalformedDataException("invalid key: a length is not in its shortest form");
    }
    Key key = new Key(encoding, namespaceLength, partitionLength, sortLength);
    if (!key.hasCanonicalNamespace()) {
      throw new MalformedDataException(
          "invalid key: the namespace is not UTF-8, or lacks its abbreviation");
    }
    return key;
  }

  /** Consumes what {@link #decode} would, without validating it. */
  public static void skipEncoding(BinaryReader reader) {
    skipField(reader);
    skipField(reader);
    skipField(reader);
  }

  private static int skipField(BinaryReader reader) {
    int length = reader.readVarInt();
    reader.skipBytes(length);
    return length;
  }

  private boolean hasCanonicalNamespace() {
    int end = getNamespaceEnd();
    int start = end - namespaceLength;
    for (int index = start; index < end; index++) {
      if (encoding[index] < 0) {
        byte[] name = encodeNamespace(getNamespace());
        return Arrays.equals(encoding, start, end, name, 0, name.length);
      }
    }
    return (namespaceLength != DEFAULT_NAMESPACE.length()
            || !getNamespace().equals(DEFAULT_NAMESPACE))
        && (namespaceLength != IDEMPOTENCY_NAMESPACE.length()
            || !getNamespace().equals(IDEMPOTENCY_NAMESPACE));
  }

  /** Orders by namespace, then by the unsigned bytes of the partition key and the sort key. */
  @Override
  public int compareTo(Key other) {
    if (!Arrays.equals(
        encoding, 0, getNamespaceEnd(), other.encoding, 0, other.getNamespaceEnd())) {
      return getNamespace().compareTo(other.getNamespace());
    }
    int order =
        Arrays.compareUnsigned(
            encoding,
            getPartitionEnd() - partitionLength,
            getPartitionEnd(),
            other.encoding,
            other.getPartitionEnd() - other.partitionLength,
            other.getPartitionEnd());
    return order != 0 ? order : compareSort(other.encoding, other.sortLength);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key
        && hashCode == key.hashCode
        && Arrays.equals(encoding, key.encoding);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  /** Returns printable ASCII. Other bytes, quotes and backslashes are escaped in hexadecimal. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    if (namespaceLength > 0) {
      text.append(PrintableText.quoteBytes(encodeText(getNamespace())));
      text.append(':');
    }
    text.append(PrintableText.quoteBytes(getPartition()));
    if (sortLength > 0) {
      text.append('/');
      text.append(PrintableText.quoteBytes(getSort()));
    }
    return text.toString();
  }
}
