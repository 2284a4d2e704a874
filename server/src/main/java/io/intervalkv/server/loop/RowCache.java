package io.intervalkv.server.loop;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.storage.state.StoredRow;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest rows of recently used keys, shared by the leaders of one event loop. Entries are bytes
 * in a ring of large arrays, so the garbage collector neither copies nor scans them. The cache may
 * drop any entry, but never returns a replaced one.
 *
 * <p>An entry holds the versions that precede the row, the row's version, four lengths, the
 * identity (owner id and key) and the value.
 */
public final class RowCache {
  /** A result of {@link #findSuccessorVersion}: the observed version is the latest one. */
  public static final long CURRENT = Long.MAX_VALUE;

  /** A result of {@link #findSuccessorVersion}: no acceptable version has the observed value. */
  public static final long STALE = 0;

  /** G1 allocates an array of this size in the old generation, and never copies it. */
  private static final int MAX_SLAB_BYTES = 4 << 20;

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

  /**
   * An entry starts with the direct predecessors of its row, newest first; {@code ~version} for an
   * absent one.
   */
  public static final int OLDER_VERSION_COUNT = 6;

  private static final long UNKNOWN_VERSION = Long.MIN_VALUE;
  private static final int VERSION_OFFSET = OLDER_VERSION_COUNT * Long.BYTES;
  private static final int VALUE_LENGTH_OFFSET = VERSION_OFFSET + Long.BYTES;

  /** The length of the value in the entry, or {@link #NO_VALUE}. */
  private static final int STORED_LENGTH_OFFSET = VALUE_LENGTH_OFFSET + Integer.BYTES;

  private static final int VALUE_CAPACITY_OFFSET = STORED_LENGTH_OFFSET + Integer.BYTES;
  private static final int IDENTITY_LENGTH_OFFSET = VALUE_CAPACITY_OFFSET + Integer.BYTES;
  private static final int IDENTITY_OFFSET = IDENTITY_LENGTH_OFFSET + Integer.BYTES;
  private static final int NO_VALUE = -1;
  private static final int CACHE_LINE_BYTES = 64;

  /** The hardware prefetches the rest of a longer range. */
  private static final int MAX_PREFETCHED_BYTES = 8 * CACHE_LINE_BYTES;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /**
   * Indexed by the low bits of a slab's sequence number. The length and {@code 1 << slabBits} are
   * powers of two, so that finding the bytes of a position needs no division.
   */
  private final byte[] @Nullable [] slabs;

  private final int slabCount;
  private final int slabBits;
  private final int slabBytes;
  private final long ringBytes;
  private final long[] slots;
  private final BinaryWriter identity = new BinaryWriter();

  /** Those of the entry that is being replaced. */
  private final long[] olderVersions = new long[OLDER_VERSION_COUNT];

  /** Positions only grow. The slab of a position is reused one ring length later. */
  private long appendPosition;

  private long minValidPosition;
  private long lastOwnerId;
  private long nextPreloadNanos = Long.MIN_VALUE;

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
    slabBits = Integer.SIZE - Integer.numberOfLeadingZeros(slabBytes - 1);
    slabCount = Math.clamp(entryBytes / slabBytes, MIN_SLAB_COUNT, Integer.MAX_VALUE / 4);
    slabs = new byte[2 * Integer.highestOneBit(slabCount)][];
    ringBytes = (long) slabCount << slabBits;
    clearEntries();
  }

  /** Returns an id that has no entries. A replica takes a new one after it has missed writes. */
  public long createOwnerId() {
    return ++lastOwnerId;
  }

  public long getAppendPosition() {
    return appendPosition;
  }

  public long getCapacityBytes() {
    return (long) slabCount * slabBytes;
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
    byte[] slab = getSlab(position);
    int offset = getOffset(position);
    int storedLength = getInt(slab, offset + STORED_LENGTH_OFFSET);
    row.setRow(
        (long) LONG_VIEW.get(slab, offset + VERSION_OFFSET),
        getInt(slab, offset + VALUE_LENGTH_OFFSET),
        null);
    row.isCached = true;
    row.entryPosition = position;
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
   * next row is stored. Copies a value that the cache is about to drop.
   */
  public boolean retainValue(CachedRow row) {
    if (hasEntry(row) && isAboutToExpire(row.entryPosition)) {
      detachRow(row);
    }
    return row.isAbsent() || row.getValue() != null || hasValue(row);
  }

  /** Writes the value like {@link TaggedValues#writeNullableValue}. See {@link #retainValue}. */
  public void encodeValue(CachedRow row, BinaryWriter writer) {
    if (hasValue(row) && writer.getFormatVersion() < FormatRange.VERSION_7) {
      int start = getValueOffset(row.entryPosition);
      TaggedValues.writeNullableValue(
          Arrays.copyOfRange(getSlab(row.entryPosition), start, start + row.getValueLength()),
          writer);
    } else if (hasValue(row)) {
      writer.writeBoolean(true);
      writer.writeVarLong(row.getValueLength());
      writer.writeRawBytes(
          getSlab(row.entryPosition), getValueOffset(row.entryPosition), row.getValueLength());
    } else if (row.isAbsent() || row.getValue() != null) {
      TaggedValues.writeNullableValue(row.getValue(), writer);
    } else {
      throw new InvariantViolationError("the value of key " + row.getKey() + " is not in memory");
    }
  }

  /** Completes {@code row} with its value, if only the cache has that. */
  public void copyValue(CachedRow row) {
    if (row.getValue() == null && hasValue(row)) {
      int start = getValueOffset(row.entryPosition);
      int length = row.getValueLength();
      row.setRow(
          row.getVersion(),
          length,
          Arrays.copyOfRange(getSlab(row.entryPosition), start, start + length));
    }
  }

  /** Returns whether the entry of {@code row} is intact. Another key may have taken its slot. */
  private boolean hasEntry(CachedRow row) {
    return row.entryPosition >= minValidPosition && row.entryPosition < appendPosition;
  }

  private boolean hasValue(CachedRow row) {
    return hasEntry(row) && getField(row.entryPosition, STORED_LENGTH_OFFSET) != NO_VALUE;
  }

  /**
   * Finds the version that overwrote what a transaction read of the loaded {@code row}.
   *
   * @param observedVersion the write version that was read, or 0 for a key without a row
   * @param floorVersion the transaction commits above this version, which is at least the garbage
   *     collection version. Writes at or below it may be gone without a trace.
   * @return that version, {@link #CURRENT} or {@link #STALE}. A read that is older than the
   *     versions in the cache is stale, which is safe.
   */
  public long findSuccessorVersion(CachedRow row, long observedVersion, long floorVersion) {
    long maxVersion = Math.max(observedVersion, floorVersion);
    long successorVersion = CURRENT;
    long version = row.getVersion();
    boolean isAbsent = row.isAbsent();
    for (int index = 0; version > maxVersion; index++) {
      long olderVersion = getOlderVersion(row, index);
      if (olderVersion == UNKNOWN_VERSION) {
        return STALE;
      }
      successorVersion = version;
      isAbsent = olderVersion < 0;
      version = isAbsent ? ~olderVersion : olderVersion;
    }
    return isObservedRow(version, isAbsent, observedVersion) ? successorVersion : STALE;
  }

  /** Returns whether a read of the row with {@code version} can report {@code observedVersion}. */
  public static boolean isObservedRow(long version, boolean isAbsent, long observedVersion) {
    return version == observedVersion || (observedVersion == 0 && isAbsent);
  }

  /**
   * Returns whether {@link #findSuccessorVersion} returns {@link #STALE}, although an entry with
   * all of its {@link #OLDER_VERSION_COUNT} versions might have the successor.
   */
  public boolean isSuccessorUnknown(CachedRow row, long observedVersion, long floorVersion) {
    long maxVersion = Math.max(observedVersion, floorVersion);
    if (row.getVersion() <= maxVersion
        || findSuccessorVersion(row, observedVersion, floorVersion) != STALE) {
      return false;
    }
    long oldestVersion = getOlderVersion(row, OLDER_VERSION_COUNT - 1);
    return oldestVersion == UNKNOWN_VERSION
        || Math.max(oldestVersion, ~oldestVersion) <= maxVersion;
  }

  private long getOlderVersion(CachedRow row, int index) {
    return index < OLDER_VERSION_COUNT && hasEntry(row)
        ? (long)
            LONG_VIEW.get(
                getSlab(row.entryPosition), getOffset(row.entryPosition) + index * Long.BYTES)
        : UNKNOWN_VERSION;
  }

  /** Leaves a value that is longer than a counter only in the cache, which may drop it. */
  public void evictValue(long ownerId, CachedRow row) {
    if (row.isLoaded()
        && row.getValue() != null
        && row.getValueLength() > TaggedValues.COUNTER_BYTES) {
      if (row.needsCaching()) {
        storeRow(ownerId, row);
      }
      row.setRow(row.getVersion(), row.getValueLength(), null);
    }
  }

  /** Makes {@code row} independent of its entry, which other objects may then replace. */
  public void releaseEntry(CachedRow row) {
    row.entryPosition = CachedRow.NO_POSITION;
  }

  public void removeEntry(long ownerId, Key key) {
    int slot = findSlot(ownerId, key);
    if (slot >= 0) {
      slots[slot] = 0;
    }
  }

  /** Adds or replaces the entry of the loaded {@code row}. */
  public void storeRow(long ownerId, CachedRow row) {
    copyValue(row);
    saveOlderVersions(row, 0);
    writeEntry(ownerId, row);
  }

  /**
   * Replaces {@code row}, which need not be loaded, and its entry with its direct {@code
   * successor}.
   */
  public void storeSuccessor(long ownerId, CachedRow row, StoredRow successor) {
    if (!row.isLoaded()) {
      olderVersions[0] = UNKNOWN_VERSION;
    } else if (successor.version() > row.getVersion()) {
      olderVersions[0] = row.isAbsent() ? ~row.getVersion() : row.getVersion();
    } else {
      throw new InvariantViolationError(
          "version="
              + successor.version()
              + " of "
              + row.getKey()
              + " is not above "
              + row.getVersion());
    }
    saveOlderVersions(row, 1);
    row.setRow(successor.version(), successor.valueLength(), successor.value());
    writeEntry(ownerId, row);
  }

  private void saveOlderVersions(CachedRow row, int startIndex) {
    for (int index = startIndex; index < OLDER_VERSION_COUNT; index++) {
      olderVersions[index] = getOlderVersion(row, index - startIndex);
    }
  }

  /** Writes {@code row} and {@link #olderVersions}, over the row's entry if that is possible. */
  private void writeEntry(long ownerId, CachedRow row) {
    byte[] value = row.getValue();
    int storedLength = value == null ? 0 : value.length;
    row.isCached = true;
    if (!hasEntry(row)
        || isAboutToExpire(row.entryPosition)
        || getField(row.entryPosition, VALUE_CAPACITY_OFFSET) < storedLength) {
      row.entryPosition = replaceEntry(ownerId, row.getKey(), storedLength);
      if (row.entryPosition == CachedRow.NO_POSITION) {
        return;
      }
    }
    byte[] slab = getSlab(row.entryPosition);
    int offset = getOffset(row.entryPosition);
    for (int index = 0; index < OLDER_VERSION_COUNT; index++) {
      LONG_VIEW.set(slab, offset + index * Long.BYTES, olderVersions[index]);
    }
    LONG_VIEW.set(slab, offset + VERSION_OFFSET, row.getVersion());
    INT_VIEW.set(slab, offset + VALUE_LENGTH_OFFSET, row.getValueLength());
    INT_VIEW.set(slab, offset + STORED_LENGTH_OFFSET, value == null ? NO_VALUE : storedLength);
    if (value != null) {
      System.arraycopy(value, 0, slab, getValueOffset(row.entryPosition), storedLength);
    }
  }

  /**
   * Drops the entry of {@code key}, if it has one. Returns the position of a new entry that lacks
   * its row, or {@link CachedRow#NO_POSITION} if that would be too large.
   */
  private long replaceEntry(long ownerId, Key key, int valueCapacity) {
    if (appendPosition >= MAX_POSITION) {
      clearEntries();
    }
    long hash = computeHash(ownerId, key);
    int slot = findSlot(ownerId, key);
    slot = slot < 0 ? findOldestSlot(getBucketStart(hash)) : slot;
    int entryBytes = IDENTITY_OFFSET + identity.getSize() + valueCapacity;
    if (entryBytes > slabBytes) {
      slots[slot] = 0;
      return CachedRow.NO_POSITION;
    }
    long position = allocateEntry(entryBytes);
    slots[slot] = ((position / ALIGNMENT_BYTES) << TAG_BITS) | getTag(hash);
    byte[] slab = getSlab(position);
    int offset = getOffset(position);
    INT_VIEW.set(slab, offset + VALUE_CAPACITY_OFFSET, valueCapacity);
    INT_VIEW.set(slab, offset + IDENTITY_LENGTH_OFFSET, identity.getSize());
    System.arraycopy(identity.getBuffer(), 0, slab, offset + IDENTITY_OFFSET, identity.getSize());
    return position;
  }

  /** Loads the bucket of {@code key} into the CPU cache, and returns a meaningless sum. */
  public long prefetchBucket(long ownerId, Key key) {
    int bucketStart = getBucketStart(computeHash(ownerId, key));
    return slots[bucketStart] + slots[bucketStart + BUCKET_SLOT_COUNT - 1];
  }

  /** Like {@link #prefetchBucket}, for what {@link #loadRow} will probably read after that. */
  public long prefetchHeader(long ownerId, Key key) {
    return prefetchProbableBytes(ownerId, key, VERSION_OFFSET, 0);
  }

  /**
   * Like {@link #prefetchHeader}, for the whole entry that a row of {@code valueLength} replaces.
   */
  public long prefetchReplacedEntry(long ownerId, Key key, int valueLength) {
    return prefetchProbableBytes(ownerId, key, 0, valueLength);
  }

  private long prefetchProbableBytes(long ownerId, Key key, int startOffset, int valueLength) {
    long hash = computeHash(ownerId, key);
    int bucketStart = getBucketStart(hash);
    for (int slot = bucketStart; slot < bucketStart + BUCKET_SLOT_COUNT; slot++) {
      if (isCandidate(slot, hash)) {
        return prefetchBytes(getPosition(slot), startOffset, key.getEncodedLength() + valueLength);
      }
    }
    return 0;
  }

  /** Like {@link #prefetchBucket}, for the value of {@code row}. */
  public long prefetchValue(CachedRow row) {
    return hasEntry(row) ? prefetchEntry(row, VERSION_OFFSET) : 0;
  }

  /** Like {@link #prefetchBucket}, for what {@link #storeSuccessor} uses. */
  public long prefetchReplacement(long ownerId, CachedRow row) {
    return hasEntry(row) ? prefetchEntry(row, 0) : prefetchBucket(ownerId, row.getKey());
  }

  private long prefetchEntry(CachedRow row, int startOffset) {
    return prefetchBytes(row.entryPosition, startOffset, row.keyLength + row.getValueLength());
  }

  /** {@code variableBytes} are those of the key and the value. Most owner ids take one byte. */
  private long prefetchBytes(long position, int startOffset, int variableBytes) {
    int offset = getOffset(position);
    int endOffset = Math.min(slabBytes, offset + IDENTITY_OFFSET + 1 + variableBytes);
    return prefetchRange(getSlab(position), offset + startOffset, endOffset);
  }

  /** Like {@link #prefetchBucket}, for a range of {@code bytes} that excludes {@code endOffset}. */
  public static long prefetchRange(byte[] bytes, int startOffset, int endOffset) {
    int lastOffset = Math.min(endOffset, startOffset + MAX_PREFETCHED_BYTES) - 1;
    long sum = lastOffset < startOffset ? 0 : bytes[lastOffset];
    for (int offset = startOffset; offset < lastOffset; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Makes the key the current identity, and returns the index of its slot, or -1. */
  private int findSlot(long ownerId, Key key) {
    identity.clear();
    identity.writeVarLong(ownerId);
    key.encode(identity);
    long hash = computeHash(ownerId, key);
    int bucketStart = getBucketStart(hash);
    for (int slot = bucketStart; slot < bucketStart + BUCKET_SLOT_COUNT; slot++) {
      if (isCandidate(slot, hash) && hasCurrentIdentity(getPosition(slot))) {
        return slot;
      }
    }
    return -1;
  }

  private static long computeHash(long ownerId, Key key) {
    return (key.hashCode() + (ownerId << Integer.SIZE)) * 0x9E3779B97F4A7C15L;
  }

  private int getBucketStart(long hash) {
    return (int) (((hash >>> Integer.SIZE) * (slots.length / BUCKET_SLOT_COUNT)) >>> Integer.SIZE)
        * BUCKET_SLOT_COUNT;
  }

  private static long getTag(long hash) {
    return (hash >>> (Integer.SIZE - TAG_BITS)) & TAG_MASK;
  }

  private boolean isCandidate(int slot, long hash) {
    return (slots[slot] & TAG_MASK) == getTag(hash) && getPosition(slot) >= minValidPosition;
  }

  private boolean hasCurrentIdentity(long position) {
    byte[] slab = getSlab(position);
    int offset = getOffset(position);
    int start = offset + IDENTITY_OFFSET;
    int size = identity.getSize();
    return getInt(slab, offset + IDENTITY_LENGTH_OFFSET) == size
        && Arrays.equals(slab, start, start + size, identity.getBuffer(), 0, size);
  }

  private int findOldestSlot(int bucketStart) {
    int oldestSlot = bucketStart;
    for (int slot = bucketStart + 1; slot < bucketStart + BUCKET_SLOT_COUNT; slot++) {
      if (slots[slot] < slots[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  private long allocateEntry(int entryBytes) {
    long position = appendPosition;
    if (entryBytes > slabBytes - getOffset(position)) {
      position += (1L << slabBits) - getOffset(position);
    }
    if (getOffset(position) == 0) {
      minValidPosition = Math.max(minValidPosition, position + (1L << slabBits) - ringBytes);
      int oldestIndex = getSlabIndex(position - ringBytes);
      byte[] slab = slabs[oldestIndex];
      slabs[oldestIndex] = null;
      slabs[getSlabIndex(position)] = slab == null ? new byte[slabBytes] : slab;
    }
    appendPosition = position + ((entryBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES);
    return position;
  }

  private void clearEntries() {
    Arrays.fill(slots, 0);
    Arrays.fill(slabs, null);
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
    return (int) position & ((1 << slabBits) - 1);
  }

  private int getValueOffset(long position) {
    return getOffset(position) + IDENTITY_OFFSET + getField(position, IDENTITY_LENGTH_OFFSET);
  }

  private int getField(long position, int fieldOffset) {
    return getInt(getSlab(position), getOffset(position) + fieldOffset);
  }

  private static int getInt(byte[] slab, int offset) {
    return (int) INT_VIEW.get(slab, offset);
  }

  private byte[] getSlab(long position) {
    return Objects.requireNonNull(slabs[getSlabIndex(position)]);
  }

  private int getSlabIndex(long position) {
    return (int) (position >>> slabBits) & (slabs.length - 1);
  }
}
