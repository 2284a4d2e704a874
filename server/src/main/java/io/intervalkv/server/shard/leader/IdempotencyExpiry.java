package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.storage.state.PageLimits;
import io.intervalkv.storage.state.RowPage;
import io.intervalkv.storage.state.ShardState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the expired rows of idempotency keys. It pages through their namespaces.
 *
 * <p>The cluster time determines the hash position that a pass has reached. So its work is spread
 * evenly, and a new leader continues it. See journal/idempotency-rows.md.
 */
final class IdempotencyExpiry {
  private static final List<String> NAMESPACES =
      List.of(Key.IDEMPOTENCY_NAMESPACE, Key.NAMED_IDEMPOTENCY_NAMESPACE);
  private static final PageLimits PAGE_LIMITS = new PageLimits(1000, 256 * 1024);

  /** A row is deleted after at most this fraction of the retention more. */
  private static final int PASSES_PER_RETENTION = 8;

  private static final long PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardSettings settings;
  private final int shardId;
  private final ShardState store;
  private final ShardStateMachine stateMachine;
  private final RowDeleter deleter;

  IdempotencyExpiry(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      int shardId,
      ShardState store,
      ShardStateMachine stateMachine,
      RowDeleter deleter) {
    this.loopContext = loopContext;
    this.term = term;
    this.settings = settings;
    this.shardId = shardId;
    this.store = store;
    this.stateMachine = stateMachine;
    this.deleter = deleter;
  }

  void scheduleFirstPass() {
    term.schedule(
        settings.maintenanceInterval().toNanos(), () -> NAMESPACES.forEach(this::joinPass));
  }

  /** Reads the first page in any case, because it is the only one of most shards. */
  private void joinPass(String namespace) {
    long passMicros = getPassNanos() / 1000;
    long elapsedMicros = Math.floorMod(loopContext.getClusterMicros(), passMicros);
    long passStartNanos = term.getMonotonicNanos() - elapsedMicros * 1000;
    HashRange range = getRange();
    long position =
        range.start()
            + (long) ((double) elapsedMicros / passMicros * (range.end() - range.start()));
    readPage(
        namespace,
        null,
        lastKey ->
            schedulePage(
                namespace,
                lastKey != null && Integer.toUnsignedLong(lastKey.getHashPosition()) < position
                    ? Key.of(namespace, Key.createPartitionAt((int) position), new byte[0])
                    : lastKey,
                passStartNanos));
  }

  /**
   * @param afterKey null if the pass that began at {@code passStartNanos} is complete
   */
  private void schedulePage(String namespace, @Nullable Key afterKey, long passStartNanos) {
    HashRange range = getRange();
    double completeRatio =
        afterKey == null
            ? 1
            : (double) (Integer.toUnsignedLong(afterKey.getHashPosition()) - range.start())
                / (range.end() - range.start());
    long nowNanos = term.getMonotonicNanos();
    long dueNanos =
        Math.max(
            nowNanos + PAGE_DELAY_NANOS, passStartNanos + (long) (completeRatio * getPassNanos()));
    term.schedule(
        dueNanos - nowNanos,
        () ->
            readPage(
                namespace,
                afterKey,
                lastKey ->
                    schedulePage(
                        namespace, lastKey, afterKey == null ? dueNanos : passStartNanos)));
  }

  private long getPassNanos() {
    return settings.idempotencyRetention().toNanos() / PASSES_PER_RETENTION;
  }

  private HashRange getRange() {
    return loopContext.getClusterMap().getShard(shardId).range();
  }

  private void readPage(
      String namespace, @Nullable Key afterKey, Consumer<@Nullable Key> lastKeyHandler) {
    loopContext.countEvent("idempotency_pages");
    store.enumerateRows(
        namespace,
        afterKey,
        Long.MAX_VALUE,
        PAGE_LIMITS,
        page -> {
          lastKeyHandler.accept(page.lastKey());
          expireRows(page);
        });
  }

  private void expireRows(RowPage page) {
    Duration retention = settings.idempotencyRetention();
    long nowMicros = loopContext.getClusterMicros();
    long expiryVersion =
        stateMachine
            .getRetentionClock()
            .limits()
            .idempotencyVersion()
            .computeHorizon(nowMicros, retention);
    List<KeyAccess> deletes =
        page.rows().stream()
            .filter(row -> row.writeVersion() < expiryVersion)
            .map(row -> new KeyAccess(row.key(), row.writeVersion(), true, null))
            .toList();
    if (!deletes.isEmpty()) {
      term.schedule(0, () -> deleteRows(deletes, nowMicros));
    }
  }

  private void deleteRows(List<KeyAccess> deletes, long nowMicros) {
    deleter.deleteRows(
        deletes,
        nowMicros,
        /* startMicros= */ nowMicros,
        decision -> {
          if (decision != null) {
            loopContext.countEvent("idempotency_expiries");
          }
        });
  }
}
