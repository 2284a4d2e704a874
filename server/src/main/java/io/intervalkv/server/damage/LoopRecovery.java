package io.intervalkv.server.damage;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.RecoveredReplica;
import io.intervalkv.storage.state.StateStore;
import io.intervalkv.storage.wal.RecoveryHost;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Matches the state of each replica of one loop with its log at startup. A replica whose state
 * cannot continue its log keeps the log, and waits for a snapshot at its recorded position. Blocks.
 */
public final class LoopRecovery implements RecoveryHost {
  /** A replica that has lost log entries does not count, so the others must form a majority. */
  public static final int MIN_LOG_REBUILD_REPLICA_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(LoopRecovery.class);

  private final LoopRecord record;
  private final boolean hasStoredRecord;
  private final LogGaps gaps;
  private final StorageDirectory logDirectory;
  private final ClusterMap map;
  private final int endpoint;
  private final Map<Integer, RecoveredReplica> replicas = new TreeMap<>();

  public LoopRecovery(
      StorageDirectory nodeDirectory,
      StorageDirectory logDirectory,
      BlockingExecutor executor,
      ClusterMap map,
      int endpoint) {
    this.record = new LoopRecord(nodeDirectory, Endpoints.getLoopIndex(endpoint), executor);
    this.hasStoredRecord = record.loadFile();
    this.gaps = new LogGaps(nodeDirectory, Endpoints.getLoopIndex(endpoint));
    this.logDirectory = logDirectory;
    this.map = map;
    this.endpoint = endpoint;
  }

  /** Opens each replica that the map lists or that has stored data. Precedes opening the log. */
  public void openReplicas(StateStore store) {
    long storedClusterId = store.bindCluster(map.getClusterId());
    if (storedClusterId != map.getClusterId()) {
      throw new NodeStartupException(
          ("the state directory of loop %d belongs to cluster %016x, but the node to cluster %016x."
                  + " Mount the node's own state, or empty that directory to rebuild it")
              .formatted(Endpoints.getLoopIndex(endpoint), storedClusterId, map.getClusterId()));
    }
    store.setPositionRecorder(record);
    for (ShardInfo shard : map.listAllShards()) {
      if (shard.listMembers().contains(endpoint) || store.mayHaveReplica(shard.shardId())) {
        replicas.put(shard.shardId(), store.openReplica(shard.shardId(), shard.range()));
      }
    }
  }

  /** Follows opening the log, and returns the replicas by shard id. */
  public Map<Integer, RecoveredReplica> finishRecovery() {
    gaps.writeFileIfChanged();
    record.hasLogCopy = LogCopy.hasFiles(logDirectory);
    record.flushedPositions.keySet().retainAll(replicas.keySet());
    replicas.forEach(
        (shardId, replica) -> {
          if (!replica.isSnapshotRequired()) {
            // An old state that the log brings up to date must pass the check of the next start.
            record.flushedPositions.remove(shardId);
          }
          if (replica.appliedPosition() != null) {
            record.advancePosition(shardId, replica.appliedPosition());
          }
        });
    record.writeFile();
    return replicas;
  }

  public LoopRecord getRecord() {
    return record;
  }

  @Override
  public Set<Integer> getGroupIds() {
    return replicas.keySet();
  }

  @Override
  public boolean isLogExpected() {
    return hasStoredRecord
        || replicas.values().stream().anyMatch(replica -> replica.appliedPosition() != null);
  }

  @Override
  public LogPosition selectAppliedPosition(int groupId, long baseIndex) {
    RecoveredReplica replica = replicas.get(groupId);
    AppliedPosition stored = replica == null ? null : replica.appliedPosition();
    LogPosition position = stored == null ? LogPosition.START : stored.position();
    AppliedPosition recorded = record.flushedPositions.get(groupId);
    if (replica == null
        || recorded == null
        || getReplicaCount() == 1
        || recorded.position().index() < Math.max(baseIndex, position.index() + 1)
        || (position.index() >= baseIndex && !replica.isSnapshotRequired())) {
      return position;
    }
    LOGGER.error(
        "Shard {} has lost its state at index {}. It keeps its log, and is rebuilt from another replica",
        groupId,
        recorded.position().index());
    replicas.put(groupId, StateStore.requireSnapshot(replica.state(), recorded));
    return recorded.position();
  }

  @Override
  public boolean isOnlyReplica() {
    return getReplicaCount() == 1;
  }

  @Override
  public boolean canRebuildGroups() {
    return getReplicaCount() >= MIN_LOG_REBUILD_REPLICA_COUNT;
  }

  @Override
  public void recordLoss(Set<Integer> groupIds, CorruptStorageException cause) {
    if (!canRebuildGroups()) {
      throw cause;
    }
    LOGGER.error(
        "{}. The shards {} have lost log entries, and do not vote until they have caught up",
        cause.getMessage(),
        groupIds);
    LogCopy.copyFiles(logDirectory);
    record.lostLogShardIds.addAll(groupIds);
    record.writeFile();
  }

  @Override
  public long updateGapIndex(int groupId, long baseIndex, boolean hasGap) {
    return gaps.updateGapIndex(groupId, baseIndex, hasGap);
  }

  private int getReplicaCount() {
    return map.getMetadataShard().replicas().size();
  }
}
