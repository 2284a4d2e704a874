package io.intervalkv.protocol.codec;

/** A value with a binary encoding. By convention its class has a static {@code decode} method. */
@FunctionalInterface
public interface Encodable {
  void encode(BinaryWriter writer);

  /** Encodes in the oldest supported format, which every member of the cluster can read. */
  default byte[] encodeToBytes() {
    return encodeToBytes(FormatRange.SUPPORTED.minVersion());
  }

  default byte[] encodeToBytes(int formatVersion) {
    BinaryWriter writer = new BinaryWriter();
    writer.setFormatVersion(formatVersion);
    encode(writer);
    return writer.toByteArray();
  }
}
