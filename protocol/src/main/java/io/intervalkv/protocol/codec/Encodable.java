package io.intervalkv.protocol.codec;

/** A value with a binary encoding. By convention its class has a static {@code decode} method. */
@FunctionalInterface
public interface Encodable {
  void encode(BinaryWriter writer);

  default byte[] encodeToBytes() {
    BinaryWriter writer = new BinaryWriter();
    encode(writer);
    return writer.toByteArray();
  }
}
