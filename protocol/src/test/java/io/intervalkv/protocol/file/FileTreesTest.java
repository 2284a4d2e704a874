package io.intervalkv.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTreesTest {
  @Test
  void deletesNestedEntriesButNotLinkTargets(@TempDir Path directory) throws IOException {
    Path root = directory.resolve("root");
    Path nestedDirectory = Files.createDirectories(root.resolve("nested"));
    Path externalDirectory = Files.createDirectory(directory.resolve("external"));
    Path externalFile = Files.createFile(externalDirectory.resolve("file"));
    Files.createFile(nestedDirectory.resolve("file"));
    Files.createSymbolicLink(nestedDirectory.resolve("link"), externalDirectory);

    FileTrees.deleteTree(root);
    FileTrees.deleteTree(root);

    assertThat(root).doesNotExist();
    assertThat(externalFile).exists();
  }
}
