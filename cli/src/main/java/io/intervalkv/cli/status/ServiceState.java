package io.intervalkv.cli.status;

import io.intervalkv.client.ClusterStatus;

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
    return status.isHealthy() ? HEALTHY : DEGRADED;
  }

  boolean isServing() {
    return this == HEALTHY || this == DEGRADED;
  }
}
