package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Reads a file from the disk, so that the page cache neither hides damage nor loses its content.
 * Confined to one thread.
 */
final class UncachedFile implements AutoCloseable {
  /** A multiple of the block size of common file systems. */
  private static final int ALIGNMENT_BYTES = 64 << 10;

  /** The size of one disk read, for which a log write may wait. */
  private static final int BUFFER_BYTES = 256 << 10;

  private final FileChannel channel;
  private final ByteBuffer buffer;
  private long bufferFileOffset;

  /**
   * @param buffer a result of {@link #allocateBuffer}
   */
  UncachedFile(Path path, ByteBuffer buffer) throws IOException {
    this.channel = openChannel(path);
    this.buffer = buffer.limit(0);
  }

  static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
  }

  private static FileChannel openChannel(Path path) throws IOException {
    try {
      if (ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        // The module jdk.unsupported exports it, but javac's warning about it cannot be suppressed.
        Object directOption =
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
        return FileChannel.open(path, StandardOpenOption.READ, (OpenOption) directOption);
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // Some file systems have no direct I/O. Any other error occurs again below.
    }
    return FileChannel.open(path, StandardOpenOption.READ);
  }

  /**
   * Classifies a failed read of a database file. A lack of descriptors or permissions is no damage.
   */
  static RuntimeException translateException(Path path, Exception exception) {
    return (exception instanceof FileSystemException && !(exception instanceof NoSuchFileException))
            || (exception instanceof RocksDBException
                && DescriptorRetry.isDescriptorShortage(exception))
        ? new StorageIoException("cannot open " + path + ": " + exception, exception)
        : new CorruptStorageException(path.toString(), exception.toString());
  }

  /** Returns a little-endian copy of a range of the file. */
  ByteBuffer readBytes(long fileOffset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    visitRange(fileOffset, fileOffset + length, bytes::put);
    return bytes.flip();
  }

  /**
   * Passes the bytes from {@code startOffset} to {@code endOffset} to {@code visitor}, in parts.
   */
  void visitRange(long startOffset, long endOffset, Consumer<ByteBuffer> visitor)
      throws IOException {
    long offset = startOffset;
    while (offset < endOffset) {
      if (offset < bufferFileOffset || offset >= bufferFileOffset + buffer.limit()) {
        bufferFileOffset = offset & -ALIGNMENT_BYTES;
        if (bufferFileOffset + channel.read(buffer.clear(), bufferFileOffset) <= offset) {
          throw new EOFException("the file ends before offset " + endOffset);
        }
        buffer.flip();
      }
      int start = (int) (offset - bufferFileOffset);
      int length = (int) Math.min(buffer.limit() - start, endOffset - offset);
      visitor.accept(buffer.slice(start, length));
      offset += length;
    }
  }

  long getSizeBytes() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
