package io.intervalkv.storage.file;

/**
 * An open file. All methods block, may be called from several threads, and throw {@link
 * StorageIoException} on failure.
 */
public interface StorageFile extends AutoCloseable {
  long getSizeBytes();

  /** Reads exactly {@code length} bytes, which must lie inside the file. */
  void readBytes(long fileOffset, byte[] destination, int offset, int length);

  /** Writes exactly {@code length} bytes, extending the file if necessary. */
  void writeBytes(long fileOffset, byte[] source, int offset, int length);

  /**
   * Makes earlier writes and the file size durable. A failed call must not be retried: Linux marks
   * the affected pages clean, so a second call succeeds without writing them.
   */
  void syncData();

  @Override
  void close();
}
