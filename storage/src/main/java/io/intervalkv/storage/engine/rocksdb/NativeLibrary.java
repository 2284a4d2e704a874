package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's JNI library without leaving a copy of it in the temporary directory. */
final class NativeLibrary {
  private static boolean isLoaded;

  private NativeLibrary() {}

  /**
   * RocksDB deletes its extracted copy only at a normal exit, so each killed process would leak 17
   * MB. The mapping outlives the file, which can therefore be deleted at once.
   */
  static synchronized void loadLibrary() {
    if (isLoaded) {
      return;
    }
    try {
      Path directory = Files.createTempDirectory("intervalkv-rocksdb-");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        RocksDB.loadLibrary();
      } finally {
        FileTrees.deleteTree(directory);
      }
    } catch (IOException | UncheckedIOException | UnsatisfiedLinkError exception) {
      throw new StorageIoException(
          "cannot load RocksDB from java.io.tmpdir=%s, which must be writable and executable: %s"
              .formatted(System.getProperty("java.io.tmpdir"), exception),
          exception);
    }
    isLoaded = true;
  }
}
