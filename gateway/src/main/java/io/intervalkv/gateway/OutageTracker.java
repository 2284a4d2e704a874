package io.intervalkv.gateway;

import io.intervalkv.client.Database;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Marks the calls of one session as <i>stalled</i> while a shard that they have accessed is
 * unavailable, or while they wait for one of the {@link BlockedAccesses} during the outage of any
 * shard, so that {@link CallBudget} admits others. Confined to the session's loop.
 */
final class OutageTracker {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  /** A contended key completes an access within this time, and a held one does not. */
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration SLOW_OPERATION_AGE = Duration.ofMillis(500);
  private static final int MAX_PROBES_PER_SWEEP = 32;

  private final EventLoop loop;
  private final Database database;
  private final ToolAccess access;

  /** Any thread removes a call when it releases the call's account. */
  private final Set<CallShards> calls = ConcurrentHashMap.newKeySet();

  private final BlockedAccesses blockedAccesses = new BlockedAccesses();
  private long lastUpdateNanos;
  private int probeIndex;

  /** Whether any shard is unavailable. False while no operation is slow. */
  private boolean hasOutage;

  private boolean isSweepScheduled;

  OutageTracker(EventLoop loop, Database database) {
    this.loop = loop;
    this.database = database;
    this.access = ToolAccess.getAccess(database);
    this.lastUpdateNanos = loop.getMonotonicNanos();
  }

  /** May be called on any thread. */
  CallShards createCallShards(CallBudget.Account account) {
    return new CallShards(account);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && (!calls.isEmpty() || !blockedAccesses.isEmpty() || hasOutage)) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL.toNanos(), this::sweepCalls);
    }
  }

  private void sweepCalls() {
    isSweepScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastUpdateNanos >= UPDATE_INTERVAL.toNanos()) {
      lastUpdateNanos = nowNanos;
      updateBlockedAccesses(nowNanos);
    }
    hasOutage = !blockedAccesses.isEmpty() && detectOutage();
    for (CallShards call : calls) {
      call.account.setStalled(call.hasUnavailableShard() || (hasOutage && call.isBlocked));
    }
    scheduleSweep();
  }

  private void updateBlockedAccesses(long nowNanos) {
    blockedAccesses.updateGroups(
        calls.stream()
            .filter(call -> !call.operation.isEmpty() && (call.isBlocked || call.isSlow(nowNanos)))
            .filter(call -> !call.hasUnavailableShard())
            .flatMap(call -> Stream.of(call.operation, call.conflictingWrites))
            .toList());
    for (CallShards call : calls) {
      call.isBlocked = call.wouldBlock(call.operation);
    }
  }

  /** Probes, because the holder of a key may wait for a shard that this session has not used. */
  private boolean detectOutage() {
    List<ShardInfo> shards = database.getClusterMap().getDataShards();
    if (shards.stream().anyMatch(shard -> access.isShardUnavailable(shard.shardId()))) {
      return true;
    }
    for (int count = Math.min(shards.size(), MAX_PROBES_PER_SWEEP); count > 0; count--) {
      probeIndex = (probeIndex + 1) % shards.size();
      access.probeShard(shards.get(probeIndex).shardId());
    }
    return false;
  }

  /**
   * The shards and the pending operation of one call. Its methods throw if it would stall beyond
   * the budget.
   */
  final class CallShards {
    private final CallBudget.Account account;
    private final BitSet shardIds = new BitSet();
    private List<KeyAccess> operation = List.of();
    private List<KeyAccess> conflictingWrites = List.of();
    private final List<KeyAccess> completedReads = new ArrayList<>();
    private long operationStartNanos;
    private boolean isBlocked;

    private CallShards(CallBudget.Account account) {
      this.account = account;
    }

    void addKey(Key key) {
      addPosition(key.getHashPosition());
    }

    void addPosition(int hashPosition) {
      int shardId = database.getClusterMap().findShard(hashPosition).shardId();
      if (access.isShardUnavailable(shardId) && !account.tryStall()) {
        throw new RequestException(
            Code.OVERLOADED,
            "shard %d is unavailable, and the gateway has reached its limit for calls that wait for such shards"
                .formatted(shardId));
      }
      if (shardIds.isEmpty()) {
        operationStartNanos = loop.getMonotonicNanos();
        calls.add(this);
        account.setReleaseHandler(() -> calls.remove(this));
        scheduleSweep();
      }
      shardIds.set(shardId);
    }

    /** The operations of a retry keep the age of the one that has aborted. */
    void startOperation(List<KeyAccess> accesses, boolean isRetry) {
      boolean wouldBlock = wouldBlock(accesses);
      if (hasOutage && wouldBlock && !account.tryStall()) {
        throw new RequestException(
            Code.OVERLOADED,
            "a key of the request is held while a shard is unavailable, and the gateway has reached its limit for calls that wait for such shards");
      }
      operation = accesses;
      isBlocked = wouldBlock;
      if (!isRetry) {
        operationStartNanos = loop.getMonotonicNanos();
      }
    }

    /**
     * A read counts as progress only once its attempt cannot abort, because the queue for an intent
     * also advances if the commit of each grantee aborts.
     */
    void completeRead(boolean mayAbort) {
      if (mayAbort) {
        completedReads.addAll(operation);
      } else {
        blockedAccesses.recordCompletion(operation);
      }
      discardOperation();
    }

    /** Reports a commit, or a rollback by the caller. */
    void completeAttempt() {
      blockedAccesses.recordCompletion(completedReads);
      blockedAccesses.recordCompletion(operation);
    }

    /** Ends the operation without evidence that its keys are free. */
    void discardOperation() {
      operation = List.of();
      isBlocked = false;
    }

    /** The retry waits for the {@code writes} that caused the abort, whatever its operation is. */
    void abortAttempt(List<KeyAccess> writes) {
      conflictingWrites = writes;
      completedReads.clear();
      discardOperation();
    }

    private boolean wouldBlock(List<KeyAccess> accesses) {
      return blockedAccesses.isBlocked(accesses) || blockedAccesses.isBlocked(conflictingWrites);
    }

    private boolean hasUnavailableShard() {
      return shardIds.stream().anyMatch(access::isShardUnavailable);
    }

    private boolean isSlow(long nowNanos) {
      return nowNanos - operationStartNanos >= SLOW_OPERATION_AGE.toNanos();
    }
  }
}
