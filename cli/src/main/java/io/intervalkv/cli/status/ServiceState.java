package io.intervalkv.cli.status;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.protocol.message.CounterNames;
import java.util.stream.Stream;

/** The verdict of {@code status}, which also considers whether applications are refused. */
enum ServiceState {
  HEALTHY("healthy"),
  DEGRADED("degraded"),
  LOCKED("locked by a restore"),
  UNAVAILABLE("not serving");

  final String description;

  ServiceState(String description) {
    this.description = description;
  }

  static ServiceState computeState(ClusterStatus status) {
    if (!status.isServing()) {
      return UNAVAILABLE;
    }
    if (IncompleteOperation.findRestoreLock(status).isPresent()) {
      return LOCKED;
    }
    return status.isHealthy() && !hasFalseConfirmation(status) ? HEALTHY : DEGRADED;
  }

  private static boolean hasFalseConfirmation(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .anyMatch(node -> node.counters().getOrDefault(CounterNames.FALSE_CONFIRMATIONS, 0L) > 0);
  }

  boolean isServing() {
    return this == HEALTHY || this == DEGRADED;
  }
}
