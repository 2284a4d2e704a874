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

  private final BitSet votedParticipants = new BitSet();
  private final int participantCount;
  private long maxLower;
  private long minUpper = Vote.UNBOUNDED;
  private long minPreferredVersion = Long.MAX_VALUE;

  public DecisionFunction(int participantCount) {
    this.participantCount = participantCount;
  }

  /**
   * Adds the state of the participant at {@code participantIndex}.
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
    if (votedParticipants.cardinality() < participantCount) {
      return null;
    }
    return new Committed(Math.max(maxLower, Math.min(minPreferredVersion, minUpper)));
  }
}
