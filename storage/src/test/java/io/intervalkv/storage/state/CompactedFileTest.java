package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import java.io.File;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CompactedFileTest {
  @TempDir Path directory;

  @Test
  @Timeout(60)
  void deletesCompactedTablesWithoutAReplica() throws InterruptedException {
    SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.write(batch -> batch.put(KeySpace.ROWS, new byte[] {1}, new byte[1000]));
      engine.flush();
      File[] tables = directory.toFile().listFiles((_, name) -> name.endsWith(".sst"));
      assertThat(tables).hasSize(1);
      StateStore store =
          StateStore.openStore(
              runtime,
              engine,
              new StateExecutors(runtime, runtime, runtime),
              StateStoreSettings.DEFAULT);

      engine.write(batch -> batch.deleteRange(KeySpace.ROWS, new byte[] {0}, new byte[] {2}));
      engine.flush();
      engine.setReclamationUrgent(true);

      while (tables[0].exists()) {
        store.releaseCompactedFiles();
        Thread.sleep(20);
      }
    }
  }
}
