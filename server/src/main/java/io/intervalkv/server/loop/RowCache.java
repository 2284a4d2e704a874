package io.intervalkv.server.loop;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.state.StoredRow;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest rows of recently used keys, shared by the leaders of one event loop. Entries are bytes
 * in a ring of large arrays, so the garbage collector neither copies nor scans them. The cache may
 * drop any entry, but never returns a replaced one.
 *
 * <p>An entry holds the identity's length, the value's capacity, the identity (owner id and key),
 * the row's version, the value's length, the stored value's length, the older versions and the
 * value.
 */
public final class RowCache {
  private static final int MAX_SLAB_BYTES = 1 << 20;
  private static final int MIN_SLAB_COUNT = 4;
  private static final int BUDGET_BYTES_PER_SLOT = 192;

  /** A bucket fills one cache line. */
  private static final int BUCKET_SLOT_COUNT = 8;

  private static final int MAX_BUCKET_COUNT = 1 << 24;

  /**
   * A slot holds a position in units of the alignment above a tag of the key's hash; 0 if empty.
   */
  private static final int TAG_BITS = 12;

  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final int ALIGNMENT_BYTES = 8;
  private static final long MAX_POSITION = (1L << (Long.SIZE - 2 - TAG_BITS)) * ALIGNMENT_BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int ROW_BYTES =
      Long.BYTES * (1 + CachedRow.OLDER_VERSION_COUNT) + 2 * Integer.BYTES;
  private static final int NO_VALUE = -1;

  private final @Nullable ByteBuffer[] slabs;
  private final int slabBytes;
  private final long ringBytes;
  private final long[] slots;
  private final BinaryWriter identity = new BinaryWriter();

  /** Positions only grow. The slab of a position is reused one ring length later. */
  private long appendPosition;

  private long minValidPosition;
  private long lastOwnerId;
  private long nextPreloadNanos = Long.MIN_VALUE;

  // Set by findSlot for the current identity.
  private int bucketStart;
  private long tag;

  /** Allocates the index at once, and the rest of {@code budgetBytes} as entries need it. */
  public RowCache(long budgetBytes) {
    int bucketCount =
        Math.clamp(budgetBytes / BUDGET_BYTES_PER_SLOT / BUCKET_SLOT_COUNT, 1, MAX_BUCKET_COUNT);
    slots = new long[bucketCount * BUCKET_SLOT_COUNT];
    long entryBytes = budgetBytes - (long) slots.length * Long.BYTES;
    // Slightly below a power of two, so that an array with its header fills whole heap regions.
    slabBytes =
        Math.clamp(entryBytes / MIN_SLAB_COUNT, ALIGNMENT_BYTES, MAX_SLAB_BYTES - 64)
            & -ALIGNMENT_BYTES;
    slabs = new ByteBuffer[Math.clamp(entryBytes / slabBytes, MIN_SLAB_COUNT, Integer.MAX_VALUE)];
    ringBytes = (long) slabs.length * slabBytes;
    clearEntries();
  }

  /**
   * Returns an id that has no entries. A leader takes one per term, since other leaders also write.
   */
  public long createOwnerId() {
    return ++lastOwnerId;
  }

  public long getAppendPosition() {
    return appendPosition;
  }

  public long getCapacityBytes() {
    return ringBytes;
  }

  /**
   * Returns the delay until the caller's turn, and makes the next turn {@code intervalNanos} later.
   */
  public long reservePreloadDelay(long nowNanos, long intervalNanos) {
    long turnNanos = Math.max(nowNanos, nextPreloadNanos);
    nextPreloadNanos = turnNanos + intervalNanos;
    return turnNanos - nowNanos;
  }

  /**
   * Loads {@code row} if the cache has its key. A value that is longer than a counter is usually
   * not copied: see {@link #retainValue}. Until the last use of {@code row}, no other object may be
   * stored for its owner and key.
   */
  public void loadRow(long ownerId, CachedRow row) {
    int slot = findSlot(ownerId, row.getKey());
    if (slot < 0) {
      return;
    }
    long position = getPosition(slot);
    ByteBuffer slab =
        getSlab(position).position(getOffset(position) + HEADER_BYTES + identity.getSize());
    long version = slab.getLong();
    int valueLength = slab.getInt();
    int storedLength = slab.getInt();
    long[] olderVersions = row.getOlderVersions();
    for (int index = 0; index < olderVersions.length; index++) {
      olderVersions[index] = slab.getLong();
    }
    row.restoreLatestRow(
        new StoredRow(version, valueLength, storedLength == 0 ? new byte[0] : null));
    row.isCached = true;
    if (storedLength > 0) {
      row.valuePosition = position + slab.position() - getOffset(position);
    }
    if (isAboutToExpire(position)) {
      detachRow(row);
    } else if (storedLength <= TaggedValues.COUNTER_BYTES) {
      copyValue(row);
    }
  }

  /**
   * Storing the row again moves it to the append position, which approximates least-recently-used
   * eviction.
   */
  private void detachRow(CachedRow row) {
    copyValue(row);
    row.isCached = false;
  }

  /**
   * Returns whether {@link #encodeValue} can write the value of the loaded {@code row}, until the
   * next {@link #storeRow}. Copies a value that the cache is about to drop.
   */
  public boolean retainValue(CachedRow row) {
    if (hasValue(row) && isAboutToExpire(row.valuePosition)) {
      detachRow(row);
    }
    return hasValue(row) || row.getLatestRow().isAbsent() || row.getLatestRow().value() != null;
  }

  /** Writes the value like {@link BinaryWriter#writeNullableBytes}. See {@link #retainValue}. */
  public void encodeValue(CachedRow row, BinaryWriter writer) {
    StoredRow latestRow = row.getLatestRow();
    if (hasValue(row)) {
      ByteBuffer slab = getSlab(row.valuePosition);
      writer.writeBoolean(true);
      writer.writeVarLong(latestRow.valueLength());
      writer.writeRawBytes(
          slab.array(), slab.arrayOffset() + getOffset(row.valuePosition), latestRow.valueLength());
    } else if (latestRow.isAbsent() || latestRow.value() != null) {
      writer.writeNullableBytes(latestRow.value());
    } else {
      throw new InvariantViolationError("the value of key " + row.getKey() + " is not in memory");
    }
  }

  /** Completes the latest row of {@code row} with its value, if only the cache has that. */
  public void copyValue(CachedRow row) {
    if (hasValue(row)) {
      byte[] value = new byte[row.getLatestRow().valueLength()];
      getSlab(row.valuePosition).get(getOffset(row.valuePosition), value);
      row.restoreLatestRow(StoredRow.createRow(row.getLatestRow().version(), value));
      row.valuePosition = CachedRow.NO_POSITION;
    }
  }

  private boolean hasValue(CachedRow row) {
    return row.valuePosition >= minValidPosition && row.valuePosition < appendPosition;
  }

  /** Adds or replaces the entry of the loaded {@code row}. */
  public void storeRow(long ownerId, CachedRow row) {
    if (appendPosition >= MAX_POSITION) {
      clearEntries();
    }
    StoredRow latestRow = row.getLatestRow();
    byte[] value = latestRow.value();
    int storedLength = value == null ? 0 : value.length;
    int slot = findSlot(ownerId, row.getKey());
    long position = slot < 0 ? 0 : getPosition(slot);
    if (slot < 0
        || isAboutToExpire(position)
        || getSlab(position).getInt(getOffset(position) + Integer.BYTES) < storedLength) {
      slot = slot < 0 ? findOldestSlot() : slot;
      int entryBytes = HEADER_BYTES + identity.getSize() + ROW_BYTES + storedLength;
      if (entryBytes > slabBytes) {
        slots[slot] = 0;
        return;
      }
      position = allocateEntry(entryBytes);
      slots[slot] = ((position / ALIGNMENT_BYTES) << TAG_BITS) | tag;
      getSlab(position)
          .position(getOffset(position))
          .putInt(identity.getSize())
          .putInt(storedLength)
          .put(identity.getBuffer(), 0, identity.getSize());
    }
    ByteBuffer slab =
        getSlab(position).position(getOffset(position) + HEADER_BYTES + identity.getSize());
    slab.putLong(latestRow.version())
        .putInt(latestRow.valueLength())
        .putInt(value == null ? NO_VALUE : storedLength);
    for (long olderVersion : row.getOlderVersions()) {
      slab.putLong(olderVersion);
    }
    if (value != null) {
      slab.put(value);
    }
  }

  /** Makes the key the current identity, and returns the index of its slot, or -1. */
  private int findSlot(long ownerId, Key key) {
    identity.clear();
    identity.writeVarLong(ownerId);
    key.encode(identity);
    long hash = (key.hashCode() + (ownerId << Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    bucketStart =
        (int) (((hash >>> Integer.SIZE) * (slots.length / BUCKET_SLOT_COUNT)) >>> Integer.SIZE)
            * BUCKET_SLOT_COUNT;
    tag = (hash >>> (Integer.SIZE - TAG_BITS)) & TAG_MASK;
    for (int slot = bucketStart; slot < bucketStart + BUCKET_SLOT_COUNT; slot++) {
      if ((slots[slot] & TAG_MASK) == tag && hasCurrentIdentity(getPosition(slot))) {
        return slot;
      }
    }
    return -1;
  }

  private boolean hasCurrentIdentity(long position) {
    if (position < minValidPosition) {
      return false;
    }
    ByteBuffer slab = getSlab(position);
    int start = slab.arrayOffset() + getOffset(position) + HEADER_BYTES;
    int size = identity.getSize();
    return slab.getInt(getOffset(position)) == size
        && Arrays.equals(slab.array(), start, start + size, identity.getBuffer(), 0, size);
  }

  private int findOldestSlot() {
    int oldestSlot = bucketStart;
    for (int slot = bucketStart + 1; slot < bucketStart + BUCKET_SLOT_COUNT; slot++) {
      if (slots[slot] < slots[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  private long allocateEntry(int entryBytes) {
    int remainingBytes = slabBytes - getOffset(appendPosition);
    long position = entryBytes > remainingBytes ? appendPosition + remainingBytes : appendPosition;
    if (getOffset(position) == 0) {
      minValidPosition = Math.max(minValidPosition, position + slabBytes - ringBytes);
    }
    appendPosition = position + ((entryBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES);
    return position;
  }

  private void clearEntries() {
    Arrays.fill(slots, 0);
    // Not 0, which is the position in an empty slot.
    appendPosition = ringBytes;
    minValidPosition = ringBytes;
  }

  public boolean isAboutToExpire(long position) {
    return appendPosition - position > ringBytes / 2;
  }

  private long getPosition(int slot) {
    return (slots[slot] >>> TAG_BITS) * ALIGNMENT_BYTES;
  }

  private int getOffset(long position) {
    return (int) (position % slabBytes);
  }

  private ByteBuffer getSlab(long position) {
    int index = (int) (position / slabBytes % slabs.length);
    ByteBuffer slab = slabs[index];
    if (slab == null) {
      slab = ByteBuffer.allocate(slabBytes);
      slabs[index] = slab;
    }
    return slab;
  }
}
