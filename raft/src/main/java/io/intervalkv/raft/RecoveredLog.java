package io.intervalkv.raft;

import java.util.List;

/**
 * What a replica's log held at startup, relative to its durable state machine.
 *
 * @param entries the consecutive entries after the state machine's applied position; empty if the
 *     log ends at or before that position or disagrees with its term
 */
public record RecoveredLog(HardState hardState, List<LogEntry> entries) {
  public static final RecoveredLog EMPTY = new RecoveredLog(HardState.INITIAL, List.of());
}
