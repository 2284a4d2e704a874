package io.intervalkv.storage.file.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDirectoryTest {
  @Test
  void syncsTheEntriesThatACrashedProcessCreated(@TempDir Path root) throws IOException {
    Path unsynced = Files.createDirectory(root.resolve("unsynced"));
    List<Path> syncedPaths = new ArrayList<>();

    LocalDirectory.openDirectory(unsynced, syncedPaths::add);
    assertThat(syncedPaths).containsExactly(root, unsynced);

    syncedPaths.clear();
    LocalDirectory.openDirectory(unsynced.resolve("loop/log"), syncedPaths::add);
    assertThat(syncedPaths)
        .containsExactly(root, unsynced, unsynced.resolve("loop"), unsynced.resolve("loop/log"));
    assertThat(unsynced.resolve("loop/log")).isDirectory();
  }
}
