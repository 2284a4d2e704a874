package io.intervalkv.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Finds the 4 bytes that give a byte string a chosen CRC-32C. Exactly one such suffix exists. */
public final class CrcSuffix {
  /** In reflected form. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private CrcSuffix() {}

  public static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Returns {@code prefix} and 4 more bytes, which together have the CRC-32C {@code checksum}. */
  public static byte[] appendSuffix(byte[] prefix, int checksum) {
    // Undoes the shifts of the last 4 bytes, which were combined with the register by XOR.
    int register = ~checksum;
    for (int bitCount = 0; bitCount < Integer.SIZE; bitCount++) {
      register = register < 0 ? ((register ^ POLYNOMIAL) << 1) | 1 : register << 1;
    }
    return ByteBuffer.allocate(prefix.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(prefix)
        .putInt(register ^ ~computeChecksum(prefix))
        .array();
  }
}
