package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.storage.state.ShardState;
import org.jspecify.annotations.Nullable;

/** The replicated state of the metadata shard: the cluster map. Each command is a whole map. */
public final class MetadataStateMachine implements StateMachine {
  private final LoopContext context;
  private final ShardState state;
  private @Nullable ClusterMap map;

  public MetadataStateMachine(LoopContext context, ShardState state, ShardState.MemoryImage image) {
    this.context = context;
    this.state = state;
    byte[] header = image.header();
    this.map = header == null ? null : ClusterMap.decode(new BinaryReader(header));
  }

  @Override
  public void applyCommand(long index, byte[] payload) {
    map = ClusterMap.decode(new BinaryReader(payload));
    state.putHeader(map);
  }

  @Override
  public LeaderService startLeading(Proposer proposer) {
    if (map != null) {
      return new WatermarkService(context, map);
    }
    ClusterMap foundingMap = context.getClusterMap();
    proposer.propose(foundingMap.encodeToBytes());
    return new WatermarkService(context, foundingMap);
  }

  @Override
  public int getUndecidedCount() {
    return 0;
  }
}
