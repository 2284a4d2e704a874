package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key at every version from {@code validFrom} through {@code validThrough}.
 *
 * @param typedValue null if the key is absent
 * @param writeVersion the commit version of the latest put, add or delete; 0 if no record of one
 *     exists; {@link #UNCOMMITTED}, like the other versions, for the transaction's own write
 * @param expiryTime the row is not deleted before this cluster time. Null if it does not expire,
 *     and for the transaction's own write.
 */
public record VersionedValue(
    Key key,
    @Nullable Value typedValue,
    long writeVersion,
    long validFrom,
    long validThrough,
    @Nullable Instant expiryTime) {
  public static final long UNCOMMITTED = -1;

  /** Creates the state of a key that does not expire. */
  public VersionedValue(
      Key key, @Nullable Value typedValue, long writeVersion, long validFrom, long validThrough) {
    this(key, typedValue, writeVersion, validFrom, validThrough, null);
  }

  /**
   * Returns the byte string, or an empty optional if the key is absent.
   *
   * @throws ValueTypeException if the key holds a counter
   */
  public Optional<byte[]> value() {
    if (typedValue instanceof Value.Counter) {
      throw new ValueTypeException(key, "holds a counter, not a byte string; use getCounter");
    }
    return typedValue instanceof Value.Bytes bytes ? Optional.of(bytes.bytes()) : Optional.empty();
  }

  /**
   * Returns the counter, or an empty optional if the key is absent.
   *
   * @throws ValueTypeException if the key holds a byte string
   */
  public OptionalLong counter() {
    if (typedValue instanceof Value.Bytes) {
      throw new ValueTypeException(key, "holds a byte string, not a counter; use get");
    }
    return typedValue instanceof Value.Counter counter
        ? OptionalLong.of(counter.value())
        : OptionalLong.empty();
  }

  public boolean isOwnWrite() {
    return writeVersion == UNCOMMITTED;
  }
}
