package io.intervalkv.storage.file;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import java.util.Optional;
import java.util.function.Function;

/**
 * A small, checksummed file that is replaced as a whole: after a power loss it has either its old
 * or its new content. Methods block, and only one write may run at a time.
 */
public final class AtomicFile {
  private static final int MAX_FILE_BYTES = 64 << 20;

  private final StorageDirectory directory;
  private final String name;
  private final FileFormat format;

  public AtomicFile(StorageDirectory directory, String name, FileFormat format) {
    this.directory = directory;
    this.name = name;
    this.format = format;
  }

  /**
   * Returns the decoded content, or empty if the file does not exist.
   *
   * @throws CorruptStorageException if the file is damaged, or opens but cannot be read
   * @throws UnknownFormatVersionException if the file has another format version
   */
  public <T> Optional<T> readContent(Function<BinaryReader, T> decoder) {
    if (!directory.listFiles().contains(name)) {
      return Optional.empty();
    }
    String path = directory.describeFile(name);
    try (StorageFile file = directory.openFile(name)) {
      long sizeBytes = file.getSizeBytes();
      if (sizeBytes > MAX_FILE_BYTES) {
        throw new CorruptStorageException(
            path, "its " + sizeBytes + " bytes exceed the limit of " + MAX_FILE_BYTES);
      }
      byte[] bytes = new byte[(int) sizeBytes];
      try {
        file.readBytes(0, bytes, 0, bytes.length);
      } catch (StorageIoException exception) {
        throw new CorruptStorageException(path, exception);
      }
      return Optional.of(format.decodeEnvelope(path, bytes, decoder));
    }
  }

  /** Replaces the content, and returns when the new content is durable. */
  public void writeContent(Encodable content) {
    byte[] bytes = format.encodeEnvelope(content);
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          name + " would have " + bytes.length + " bytes; the limit is " + MAX_FILE_BYTES);
    }
    String temporaryName = name + ".tmp";
    try (StorageFile file = directory.createFile(temporaryName)) {
      file.writeBytes(0, bytes, 0, bytes.length);
      file.syncData();
    }
    directory.renameFile(temporaryName, name);
    directory.syncDirectory();
  }
}
