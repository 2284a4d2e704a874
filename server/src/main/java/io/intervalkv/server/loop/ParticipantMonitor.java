package io.intervalkv.server.loop;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the leaders of one event loop spend on participants that do not answer: the pending
 * requests of resolvers, the recoveries of live clients' votes, and the memory of undecided votes
 * and unsettled adds. It also tracks the suspected outages, into which no new vote may go.
 */
public final class ParticipantMonitor {
  public static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Equals the time after which a session takes a shard for unavailable. */
  public static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each participant has its own limit, so an unavailable one delays no other recovery. */
  private static final int MAX_PENDING_COUNT = 256;

  /** The time in which a stalled leader is replaced. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Keeps the recovery of a dead client's vote within seconds, however slow the cluster is. */
  private static final long MAX_ADDED_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The added delay falls by 1 s in this many seconds. */
  private static final int DECAY_FACTOR = 2;

  /** Nodes repeat the report of an outage well within this time. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** What a leader knows about the other participants of a prepare request, from best to worst. */
  public enum Availability {
    PRESUMED,
    /** A participant is suspected, and its probe is pending. */
    SUSPECTED,
    /** A participant has not answered its probe for {@link #PROBE_TIMEOUT_NANOS}. */
    UNAVAILABLE
  }

  private static final class Participant {
    int pendingCount;

    /** Since when requests have had no reply. Only a pause in the requests ends it without one. */
    @Nullable Long silenceStartNanos;

    long nextProbeNanos = Long.MIN_VALUE;
    long lastTimeoutNanos;

    /** Any reply ends the suspicion earlier. */
    long suspicionEndNanos = Long.MIN_VALUE;

    /** Since when the probes of a suspicion have had no reply; null while none is pending. */
    @Nullable Long probeStartNanos;

    /** When a prepare request last needed the result of those probes. */
    long lastUseNanos;

    boolean isSuspected(long nowNanos) {
      return nowNanos < suspicionEndNanos
          || (pendingCount > 0
              && silenceStartNanos != null
              && nowNanos - silenceStartNanos > SILENCE_NANOS);
    }
  }

  private final EventLoop loop;
  private final long localBudgetBytes;
  private final Map<Integer, Participant> participantsByShardId = new HashMap<>();
  private long maxUndecidedBytes;
  private long undecidedBytes;

  /** The delay of {@link #getAddedRecoveryDelayNanos} falls to 0 at this time. */
  private long addedDelayEndNanos;

  public ParticipantMonitor(EventLoop loop, long maxUndecidedBytes) {
    this.loop = loop;
    this.localBudgetBytes = maxUndecidedBytes;
    this.maxUndecidedBytes = maxUndecidedBytes;
    this.addedDelayEndNanos = loop.getMonotonicNanos();
  }

  /**
   * Records that a client has decided a vote only after the usual recovery delay, and yet before
   * any resolver. So the participants are slow, and further recoveries would only add to their
   * load. A stalled client causes no call, because a resolver is then first. See
   * journal/two-terabytes.md.
   */
  public void recordLateDecision(long voteAgeNanos) {
    long delayNanos = Math.min(2 * voteAgeNanos, MAX_ADDED_DELAY_NANOS);
    addedDelayEndNanos =
        Math.max(addedDelayEndNanos, loop.getMonotonicNanos() + DECAY_FACTOR * delayNanos);
  }

  /** Returns how much later than usual a new vote is resolved, unless it blocks a request. */
  public long getAddedRecoveryDelayNanos() {
    return Math.max(0, addedDelayEndNanos - loop.getMonotonicNanos()) / DECAY_FACTOR;
  }

  /** Limits the budget to what each follower can hold for this loop. */
  public void setFollowerBudgetBytes(long followerBudgetBytes) {
    maxUndecidedBytes = Math.min(localBudgetBytes, followerBudgetBytes);
  }

  /** {@code bytes} is negative for a release. */
  public void addUndecidedBytes(long bytes) {
    undecidedBytes += bytes;
  }

  /**
   * Returns false if the memory is exhausted, and one of {@code shardIds} other than {@code
   * localShardId} is silent. While it is exhausted, this call probes those shards.
   */
  public boolean canWaitFor(int[] shardIds, int localShardId, IntConsumer probeSender) {
    if (undecidedBytes <= maxUndecidedBytes) {
      return true;
    }
    long nowNanos = loop.getMonotonicNanos();
    boolean isAnySilent = false;
    for (int shardId : shardIds) {
      if (shardId != localShardId) {
        Long startNanos = probeIfDue(shardId, nowNanos, probeSender).silenceStartNanos;
        isAnySilent |= startNanos != null && nowNanos - startNanos > SILENCE_NANOS;
      }
    }
    return !isAnySilent;
  }

  /**
   * Returns whether a vote of {@code sizeBytes} fits the budget, or else each of {@code shardIds}
   * other than {@code localShardId} has replied recently. This call probes those that have not.
   */
  public boolean canAdmitVote(
      long sizeBytes, int[] shardIds, int localShardId, IntConsumer probeSender) {
    // The last vote that fits may exceed the budget by half of it.
    if (undecidedBytes + Math.max(0, sizeBytes - maxUndecidedBytes / 2) <= maxUndecidedBytes) {
      return true;
    }
    long nowNanos = loop.getMonotonicNanos();
    boolean haveAllReplied = true;
    for (int shardId : shardIds) {
      if (shardId != localShardId) {
        // A participant in constant use is probed before its last reply expires.
        haveAllReplied &=
            nowNanos - SILENCE_NANOS < probeIfDue(shardId, nowNanos, probeSender).nextProbeNanos;
      }
    }
    return haveAllReplied;
  }

  /** Records the report of an outage. A wrong one delays a prepare request by one probe. */
  public void suspectShard(int shardId) {
    getParticipant(shardId).suspicionEndNanos = loop.getMonotonicNanos() + SUSPICION_NANOS;
  }

  /**
   * Returns the worst availability of {@code shardIds} other than {@code localShardId}.
   *
   * @param probeSender probes a suspected shard, and calls {@link #finishProbe} after the result
   */
  public Availability checkAvailability(int[] shardIds, int localShardId, IntConsumer probeSender) {
    long nowNanos = loop.getMonotonicNanos();
    Availability availability = Availability.PRESUMED;
    for (int shardId : shardIds) {
      Participant participant = participantsByShardId.get(shardId);
      if (participant == null || shardId == localShardId || !participant.isSuspected(nowNanos)) {
        continue;
      }
      participant.lastUseNanos = nowNanos;
      Long startNanos = participant.probeStartNanos;
      if (startNanos == null) {
        participant.probeStartNanos = nowNanos;
        probeSender.accept(shardId);
      }
      if (startNanos != null && nowNanos - startNanos >= PROBE_TIMEOUT_NANOS) {
        availability = Availability.UNAVAILABLE;
      } else if (availability == Availability.PRESUMED) {
        availability = Availability.SUSPECTED;
      }
    }
    return availability;
  }

  /** Returns whether the caller must repeat the probe, so that it detects the end of the outage. */
  public boolean finishProbe(int shardId) {
    Participant participant = getParticipant(shardId);
    long nowNanos = loop.getMonotonicNanos();
    if (!participant.isSuspected(nowNanos)
        || nowNanos - participant.lastUseNanos >= SUSPICION_NANOS) {
      participant.probeStartNanos = null;
    }
    return participant.probeStartNanos != null;
  }

  private Participant probeIfDue(int shardId, long nowNanos, IntConsumer probeSender) {
    Participant participant = getParticipant(shardId);
    if (participant.pendingCount == 0 && nowNanos >= participant.nextProbeNanos) {
      probeSender.accept(shardId);
    }
    return participant;
  }

  /**
   * @param isPartialRound whether the round skips another participant. Such rounds repeat for a
   *     whole outage, so they get only half of the slots.
   */
  public boolean hasRequestSlot(int shardId, boolean isPartialRound) {
    return getParticipant(shardId).pendingCount < MAX_PENDING_COUNT / (isPartialRound ? 2 : 1);
  }

  public void recordRequest(int shardId) {
    Participant participant = getParticipant(shardId);
    long nowNanos = loop.getMonotonicNanos();
    if (participant.silenceStartNanos == null
        || (participant.pendingCount == 0
            && nowNanos - participant.lastTimeoutNanos > SILENCE_NANOS)) {
      participant.silenceStartNanos = nowNanos;
    }
    participant.pendingCount++;
  }

  public void recordReply(int shardId) {
    Participant participant = getParticipant(shardId);
    long nowNanos = loop.getMonotonicNanos();
    participant.silenceStartNanos = --participant.pendingCount == 0 ? null : nowNanos;
    participant.nextProbeNanos = nowNanos + SILENCE_NANOS;
    participant.suspicionEndNanos = Long.MIN_VALUE;
    if (participant.probeStartNanos != null) {
      participant.probeStartNanos = nowNanos;
    }
  }

  public void recordTimeout(int shardId) {
    Participant participant = getParticipant(shardId);
    participant.pendingCount--;
    participant.lastTimeoutNanos = loop.getMonotonicNanos();
    suspectShard(shardId);
  }

  private Participant getParticipant(int shardId) {
    return participantsByShardId.computeIfAbsent(shardId, _ -> new Participant());
  }
}
