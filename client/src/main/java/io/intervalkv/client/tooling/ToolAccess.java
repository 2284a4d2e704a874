package io.intervalkv.client.tooling;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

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

  /** Estimates the cluster time from the latest replies, in microseconds. Sends no request. */
  long estimateClusterMicros();

  /**
   * Returns a version at or below which each fence of {@code key} precedes any call that begins
   * now. Sends no request, and may be called on the session's loop.
   */
  long getPrecedingFenceVersion(IdempotencyKey key);

  /**
   * Returns whether a reply has had an earlier format than the cluster, and so rows without their
   * expiry times. A proxy of the previous release causes that. Sends no request.
   */
  boolean hasReceivedEarlierFormat();

  /**
   * Returns whether {@link #hasReceivedEarlierFormat} may still become true for a past reply,
   * because the session's map is older than that reply. Sends no request.
   */
  boolean hasUnconfirmedReplyFormat();

  /** Sends no request. */
  RestoreRun createRestoreRun();

  /**
   * Returns the refusal that a new transaction would get now, which then counts as an arrival. So a
   * relay can refuse a request on any thread, before it has spent anything on it.
   */
  @Nullable DatabaseOverloadedException refuseExcessCall();

  /**
   * Returns whether no leader of the shard has answered for about a second. Must be called on the
   * session's loop.
   */
  boolean isShardUnavailable(int shardId);

  /**
   * Returns a random id for {@link #pinSnapshot} that the nodes attribute to this session's name.
   */
  long createPinId();

  /** Like {@link Database#pinSnapshot}, with a random, unused id that the caller has recorded. */
  PinnedSnapshot pinSnapshot(long pinId, Duration duration);
}
