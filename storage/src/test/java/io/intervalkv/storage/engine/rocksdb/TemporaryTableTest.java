package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryTableTest {
  private static final byte[] KEY = {1};

  @TempDir Path parent;
  @TempDir Path otherDirectory;

  @Test
  void deletesTheTableOfAnEndedProcessButNoOpenOrLinkedOne() throws IOException {
    try (TemporaryTable openTable = new TemporaryTable(parent)) {
      openTable.addEntries(List.of(Map.entry(KEY, KEY)));
      openTable.compactEntries();
      Path openDirectory = listFiles(parent).getFirst();
      Path abandonedDirectory = Files.createDirectory(parent.resolve("intervalkv-table-1"));
      List<Path> files = listFiles(openDirectory);
      for (Path file : files) {
        Files.copy(file, abandonedDirectory.resolve(file.getFileName()));
        Files.copy(file, otherDirectory.resolve(file.getFileName()));
      }
      Path link = Files.createSymbolicLink(parent.resolve("intervalkv-table-2"), otherDirectory);

      new TemporaryTable(parent).close();

      assertThat(listFiles(parent)).containsExactlyInAnyOrder(openDirectory, link);
      assertThat(listFiles(otherDirectory)).hasSameSizeAs(files);
      assertThat(openDirectory.resolve("CURRENT")).exists();
      assertThat(openTable.containsKeys(List.of(KEY))).containsExactly(true);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
