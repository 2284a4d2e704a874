package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @Test
  void deletesTrashFilesOfAllLoopsOnlyOnAFullDisk(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      directory.createLoopDirectories(2);
      Path firstTrashFile = Files.createFile(path.resolve("loop-0/state/000011.sst.trash"));
      Path secondTrashFile = Files.createFile(path.resolve("loop-1/state/000012.blob.trash"));
      Path table = Files.createFile(path.resolve("loop-1/state/000013.sst"));

      assertThat(directory.findWriteError(1)).isNull();
      assertThat(firstTrashFile).exists();

      assertThat(directory.findWriteError(Long.MAX_VALUE)).contains("is full");
      assertThat(firstTrashFile).doesNotExist();
      assertThat(secondTrashFile).doesNotExist();
      assertThat(table).exists();
    }
  }
}
