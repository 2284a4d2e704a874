package io.intervalkv.gateway;

import io.intervalkv.client.VersionedValue;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/**
 * A receipt is a suffix of a session token that names one fence. A request with it was sent after
 * that fence. The token's version cannot show that: a shard with a faster clock may have issued it.
 */
final class FenceReceipts {
  private FenceReceipts() {}

  static String createReceipt(VersionedValue fence) {
    byte[] key = fence.key().encodeToBytes();
    byte[] identity =
        ByteBuffer.allocate(Long.BYTES + key.length).putLong(fence.writeVersion()).put(key).array();
    UUID digest = UUID.nameUUIDFromBytes(identity);
    return "-f" + HexFormat.of().toHexDigits(digest.getMostSignificantBits());
  }
}
