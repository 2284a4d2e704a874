package io.intervalkv.client;

import java.util.Optional;

/**
 * The state of a key at every version from {@code validFrom} through {@code validThrough}.
 *
 * @param value empty if the key is absent
 * @param writeVersion the commit version of the latest put or delete; 0 if no record of one exists;
 *     {@link #UNCOMMITTED}, like the other versions, for the transaction's own write
 */
public record VersionedValue(
    Optional<byte[]> value, long writeVersion, long validFrom, long validThrough) {
  public static final long UNCOMMITTED = -1;

  public boolean isOwnWrite() {
    return writeVersion == UNCOMMITTED;
  }
}
