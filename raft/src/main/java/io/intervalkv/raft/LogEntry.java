package io.intervalkv.raft;

/** One immutable entry of the replicated log. Nobody may modify {@code payload}. */
public record LogEntry(long index, long term, Type type, byte[] payload) {
  /** The ordinals are part of the wire and log formats. */
  public enum Type {
    /** Has no effect on the state machine. */
    NO_OP,
    /** Holds bytes that only the state machine interprets. */
    COMMAND,
    /** Holds a {@link Membership}. */
    MEMBERSHIP
  }

  public LogPosition getPosition() {
    return new LogPosition(index, term);
  }
}
