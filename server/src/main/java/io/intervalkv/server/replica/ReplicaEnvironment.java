package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.peer.PeerMonitor;
import io.intervalkv.server.restart.RestartCheck;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.storage.state.ShardState;

/** What an event loop provides to its {@link ReplicaDriver}s. */
public interface ReplicaEnvironment extends LoopContext {
  /** Returns this loop's endpoint, which is the Raft member id of its replicas. */
  int getEndpoint();

  PeerMonitor getPeerMonitor();

  RepairPacer getRepairPacer();

  RepairMemory getRepairMemory();

  CopySpaceBudget getCopySpaceBudget();

  StateMachine createStateMachine(ShardInfo shard, ShardState state, ShardState.MemoryImage image);

  /**
   * Accounts for an entry that is about to be applied.
   *
   * @return false if applying must pause until the state store has caught up
   */
  boolean admitEntry(int payloadBytes);

  /** Returns for how long the loop's log has had pending writes without finishing one. */
  long getLogStallNanos();

  RestartCheck getRestartCheck();

  /** Reports a committed map. A later epoch takes effect once the node has stored it. */
  void offerMap(ClusterMap map);

  /** Makes the node refuse each map that drops a replica of the shard, and lacks that history. */
  void recordHistory(int shardId, long historyNumber);
}
