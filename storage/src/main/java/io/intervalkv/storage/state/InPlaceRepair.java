package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns damaged replicas to service while a {@link StoreRewrite} waits for disk space. A readable
 * replica resumes, and another one gets its snapshot in the damaged engine. The rewrite is required
 * until each damaged file has been corrected or compacted. Confined to the event loop.
 */
final class InPlaceRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(InPlaceRepair.class);

  /** The free space per byte of a lost replica, whose old rows may never be compacted. */
  private static final double SPACE_FACTOR = 2;

  private final StateStore store;
  private final ReplaceableEngine engine;
  private final StoreDamage damage;
  private final Set<ReplicaState> scannedReplicas = new HashSet<>();

  /** A further failure may have the same cause, so it waits for the rewrite. */
  private final Set<ReplicaState> repairedReplicas = new HashSet<>();

  /** The lost replicas of the present round. */
  private final Set<ReplicaState> roundReplicas = new HashSet<>();

  /** Stays at a damaged file, and is null once all files have been verified. */
  private @Nullable ScrubPosition scrubPosition = ScrubPosition.START;

  private boolean hasUncorrectableFile;
  private @Nullable CorruptStorageException uncorrectedDamage;
  private boolean areSnapshotsAdmitted;

  InPlaceRepair(StateStore store, ReplaceableEngine engine) {
    this.store = store;
    this.engine = engine;
    this.damage = store.getDamage();
  }

  /** Returns whether the store needs no rewrite any more. */
  boolean isComplete() {
    return scrubPosition == null && !hasLostReplica();
  }

  boolean mayCorrectAllDamage() {
    return !hasUncorrectableFile && !hasLostReplica();
  }

  /** Returns the latest error that no correction has removed, or else the first one. */
  CorruptStorageException getDamage() {
    return Objects.requireNonNull(
        uncorrectedDamage != null ? uncorrectedDamage : damage.getFirstError());
  }

  private boolean hasLostReplica() {
    return store.getReplicas().stream().anyMatch(damage::isLost);
  }

  /**
   * Is like {@link #runRound}, but ends at a lost replica, whose snapshot would take the space of a
   * rewrite.
   */
  void runCorrectionRound(Runnable callback) {
    areSnapshotsAdmitted = false;
    continueRound(callback);
  }

  /**
   * Repairs the affected replicas, reads each other one once, and verifies the files. Runs beside
   * no rewrite.
   */
  void runRound(Runnable callback) {
    areSnapshotsAdmitted = true;
    roundReplicas.clear();
    continueRound(callback);
  }

  private void continueRound(Runnable callback) {
    ReplicaState replica =
        store.getReplicas().stream()
            .filter(this::isPending)
            .max(Comparator.comparing(damage::isAffected))
            .orElse(null);
    Runnable continuation = () -> continueRound(callback);
    if (!areSnapshotsAdmitted && hasLostReplica()) {
      callback.run();
    } else if (replica == null) {
      continueScrub(callback);
    } else if (damage.isLost(replica)) {
      releaseLostReplica(replica, continuation);
    } else {
      // The failed read may have met a filter, which the scan does not read.
      correctDamage(
          Objects.requireNonNull(damage.getFirstError()),
          _ -> continueScan(replica, new ReplicaScanner(replica.getKeys()), continuation));
    }
  }

  /** Each step returns to the round, so that no affected replica waits for the whole pass. */
  private void continueScrub(Runnable callback) {
    ScrubPosition position = scrubPosition;
    if (position == null) {
      callback.run();
      return;
    }
    Runnable continuation = () -> continueRound(callback);
    Consumer<ScrubStep> stepHandler =
        step -> {
          scrubPosition = step.nextPosition();
          store.getLoop().schedule(StoreRewrite.STEP_DELAY_NANOS, continuation);
        };
    Consumer<CorruptStorageException> damageHandler =
        cause ->
            correctDamage(
                cause,
                isCorrected -> {
                  hasUncorrectableFile |= !isCorrected;
                  (isCorrected ? continuation : callback).run();
                });
    store
        .getBackgroundExecutor()
        .submit(
            () ->
                CheckedReads.runRead(() -> engine.scrubFile(position), stepHandler, damageHandler),
            Runnable::run);
  }

  private boolean isPending(ReplicaState replica) {
    return damage.isAffected(replica)
        ? !repairedReplicas.contains(replica) && !roundReplicas.contains(replica)
        : replica.isReadable()
            && !scannedReplicas.contains(replica)
            && !repairedReplicas.contains(replica);
  }

  private void continueScan(ReplicaState replica, ReplicaScanner scanner, Runnable callback) {
    Consumer<Boolean> stepHandler =
        isComplete ->
            store
                .getLoop()
                .schedule(
                    StoreRewrite.STEP_DELAY_NANOS,
                    isComplete
                        ? () -> finishScan(replica, callback)
                        : () -> continueScan(replica, scanner, callback));
    Consumer<CorruptStorageException> damageHandler =
        cause ->
            correctDamage(
                cause,
                isCorrected -> {
                  // The round selects this replica again.
                  if (!isCorrected) {
                    damage.reportLostReplica(replica, cause);
                  }
                  callback.run();
                });
    store
        .getBackgroundExecutor()
        .submit(
            () -> CheckedReads.runRead(() -> readEntries(scanner), stepHandler, damageHandler),
            Runnable::run);
  }

  /** Returns whether {@code scanner} has reached its end. */
  private boolean readEntries(ReplicaScanner scanner) {
    try (EngineSnapshot snapshot = engine.openSnapshot()) {
      return scanner.scanEntries(snapshot, StoreRewrite.MAX_BATCH_BYTES, (_, _, _) -> {});
    }
  }

  private void correctDamage(CorruptStorageException cause, Consumer<Boolean> callback) {
    store
        .getBackgroundExecutor()
        .submit(
            () -> engine.correctDamage(cause),
            isCorrected -> {
              uncorrectedDamage = isCorrected ? uncorrectedDamage : cause;
              callback.accept(isCorrected);
            });
  }

  private void finishScan(ReplicaState replica, Runnable callback) {
    scannedReplicas.add(replica);
    if (damage.resumeReplica(replica)) {
      repairedReplicas.add(replica);
    }
    callback.run();
  }

  private void releaseLostReplica(ReplicaState replica, Runnable callback) {
    roundReplicas.add(replica);
    double share =
        SPACE_FACTOR
            * sumRangeSizes(roundReplicas)
            / Math.max(1, sumRangeSizes(store.getReplicas()));
    store
        .getWriteScheduler()
        .submitReadingTask(
            () -> {
              if (!engine.hasSpaceForCopy(share)) {
                return false;
              }
              damage.removeLostReplica(replica, engine);
              engine.flush();
              return true;
            },
            isRemoved -> {
              if (isRemoved) {
                LOGGER.warn(
                    "Shard {} is rebuilt inside the damaged database {}",
                    replica.getKeys().shardId(),
                    engine);
                repairedReplicas.add(replica);
                damage.releaseLostReplica(replica);
              }
              callback.run();
            },
            _ -> callback.run());
  }

  private static long sumRangeSizes(Iterable<ReplicaState> replicas) {
    long size = 0;
    for (ReplicaState replica : replicas) {
      size += replica.getKeys().hashRange().end() - replica.getKeys().hashRange().start();
    }
    return size;
  }
}
