package io.intervalkv.raft;

import java.util.List;

/**
 * What a replica's log held at startup, relative to its durable state machine.
 *
 * @param entries the consecutive entries after the state machine's applied position; empty if the
 *     log ends at or before that position or disagrees with its term
 * @param arePayloadsLoaded if false, the commands among {@code entries} have empty payloads, and
 *     the replica reads them from its store in bounded steps
 */
public record RecoveredLog(HardState hardState, List<LogEntry> entries, boolean arePayloadsLoaded) {
  private static final byte[] EMPTY_PAYLOAD = new byte[0];

  public static final RecoveredLog EMPTY = new RecoveredLog(HardState.INITIAL, List.of());

  public RecoveredLog(HardState hardState, List<LogEntry> entries) {
    this(hardState, entries, true);
  }

  /** Returns what stands for {@code entry} in a log whose payloads are not loaded. */
  public static LogEntry removePayload(LogEntry entry) {
    return entry.type() == LogEntry.Type.COMMAND
        ? new LogEntry(entry.index(), entry.term(), entry.type(), EMPTY_PAYLOAD)
        : entry;
  }
}
