package io.intervalkv.localcluster;

import io.intervalkv.protocol.cluster.ConnectString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;

/** The id of a local cluster, for the flags of its nodes and for its connect string. */
final class ClusterIdFile {
  private static final String FILE_NAME = "cluster.id";

  private ClusterIdFile() {}

  /** Returns 0 if no id is stored yet. */
  static long loadClusterId(Path clusterDirectory) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    try {
      return ConnectString.parseClusterId(Files.readString(file).strip());
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException | IllegalArgumentException exception) {
      throw new LocalClusterException("cannot read " + file + ": " + exception, exception);
    }
  }

  static void storeClusterId(Path clusterDirectory, long clusterId) {
    Path partialFile = clusterDirectory.resolve(FILE_NAME + ".partial");
    try {
      Files.writeString(
          partialFile,
          HexFormat.of().toHexDigits(clusterId) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(partialFile, clusterDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new LocalClusterException("cannot write " + partialFile + ": " + exception, exception);
    }
  }
}
