package io.intervalkv.server.damage;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.StateCheck;
import io.intervalkv.storage.wal.LogCheck;
import io.intervalkv.storage.wal.RecoveryHost;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The read-only counterpart of {@link LoopRecovery}, for a loop whose log no other replicas can
 * replace. With it, {@link LogCheck} refuses a loss before the node has modified any file. Blocks.
 */
public final class LoopCheck implements RecoveryHost {
  private final ClusterMap map;
  private final boolean hasStoredRecord;
  private final Set<Integer> shardIds = new TreeSet<>();

  /** By shard id: the position of the state, or a later one for which a snapshot can replace it. */
  private final Map<Integer, LogPosition> positions = new TreeMap<>();

  public LoopCheck(StorageDirectory nodeDirectory, ClusterMap map, int endpoint) {
    this.map = map;
    int loopIndex = Endpoints.getLoopIndex(endpoint);
    hasStoredRecord = LoopRecord.hasFile(nodeDirectory, loopIndex);
    map.listAllShards().stream()
        .filter(shard -> shard.listMembers().contains(endpoint))
        .forEach(shard -> shardIds.add(shard.shardId()));
    if (map.getMetadataShard().replicas().size() > 1) {
      LoopRecord.readAllPositions(nodeDirectory, loopIndex)
          .forEach((shardId, recorded) -> positions.put(shardId, recorded.position()));
    }
  }

  /**
   * Adds the replicas of the loop's state, whose {@code metadata} returns null for an absent key.
   */
  public void addStoredReplicas(Function<byte[], byte @Nullable []> metadata) {
    for (ShardInfo shard : map.listAllShards()) {
      StateCheck.readPosition(metadata, shard.shardId())
          .ifPresent(
              position -> {
                shardIds.add(shard.shardId());
                positions.merge(
                    shard.shardId(),
                    position,
                    BinaryOperator.maxBy(Comparator.comparingLong(LogPosition::index)));
              });
    }
  }

  @Override
  public Set<Integer> getGroupIds() {
    return shardIds;
  }

  @Override
  public boolean isLogExpected() {
    return hasStoredRecord || !positions.isEmpty();
  }

  @Override
  public LogPosition selectAppliedPosition(int groupId, long baseIndex) {
    return positions.getOrDefault(groupId, LogPosition.START);
  }

  @Override
  public boolean isOnlyReplica() {
    return map.getMetadataShard().replicas().size() == 1;
  }

  @Override
  public boolean canRebuildGroups() {
    return false;
  }

  @Override
  public void recordLoss(Set<Integer> groupIds, CorruptStorageException cause) {
    throw cause;
  }
}
