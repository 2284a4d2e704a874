package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.storage.state.ShardState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One replica of a data shard: its replicated state, and its leader while the replica leads. */
public final class DataShard implements StateMachine {
  private final ShardContext shardContext;
  private final ShardSettings settings;
  private final ShardInfo shard;
  private final ShardState store;
  private final ShardStateMachine stateMachine;
  private final ReplicaCache cache;
  private final Prefetcher prefetcher;
  private @Nullable ShardLeader leader;

  public DataShard(
      ShardContext shardContext,
      Prefetcher prefetcher,
      ShardSettings settings,
      ShardInfo shard,
      ShardState store,
      ShardState.MemoryImage image) {
    this.shardContext = shardContext;
    this.prefetcher = prefetcher;
    this.settings = settings;
    this.shard = shard;
    this.store = store;
    this.stateMachine = new ShardStateMachine(shard, store, image, this::observeBounds);
    this.cache = new ReplicaCache(shardContext, settings, store, stateMachine);
  }

  /**
   * Each shard has committed a prepare horizon at or above the watermark, and with it a time that
   * is later by the prepare retention. The cluster time of its leaders never falls below that.
   */
  private void observeBounds(LoggedBounds bounds) {
    shardContext.observeLoggedTime(bounds.loggedMicros());
    if (bounds.watermarkMicros() > 0) {
      shardContext.raiseMinPreferredVersion(
          bounds.watermarkMicros() + TimeUnit.MICROSECONDS.convert(settings.prepareRetention()));
    }
  }

  @Override
  public void applyCommand(long index, byte[] payload) {
    stateMachine.applyCommand(index, payload);
    cache.storeAppliedRows();
    if (leader != null) {
      leader.handleApplied(index);
    }
  }

  @Override
  public LeaderService startLeading(Proposer proposer) {
    return startLeading(proposer, null);
  }

  @Override
  public LeaderService startLeading(Proposer proposer, @Nullable LeaderState inheritedState) {
    ShardLeader newLeader =
        new ShardLeader(
            shardContext,
            settings,
            shard,
            store,
            stateMachine,
            cache.startTerm(),
            prefetcher,
            proposer,
            this::endTerm);
    leader = newLeader;
    newLeader.startTerm(inheritedState);
    return newLeader;
  }

  private void endTerm() {
    leader = null;
    cache.endTerm();
  }

  @Override
  public void setStandby(boolean isStandby) {
    cache.setStandby(isStandby);
  }

  @Override
  public void prefetchRows(List<Key> keys) {
    cache.prefetchRows(keys);
  }

  @Override
  public boolean isCacheWarm() {
    return cache.isWarm();
  }

  @Override
  public int getUndecidedCount() {
    return stateMachine.getUndecidedCount();
  }

  @Override
  public long getUndecidedBytes() {
    return stateMachine.getUndecidedBytes();
  }

  @Override
  public @Nullable RestoreRecord findRestoreLock() {
    RestoreRecord restore =
        stateMachine.getRestore().applyInitialLock(shardContext.getClusterMap());
    return restore.isLocked() ? restore : null;
  }

  @Override
  public boolean hasPinOrFeed() {
    return !stateMachine.getPins().isEmpty() || !stateMachine.getFeeds().isEmpty();
  }

  @Override
  public List<PinStatus> listPins() {
    long nowMicros = shardContext.getClusterMicros();
    long elapsedMicros =
        leader == null
            ? stateMachine.getRetentionClock().elapsedMicros()
            : leader.getElapsedMicros();
    return stateMachine.getPins().stream()
        .filter(pin -> pin.isLive(elapsedMicros))
        .map(pin -> pin.createStatus(nowMicros, elapsedMicros))
        .toList();
  }
}
