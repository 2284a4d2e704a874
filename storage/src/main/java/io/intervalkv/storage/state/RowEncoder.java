package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineWriter;

/**
 * Writes the rows of one batch to the engine, mostly as one entry per key, without an object per
 * row.
 */
final class RowEncoder implements RowBuffer.KeyVisitor {
  private final RowBuffer rows;
  private final GarbageCollector garbageCollector;
  private final DeletedRangeWriter deletedRangeWriter;
  private final long appliedIndex;
  private final int formatVersion;
  private final EngineWriter batch;
  private final EncodedKey key = new EncodedKey();
  private final BinaryWriter rowKey = new BinaryWriter();
  private final VersionChain.Builder chain = new VersionChain.Builder();

  RowEncoder(
      RowBuffer rows,
      GarbageCollector garbageCollector,
      DeletedRangeWriter deletedRangeWriter,
      long appliedIndex,
      int formatVersion,
      EngineWriter batch) {
    this.rows = rows;
    this.garbageCollector = garbageCollector;
    this.deletedRangeWriter = deletedRangeWriter;
    this.appliedIndex = appliedIndex;
    this.formatVersion = formatVersion;
    this.batch = batch;
  }

  /** Writes in key order, in which the engine inserts fastest. */
  void writeRows() {
    rows.visitKeys(this);
    garbageCollector.finishRecord(appliedIndex, batch);
  }

  @Override
  public void visitKey(int[] addresses, int startIndex, int endIndex) {
    int newestAddress = addresses[startIndex];
    long newestVersion = rows.getVersion(newestAddress);
    rows.wrapKey(newestAddress, key);
    startEntry(newestAddress);
    boolean isTombstone = rows.getValueLength(newestAddress) == StoredRow.ABSENT;
    if (key.hasSortKey()) {
      deletedRangeWriter.addEntry(rowKey.toByteArray(), isTombstone);
    }
    for (int index = startIndex + 1; index < endIndex; index++) {
      if (!chain.addOlderVersion(rows, addresses[index])) {
        LargeEntries.putEntryCopy(batch, rowKey, chain.getEntry(), formatVersion);
        startEntry(addresses[index]);
        addDeletableEntry(newestVersion);
      }
    }
    LargeEntries.putEntryCopy(batch, rowKey, chain.getEntry(), formatVersion);
    // The latest version of an earlier batch is the head of its entry.
    long previousVersion = rows.getPreviousVersion(addresses[endIndex - 1]);
    if (previousVersion != 0) {
      RowFormat.writeRowKey(rowKey, key, previousVersion);
      addDeletableEntry(newestVersion);
    }
    if (isTombstone) {
      RowFormat.writeRowKey(rowKey, key, newestVersion);
      addDeletableEntry(newestVersion);
    }
  }

  private void addDeletableEntry(long requiredGcVersion) {
    garbageCollector.addDeletableEntry(rowKey, requiredGcVersion, appliedIndex, batch);
  }

  private void startEntry(int headAddress) {
    RowFormat.writeRowKey(rowKey, key, rows.getVersion(headAddress));
    chain.startChain(rows, headAddress);
  }
}
