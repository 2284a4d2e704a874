package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RocksDB reads the edit that {@link ManifestFormat} appends, also across a block boundary. */
class TableDeletionTest {
  /** RocksDB skips a field with this bit in its tag. */
  private static final int IGNORED_TAG = (1 << 13) | 999;

  private static final byte[] KEY = new byte[StorageEngine.ROW_PREFIX_BYTES];

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 7, 9, 100})
  void deletesATableOfLevelZero(int remainingBytes, @TempDir Path directory) throws IOException {
    try (RocksDbResources resources = new RocksDbResources(64L << 20)) {
      int familyId;
      try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
        engine.write(batch -> batch.put(KeySpace.ROWS, KEY, new byte[1]));
        engine.flush();
        familyId = engine.getColumnFamily(KeySpace.ROWS).getID();
      }
      padManifest(ManifestFormat.findManifest(directory), remainingBytes);
      String[] tables =
          Objects.requireNonNull(directory.toFile().list((_, name) -> name.endsWith(".sst")));
      assertThat(tables).hasSize(1);

      ManifestFormat.appendTableDeletion(
          directory, familyId, 0, Long.parseLong(tables[0].replace(".sst", "")));

      ManifestFormat.verifyClosedManifest(directory);
      try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
        assertThat(engine.get(KeySpace.ROWS, KEY)).isNull();
      }
    }
  }

  private static void padManifest(Path manifest, int remainingBytes) throws IOException {
    int endOffset = ManifestFormat.BLOCK_BYTES - remainingBytes;
    BinaryWriter edit = new BinaryWriter();
    edit.writeVarLong(IGNORED_TAG);
    // The tag has 2 bytes, and the length 3.
    edit.writeBytes(
        new byte[endOffset - (int) Files.size(manifest) - ManifestFormat.HEADER_BYTES - 5]);
    ManifestFormat.appendEdit(manifest, edit.toByteArray());
    assertThat(Files.size(manifest)).isEqualTo(endOffset);
  }
}
