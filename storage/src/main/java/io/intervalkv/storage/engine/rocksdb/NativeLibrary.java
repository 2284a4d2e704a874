package io.intervalkv.storage.engine.rocksdb;

import static java.lang.foreign.ValueLayout.ADDRESS;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Env;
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
    skipDestructorsAtExit();
    isLoaded = true;
  }

  /**
   * A static destructor of RocksDB joins its background threads. One that calls a Java listener
   * never returns once the JVM exits, so the process would hang. Exit handlers run in the reverse
   * order of their registration, so {@code _exit(status)} now precedes that destructor. See
   * on_exit(3).
   */
  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static void skipDestructorsAtExit() {
    var _ = Env.getDefault(); // Registers the destructor.
    Linker linker = Linker.nativeLinker();
    SymbolLookup libc = linker.defaultLookup();
    MethodHandle onExit =
        linker.downcallHandle(
            libc.findOrThrow("on_exit"), FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    try {
      onExit.invokeExact(libc.findOrThrow("_exit"), MemorySegment.NULL);
    } catch (Throwable error) {
      throw new LinkageError("cannot call the C function on_exit", error);
    }
  }
}
