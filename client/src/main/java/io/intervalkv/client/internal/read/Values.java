package io.intervalkv.client.internal.read;

import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.ScannedRow;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts values from their wire form to their public form. */
public final class Values {
  private Values() {}

  public static VersionedValue decodeRead(Key key, ReadResult read) {
    return decodeRead(key, read, read.validThrough());
  }

  public static VersionedValue decodeRead(Key key, ReadResult read, long validThrough) {
    return new VersionedValue(
        key,
        decodeValue(read.value()),
        read.writeVersion(),
        read.validFrom(),
        validThrough,
        decodeExpiry(read.value()));
  }

  /** Converts a row of a page that is valid through {@code validThrough}. */
  public static VersionedValue decodeRow(ScannedRow row, long validThrough) {
    return new VersionedValue(
        row.key(),
        decodeValue(row.value()),
        row.writeVersion(),
        row.writeVersion(),
        validThrough,
        decodeExpiry(row.value()));
  }

  public static VersionedValue decodeOwnWrite(Key key, byte @Nullable [] tagged) {
    long version = VersionedValue.UNCOMMITTED;
    return new VersionedValue(key, decodeValue(tagged), version, version, version);
  }

  /** Returns null unless {@code tagged} is a row that expires. */
  public static @Nullable Instant decodeExpiry(byte @Nullable [] tagged) {
    return tagged != null && TaggedValues.isExpiring(tagged)
        ? Instant.EPOCH.plus(TaggedValues.decodeExpiry(tagged), ChronoUnit.MICROS)
        : null;
  }

  /** Rounds {@code ttl} up to microseconds. */
  public static byte[] encodeWithTtl(byte[] value, Duration ttl) {
    Duration maxTtl = Duration.of(TaggedValues.MAX_TTL_MICROS, ChronoUnit.MICROS);
    if (ttl.isNegative() || ttl.isZero() || ttl.compareTo(maxTtl) > 0) {
      throw new IllegalArgumentException(
          "ttl=%s must be above 0 and at most %d days".formatted(ttl, maxTtl.toDays()));
    }
    return TaggedValues.encodeWithTtl(value, TimeUnit.MICROSECONDS.convert(ttl.plusNanos(999)));
  }

  /** Rounds {@code expiryTime} up to microseconds. */
  public static byte[] encodeWithExpiryTime(byte[] value, Instant expiryTime) {
    long micros =
        TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, expiryTime).plusNanos(999));
    if (micros <= 0 || micros > TaggedValues.MAX_EXPIRY_MICROS) {
      throw new IllegalArgumentException(
          "expiryTime=" + expiryTime + " must be in the years 1970 to 9999");
    }
    return TaggedValues.encodeWithExpiryTime(value, micros);
  }

  public static @Nullable Value decodeValue(byte @Nullable [] tagged) {
    if (tagged == null) {
      return null;
    }
    return TaggedValues.isCounter(tagged)
        ? new Value.Counter(TaggedValues.decodeCounter(tagged))
        : new Value.Bytes(TaggedValues.decodeByteString(tagged));
  }
}
