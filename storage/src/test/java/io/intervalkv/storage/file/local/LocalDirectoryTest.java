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
  void syncsTheEntryOfADirectoryThatACrashedProcessCreated(@TempDir Path root) throws IOException {
    Path unsynced = Files.createDirectory(root.resolve("unsynced"));
    List<Path> syncedPaths = new ArrayList<>();

    LocalDirectory.createDurably(unsynced, syncedPaths::add);
    assertThat(syncedPaths).containsExactly(root);

    syncedPaths.clear();
    LocalDirectory.createDurably(unsynced.resolve("loop/log"), syncedPaths::add);
    assertThat(syncedPaths).containsExactly(root, unsynced, unsynced.resolve("loop"));
    assertThat(unsynced.resolve("loop/log")).isDirectory();
  }
}
