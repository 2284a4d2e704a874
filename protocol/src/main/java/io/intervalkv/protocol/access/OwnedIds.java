package io.intervalkv.protocol.access;

import io.intervalkv.protocol.Digests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Binds the random ids of attempts and pins to the name that creates them. The lowest bits of an id
 * are a hash of its other bits and of the name, so any node can check the owner without stored
 * state, also before the first request with that id. See journal/grants.md.
 */
public final class OwnedIds {
  /** The seed of a session without a certificate, whose ids stay entirely random. */
  public static final long NO_SEED = 0;

  /** More bits would make two attempts with the same id too likely. */
  private static final int CHECK_BIT_COUNT = 16;

  private OwnedIds() {}

  public static long computeSeed(String name) {
    return name.isEmpty()
        ? NO_SEED
        : ByteBuffer.wrap(Digests.computeDigest(name.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  public static long createId(long randomBits, long seed) {
    if (seed == NO_SEED) {
      return randomBits;
    }
    long prefix = randomBits & (-1L << CHECK_BIT_COUNT);
    // This is the finalizer of SplitMix64.
    long hash = prefix ^ seed;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return prefix | (hash >>> (Long.SIZE - CHECK_BIT_COUNT));
  }

  public static boolean isOwned(long id, long seed) {
    return createId(id, seed) == id;
  }
}
