package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.util.zip.CRC32;

/**
 * Sums the hashes of a replica's logical items. It omits everything that garbage collection may
 * have deleted, and a sum does not depend on how batches grouped rows and outcome records.
 */
final class ChecksumVisitor implements ReplicaScanner.EntryVisitor {
  private final RetentionBounds bounds;

  /** Damage that has passed the CRC-32C of the log would pass another CRC-32C too. */
  private final CRC32 crc = new CRC32();

  private long checksum;

  /** The last visited entry that held its key's newest row at or below the gc version. */
  private byte[] baseRowKey = new byte[0];

  ChecksumVisitor(RetentionBounds bounds) {
    this.bounds = bounds;
  }

  long getChecksum() {
    return checksum;
  }

  @Override
  public void visitEntry(KeySpace keySpace, byte[] key, byte[] value) {
    switch (keySpace) {
      case METADATA -> {
        int type = ReplicaKeys.getType(key);
        if (type < ReplicaKeys.GC_QUEUE) {
          addItem(key, value);
        }
      }
      case ROWS -> visitRow(key, value);
      case OUTCOMES -> visitOutcomes(key, value);
      case LARGE_ROWS -> throw new InvariantViolationError("the scanner resolves large entries");
    }
  }

  private void visitRow(byte[] key, byte[] value) {
    if (RowFormat.hasSameUserKey(key, baseRowKey)) {
      return;
    }
    byte[] userKey = RowFormat.getUserKey(key);
    VersionChain chain = new VersionChain(key, value);
    boolean isBase;
    do {
      isBase = chain.getVersion() <= bounds.gcVersion();
      if (!isBase || chain.getValue() != null) {
        BinaryWriter writer = new BinaryWriter();
        writer.writeNullableBytes(chain.getValue());
        addItem(RowFormat.encodeRowKey(userKey, chain.getVersion()), writer.toByteArray());
      }
    } while (!isBase && chain.moveToOlder());
    if (isBase) {
      baseRowKey = key;
    }
  }

  private void visitOutcomes(byte[] key, byte[] value) {
    OutcomeClass outcomeClass = OutcomeFormat.getOutcomeClass(key);
    OutcomeFormat.visitRecords(
        key,
        value,
        (id, version) -> {
          if (id.creationMicros() >= bounds.getOutcomeMicros(outcomeClass)) {
            BinaryWriter writer = new BinaryWriter();
            writer.writeEnum(outcomeClass);
            writer.writeLong(version);
            addItem(id.encodeToBytes(), writer.toByteArray());
          }
        });
  }

  private void addItem(byte[] key, byte[] value) {
    crc.reset();
    crc.update(key);
    long keyHash = crc.getValue();
    crc.update(value);
    // The SplitMix64 finalizer keeps the linear differences of CRCs from cancelling in the sum.
    long hash = (keyHash << Integer.SIZE) | crc.getValue();
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    checksum += hash ^ (hash >>> 31);
  }
}
