package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RocksDbLimitsTest {
  private static final int MAX_OPEN_FILE_COUNT = 20;

  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsMoreBlobFilesThanItKeepsOpen() throws IOException {
    try (RocksDbResources resources = new RocksDbResources(64L << 20, MAX_OPEN_FILE_COUNT);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int index = 0; index < 3 * MAX_OPEN_FILE_COUNT; index++) {
        byte[] key = createKey(index);
        engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, key, new byte[5000]));
        engine.flush();
      }
      for (int index = 0; index < 3 * MAX_OPEN_FILE_COUNT; index++) {
        assertThat(engine.get(KeySpace.LARGE_ROWS, createKey(index))).hasSize(5000);
      }
      assertThat(countOpenBlobFiles()).isBetween(1L, (long) MAX_OPEN_FILE_COUNT);
    }
  }

  /** Otherwise, rows wait for 8 tables, and large rows for 30 s. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "LARGE_ROWS"})
  @Timeout(value = 29, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void returnsTheSpaceOfDeletedRowsWhileThatIsUrgent(KeySpace keySpace) throws Exception {
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      int valueBytes = 4 << 20;
      for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
        engine.write(batch -> batch.put(keySpace, createKey(1), new byte[valueBytes]));
        engine.flush();
      }
      assertThat(sumFileBytes()).isGreaterThan(valueBytes);
      assertThat(engine.measureDiskSpace().orElseThrow().sizeBytes())
          .isEqualTo(Files.getFileStore(directory).getTotalSpace());

      engine.setReclamationUrgent(true);
      engine.write(batch -> batch.delete(keySpace, createKey(1)));
      engine.flush();
      while (sumFileBytes() > valueBytes) {
        var _ = engine.refreshCachedCursor();
        Thread.sleep(20);
      }
    }
  }

  private long sumFileBytes() {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private long countOpenBlobFiles() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(this::isBlobFile).count();
    }
  }

  private boolean isBlobFile(Path descriptor) {
    try {
      Path file = Files.readSymbolicLink(descriptor);
      return file.startsWith(directory.toRealPath()) && file.toString().endsWith(".blob");
    } catch (IOException _) {
      // Another thread has closed the descriptor.
      return false;
    }
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }
}
