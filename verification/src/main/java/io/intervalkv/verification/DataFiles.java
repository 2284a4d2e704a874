package io.intervalkv.verification;

import io.intervalkv.protocol.file.FileTrees;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages the files of a node that is paused or does not run. */
final class DataFiles {
  private DataFiles() {}

  /** Makes {@code target} equal to {@code source}. A file that both have keeps its inode. */
  static void copyInPlace(Path source, Path target) {
    try {
      Files.createDirectories(target);
      for (Path path : listPaths(target)) {
        if (Files.notExists(source.resolve(target.relativize(path)))) {
          FileTrees.deleteTree(path);
        }
      }
      for (Path path : listPaths(source)) {
        Path targetPath = target.resolve(source.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(targetPath);
        } else if (Files.notExists(targetPath) || Files.mismatch(path, targetPath) >= 0) {
          try (OutputStream output = Files.newOutputStream(targetPath)) {
            Files.copy(path, output);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Deletes {@code target}, and renames {@code source} to it. */
  static void moveDirectory(Path source, Path target) {
    FileTrees.deleteTree(target);
    try {
      Files.move(source, target);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns the nonempty files under {@code root} whose names match {@code namePattern}. Unlike
   * {@link Files#walk}, it tolerates concurrent deletions, so the node may run.
   */
  static Stream<Path> listFiles(File root, String namePattern) {
    File[] children = root.listFiles();
    if (children != null) {
      return Stream.of(children).flatMap(child -> listFiles(child, namePattern));
    }
    return root.getName().matches(namePattern) && root.length() > 0
        ? Stream.of(root.toPath())
        : Stream.empty();
  }

  /** Flips one bit, which a node may correct, or two. */
  static void flipRandomBits(Path path, RandomGenerator random) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ ((random.nextBoolean() ? 0b1 : 0b11) << random.nextInt(Byte.SIZE - 1)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<Path> listPaths(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
