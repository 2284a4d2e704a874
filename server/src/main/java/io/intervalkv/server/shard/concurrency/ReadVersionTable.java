package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.InvariantViolationError;

/**
 * Upper bounds of the read versions of the keys that have no {@link KeyState}. The keys with the
 * highest versions have entries of their own, so a recent read seldom raises the bound of another
 * key. All others share the floor of their bucket, which has the size of a cache line.
 */
final class ReadVersionTable {
  /** The length of the arrays that leaders exchange. */
  static final int SLOT_COUNT = 4096;

  private static final int BUCKET_BITS = 9;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int TAG_BITS = 10;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  // The fields of a bucket, after the versions of its entries.
  private static final int ENTRY_COUNT = 6;
  private static final int TAGS = ENTRY_COUNT;
  private static final int FLOOR = ENTRY_COUNT + 1;
  private static final int FIELD_COUNT = ENTRY_COUNT + 2;

  private final long[] fields = new long[BUCKET_COUNT * FIELD_COUNT];

  /** The previous leader's bounds by slot. They matter until the floors have passed them. */
  private long[] inheritedVersions = new long[1];

  private long maxInheritedVersion;

  ReadVersionTable(long initialVersion) {
    inheritedVersions[0] = initialVersion;
    maxInheritedVersion = initialVersion;
  }

  /** Replaces the initial version with a result of {@link #copySlots}. */
  void setInheritedVersions(long[] versions) {
    if (versions.length != SLOT_COUNT) {
      throw new InvariantViolationError("inherited " + versions.length + " key slots");
    }
    inheritedVersions = versions;
    for (long version : versions) {
      maxInheritedVersion = Math.max(maxInheritedVersion, version);
    }
  }

  /** Returns a version at or above each one that was recorded for {@code keyHash}. */
  long getVersion(int keyHash) {
    int start = getBucketStart(keyHash);
    int entry = findEntry(start, keyHash);
    long version = Math.max(fields[start + FLOOR], entry < 0 ? 0 : fields[start + entry]);
    return version >= maxInheritedVersion ? version : Math.max(version, getInherited(keyHash));
  }

  private long getInherited(int keyHash) {
    return inheritedVersions[keyHash & (inheritedVersions.length - 1)];
  }

  void raiseVersion(int keyHash, long version) {
    int start = getBucketStart(keyHash);
    if (version <= fields[start + FLOOR]) {
      return;
    }
    int entry = findEntry(start, keyHash);
    if (entry < 0) {
      entry = 0;
      for (int other = 1; other < ENTRY_COUNT; other++) {
        entry = fields[start + other] < fields[start + entry] ? other : entry;
      }
      fields[start + FLOOR] = Math.max(fields[start + FLOOR], fields[start + entry]);
      fields[start + TAGS] ^=
          (long) (getEntryTag(start, entry) ^ getTag(keyHash)) << (TAG_BITS * entry);
    }
    fields[start + entry] = Math.max(fields[start + entry], version);
  }

  /** Returns for each value of the lowest bits of a key's hash a version that covers the key. */
  long[] copySlots() {
    long[] versions = new long[SLOT_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      versions[slot] = Math.max(getInherited(slot), fields[getBucketStart(slot) + FLOOR]);
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      int start = getBucketStart(bucket);
      for (int entry = 0; entry < ENTRY_COUNT; entry++) {
        int slot = (getEntryTag(start, entry) << BUCKET_BITS | bucket) & (SLOT_COUNT - 1);
        versions[slot] = Math.max(versions[slot], fields[start + entry]);
      }
    }
    return versions;
  }

  /** Loads the bucket of {@code keyHash} into the CPU cache. */
  long prefetchBucket(int keyHash) {
    int start = getBucketStart(keyHash);
    return fields[start] + fields[start + FLOOR];
  }

  /** Returns the first entry with the key's tag, or -1. */
  private int findEntry(int start, int keyHash) {
    for (int entry = 0; entry < ENTRY_COUNT; entry++) {
      if (getEntryTag(start, entry) == getTag(keyHash)) {
        return entry;
      }
    }
    return -1;
  }

  private int getEntryTag(int start, int entry) {
    return (int) (fields[start + TAGS] >>> (TAG_BITS * entry)) & TAG_MASK;
  }

  private static int getBucketStart(int keyHash) {
    return (keyHash & (BUCKET_COUNT - 1)) * FIELD_COUNT;
  }

  private static int getTag(int keyHash) {
    return (keyHash >>> BUCKET_BITS) & TAG_MASK;
  }
}
