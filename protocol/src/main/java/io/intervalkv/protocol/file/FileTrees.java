package io.intervalkv.protocol.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Operations on a directory with all its content. */
public final class FileTrees {
  private FileTrees() {}

  /**
   * Deletes {@code root} recursively, if it exists. Symbolic links are deleted, not followed.
   *
   * @throws UncheckedIOException if an entry cannot be listed or deleted
   */
  public static void deleteTree(Path root) {
    if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot delete " + root + ": " + exception, exception);
    }
  }
}
