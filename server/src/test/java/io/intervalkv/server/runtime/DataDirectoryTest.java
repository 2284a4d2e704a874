package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @Test
  void createsFilesAndDirectoriesOnlyForItsOwner(@TempDir Path parent) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(parent.resolve("data"))) {
      directory.createLoopDirectories(1);
      directory.openLogDirectory(0).createFile("segment").close();
    }

    try (Stream<Path> paths = Files.walk(parent.resolve("data"))) {
      assertThat(paths).allSatisfy(path -> assertThat(readMode(path)).endsWith("------"));
    }
  }

  @Test
  void restrictsExistingAndLinkedDirectoriesWithoutChangingFiles(@TempDir Path parent)
      throws IOException {
    Path root = parent.resolve("data");
    Path state = Files.createDirectories(root.resolve("loop-0/state"));
    Path log = Files.createDirectory(parent.resolve("log"));
    Files.createSymbolicLink(root.resolve("loop-0/log"), log);
    Path origin = Files.createFile(log.resolve("origin"));
    for (Path path : List.of(root, state, log, origin)) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    Object changeTime = Files.getAttribute(origin, "unix:ctime");

    DataDirectory.lockDirectory(root).close();

    assertThat(List.of(readMode(root), readMode(state), readMode(log))).containsOnly("rwx------");
    assertThat(Files.getAttribute(origin, "unix:ctime")).isEqualTo(changeTime);
  }

  @Test
  void keepsTheModeOfASharedDirectory(@TempDir Path path) throws IOException {
    Files.setAttribute(path, "unix:mode", Integer.parseInt("1777", 8));

    DataDirectory.lockDirectory(path).close();

    assertThat(readMode(path)).isEqualTo("rwxrwxrwx");
  }

  private static String readMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  @Test
  void namesTheDamagedFilesOfAFullDisk(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      directory.createLoopDirectories(2);
      assertThat(directory.findWriteError(Long.MAX_VALUE)).doesNotContain("damaged");
      Files.createFile(path.resolve("loop-1/state/CURRENT"));
      Files.createFile(Files.createDirectory(path.resolve("loop-1/state.1")).resolve("CURRENT"));
      Files.createDirectory(path.resolve("damaged"));

      assertThat(directory.findWriteError(Long.MAX_VALUE))
          .contains("[%1$s/loop-1/state, %1$s/damaged]".formatted(directory.getPath()));
    }
  }

  /** The files may be the last copy of a shard. */
  @Test
  void keepsDamagedFilesOnAFullDisk(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      directory.createLoopDirectories(1);
      Files.createFile(path.resolve("loop-0/state/000013.sst"));
      Path damagedState = Files.createDirectories(path.resolve("damaged/loop-0/state"));
      Path damagedTable = Files.createFile(damagedState.resolve("000012.sst"));

      directory.findWriteError(Long.MAX_VALUE);
      assertThat(damagedTable).exists();
      assertThat(path.resolve("loop-0/state/000013.sst")).exists();
    }
  }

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
