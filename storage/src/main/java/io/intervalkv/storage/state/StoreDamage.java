package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checksum errors of one store since its last repair. A failed read may have met a filter or
 * another replica's rows, so it only <em>suspends</em> its replica. A replica is <em>lost</em> if
 * its own entries cannot be read. Confined to the event loop.
 */
final class StoreDamage {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreDamage.class);

  private final Set<ReplicaState> suspendedReplicas = new LinkedHashSet<>();

  /** The last writer task of a rewrite reads it. */
  private final Map<ReplicaState, Consumer<StorageEngine>> removalsByLostReplica =
      Collections.synchronizedMap(new LinkedHashMap<>());

  private final List<Runnable> deferredActions = new ArrayList<>();
  private @Nullable CorruptStorageException firstError;
  private int rewriteCount;

  @Nullable CorruptStorageException getFirstError() {
    return firstError;
  }

  /** Identifies the engine that a read which starts now will use, or an earlier one. */
  int getRewriteCount() {
    return rewriteCount;
  }

  boolean isAffected(ReplicaState replica) {
    return suspendedReplicas.contains(replica) || isLost(replica);
  }

  boolean isLost(ReplicaState replica) {
    return removalsByLostReplica.containsKey(replica);
  }

  void reportDamage(CorruptStorageException cause) {
    if (firstError == null) {
      firstError = cause;
    }
  }

  /**
   * @param startRewriteCount {@link #getRewriteCount} at the start of the read
   */
  void reportFailedRead(
      ReplicaState replica, int startRewriteCount, CorruptStorageException cause) {
    if (startRewriteCount == rewriteCount) {
      reportDamage(cause);
    }
    if (replica.isReadable() && suspendedReplicas.add(replica)) {
      notifyHost(replica, DamageListener::onStateUnusable);
      if (firstError == null) {
        resumeReplicas();
      }
    }
  }

  void reportLostReplica(ReplicaState replica, CorruptStorageException cause) {
    reportDamage(cause);
    if (!isLost(replica)) {
      LOGGER.error(
          "The state of shard {} is damaged, and is rebuilt from another replica: {}",
          replica.getKeys().shardId(),
          cause.getMessage());
      suspendedReplicas.remove(replica);
      removalsByLostReplica.put(replica, replica.abandonData());
    }
  }

  /** Invalidates the partial copies of the lost replicas in {@code replacement}. Blocks. */
  void removeLostReplicas(StorageEngine replacement) {
    new ArrayList<>(removalsByLostReplica.values()).forEach(removal -> removal.accept(replacement));
  }

  /** Invalidates the data of one lost replica in {@code engine}. Blocks. */
  void removeLostReplica(ReplicaState replica, StorageEngine engine) {
    Objects.requireNonNull(removalsByLostReplica.get(replica)).accept(engine);
  }

  /** Admits a snapshot, once the result of {@link #removeLostReplica} is durable. */
  void releaseLostReplica(ReplicaState replica) {
    removalsByLostReplica.remove(replica);
    replica.markPositionFlushed();
  }

  /** Returns whether {@code replica} was suspended. */
  boolean resumeReplica(ReplicaState replica) {
    boolean isSuspended = suspendedReplicas.remove(replica);
    if (isSuspended && replica.isReadable()) {
      notifyHost(replica, DamageListener::onStateIntact);
    }
    return isSuspended;
  }

  /** Runs {@code action} now, or after the repair if the store is damaged. */
  void runWhenIntact(Runnable action) {
    if (firstError != null) {
      deferredActions.add(action);
    } else {
      action.run();
    }
  }

  void finishRewrite() {
    LOGGER.info(
        "The damaged database is replaced. {} of its replicas need a snapshot",
        removalsByLostReplica.size());
    rewriteCount++;
    removalsByLostReplica.keySet().forEach(ReplicaState::markPositionFlushed);
    removalsByLostReplica.clear();
    clearDamage();
  }

  /** Requires that all files of the engine are intact, and that no replica is lost. */
  void clearDamage() {
    firstError = null;
    resumeReplicas();
    List<Runnable> actions = List.copyOf(deferredActions);
    deferredActions.clear();
    actions.forEach(this::runWhenIntact);
  }

  static void notifyHost(ReplicaState replica, Consumer<DamageListener> event) {
    Optional.ofNullable(replica.getDamageListener()).ifPresent(event);
  }

  private void resumeReplicas() {
    List<ReplicaState> replicas =
        suspendedReplicas.stream().filter(ReplicaState::isReadable).toList();
    suspendedReplicas.clear();
    replicas.forEach(replica -> notifyHost(replica, DamageListener::onStateIntact));
  }
}
