package io.intervalkv.protocol.codec;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The format versions that one build reads and writes. One number covers the wire protocol and all
 * stored data. See "Changing a format" in docs/development.md.
 */
public record FormatRange(int minVersion, int maxVersion) implements Encodable {
  /** The range of this build: the format of its release, and at most that of the previous one. */
  public static final FormatRange SUPPORTED = new FormatRange(6, 7);

  /** The first version after that of 0.3.0. */
  public static final int VERSION_7 = 7;

  /** Is below every version. */
  public static final int NO_VERSION = 0;

  public boolean containsVersion(int version) {
    return minVersion <= version && version <= maxVersion;
  }

  /** Returns the highest version of both ranges, or {@link #NO_VERSION}. */
  public int negotiateVersion(FormatRange other) {
    int version = Math.min(maxVersion, other.maxVersion);
    return version >= Math.max(minVersion, other.minVersion) ? version : NO_VERSION;
  }

  /** Encodes {@code frame} for a sender that has not negotiated a version yet. */
  public Encodings encodeInAllVersions(Encodable frame) {
    return new Encodings(
        minVersion,
        IntStream.rangeClosed(minVersion, maxVersion).mapToObj(frame::encodeToBytes).toList());
  }

  /** One frame in consecutive versions. It writes the encoding for the version of its writer. */
  public record Encodings(int firstVersion, List<byte[]> frames) implements Encodable {
    public byte[] getBytes(int version) {
      return frames.get(version - firstVersion);
    }

    public int getSizeBytes() {
      return getBytes(firstVersion).length;
    }

    @Override
    public void encode(BinaryWriter writer) {
      byte[] bytes = getBytes(writer.getFormatVersion());
      writer.writeRawBytes(bytes, 0, bytes.length);
    }
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeInt(minVersion);
    writer.writeInt(maxVersion);
  }

  public static FormatRange decode(BinaryReader reader) {
    return new FormatRange(reader.readInt(), reader.readInt());
  }

  @Override
  public String toString() {
    return minVersion + " to " + maxVersion;
  }
}
