package io.intervalkv.backup;

import io.intervalkv.client.ReadView;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.PrintableText;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Writes the batches of an import under an {@link ExistingRowPolicy}. Thread-safe.
 *
 * <p>A later line may replace what an earlier batch has written, but not what an application has.
 * So each batch stores the hashes of its keys in the <em>key list</em> of its sequence, which the
 * next batch archives under its commit version. The version alone would not do: unrelated
 * transactions can commit at the same one.
 */
final class ImportWriter {
  /** A key has another value in the cluster than in a batch, of which nothing was written. */
  static final class ConflictException extends RuntimeException {
    private ConflictException(String message) {
      super(message);
    }
  }

  private final BatchWriter writer;
  private final WriteJob job;
  private final ExistingRowPolicy policy;

  ImportWriter(BatchWriter writer, WriteJob job, ExistingRowPolicy policy) {
    this.writer = writer;
    this.job = job;
    this.policy = policy;
  }

  /** Throws if {@code batch} would change a row of {@code view}. Precedes the first write. */
  static void checkBatch(ReadView view, Batch batch) {
    List<VersionedValue> rows = findDifferentRows(view, batch.collectRows());
    if (!rows.isEmpty()) {
      throw createConflict(rows.getFirst().key(), "nothing was written; repeat the import with");
    }
  }

  /**
   * Throws if a key of {@code batch} is absent, or has a value that {@code policy} does not keep.
   */
  static void checkImportedBatch(ReadView view, Batch batch, ExistingRowPolicy policy) {
    RowComparison.findDifference(view, batch, policy == ExistingRowPolicy.SKIP)
        .ifPresent(
            difference -> {
              throw new ConflictException(
                  "the cluster has no incomplete import of this content, and nothing was written; an earlier one is complete, but %s; to import the file again, omit --resume"
                      .formatted(difference));
            });
  }

  /**
   * Throws unless the policy can continue the job from {@code positions}. Release 0.1.0 stored no
   * key lists, so its rows cannot be told from those of applications.
   */
  boolean prepareResumption(Transaction transaction, long[] positions) {
    ImportJobs.checkIncomplete(transaction, job);
    Key markerKey = writer.createProgressKey("incomplete-key-lists");
    List<Key> listKeys =
        IntStream.range(0, positions.length)
            .filter(index -> positions[index] > 0)
            .mapToObj(this::createListKey)
            .toList();
    if (transaction.get(markerKey).isPresent()
        || transaction.getAll(listKeys).stream().anyMatch(Optional::isEmpty)) {
      if (policy != ExistingRowPolicy.OVERWRITE) {
        throw new TransferException(
            "release 0.1.0 started the %s; it overwrote existing values, and did not record which rows it wrote; continue it with --resume --overwrite, or discard its progress with --abandon"
                .formatted(job.describeJob()));
      }
      // The key lists of the following batches must not hide that from a later run.
      transaction.restoreRow(markerKey, new Value.Bytes(new byte[0]));
    }
    return true;
  }

  void writeBatch(Batch batch) throws InterruptedException {
    Key listKey = createListKey(batch.sequenceIndex());
    writer.writeBatch(
        batch,
        List.of(job.getKey(), listKey),
        transaction -> writeRows(transaction, batch, listKey));
  }

  private void writeRows(Transaction transaction, Batch batch, Key listKey) {
    ImportJobs.checkIncomplete(transaction, job);
    VersionedValue previousList = transaction.getAllVersioned(List.of(listKey)).getFirst();
    if (previousList.typedValue() != null) {
      transaction.restoreRow(createArchiveKey(batch, previousList), previousList.typedValue());
    }
    Map<Key, Row> newRows = batch.collectRows();
    if (policy != ExistingRowPolicy.OVERWRITE) {
      for (Key key : findForeignKeys(transaction, batch, findDifferentRows(transaction, newRows))) {
        if (policy == ExistingRowPolicy.REFUSE) {
          throw createConflict(key, "the import is incomplete; continue it with --resume and");
        }
        newRows.remove(key);
      }
    }
    newRows.values().forEach(row -> row.writeRow(transaction));
    transaction.restoreRow(listKey, encodeKeyList(newRows.keySet()));
  }

  /**
   * Returns the rows that differ from {@code newRows}, and removes the equal ones from that map.
   */
  private static List<VersionedValue> findDifferentRows(ReadView view, Map<Key, Row> newRows) {
    List<VersionedValue> rows = view.getAllVersioned(List.copyOf(newRows.keySet()));
    rows.forEach(row -> newRows.remove(row.key(), Row.convertValue(row)));
    return rows.stream()
        .filter(row -> row.typedValue() != null && newRows.containsKey(row.key()))
        .toList();
  }

  /** Returns the keys of the {@code rows} that no earlier batch of this import has written. */
  private List<Key> findForeignKeys(ReadView view, Batch batch, List<VersionedValue> rows) {
    List<Key> archiveKeys =
        rows.stream().map(row -> createArchiveKey(batch, row)).distinct().toList();
    Map<Key, byte[]> keyLists = new HashMap<>();
    for (VersionedValue archived : view.getAllVersioned(archiveKeys)) {
      archived.value().ifPresent(keyList -> keyLists.put(archived.key(), keyList));
    }
    return rows.stream()
        .filter(
            row -> {
              byte[] keyList = keyLists.get(createArchiveKey(batch, row));
              return keyList == null || !containsKey(keyList, row.key());
            })
        .map(VersionedValue::key)
        .toList();
  }

  private Key createListKey(int sequenceIndex) {
    return writer.createProgressKey("keys/" + sequenceIndex);
  }

  /** Returns the location of the key list that has the write version of {@code row}. */
  private Key createArchiveKey(Batch batch, VersionedValue row) {
    return writer.createProgressKey("keys/" + batch.sequenceIndex() + "/" + row.writeVersion());
  }

  private static Value encodeKeyList(Collection<Key> keys) {
    ByteBuffer hashes = ByteBuffer.allocate(Integer.BYTES * keys.size());
    keys.forEach(key -> hashes.putInt(computeHash(key)));
    return new Value.Bytes(hashes.array());
  }

  private static boolean containsKey(byte[] keyList, Key key) {
    IntBuffer hashes = ByteBuffer.wrap(keyList).asIntBuffer();
    int hash = computeHash(key);
    return IntStream.range(0, hashes.limit()).anyMatch(index -> hashes.get(index) == hash);
  }

  private static int computeHash(Key key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.encodeToBytes());
    return (int) checksum.getValue();
  }

  private static ConflictException createConflict(Key key, String consequence) {
    return new ConflictException(
        "the key %s has another value in the cluster than in the file, and %s --skip-existing or --overwrite"
            .formatted(PrintableText.abbreviateKey(key), consequence));
  }
}
