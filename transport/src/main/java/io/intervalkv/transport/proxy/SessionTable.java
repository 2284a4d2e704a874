package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** The sessions that have a connection on one loop of a proxy. */
final class SessionTable {
  private record Entry(PhaseTracker phases, int connectionCount) {}

  private final EventLoop loop;
  private final Map<Long, Entry> entriesBySessionId = new HashMap<>();

  SessionTable(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the tracker that the connections of {@code sessionId} share. */
  PhaseTracker addConnection(long sessionId) {
    return entriesBySessionId.merge(
            sessionId,
            new Entry(new PhaseTracker(loop), 1),
            (entry, unused) -> new Entry(entry.phases, entry.connectionCount + 1))
        .phases;
  }

  void removeConnection(long sessionId) {
    entriesBySessionId.computeIfPresent(
        sessionId,
        (unused, entry) ->
            entry.connectionCount == 1 ? null : new Entry(entry.phases, entry.connectionCount - 1));
  }
}
