package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.RepairData;
import io.intervalkv.server.peer.PeerFrame.RepairRequest;
import io.intervalkv.server.peer.PeerFrame.RepairStatus;
import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.state.RepairQuery;
import io.intervalkv.storage.state.ReplicaState;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs one replica whose log has a gap, or whose state is lost. It installs the leader's
 * snapshot, and then fetches what differs from any complete member, one range per step. All
 * progress is in the replica's state, so a failed step only repeats its unwritten part. See
 * journal/repair-in-place.md.
 */
final class RepairReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairReceiver.class);

  /** The size of a query, in chunks. */
  private static final int QUERY_CHUNK_COUNT = 2;

  private static final int MIN_RESERVED_SIZE_DIVISOR = 4;

  /** The replica's host, which owns its state machine. */
  interface Listener {
    /** Precedes the install. The state machine must stop reading the state. */
    void onInstallStarted();

    /** Must replace the state machine. No entry after the snapshot has been applied. */
    void onSnapshotInstalled(AppliedPosition position, ShardState.MemoryImage image);
  }

  private static final class Step {
    /** The term in which a snapshot is fetched, or 0 in a step that repairs a range. */
    final long snapshotTerm;

    final List<byte[]> snapshotChunks = new ArrayList<>();

    /** Null while the query is being created. */
    @Nullable RepairFetch fetch;

    Step(long snapshotTerm) {
      this.snapshotTerm = snapshotTerm;
    }
  }

  private final ReplicaEnvironment environment;
  private final RepairSettings settings;
  private final RaftReplica raft;
  private final ReplicaState state;
  private final MemberPeers peers;
  private final AppendSuspension suspension;
  private final CopySpaceBudget spaceBudget;
  private final Supplier<ShardInfo> shardSupplier;
  private final int shardId;
  private final Listener listener;
  private @Nullable Step step;
  private boolean isRepairing;
  private boolean isClosed;
  private boolean hasLoggedSpaceShortage;
  private long nextStepNanos = Long.MIN_VALUE;
  private int failureCount;
  private int rangeStepCount;

  /** Doubles with each expiry, so that a repair also finishes if all sources are slow. */
  private long sourceTimeoutNanos;

  private long receivedBytes;

  /** The size of the largest chunk of the latest step, which the next step expects. */
  private int maxChunkBytes;

  /** When a repair that lacks space gives up its unrepaired rows, or {@link Long#MAX_VALUE}. */
  private long discardNanos = Long.MAX_VALUE;

  private boolean hasDiscardedRows;

  RepairReceiver(
      ReplicaEnvironment environment,
      RepairSettings settings,
      RaftReplica raft,
      ReplicaState state,
      MemberPeers peers,
      AppendSuspension suspension,
      Supplier<ShardInfo> shardSupplier,
      Listener listener) {
    this.environment = environment;
    this.settings = settings;
    this.raft = raft;
    this.state = state;
    this.peers = peers;
    this.suspension = suspension;
    this.spaceBudget = environment.getCopySpaceBudget();
    this.shardSupplier = shardSupplier;
    this.shardId = shardSupplier.get().shardId();
    this.listener = listener;
    sourceTimeoutNanos = settings.silenceTimeout().toNanos();
    isRepairing = state.isReadable() && !state.isComplete();
  }

  void handleData(Peer sender, RepairData data) {
    if (step != null && step.fetch != null) {
      // The snapshot holds what the state machine keeps in memory anyway.
      boolean isSnapshot = step.snapshotTerm != 0;
      step.fetch.handleData(sender, data, () -> isSnapshot || reserveMemory(data), getNanos());
      if (!isSnapshot) {
        // The install may be refused, and nothing would then end the reservation.
        reserveSpace(data.replicaBytes());
      }
      advanceRepair();
    }
  }

  private boolean reserveMemory(RepairData chunk) {
    maxChunkBytes = Math.max(maxChunkBytes, chunk.data().length);
    return environment.getRepairMemory().tryReserveWindow(shardId, chunk.data().length);
  }

  /** Stale rows count toward the size of this replica, so some space is reserved in any case. */
  private void reserveSpace(long sourceBytes) {
    long missingBytes =
        Math.max(sourceBytes - state.getSizeBytes(), sourceBytes / MIN_RESERVED_SIZE_DIVISOR);
    spaceBudget.reserveForRepair(shardId, isCopyOptional() ? 0 : missingBytes);
  }

  void handleStatus(Peer sender, RepairStatus status) {
    if (step != null && step.fetch != null) {
      step.fetch.handleStatus(sender, status, getNanos());
      advanceRepair();
    }
  }

  boolean isAwaitingRewrite() {
    return state.isAwaitingRewrite();
  }

  /** Called in each tick, and after each event of a step. */
  void advanceRepair() {
    if (isClosed || isAwaitingRewrite()) {
      return;
    }
    if (isRepairing && state.isComplete()) {
      finishRepair();
    }
    if (suspension.isActive()) {
      // No step can run without new entries, and the reservation would outlast the shortage.
      spaceBudget.reserveForRepair(shardId, 0);
    }
    long snapshotTerm = needsSnapshot() ? raft.getTerm() : 0;
    if (step != null && step.snapshotTerm != snapshotTerm) {
      endStep();
    }
    if (step != null) {
      continueStep(step);
    }
    if (step != null || getNanos() < nextStepNanos) {
      return;
    }
    if (needsSnapshot()) {
      startSnapshotStep(raft.getTerm());
    } else if (state.isReadable() && state.getRepair().needsStep()) {
      startRangeStep();
    }
  }

  private boolean needsSnapshot() {
    return raft.needsSnapshot() && (!suspension.isActive() || suspension.prefersSnapshot());
  }

  /** Keeps an install that is finishing from writing to the log of a deleted replica. */
  void close() {
    isClosed = true;
    spaceBudget.forgetSource(shardId);
    spaceBudget.reserveForRepair(shardId, 0);
    endStep();
  }

  /** Ends the present step, also when the state is damaged. */
  void endStep() {
    if (step != null && step.snapshotTerm == 0 && state.isReadable()) {
      state.getRepair().finishStep();
    }
    step = null;
    environment.getRepairMemory().releaseWindow(shardId);
  }

  /** Returns whether a copy may start. Only that of a move's target is optional. */
  boolean admitCopy() {
    if (!isCopyOptional() || spaceBudget.admitCopy(getNanos())) {
      return true;
    }
    logSpaceShortage();
    return false;
  }

  private void startSnapshotStep(long term) {
    if (admitCopy()) {
      step = new Step(term);
      sendQuery(
          step,
          peers.getPeer(raft.getLeaderId()),
          RepairQuery.createSnapshotQuery(raft.getMinSnapshotIndex()));
    }
  }

  private void startRangeStep() {
    discardRowsIfBlocked();
    Peer source = hasSpaceForChunk() ? selectSource() : null;
    if (source == null || !environment.getRepairMemory().tryReserveWindow(shardId, maxChunkBytes)) {
      return;
    }
    maxChunkBytes = 0;
    rangeStepCount++;
    Step newStep = new Step(0);
    step = newStep;
    state
        .getRepair()
        .startStep(
            QUERY_CHUNK_COUNT * settings.chunkBytes(),
            query -> {
              if (newStep.equals(step)) {
                sendQuery(newStep, source, query);
              }
            });
  }

  /**
   * The rows that the repair has yet to reach may be stale, and occupy the space that it waits for.
   * Without them it needs only the size of the source's rows, but must receive all of those.
   */
  private void discardRowsIfBlocked() {
    if (hasDiscardedRows || !isBlockedBySpace()) {
      discardNanos = Long.MAX_VALUE;
    } else if (discardNanos == Long.MAX_VALUE) {
      discardNanos = getNanos() + settings.silenceTimeout().toNanos();
    } else if (getNanos() >= discardNanos) {
      hasDiscardedRows = true;
      environment.countEvent("repair_row_discards");
      LOGGER.warn(
          "The repair of shard {} deletes its unrepaired rows, to free disk space", shardId);
      state.getRepair().discardUnrepairedRows();
    }
  }

  /**
   * Prefers the followers, which serve no requests, and changes the source after a failure. If
   * further moves would share the rate of that follower, the steps alternate among all sources.
   */
  private @Nullable Peer selectSource() {
    List<Integer> sourceIds = new ArrayList<>(raft.getMembership().voters());
    sourceIds.removeIf(id -> id == raft.getMemberId() || !peers.getPeer(id).isResponsive());
    if (sourceIds.isEmpty()) {
      return null;
    }
    Collections.rotate(sourceIds, shardId);
    List<Integer> preferredIds =
        sourceIds.stream().sorted(Comparator.comparing(id -> id == raft.getLeaderId())).toList();
    if (countMoves(preferredIds.getFirst()) <= settings.fullRateCount()) {
      return peers.getPeer(preferredIds.get(failureCount % sourceIds.size()));
    }
    // A source that has failed must not delay every other step.
    return peers.getPeer(
        sourceIds.get((failureCount > 0 ? failureCount : rangeStepCount) % sourceIds.size()));
  }

  private long countMoves(int memberId) {
    return environment.getClusterMap().getDataShards().stream()
        .filter(shard -> shard.move() != null && shard.replicas().contains(memberId))
        .count();
  }

  private void sendQuery(Step newStep, Peer source, RepairQuery query) {
    // A random id also differs from those of this member's earlier processes.
    long queryId = environment.getEventLoop().getRandom().nextLong();
    RepairRequest request = new RepairRequest(shardId, queryId, query);
    newStep.fetch = new RepairFetch(settings, source, request, getNanos());
    environment.countEvent("repair_steps");
  }

  private void continueStep(Step current) {
    RepairFetch fetch = current.fetch;
    if (fetch == null) {
      return;
    }
    if (current.snapshotTerm != 0) {
      collectSnapshot(current, fetch);
    } else if (hasSpaceForChunk()) {
      fetch.verifyChunks(raft::isInHistory);
      writeChunks(current, fetch);
    } else {
      endStep();
    }
    if (!current.equals(step)) {
      return;
    }
    long nowNanos = getNanos();
    boolean isSourceStalled = fetch.isSourceStalled(sourceTimeoutNanos, nowNanos);
    if (fetch.isFinished()) {
      endStep();
    } else if (isSourceStalled || fetch.hasFailed(nowNanos)) {
      sourceTimeoutNanos *= isSourceStalled ? 2 : 1;
      environment.countEvent("repair_steps_failed");
      spaceBudget.forgetSource(shardId);
      failureCount += current.snapshotTerm == 0 ? 1 : 0;
      nextStepNanos = nowNanos + settings.retryDelay().toNanos();
      endStep();
    } else {
      fetch.sendCredit(nowNanos);
    }
  }

  private void collectSnapshot(Step current, RepairFetch fetch) {
    for (RepairData chunk; (chunk = fetch.pollChunk(Long.MAX_VALUE)) != null; ) {
      current.snapshotChunks.add(chunk.data());
      fetch.recordWrite(getNanos(), getNanos());
      if (chunk.isLast()) {
        endStep();
        installSnapshot(current, chunk.position());
      }
    }
  }

  private void installSnapshot(Step finishedStep, AppliedPosition position) {
    if (!raft.startSnapshotInstall(finishedStep.snapshotTerm, position)) {
      nextStepNanos = getNanos() + settings.retryDelay().toNanos();
      return;
    }
    listener.onInstallStarted();
    if (raft.isStateOfEarlierHistory() && state.isReadable()) {
      state.deleteData();
    }
    state.installSnapshot(
        position,
        finishedStep.snapshotChunks,
        image -> {
          if (isClosed) {
            return;
          }
          isRepairing = true;
          hasDiscardedRows = false;
          discardNanos = Long.MAX_VALUE;
          listener.onSnapshotInstalled(position, image);
          raft.finishSnapshotInstall();
          advanceRepair();
        });
  }

  private void writeChunks(Step current, RepairFetch fetch) {
    for (RepairData chunk; (chunk = fetch.pollChunk(state.getAppliedIndex())) != null; ) {
      int sizeBytes = chunk.data().length;
      receivedBytes += sizeBytes;
      spaceBudget.recordWrite(shardId, fetch.getSource(), sizeBytes);
      state
          .getRepair()
          .writeChunk(
              chunk.data(),
              chunk.position().position().index(),
              () -> {
                long nowNanos = getNanos();
                nextStepNanos =
                    environment
                        .getRepairPacer()
                        .getReceiveLimit()
                        .reserveBytes(sizeBytes, nowNanos);
                fetch.recordWrite(nextStepNanos, nowNanos);
                if (current.equals(step)) {
                  advanceRepair();
                }
              });
    }
  }

  /** A voter's repair pauses on a full disk. An optional copy that does not fit is deleted. */
  private boolean hasSpaceForChunk() {
    if (isCopyOptional() && !spaceBudget.hasSpace(DiskBudget.Use.SPARE)) {
      long delayNanos = settings.spaceRetryDelay().toNanos();
      spaceBudget.delayCopies(
          getNanos() + delayNanos + environment.getEventLoop().getRandom().nextLong(delayNanos));
      state.deleteData();
      raft.suspendStateMachine();
      return admitCopy();
    }
    if (isBlockedBySpace()) {
      logSpaceShortage();
      return false;
    }
    return admitCopy() && !state.isAwaitingSpace();
  }

  private boolean isBlockedBySpace() {
    return spaceBudget.isRepairBlocked() || suspension.isActive();
  }

  private boolean isCopyOptional() {
    return ReplicaMover.isCopyOptional(shardSupplier.get(), raft);
  }

  private void logSpaceShortage() {
    if (!hasLoggedSpaceShortage) {
      hasLoggedSpaceShortage = true;
      LOGGER.warn("The replica of shard {} waits for free disk space", shardId);
    }
  }

  private void finishRepair() {
    isRepairing = false;
    spaceBudget.forgetSource(shardId);
    spaceBudget.reserveForRepair(shardId, 0);
    raft.finishRepair();
    environment.countEvent("repairs_finished");
    LOGGER.info(
        "Shard {} is complete again, after a repair that has received {} MiB",
        shardId,
        receivedBytes >> 20);
    receivedBytes = 0;
    sourceTimeoutNanos = settings.silenceTimeout().toNanos();
  }

  private long getNanos() {
    return environment.getEventLoop().getMonotonicNanos();
  }
}
