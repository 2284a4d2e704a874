package io.intervalkv.storage.file.local;

import io.intervalkv.storage.file.StorageFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of the local file system. Interrupting a thread inside one of its methods closes it. */
final class LocalFile implements StorageFile {
  // The JDK copies a heap buffer through a direct buffer of equal size, which it caches per thread.
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;

  LocalFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSizeBytes() {
    try {
      return channel.size();
    } catch (IOException exception) {
      throw LocalDirectory.createFailure("get the size of", path, exception);
    }
  }

  @Override
  public void readBytes(long fileOffset, byte[] destination, int offset, int length) {
    try {
      int transferredBytes = 0;
      while (transferredBytes < length) {
        ByteBuffer chunk =
            wrapChunk(destination, offset + transferredBytes, length - transferredBytes);
        int byteCount = channel.read(chunk, fileOffset + transferredBytes);
        if (byteCount < 0) {
          throw new EOFException("the file ends before offset " + (fileOffset + length));
        }
        transferredBytes += byteCount;
      }
    } catch (IOException exception) {
      throw LocalDirectory.createFailure("read", path, exception);
    }
  }

  @Override
  public void writeBytes(long fileOffset, byte[] source, int offset, int length) {
    try {
      int transferredBytes = 0;
      while (transferredBytes < length) {
        ByteBuffer chunk = wrapChunk(source, offset + transferredBytes, length - transferredBytes);
        transferredBytes += channel.write(chunk, fileOffset + transferredBytes);
      }
    } catch (IOException exception) {
      throw LocalDirectory.createFailure("write", path, exception);
    }
  }

  @Override
  public void syncData() {
    try {
      channel.force(false);
    } catch (IOException exception) {
      throw LocalDirectory.createFailure("sync", path, exception);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw LocalDirectory.createFailure("close", path, exception);
    }
  }

  private static ByteBuffer wrapChunk(byte[] bytes, int offset, int remainingBytes) {
    return ByteBuffer.wrap(bytes, offset, Math.min(remainingBytes, MAX_TRANSFER_BYTES));
  }
}
