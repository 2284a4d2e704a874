package io.intervalkv.raft;

/** Identifies a log entry. Indexes start at 1; {@link #START} precedes the first entry. */
public record LogPosition(long index, long term) {
  public static final LogPosition START = new LogPosition(0, 0);

  /**
   * Returns whether a log that ends here loses an election against one that ends at {@code other}.
   */
  public boolean isBehind(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }

  /** Orders two positions of one state machine, whose index can decrease in a new history. */
  public boolean isAppliedBefore(LogPosition other) {
    return HistoryNumbers.isSameHistory(term, other.term) ? index < other.index : term < other.term;
  }
}
