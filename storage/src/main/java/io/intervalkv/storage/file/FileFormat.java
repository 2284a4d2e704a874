package io.intervalkv.storage.file;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.function.Function;

/**
 * The envelope of a small file or a file header: magic number, version, body, CRC-32C. All versions
 * keep this envelope, so that a damaged version field is not mistaken for an unknown version.
 *
 * @param magic identifies the kind of file
 * @param minVersion the oldest version that is read
 * @param version the version that is written
 */
public record FileFormat(int magic, int minVersion, int version) {
  /** The size of the envelope without its body. */
  public static final int ENVELOPE_BYTES = 3 * Integer.BYTES;

  public FileFormat(int magic, int version) {
    this(magic, version, version);
  }

  /** Returns the version field of {@code envelope}, which {@link #decodeEnvelope} verifies. */
  public static int readVersion(byte[] envelope) {
    return new BinaryReader(envelope, Integer.BYTES, Integer.BYTES).readInt();
  }

  public byte[] encodeEnvelope(Encodable body) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeInt(magic);
    writer.writeInt(version);
    body.encode(writer);
    writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getSize()));
    return writer.toByteArray();
  }

  /**
   * Verifies the envelope {@code bytes} of the file at {@code path} and decodes its body.
   *
   * @throws CorruptStorageException if the checksum, magic number or body is invalid
   * @throws UnknownFormatVersionException if the envelope is intact and has another version
   */
  public <T> T decodeEnvelope(String path, byte[] bytes, Function<BinaryReader, T> decoder) {
    if (bytes.length < ENVELOPE_BYTES) {
      throw new CorruptStorageException(path, "it has only " + bytes.length + " bytes");
    }
    int checksumOffset = bytes.length - Integer.BYTES;
    if (new BinaryReader(bytes, checksumOffset, Integer.BYTES).readInt()
        != Checksums.computeCrc32c(bytes, 0, checksumOffset)) {
      throw new CorruptStorageException(path, "checksum mismatch");
    }
    BinaryReader reader = new BinaryReader(bytes, 0, checksumOffset);
    int foundMagic = reader.readInt();
    if (foundMagic != magic) {
      throw new CorruptStorageException(
          path, "magic number is %08x, expected %08x".formatted(foundMagic, magic));
    }
    int foundVersion = reader.readInt();
    if (foundVersion < minVersion || foundVersion > version) {
      throw new UnknownFormatVersionException(path, foundVersion, version);
    }
    try {
      T body = decoder.apply(reader);
      reader.requireEnd();
      return body;
    } catch (MalformedDataException exception) {
      throw new CorruptStorageException(path, exception);
    }
  }
}
