package io.intervalkv.simulation.check;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Everything that the frames have revealed about one attempt. Each addition is checked. */
final class ObservedAttempt {
  private final AttemptId id;
  private final Map<Integer, Vote> votesByShard = new TreeMap<>();
  private final Set<Key> writtenKeys = new TreeSet<>();
  private int[] participants = {};
  private @Nullable DeferredReads deferredReads;
  private @Nullable Decision decision;

  /** Whether a frame has shown that the votes of the deferred participants are needed. */
  private boolean isSecondRound;

  private boolean isResolutionPossible;
  private long intentOwnerId;
  private int rejectingShardId = -1;

  ObservedAttempt(AttemptId id) {
    this.id = id;
  }

  @Nullable Decision getDecision() {
    return decision;
  }

  /** Returns the count of the votes that a commit needs, as far as the frames have shown. */
  int getRequiredVoteCount() {
    return deferredReads == null || isSecondRound
        ? participants.length
        : participants.length - deferredReads.getParticipantCount();
  }

  /** Returns the attempt's use of deferred reads so far, as the name of an event, or null. */
  @Nullable String describeDeferral() {
    if (deferredReads == null || !(decision instanceof Committed)) {
      return null;
    }
    return isSecondRound ? "commit.with_deferred_votes" : "commit.without_deferred_votes";
  }

  long getIntentOwnerId() {
    return intentOwnerId;
  }

  Set<Key> getWrittenKeys() {
    return writtenKeys;
  }

  void addPrepare(Request.Prepare prepare) {
    if (participants.length > 0 && !Arrays.equals(participants, prepare.participants())) {
      throw createFailure(
          "was prepared with participants " + Arrays.toString(prepare.participants()));
    }
    participants = prepare.participants();
    if (prepare.deferredReads() != null) {
      deferredReads = prepare.deferredReads();
    }
    intentOwnerId = prepare.intentOwnerId();
    prepare.accesses().stream()
        .filter(access -> access.isWrite() || access.add() != null)
        .forEach(access -> writtenKeys.add(access.key()));
  }

  /** From now on, a reported abort may be a decision that followed the shard's vote. */
  void markResolutionPossible() {
    isResolutionPossible = true;
  }

  void addShardState(int shardId, ParticipantState state) {
    if (state instanceof Vote vote) {
      isSecondRound |= isDeferred(shardId) || exceedsDeferredReads(vote.lower());
      addVote(shardId, vote);
    } else if (state instanceof Decision reported) {
      if (reported instanceof Aborted && decision == null && !isResolutionPossible) {
        rejectingShardId = shardId;
      }
      addDecision(reported, "shard " + shardId);
    }
  }

  void addDecision(Decision reported, String source) {
    boolean isConsistent =
        decision == null
            || (decision instanceof Aborted
                ? reported instanceof Aborted
                : decision.equals(reported));
    if (!isConsistent) {
      throw createFailure("has the outcome " + reported + " according to " + source);
    }
    if (reported instanceof Committed(long version) && deferredReads != null) {
      if (isSecondRound && !exceedsDeferredReads(version)) {
        throw createFailure("had a second round, but is " + reported + " within " + deferredReads);
      }
      isSecondRound = exceedsDeferredReads(version);
    }
    if (decision == null) {
      // A resolver does not send its own vote; all other inputs of a commit travel in frames.
      if (reported instanceof Committed
          && (participants.length == 0 || votesByShard.size() < getRequiredVoteCount() - 1)) {
        throw createFailure("is " + reported + " according to " + source + " before all votes");
      }
      decision = reported;
    }
    if (decision instanceof Committed(long version)
        && !votesByShard.values().stream().allMatch(vote -> vote.contains(version))) {
      throw createFailure("committed outside the interval of a vote");
    }
  }

  /** A client knows nothing but the frames, so they must already imply its decision. */
  void addClientDecision(Decision reported, String source) {
    if (decision == null) {
      throw createFailure(
          "is " + reported + " according to " + source + ", which no reply implies");
    }
    addDecision(reported, source);
  }

  private void addVote(int shardId, Vote vote) {
    Vote previousVote = votesByShard.putIfAbsent(shardId, vote);
    if (previousVote != null && !previousVote.equals(vote)) {
      throw createFailure("got a second vote " + vote + " from shard " + shardId);
    }
    if (shardId == rejectingShardId) {
      throw createFailure("got a vote from shard " + shardId + " after its rejection");
    }
    if (Arrays.binarySearch(participants, shardId) < 0) {
      throw createFailure("got a vote from shard " + shardId + ", which is not a participant");
    }
    // Computed apart from DecisionFunction, so that a bug there is found.
    long maxLower = 0;
    long minUpper = Vote.UNBOUNDED;
    long minPreferredVersion = Long.MAX_VALUE;
    for (Vote other : votesByShard.values()) {
      maxLower = Math.max(maxLower, other.lower());
      minUpper = Math.min(minUpper, other.upper());
      minPreferredVersion = Math.min(minPreferredVersion, other.preferredVersion());
    }
    if (maxLower > minUpper) {
      addDecision(Aborted.UNSPECIFIED, "its votes");
    } else if (votesByShard.size() == getRequiredVoteCount()) {
      long upper =
          deferredReads == null || isSecondRound
              ? minUpper
              : Math.min(minUpper, deferredReads.validThrough());
      addDecision(new Committed(Math.clamp(minPreferredVersion, maxLower, upper)), "its votes");
    } else if (decision != null) {
      addDecision(decision, "an earlier frame");
    }
  }

  private boolean isDeferred(int shardId) {
    int index = Arrays.binarySearch(participants, shardId);
    return deferredReads != null && index >= 0 && deferredReads.containsParticipant(index);
  }

  private boolean exceedsDeferredReads(long version) {
    return deferredReads != null && version > deferredReads.validThrough();
  }

  private SimulationFailure createFailure(String problem) {
    return new SimulationFailure(
        "attempt %s %s; participants=%s, votes=%s, decision=%s"
            .formatted(id, problem, Arrays.toString(participants), votesByShard, decision));
  }
}
