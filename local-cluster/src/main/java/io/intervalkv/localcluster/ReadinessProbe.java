package io.intervalkv.localcluster;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a starting cluster whether it is ready. Each check takes at most a few seconds. */
final class ReadinessProbe implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadinessProbe.class);
  private static final DatabaseOptions OPTIONS =
      DatabaseOptions.DEFAULT.withConnectTimeout(Duration.ofMillis(500));

  /** A paused node or a long catch-up must not fail the start of a cluster that serves. */
  private static final Duration REDUNDANCY_TIMEOUT = Duration.ofSeconds(30);

  private final String connectString;
  private @Nullable Database database;
  private long lastUnavailableNanos = System.nanoTime();
  private String lastProblem = "no node was contacted";

  ReadinessProbe(String connectString) {
    this.connectString = connectString;
  }

  /** Returns true if all shards serve, and all replicas vote or have had 30 s to catch up. */
  boolean isReady() {
    ClusterStatus status = fetchStatus();
    if (status != null) {
      if (status.isServing()) {
        return isRedundantOrTimedOut(status);
      }
      lastProblem = "the shards " + status.getUnavailableShardIds() + " do not commit";
    }
    lastUnavailableNanos = System.nanoTime();
    return false;
  }

  boolean isMember(NodeAddress address) {
    ClusterStatus status = fetchStatus();
    if (status == null) {
      return false;
    }
    lastProblem = "the node at " + address + " has not joined";
    return status.map().findNode(address).isPresent();
  }

  /** Returns the id of the cluster, or 0 if no session can be opened yet. */
  long findClusterId() {
    Database session = findSession();
    return session == null ? 0 : session.getClusterMap().getClusterId();
  }

  private @Nullable Database findSession() {
    try {
      if (database == null) {
        database = Database.connect(connectString, OPTIONS);
      }
    } catch (DatabaseUnavailableException exception) {
      lastProblem = String.valueOf(exception.getMessage());
    }
    return database;
  }

  private @Nullable ClusterStatus fetchStatus() {
    Database session = findSession();
    try {
      return session == null ? null : session.getClusterStatus();
    } catch (DatabaseUnavailableException exception) {
      lastProblem = String.valueOf(exception.getMessage());
      return null;
    }
  }

  private boolean isRedundantOrTimedOut(ClusterStatus status) {
    if (status.nodes().stream().allMatch(report -> report.status() != null) && status.isHealthy()) {
      return true;
    }
    if (System.nanoTime() - lastUnavailableNanos < REDUNDANCY_TIMEOUT.toNanos()) {
      return false;
    }
    LOGGER.warn("All shards serve, but some replicas do not vote yet. See 'intervalkv status'.");
    return true;
  }

  String getLastProblem() {
    return lastProblem;
  }

  @Override
  public void close() {
    if (database != null) {
      database.close();
    }
  }
}
