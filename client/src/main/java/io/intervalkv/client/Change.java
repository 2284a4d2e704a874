package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A committed put, add or delete. All changes of a transaction have its commit version, which
 * transactions that do not conflict may share.
 *
 * @param value null for a delete. A counter has its value after all adds through {@code version}.
 * @param expiryTime see {@link VersionedValue#expiryTime}. The expiry itself is a later delete.
 */
public record Change(Key key, long version, @Nullable Value value, @Nullable Instant expiryTime) {
  /** Creates a delete, or the write of a row that does not expire. */
  public Change(Key key, long version, @Nullable Value value) {
    this(key, version, value, null);
  }
}
