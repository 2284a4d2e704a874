package io.intervalkv.raft;

/** Identifies a log entry. Indexes start at 1; {@link #START} precedes the first entry. */
public record LogPosition(long index, long term) {
  public static final LogPosition START = new LogPosition(0, 0);
}
