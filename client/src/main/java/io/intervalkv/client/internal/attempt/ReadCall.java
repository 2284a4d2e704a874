package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CounterException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.read.BufferedWrite;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.protocol.message.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call of a get method. */
public final class ReadCall extends PendingCall<List<VersionedValue>> {
  final KeyEntry[] entries;

  /** The first entries, up to this count, are read for update. */
  final int updateKeyCount;

  /** The transaction's own writes at the time of the call; null if it had none for these keys. */
  private @Nullable BufferedWrite @Nullable [] writes;

  /** Null if no application gets the result. */
  private final @Nullable AccessSet accesses;

  ReadCall(@Nullable AccessSet accesses, int keyCount, int updateKeyCount) {
    this.accesses = accesses;
    this.entries = new KeyEntry[keyCount];
    this.updateKeyCount = updateKeyCount;
  }

  /** Returns a call that ignores the transaction's own writes. */
  public static ReadCall createStoredRead(List<KeyEntry> entries) {
    ReadCall call = new ReadCall(null, entries.size(), 0);
    entries.toArray(call.entries);
    return call;
  }

  /** Must be called under the lock of the AccessSet. */
  void setEntry(int index, KeyEntry entry) {
    entries[index] = entry;
    if (entry.write != null) {
      if (writes == null) {
        writes = new BufferedWrite[entries.length];
      }
      writes[index] = entry.write;
    }
  }

  boolean isStoredValueNeeded(int index) {
    BufferedWrite write = getWrite(index);
    return write == null || !write.isOverwrite();
  }

  private @Nullable BufferedWrite getWrite(int index) {
    return writes == null ? null : writes[index];
  }

  @Override
  List<VersionedValue> observeResult(long viewVersion) {
    List<VersionedValue> values = new ArrayList<>(entries.length);
    for (int index = 0; index < entries.length; index++) {
      KeyEntry entry = entries[index];
      BufferedWrite write = getWrite(index);
      if (write == null) {
        ReadResult read = Objects.requireNonNull(entry.read);
        // The attempt itself may overwrite a claimed key at any version above its view.
        values.add(
            Values.decodeRead(
                entry.key, read, entry.isClaimed ? viewVersion : read.validThrough()));
      } else {
        values.add(Values.decodeOwnWrite(entry.key, computeOwnValue(entry, write)));
      }
    }
    for (int index = 0; index < entries.length; index++) {
      entries[index].isObserved |= isStoredValueNeeded(index);
    }
    if (accesses != null) {
      accesses.recordExpiryTimes(values);
    }
    return values;
  }

  private static byte @Nullable [] computeOwnValue(KeyEntry entry, BufferedWrite write) {
    if (write.isOverwrite()) {
      return write.computeValue(entry.key, null);
    }
    try {
      return write.computeValue(entry.key, Objects.requireNonNull(entry.read).value());
    } catch (CounterException exception) {
      entry.isObserved = true; // The exception depends on the stored value.
      throw exception;
    }
  }
}
