package io.intervalkv.server.damage;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.CheckedReads;
import io.intervalkv.storage.state.StateStore;
import io.intervalkv.storage.state.StoreRewrite;
import io.intervalkv.storage.wal.WriteAheadLog;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage in the files of one running loop, and drives their repair. Confined to the loop.
 */
public final class DamageMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NODE_SCRUB_BYTES_PER_SECOND = 4 << 20;

  /** The open storage of the loop. */
  public record Storage(
      LoopRecord record,
      StorageDirectory logDirectory,
      WriteAheadLog log,
      ReplaceableEngine engine,
      StateStore stateStore) {}

  private final Storage storage;
  private final LoopRecord record;
  private final BlockingExecutor executor;
  private final boolean hasOtherReplicas;
  private final BooleanSupplier areReplicasComplete;
  private final BooleanSupplier doesRebuildLackSpace;
  private final StoreRewrite rewrite;
  private final Scrubber scrubber;
  private long nextCheckNanos;
  private boolean isCheckRunning;
  private boolean hasLostLog;
  private boolean isLossRecordPending;
  private boolean hasUnrepairableFile;

  /** Excludes the damage that the open log finds. */
  private long detectionCount;

  /**
   * The rewrite count when the replaced files were last deleted. An earlier process may have left
   * some.
   */
  private int cleanedRewriteCount = -1;

  /** The rewrite count of the database to which the scrub position refers. */
  private int scrubbedRewriteCount;

  /**
   * @param areReplicasComplete tells whether all replicas have their state and have caught up
   * @param doesRebuildLackSpace tells whether the disk is almost full while each incomplete replica
   *     has a source. Otherwise a replaced database may be the last copy of its rows.
   */
  public DamageMonitor(
      EventLoop loop,
      BlockingExecutor executor,
      Storage storage,
      ClusterMap map,
      int nodeId,
      BooleanSupplier areReplicasComplete,
      BooleanSupplier doesRebuildLackSpace) {
    this.storage = storage;
    this.record = storage.record;
    this.executor = executor;
    this.hasLostLog = record.hasLogCopy;
    this.hasOtherReplicas = map.getMetadataShard().replicas().size() > 1;
    this.areReplicasComplete = areReplicasComplete;
    this.doesRebuildLackSpace = doesRebuildLackSpace;
    this.rewrite = new StoreRewrite(storage.stateStore, storage.engine);
    this.scrubber =
        new Scrubber(
            loop,
            record,
            this::scrubState,
            this::scrubLog,
            NODE_SCRUB_BYTES_PER_SECOND / map.getNode(nodeId).loopCount());
    nextCheckNanos = loop.getMonotonicNanos() + CHECK_INTERVAL_NANOS;
    detectionCount = hasLostLog || storage.log.getScrubber().hasDamagedSegment() ? 1 : 0;
    if (record.isStateDamaged) {
      rewrite.reportDamage(
          new CorruptStorageException(storage.engine.toString(), "its repair was interrupted"));
    }
  }

  /**
   * Passes the shards that have lost log entries to {@code restartCheck}, which must write that to
   * the log before it returns.
   */
  public void reportLostLogs(Consumer<Set<Integer>> restartCheck) {
    restartCheck.accept(new TreeSet<>(record.lostLogShardIds));
    isLossRecordPending = !record.lostLogShardIds.isEmpty();
    if (isLossRecordPending) {
      storage.log.runAfterDurable(
          () -> {
            record.lostLogShardIds.clear();
            record.saveFile(() -> isLossRecordPending = false);
          });
    }
  }

  public void tick(long nowNanos) {
    CorruptStorageException damage = rewrite.findDamage();
    if (damage != null && !hasOtherReplicas) {
      // A rewrite would drop the readable rows of a damaged replica, which have no other copy.
      throw damage;
    }
    if (record.isStateDamaged != (damage != null)) {
      record.isStateDamaged = damage != null;
      detectionCount += record.isStateDamaged ? 1 : 0;
      record.saveFile(() -> {});
    }
    hasLostLog = hasLostLog && !areReplicasComplete.getAsBoolean();

    // A running check may delete the replaced databases.
    if (!isCheckRunning) {
      rewrite.startIfRequired();
      if (nowNanos >= nextCheckNanos) {
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        storage.stateStore.releaseCompactedFiles();
        checkFiles();
      }
    }
  }

  /**
   * Returns true from a loss of log entries until all replicas are complete, also across restarts.
   */
  public boolean hasLostLog() {
    return hasLostLog;
  }

  public boolean isStateDamaged() {
    return rewrite.findDamage() != null;
  }

  public void addCounters(Map<String, Long> counters) {
    boolean hasDiscardedEngine = storage.engine.hasDiscardedEngine();
    boolean hasDamagedState =
        rewrite.findDamage() != null
            || hasUnrepairableFile
            || (hasDiscardedEngine && cleanedRewriteCount < 0);
    boolean hasDamagedLog =
        isLossRecordPending || hasLostLog || storage.log.getScrubber().hasDamagedSegment();
    counters.merge(
        CounterNames.DAMAGED_STORES,
        (hasDamagedState ? 1L : 0L) + (hasDamagedLog ? 1 : 0),
        Long::sum);
    counters.merge(
        CounterNames.STATE_REWRITES,
        rewrite.getRewriteCount() + (hasDiscardedEngine ? 1L : 0L),
        Long::sum);
    counters.merge(
        CounterNames.DAMAGE_DETECTIONS,
        detectionCount + storage.log.getScrubber().getDamageCount(),
        Long::sum);
    counters.merge(CounterNames.SCRUBBED_BYTES, scrubber.getVerifiedBytes(), Long::sum);
    counters.merge(
        CounterNames.SCRUB_COMPLETION_MICROS,
        Math.max(0, record.scrubProgress.completionMicros()),
        Math::min);
  }

  private void checkFiles() {
    isCheckRunning = true;
    int rewriteCount = rewrite.getRewriteCount();
    boolean isCleanupPending = cleanedRewriteCount < rewriteCount && rewrite.findDamage() == null;
    boolean isCleanupDue = isCleanupPending && areReplicasComplete.getAsBoolean();
    boolean isSpaceRequired = isCleanupPending && doesRebuildLackSpace.getAsBoolean();
    submitCheck(
        () -> {
          storage.engine.checkFiles();
          boolean arePredecessorsClosed = storage.engine.closePredecessors();
          if (arePredecessorsClosed && (isCleanupDue || isSpaceRequired)) {
            storage.engine.deletePredecessors();
          }
          boolean isCleaned = arePredecessorsClosed && isCleanupDue;
          if (isCleaned) {
            LogCopy.deleteFiles(storage.logDirectory);
          }
          return isCleaned;
        },
        false,
        rewrite::reportDamage,
        isCleaned -> {
          cleanedRewriteCount = isCleaned ? rewriteCount : cleanedRewriteCount;
          storage.log.getScrubber().checkFileNames(() -> isCheckRunning = false);
        });
  }

  private void scrubLog(ScrubPosition position, Consumer<Optional<ScrubStep>> callback) {
    storage.log.getScrubber().scrubFile(position, step -> callback.accept(Optional.of(step)));
  }

  private void scrubState(ScrubPosition position, Consumer<Optional<ScrubStep>> callback) {
    if (rewrite.findDamage() != null) {
      // The rewrite reads all entries itself.
      callback.accept(Optional.empty());
      return;
    }
    // The files of a new database have other numbers.
    ScrubPosition startPosition =
        scrubbedRewriteCount < rewrite.getRewriteCount() ? ScrubPosition.START : position;
    scrubbedRewriteCount = rewrite.getRewriteCount();
    submitCheck(
        () -> Optional.of(storage.engine.scrubFile(startPosition)),
        Optional.empty(),
        this::handleScrubError,
        callback);
  }

  private void handleScrubError(CorruptStorageException error) {
    if (hasOtherReplicas) {
      rewrite.reportDamage(error);
    } else {
      hasUnrepairableFile = true;
      LOGGER.error(
          "{}. It has no other replica, and the node stops when it needs that data",
          error.getMessage());
    }
  }

  /** Runs {@code check} in the background. After damage, {@code callback} gets {@code fallback}. */
  private <T> void submitCheck(
      Supplier<T> check,
      T fallback,
      Consumer<CorruptStorageException> onDamage,
      Consumer<T> callback) {
    int rewriteCount = rewrite.getRewriteCount();
    Consumer<CorruptStorageException> damageHandler =
        error -> {
          if (rewriteCount == rewrite.getRewriteCount()) {
            onDamage.accept(error);
          }
          callback.accept(fallback);
        };
    executor.submit(() -> CheckedReads.runRead(check, callback, damageHandler), Runnable::run);
  }
}
