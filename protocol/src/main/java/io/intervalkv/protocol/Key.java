package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable key: a namespace, a partition key and a sort key. The partition key selects the
 * shard. The three parts together are limited to 4 KiB.
 */
public final class Key implements Encodable, Comparable<Key> {
  public static final String DEFAULT_NAMESPACE = "default";

  /** Reserved for the rows of idempotency keys, which shards delete after a retention period. */
  public static final String IDEMPOTENCY_NAMESPACE = "intervalkv.idempotency";

  private static final byte[] EMPTY = new byte[0];

  private final String namespace;
  private final byte[] partition;
  private final byte[] sort;
  private final int sizeBytes;
  private final int hashPosition;

  private Key(String namespace, byte[] partition, byte[] sort) {
    this.namespace = namespace;
    this.partition = partition;
    this.sort = sort;
    long totalBytes = (long) getNamespaceSize(namespace) + partition.length + sort.length;
    Limits.checkLimit("key size in bytes", totalBytes, Limits.MAX_KEY_BYTES);
    this.sizeBytes = (int) totalBytes;
    this.hashPosition = computeHashPosition(partition);
  }

  /** Returns the key with this UTF-8 partition key and no sort key, in the default namespace. */
  public static Key of(String partition) {
    return new Key(DEFAULT_NAMESPACE, encodeText(partition), EMPTY);
  }

  /** Returns the key with these UTF-8 parts, in the default namespace. */
  public static Key of(String partition, String sort) {
    return new Key(DEFAULT_NAMESPACE, encodeText(partition), encodeText(sort));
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
    return new Key(namespace, partition.clone(), sort.clone());
  }

  /** Returns the key with the same partition key and sort key in another, non-empty namespace. */
  public Key withNamespace(String newNamespace) {
    return new Key(newNamespace, partition, sort);
  }

  /** Returns the key with the same namespace and partition key and another sort key. */
  public Key withSort(byte[] newSort) {
    return new Key(namespace, partition, newSort.clone());
  }

  /** Returns whether {@code other} has the same namespace and partition key. */
  public boolean isInSamePartition(Key other) {
    return hashPosition == other.hashPosition
        && Arrays.equals(partition, other.partition)
        && namespace.equals(other.namespace);
  }

  int compareSort(byte[] otherSort) {
    return Arrays.compareUnsigned(sort, otherSort);
  }

  public String getNamespace() {
    return namespace;
  }

  public byte[] getPartition() {
    return partition.clone();
  }

  public byte[] getSort() {
    return sort.clone();
  }

  /** Returns the size that counts toward the key and transaction limits. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the position in the hash space, an unsigned 32-bit integer. */
  public int getHashPosition() {
    return hashPosition;
  }

  /**
   * Computes CRC-32C of {@code partition}, followed by the 32-bit finalizer of MurmurHash3, which
   * removes the linear structure of a CRC. This function is part of the durable format.
   */
  private static int computeHashPosition(byte[] partition) {
    CRC32C checksum = new CRC32C();
    checksum.update(partition, 0, partition.length);
    int hash = (int) checksum.getValue();
    hash = (hash ^ (hash >>> 16)) * 0x85EBCA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
    return hash ^ (hash >>> 16);
  }

  private static int getNamespaceSize(String namespace) {
    if (namespace.equals(DEFAULT_NAMESPACE)) {
      return DEFAULT_NAMESPACE.length();
    }
    if (namespace.isEmpty()) {
      throw new IllegalArgumentException("namespace is empty");
    }
    return encodeText(namespace).length;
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
    // The empty string, which is not a legal namespace, abbreviates the default one.
    writer.writeString(namespace.equals(DEFAULT_NAMESPACE) ? "" : namespace);
    writer.writeBytes(partition);
    writer.writeBytes(sort);
  }

  public static Key decode(BinaryReader reader) {
    String namespace = reader.readString();
    byte[] partition = reader.readBytes();
    byte[] sort = reader.readBytes();
    try {
      return new Key(
          namespace.isEmpty() ? DEFAULT_NAMESPACE : namespace,
          partition,
          sort.length == 0 ? EMPTY : sort);
    } catch (LimitExceededException exception) {
      throw new MalformedDataException("invalid key: " + exception.getMessage(), exception);
    }
  }

  /** Orders by namespace, then by the unsigned bytes of the partition key and the sort key. */
  @Override
  public int compareTo(Key other) {
    int order = namespace.compareTo(other.namespace);
    if (order == 0) {
      order = Arrays.compareUnsigned(partition, other.partition);
    }
    return order != 0 ? order : Arrays.compareUnsigned(sort, other.sort);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && isInSamePartition(key) && Arrays.equals(sort, key.sort);
  }

  @Override
  public int hashCode() {
    return (hashPosition * 31 + Arrays.hashCode(sort)) * 31 + namespace.hashCode();
  }

  /** Returns printable ASCII. Other bytes, quotes and backslashes are escaped in hexadecimal. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    if (!namespace.equals(DEFAULT_NAMESPACE)) {
      appendQuoted(text, encodeText(namespace));
      text.append(':');
    }
    appendQuoted(text, partition);
    if (sort.length > 0) {
      text.append('/');
      appendQuoted(text, sort);
    }
    return text.toString();
  }

  private static void appendQuoted(StringBuilder text, byte[] bytes) {
    text.append('"');
    for (byte value : bytes) {
      if (value >= ' ' && value <= '~' && value != '"' && value != '\\') {
        text.append((char) value);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(value));
      }
    }
    text.append('"');
  }
}
