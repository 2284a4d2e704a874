package io.intervalkv.client.internal.session;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.internal.future.ClientFuture;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What all calls of one session share: its cluster, its options and its {@link #versions}. */
public final class Session extends SessionLoop {
  private static final int MAX_HOME_DRAW_COUNT = 64;

  public final SessionVersions versions;
  private final DatabaseOptions options;
  private final SlowLog slowLog;
  private final ServerTimeQuery serverTimeQuery;
  private final long clusterId;

  private volatile ClusterMap publishedMap;

  public Session(
      EventLoop loop,
      LoopAccess access,
      ShardRouter router,
      DatabaseOptions options,
      long maxHeapBytes) {
    super(loop, access, router, maxHeapBytes);
    this.options = options;
    this.slowLog = SlowLog.createDeferredLog(loop, options.slowThreshold(), access.logExecutor());
    this.publishedMap = router.getClusterMap();
    router.setMapListener(map -> publishedMap = map);
    this.clusterId = publishedMap.getClusterId();
    this.versions = new SessionVersions(this);
    this.serverTimeQuery = new ServerTimeQuery(this);
  }

  public DatabaseOptions getOptions() {
    return options;
  }

  /** Returns the application's future for a call that has no transaction to roll back. */
  public <T extends @Nullable Object> CompletableFuture<T> wrapCall(CompletableFuture<T> source) {
    return wrapRead(source, null);
  }

  /** Wraps a read, whose early completion rolls back the transaction of {@code gate}. */
  public <T extends @Nullable Object> CompletableFuture<T> wrapRead(
      CompletableFuture<T> source, @Nullable CommitGate gate) {
    return new ClientFuture<T>(getFutureRuntime(), clusterId, gate, false)
        .copyResult(source, value -> value);
  }

  /** Wraps the final result of a call that {@code gate} can cancel. */
  public <S extends @Nullable Object, T extends @Nullable Object>
      CompletableFuture<T> wrapCancellable(
          CompletableFuture<S> source, CommitGate gate, Function<S, T> getter) {
    return new ClientFuture<T>(getFutureRuntime(), clusterId, gate, true)
        .copyResult(source, getter);
  }

  /** Wraps a resource, which {@code closer} gets if the application has stopped waiting for it. */
  public <T> CompletableFuture<T> wrapResource(CompletableFuture<T> source, Consumer<T> closer) {
    return new ClientFuture<T>(getFutureRuntime(), clusterId, null, false)
        .copyResource(source, closer);
  }

  /** Logs a step that began at {@code startNanos} and ends now, if it was slow. */
  public void recordStep(
      Phase phase,
      long startNanos,
      int shardId,
      @Nullable AttemptId id,
      TransactionTag tag,
      @Nullable Key key) {
    long durationNanos = getNowNanos() - startNanos;
    if (slowLog.isSlow(durationNanos)) {
      slowLog.addEntry(
          getClusterId(),
          new SlowLog.Entry(
              "transaction",
              durationNanos,
              phase,
              durationNanos,
              shardId,
              id,
              tag,
              key == null ? null : new Blocker(key, null, TransactionTag.NONE)));
    }
  }

  public long getClusterId() {
    return clusterId;
  }

  public ClusterMap getPublishedMap() {
    return publishedMap;
  }

  public ServerTimeQuery getServerTimeQuery() {
    return serverTimeQuery;
  }

  public List<Integer> listDataShardIds() {
    return publishedMap.getDataShards().stream().map(ShardInfo::shardId).toList();
  }

  public int findShardId(int hashPosition) {
    return getRouter().getClusterMap().findShardId(hashPosition);
  }

  public int findShardId(Key key) {
    return findShardId(key.getHashPosition());
  }

  /**
   * Returns a random hash position, if possible in a shard that has just replied, and otherwise in
   * one without a known outage.
   */
  public int selectHomePosition() {
    int position = getLoop().getRandom().nextInt();
    for (int count = 1; count < MAX_HOME_DRAW_COUNT && !isAnswering(position); count++) {
      int candidate = getLoop().getRandom().nextInt();
      position = isAnswering(candidate) || hasOutage(findShardId(position)) ? candidate : position;
    }
    return position;
  }

  private boolean isAnswering(int hashPosition) {
    int shardId = findShardId(hashPosition);
    return getRouter().hasRecentReply(shardId) && !hasOutage(shardId);
  }

  public boolean hasOutage(int shardId) {
    return getRouter().wasShardUnavailable(shardId) || getRouter().isShardUnavailable(shardId);
  }

  /** Returns the deadline of a call that starts now, and has no {@link TransactionOptions}. */
  public long computeDeadlineNanos() {
    return getNowNanos() + options.timeout().toNanos();
  }

  /** Returns the deadline of a diagnostic query that starts now. */
  public long computeStatusDeadlineNanos() {
    return getNowNanos() + options.statusTimeout().toNanos();
  }

  public long getTimeoutNanos(TransactionOptions transactionOptions) {
    return Objects.requireNonNullElse(transactionOptions.timeout(), options.timeout()).toNanos();
  }

  public void checkClusterId(long otherClusterId, String description) {
    if (otherClusterId != clusterId) {
      throw new IllegalArgumentException(
          "the %s belongs to cluster %016x, but this session is connected to cluster %016x"
              .formatted(description, otherClusterId, clusterId));
    }
  }

  /** Returns whether the cluster has {@code formatVersion}, and otherwise fails {@code result}. */
  public boolean checkFormat(String feature, int formatVersion, CompletableFuture<?> result) {
    String refusal = getRouter().getClusterMap().getFormat().checkFeature(feature, formatVersion);
    if (refusal != null) {
      result.completeExceptionally(new DatabaseException(refusal));
    }
    return refusal == null;
  }

  /** Returns the exception for a request that got no reply. */
  public RuntimeException createTimeoutException(String action, int shardId, String lastError) {
    return isClosed()
        ? createClosedException()
        : new DatabaseUnavailableException(
            action + " timed out on shard " + shardId + ": " + lastError);
  }
}
