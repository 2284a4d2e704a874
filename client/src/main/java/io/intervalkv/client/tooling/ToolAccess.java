package io.intervalkv.client.tooling;

import io.intervalkv.client.Database;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.time.Duration;

/** The operations of a session that expose wire records, and that applications must not call. */
public interface ToolAccess {
  /** Returns the access to {@code database}, which must be a session of this library. */
  static ToolAccess getAccess(Database database) {
    if (database.getAdministration() instanceof ToolAccess access) {
      return access;
    }
    throw new IllegalArgumentException(
        "database has the unsupported class " + database.getClass().getName());
  }

  /**
   * Starts to make {@code formatVersion} the cluster's active format, unless it is already.
   *
   * @return a map in which it is active or is being finalized
   * @throws io.intervalkv.client.DatabaseException if a member is down or lacks that format
   */
  ClusterMap startFinalization(int formatVersion);

  /** Sends no request. */
  RestoreRun createRestoreRun();

  /**
   * Returns whether no leader of the data shard has answered this session for about a second. Must
   * be called on the session's loop.
   */
  boolean isShardUnavailable(int shardId);

  /** Like {@link Database#pinSnapshot}, with a random, unused id that the caller has recorded. */
  PinnedSnapshot pinSnapshot(long pinId, Duration duration);
}
