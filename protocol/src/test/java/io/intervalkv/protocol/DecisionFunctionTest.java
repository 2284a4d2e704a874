package io.intervalkv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.ParticipantState.Vote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Logged votes imply their outcome through this function, so the golden values never change. */
class DecisionFunctionTest {
  private static final Aborted DISJOINT = new Aborted(AbortReason.DISJOINT_INTERVALS, null);

  @Test
  void clampsTheLowestPreferredVersionToTheCommonInterval() {
    assertThat(DecisionFunction.VERSION).isEqualTo(1);
    assertThat(computeDecision(new Vote(1, Vote.UNBOUNDED, 70), new Vote(5, 100, 60)))
        .isEqualTo(new Committed(60));
    assertThat(computeDecision(new Vote(1, Vote.UNBOUNDED, 70), new Vote(80, 100, 90)))
        .isEqualTo(new Committed(80));
    assertThat(computeDecision(new Vote(1, 40, 70), new Vote(5, 100, 60)))
        .isEqualTo(new Committed(40));
    assertThat(computeDecision(new Vote(1, 5, 70), new Vote(5, 100, 60)))
        .isEqualTo(new Committed(5));
  }

  @Test
  void abortsFromASubsetOfTheStates() {
    DecisionFunction function = new DecisionFunction(3);
    assertThat(function.addState(0, new Vote(1, 4, 2))).isNull();
    assertThat(function.addState(2, new Vote(5, 9, 6))).isEqualTo(DISJOINT);
    Aborted rejection = new Aborted(AbortReason.STALE_READ, Key.of("a"));
    assertThat(new DecisionFunction(3).addState(1, rejection)).isEqualTo(rejection);
  }

  @Test
  void commitsWithinTheDeferredReadsWithoutTheirVotes() {
    DecisionFunction function = new DecisionFunction(3, new DeferredReads(50, 0b010));
    assertThat(function.addState(0, new Vote(50, Vote.UNBOUNDED, 70))).isNull();
    assertThat(function.needsDeferredVotes()).isFalse();
    assertThat(function.addState(2, new Vote(5, 100, 60))).isEqualTo(new Committed(50));
    assertThat(function.needsDeferredVotes()).isFalse();
  }

  @Test
  void needsTheDeferredVotesOnceAllOthersStartAboveTheirReads() {
    DecisionFunction function = new DecisionFunction(3, new DeferredReads(50, 0b010));
    assertThat(function.addState(0, new Vote(51, Vote.UNBOUNDED, 70))).isNull();
    assertThat(function.needsDeferredVotes()).isFalse();
    assertThat(function.addState(2, new Vote(5, 100, 60))).isNull();
    assertThat(function.needsDeferredVotes()).isTrue();
    assertThat(function.addState(1, new Vote(1, 58, 80))).isEqualTo(new Committed(58));
  }

  @Test
  void adoptsARecordedCommit() {
    assertThat(new DecisionFunction(3).addState(1, new Committed(7))).isEqualTo(new Committed(7));
  }

  @Test
  void countsNeitherDuplicatesNorForgottenStatesAsVotes() {
    DecisionFunction function = new DecisionFunction(2);
    Vote vote = new Vote(1, 9, 5);
    assertThat(function.addState(0, vote)).isNull();
    assertThat(function.addState(0, vote)).isNull();
    assertThat(function.addState(1, new Forgotten())).isNull();
    assertThat(function.addState(1, vote)).isEqualTo(new Committed(5));
  }

  @Test
  void decidesIndependentlyOfOrder() {
    int commitCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      List<Vote> votes = new ArrayList<>();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        long lower = random.nextInt(1, 30);
        votes.add(new Vote(lower, lower + random.nextInt(50), random.nextInt(60)));
      }
      Decision expected = computeDecision(votes.toArray(Vote[]::new));
      Collections.shuffle(votes, random);
      assertThat(computeDecision(votes.toArray(Vote[]::new)))
          .as("seed %d", seed)
          .isEqualTo(expected);
      if (expected instanceof Committed committed) {
        commitCount++;
        assertThat(votes).allMatch(vote -> vote.contains(committed.version()));
      } else {
        assertThat(IntStream.range(1, 80))
            .noneMatch(version -> votes.stream().allMatch(vote -> vote.contains(version)));
      }
    }
    assertThat(commitCount).isBetween(200, 1_800);
  }

  private static Decision computeDecision(Vote... votes) {
    DecisionFunction function = new DecisionFunction(votes.length);
    for (int index = 0; index < votes.length; index++) {
      Decision decision = function.addState(index, votes[index]);
      if (decision != null) {
        return decision;
      }
    }
    throw new AssertionError("all votes imply no decision: " + Arrays.toString(votes));
  }
}
