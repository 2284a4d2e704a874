package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.ScrubPass;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.local.DescriptorRetry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies the tables and blob files of one database in the order of their numbers, and then its
 * manifest.
 */
final class FileScrubber {
  static final Pattern DATA_FILE_NAME = Pattern.compile("/(([0-9]+)\\.(sst|blob))");

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final Path directory;
  private final ScrubPass pass = new ScrubPass();
  private final ByteBuffer buffer = UncachedFile.allocateBuffer();

  /** Covers the current table up to {@link #tablePosition}. */
  private final CRC32C tableChecksum = new CRC32C();

  private @Nullable ScrubPosition tablePosition;

  FileScrubber(RocksDbEngine engine, RocksDB database, Path directory) {
    this.engine = engine;
    this.database = database;
    this.directory = directory;
  }

  synchronized ScrubStep scrubFile(ScrubPosition position) throws RocksDBException {
    return DescriptorRetry.callWithRetry(() -> verifyNextRange(position));
  }

  private ScrubStep verifyNextRange(ScrubPosition position) throws RocksDBException {
    Map.Entry<Long, Path> entry = pass.selectFile(listLiveFiles(), position);
    if (entry == null) {
      verifyManifest();
      return ScrubStep.END;
    }
    long number = entry.getKey();
    Path path = entry.getValue();
    try (UncachedFile file = new UncachedFile(path, buffer)) {
      long startOffset = position.getOffsetIn(number);
      if (path.toString().endsWith(".sst")) {
        return scrubTable(number, path, file, position.equals(tablePosition) ? startOffset : 0);
      }
      int columnFamilyId = engine.getColumnFamily(KeySpace.LARGE_ROWS).getID();
      long endOffset = BlobFileFormat.verifyRecords(file, columnFamilyId, startOffset);
      return ScrubStep.createStep(number, startOffset, endOffset, file.getSizeBytes());
    } catch (IOException | RocksDBException exception) {
      // A compaction truncates and deletes its input files.
      if (!listLiveFiles().containsKey(number)) {
        return ScrubStep.createStep(number, 0, 0, 0);
      }
      throw UncachedFile.translateException(path, exception);
    }
  }

  private ScrubStep scrubTable(long number, Path path, UncachedFile file, long startOffset)
      throws IOException, RocksDBException {
    if (startOffset == 0) {
      tableChecksum.reset();
    }
    long fileBytes = file.getSizeBytes();
    long endOffset =
        Math.max(startOffset, Math.min(fileBytes, startOffset + ScrubStep.TARGET_BYTES));
    tablePosition = null;
    file.visitRange(startOffset, endOffset, tableChecksum::update);
    if (endOffset >= fileBytes) {
      for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
        if (path.toString().endsWith(table.fileName())) {
          verifyTable(path, table.fileChecksum());
        }
      }
    }
    ScrubStep step = ScrubStep.createStep(number, startOffset, endOffset, fileBytes);
    tablePosition = step.nextPosition();
    return step;
  }

  private void verifyTable(Path path, byte[] expectedChecksum)
      throws IOException, RocksDBException {
    if (expectedChecksum.length != Integer.BYTES) {
      // Tables of version 0.1.0 have only the checksums of their blocks.
      verifyBlocks(path);
    } else if (ByteBuffer.wrap(expectedChecksum).getInt() != (int) tableChecksum.getValue()) {
      throw new IOException("file checksum mismatch");
    }
  }

  static void verifyBlocks(Path table) throws RocksDBException {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    }
  }

  private void verifyManifest() throws RocksDBException {
    // Otherwise the database could delete the manifest that this call is about to read.
    database.disableFileDeletions();
    try {
      RocksDB.LiveFiles liveFiles = database.getLiveFiles(/* flushMemtable= */ false);
      for (String name : liveFiles.files) {
        if (name.startsWith("/MANIFEST-")) {
          ManifestFormat.verifySyncedRecords(
              directory.resolve(name.substring(1)), liveFiles.manifestFileSize);
        }
      }
      ManifestFormat.findManifest(directory);
    } finally {
      database.enableFileDeletions();
    }
  }

  NavigableMap<Long, Path> listLiveFiles() throws RocksDBException {
    NavigableMap<Long, Path> paths = new TreeMap<>();
    for (String name : database.getLiveFiles(/* flushMemtable= */ false).files) {
      Matcher matcher = DATA_FILE_NAME.matcher(name);
      if (matcher.matches()) {
        paths.put(Long.parseLong(matcher.group(2)), directory.resolve(matcher.group(1)));
      }
    }
    return paths;
  }
}
