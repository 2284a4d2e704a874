package io.intervalkv.protocol;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives the outcome of one attempt from its participants' states, in any order. Clients and
 * resolvers must agree on the result, so this function is part of the durable format.
 */
public final class DecisionFunction {
  /** Carried by each prepare request and logged with each vote. */
  public static final int VERSION = 1;

  /** Replaces {@link #VERSION} in a prepare request and a vote that have {@link DeferredReads}. */
  public static final int DEFERRING_VERSION = 2;

  private final BitSet votedParticipants = new BitSet();
  private final int participantCount;
  private final @Nullable DeferredReads deferredReads;
  private long maxLower;
  private long minUpper = Vote.UNBOUNDED;
  private long minPreferredVersion = Long.MAX_VALUE;

  public DecisionFunction(int participantCount) {
    this(participantCount, null);
  }

  public DecisionFunction(int participantCount, @Nullable DeferredReads deferredReads) {
    this.participantCount = participantCount;
    this.deferredReads = deferredReads;
  }

  /** Returns whether the participant must not be asked until {@link #needsDeferredVotes} holds. */
  public boolean isDeferred(int participantIndex) {
    return deferredReads != null && deferredReads.containsParticipant(participantIndex);
  }

  /**
   * Returns whether all other participants have voted, and no deferred one, and their intervals
   * overlap only above {@link DeferredReads#validThrough}. Votes are final, so every caller that
   * sees them finds the same.
   */
  public boolean needsDeferredVotes() {
    return deferredReads != null
        && hasUndeferredVotes(deferredReads)
        && maxLower > deferredReads.validThrough()
        && maxLower <= minUpper;
  }

  private boolean hasUndeferredVotes(DeferredReads reads) {
    return votedParticipants.cardinality() == participantCount - reads.getParticipantCount();
  }

  /**
   * Adds the state of the participant at {@code participantIndex}. That of a {@linkplain
   * #isDeferred deferred} one must follow a true result of {@link #needsDeferredVotes}.
   *
   * @return the decision, or null if the states so far do not imply one
   */
  public @Nullable Decision addState(int participantIndex, ParticipantState state) {
    Objects.checkIndex(participantIndex, participantCount);
    if (state instanceof Decision decision) {
      return decision;
    }
    if (!(state instanceof Vote vote)) {
      return null;
    }
    votedParticipants.set(participantIndex);
    maxLower = Math.max(maxLower, vote.lower());
    minUpper = Math.min(minUpper, vote.upper());
    minPreferredVersion = Math.min(minPreferredVersion, vote.preferredVersion());
    if (maxLower > minUpper) {
      return new Aborted(AbortReason.DISJOINT_INTERVALS, null);
    }
    if (deferredReads != null
        && maxLower <= deferredReads.validThrough()
        && hasUndeferredVotes(deferredReads)) {
      return selectVersion(Math.min(minUpper, deferredReads.validThrough()));
    }
    return votedParticipants.cardinality() < participantCount ? null : selectVersion(minUpper);
  }

  private Committed selectVersion(long upper) {
    return new Committed(Math.max(maxLower, Math.min(minPreferredVersion, upper)));
  }
}
