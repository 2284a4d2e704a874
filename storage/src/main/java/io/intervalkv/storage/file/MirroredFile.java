package io.intervalkv.storage.file;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** An {@link AtomicFile} with a second copy, which is read if the first is damaged or missing. */
public final class MirroredFile {
  public static final String COPY_SUFFIX = ".copy";

  private final AtomicFile original;
  private final AtomicFile copy;

  public MirroredFile(StorageDirectory directory, String name, FileFormat format) {
    original = new AtomicFile(directory, name, format);
    copy = new AtomicFile(directory, name + COPY_SUFFIX, format);
  }

  /**
   * See {@link AtomicFile#readContent}.
   *
   * @throws StorageIoException if no copy is intact and one is unreadable, which may be temporary
   */
  public <T> Optional<T> readContent(Function<BinaryReader, T> decoder) {
    RuntimeException error = null;
    for (AtomicFile file : List.of(original, copy)) {
      try {
        Optional<T> content = file.readContent(decoder);
        if (content.isPresent()) {
          return content;
        }
      } catch (CorruptStorageException exception) {
        if (exception.getCause() instanceof StorageIoException readError) {
          error = readError;
        } else if (error == null) {
          error = exception;
        }
      }
    }
    if (error != null) {
      throw error;
    }
    return Optional.empty();
  }

  /** Returns whether both copies are intact and equal. */
  public boolean hasEqualCopies(Function<BinaryReader, ? extends Encodable> decoder) {
    Function<BinaryReader, ByteBuffer> reencoder =
        reader -> ByteBuffer.wrap(decoder.apply(reader).encodeToBytes());
    try {
      return original.readContent(reencoder).equals(copy.readContent(reencoder));
    } catch (CorruptStorageException _) {
      return false;
    }
  }

  /** Returns when both copies are durable. */
  public void writeContent(Encodable content) {
    original.writeContent(content);
    copy.writeContent(content);
  }
}
