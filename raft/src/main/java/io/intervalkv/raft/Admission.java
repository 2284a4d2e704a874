package io.intervalkv.raft;

import java.nio.ByteBuffer;

/**
 * Names the one process, and its disk, that holds the vote of a member. See {@link QuorumRules}.
 *
 * @param token the process's {@link Credential.Recovering#token}
 * @param incarnation identifies this admission. A process that is admitted twice has two
 *     incarnations, because another one may have acknowledged entries in between.
 */
public record Admission(int memberId, long diskId, long token, long incarnation) {
  /** The incarnation of a member that was never admitted. */
  public static final long NO_INCARNATION = 0;

  static final int BYTES = Integer.BYTES + 3 * Long.BYTES;

  /** Returns the incarnation that follows {@code predecessor} for the random {@code token}. */
  static long deriveIncarnation(long predecessor, long token) {
    return Long.rotateLeft(predecessor, 23) * 0x9E3779B97F4A7C15L + token;
  }

  static Admission decode(ByteBuffer buffer) {
    return new Admission(buffer.getInt(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  void encode(ByteBuffer buffer) {
    buffer.putInt(memberId).putLong(diskId).putLong(token).putLong(incarnation);
  }
}
