package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.storage.state.ShardState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the metadata shard: the cluster map. A command is a whole map, or is
 * empty and only confirms the leader.
 */
public final class MetadataStateMachine implements StateMachine {
  private final LoopContext context;
  private final BlockingExecutor executor;
  private final MembershipSettings settings;
  private final ShardState state;
  private final Consumer<ClusterMap> mapListener;
  private @Nullable ClusterMap map;
  private @Nullable MapEditor editor;

  /**
   * @param executor runs the planner
   * @param mapListener receives each committed map, also one of an epoch that it has seen
   */
  public MetadataStateMachine(
      LoopContext context,
      BlockingExecutor executor,
      MembershipSettings settings,
      ShardState state,
      ShardState.MemoryImage image,
      Consumer<ClusterMap> mapListener) {
    this.context = context;
    this.executor = executor;
    this.settings = settings;
    this.state = state;
    this.mapListener = mapListener;
    byte[] header = image.header();
    if (header != null) {
      map = ClusterMap.decode(new BinaryReader(header));
      mapListener.accept(map);
    }
  }

  @Override
  public void applyCommand(long index, byte[] payload) {
    if (payload.length > 0) {
      map = ClusterMap.decode(new BinaryReader(payload));
      state.putHeader(map);
      mapListener.accept(map);
    }
    if (editor != null) {
      editor.handleApplied();
    }
  }

  @Override
  public LeaderService startLeading(Proposer proposer) {
    ClusterMap nodeMap = context.getClusterMap();
    ClusterMap latestMap = map == null || map.getEpoch() < nodeMap.getEpoch() ? nodeMap : map;
    editor = new MapEditor(context, executor, settings, proposer, latestMap);
    return new MetadataService(context, editor, () -> editor = null);
  }

  @Override
  public int getUndecidedCount() {
    return 0;
  }
}
