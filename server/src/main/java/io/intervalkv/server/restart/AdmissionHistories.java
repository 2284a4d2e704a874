package io.intervalkv.server.restart;

import io.intervalkv.raft.AdmissionHistory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link AdmissionHistory} of each replica that one process has hosted, across the restarts of
 * its node. Thread-safe, but each history is confined to its replica's loop.
 */
public final class AdmissionHistories {
  private record Member(int endpoint, int shardId) {}

  private final Map<Member, AdmissionHistory> historiesByMember = new ConcurrentHashMap<>();

  public AdmissionHistory getHistory(int endpoint, int shardId) {
    return historiesByMember.computeIfAbsent(
        new Member(endpoint, shardId), _ -> new AdmissionHistory());
  }
}
