package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Orders the shard's rows that have a TTL by the elapsed time at which they are due. An entry stays
 * until then, also if its row is overwritten, because applying a write reads no row.
 */
public final class ExpiryIndex {
  public static final long NO_DUE_TIME = Long.MAX_VALUE;

  /** The first number of each key. A feed uses its id there, which is positive. */
  private static final long OWNER_ID = 0;

  /** Covers the reply to the client, which can follow the decision, and the clocks' jitter. */
  private static final long MARGIN_MICROS = TimeUnit.MILLISECONDS.toMicros(200);

  private final ShardRecords records;
  private long nextSequence;

  /** Not replicated. */
  private long minNewDueMicros = NO_DUE_TIME;

  ExpiryIndex(ShardRecords records, long nextSequence) {
    this.records = records;
    this.nextSequence = nextSequence;
  }

  /** Returns the count of all entries that were ever added. */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the lowest due time of the entries that were added since the previous call. */
  public long takeMinNewDueMicros() {
    long dueMicros = minNewDueMicros;
    minNewDueMicros = NO_DUE_TIME;
    return dueMicros;
  }

  /** Returns the range of the entries from {@code start} on. */
  public ScanRange createRange(ExpiryEntry.Position start) {
    return new ScanRange(
        records.createKey(), createKey(start).getSort(), records.createKey(OWNER_ID + 1).getSort());
  }

  /**
   * Adds those of {@code writes} that have a new expiry time. For a kept one, the entry of the
   * replaced row applies, whose due time no step of the cluster time has changed.
   *
   * @param elapsedMicros the elapsed time at the cluster time {@code nowMicros}
   */
  void addRows(
      List<ShardCommand.PendingWrite> writes, long version, long elapsedMicros, long nowMicros) {
    for (ShardCommand.PendingWrite write : writes) {
      byte[] value = write.value();
      if (value != null && TaggedValues.isExpiring(value) && !TaggedValues.isExpiryKept(value)) {
        boolean isAbsolute = !TaggedValues.hasTtl(value);
        long expiryMicros = TaggedValues.decodeExpiry(value) + (isAbsolute ? 0 : nowMicros);
        long dueMicros = elapsedMicros + Math.max(0, expiryMicros - nowMicros) + MARGIN_MICROS;
        ExpiryEntry.Position position = new ExpiryEntry.Position(dueMicros, nextSequence++);
        records.putRecord(
            createKey(position),
            new ExpiryEntry(position, write.key(), version, expiryMicros, isAbsolute).encodeRow());
        minNewDueMicros = Math.min(minNewDueMicros, dueMicros);
      }
    }
  }

  void removeEntries(List<ExpiryEntry.Position> positions) {
    positions.forEach(position -> records.deleteRecord(createKey(position)));
  }

  private Key createKey(ExpiryEntry.Position position) {
    return records.createKey(OWNER_ID, position.dueMicros(), position.sequence());
  }
}
