package io.intervalkv.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The positive member ids of a group. Learners receive the log, but are in no quorum. */
public record Membership(List<Integer> voters, List<Integer> learners) {
  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  /** Returns the payload of a {@link LogEntry.Type#MEMBERSHIP} entry. */
  public byte[] encodeToBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES * (1 + voters.size() + learners.size()));
    buffer.putInt(voters.size());
    voters.forEach(buffer::putInt);
    learners.forEach(buffer::putInt);
    return buffer.array();
  }

  /**
   * Reverses {@link #encodeToBytes}.
   *
   * @throws IllegalArgumentException if {@code bytes} is not a valid encoding
   */
  public static Membership decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    List<Integer> values = new ArrayList<>();
    while (buffer.remaining() >= Integer.BYTES) {
      values.add(buffer.getInt());
    }
    if (buffer.hasRemaining()
        || values.isEmpty()
        || values.getFirst() < 0
        || values.getFirst() >= values.size()) {
      throw new IllegalArgumentException("invalid membership of " + bytes.length + " bytes");
    }
    int learnerStart = 1 + values.getFirst();
    return new Membership(
        values.subList(1, learnerStart), values.subList(learnerStart, values.size()));
  }
}
