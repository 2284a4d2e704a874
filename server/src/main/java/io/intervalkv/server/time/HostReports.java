package io.intervalkv.server.time;

import io.intervalkv.protocol.cluster.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The last reply of each node that this node queries, which a {@link TimeReference} on any loop
 * reads. Thread-safe.
 */
public final class HostReports {
  private static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);

  /**
   * @param receiveMicros the local raw time of the arrival of {@code frame}
   */
  record Report(TimeFrame frame, long receiveMicros) {
    /** Returns a lower bound of the sender's wall clock. */
    long extendWallClock(long nowMicros) {
      return frame.wallClockMicros() + nowMicros - receiveMicros;
    }
  }

  private final Map<Integer, Report> reportsByNodeId = new ConcurrentHashMap<>();

  void addReport(int nodeId, TimeFrame frame, long receiveMicros) {
    reportsByNodeId.put(nodeId, new Report(frame, receiveMicros));
  }

  void removeReport(int nodeId) {
    reportsByNodeId.remove(nodeId);
  }

  /** Returns the reports of the other hosts of the metadata shard that answer promptly. */
  List<Report> listRecentReports(ClusterMap map, long nowMicros) {
    return TimeSources.listHostIds(map).stream()
        .map(reportsByNodeId::get)
        .filter(Objects::nonNull)
        .filter(report -> nowMicros - report.frame().queryMicros() <= MAX_AGE_MICROS)
        .toList();
  }
}
