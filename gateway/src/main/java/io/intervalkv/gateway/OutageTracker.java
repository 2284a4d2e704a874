package io.intervalkv.gateway;

import io.intervalkv.client.Database;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Marks the calls of one session as <i>stalled</i> while a shard that they have accessed is
 * unavailable, or while a read waits as long as for a key that an outage holds, so that {@link CallBudget} admits others. Confined to the session's loop.
 */
final class OutageTracker {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  private static final Duration MIN_STALLED_READ_TIME = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Database database;
  private final ToolAccess access;

  /** Any thread removes a call when it releases the call's account. */
  private final Set<CallShards> calls = ConcurrentHashMap.newKeySet();

  private boolean isSweepScheduled;

  OutageTracker(EventLoop loop, Database database) {
    this.loop = loop;
    this.database = database;
    this.access = ToolAccess.getAccess(database);
  }

  /** May be called on any thread. */
  CallShards createCallShards(CallBudget.Account account) {
    return new CallShards(account);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !calls.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL.toNanos(), this::sweepCalls);
    }
  }

  private void sweepCalls() {
    isSweepScheduled = false;
    for (CallShards call : calls) {
      call.account.setStalled(loop.getMonotonicNanos() >= call.readStallNanos || call.shardIds.stream().anyMatch(access::isShardUnavailable));
    }
    scheduleSweep();
  }

  /** The shards of one call. Its methods throw if it would stall beyond the budget. */
  final class CallShards {
    private final CallBudget.Account account;
    private final BitSet shardIds = new BitSet();

    private long readStallNanos = Long.MAX_VALUE;

    private CallShards(CallBudget.Account account) {
      this.account = account;
    }

    void startRead() {
      readStallNanos = loop.getMonotonicNanos() + MIN_STALLED_READ_TIME.toNanos();
    }

    void finishRead() {
      readStallNanos = Long.MAX_VALUE;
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
        calls.add(this);
        account.setReleaseHandler(() -> calls.remove(this));
        scheduleSweep();
      }
      shardIds.set(shardId);
    }
  }
}
