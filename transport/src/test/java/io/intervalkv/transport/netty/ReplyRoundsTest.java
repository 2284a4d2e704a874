package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplyRoundsTest {
  private static final long INTERVAL_NANOS = 4_000_000;

  private final ReplyRounds rounds = new ReplyRounds();
  private final ReplyRounds.Progress first = rounds.addLoop();
  private final ReplyRounds.Progress second = rounds.addLoop();

  @Test
  void completesEachOfOverlappingRoundsWithItsLastLoop() {
    proposeRound(1, first, second);
    for (int roundNumber = 1; roundNumber < 10; roundNumber++) {
      proposeRound(roundNumber + 1, first, second);
      assertThat(commitRound(roundNumber, roundNumber % 2 == 0 ? first : second)).isFalse();
      assertThat(commitRound(roundNumber, roundNumber % 2 == 0 ? second : first)).isTrue();
      assertThat(first.publishProgress()).as("an iteration without a commit").isFalse();
    }
  }

  @Test
  void awaitsNoLoopThatHasSkippedTheRound() {
    proposeRound(1, first);
    proposeRound(2, second);
    assertThat(commitRound(1, first)).isTrue();
  }

  @Test
  void completesARoundAgainWhenASlowerShardCommitsIt() {
    proposeRound(1, first, second);
    commitRound(1, first);
    commitRound(1, second);
    proposeRound(2, first, second);
    assertThat(commitRound(1, first)).isTrue();
    assertThat(commitRound(2, second)).isFalse();
  }

  @Test
  void awaitsAStalledLoopOnlyForThreeRounds() {
    for (int roundNumber = 1; roundNumber < 10; roundNumber++) {
      proposeRound(roundNumber, first, second);
      assertThat(commitRound(roundNumber, first)).isEqualTo(roundNumber > 3);
    }
    assertThat(commitRound(9, second)).isTrue();
    proposeRound(10, first, second);
    assertThat(commitRound(10, first)).isFalse();
  }

  @Test
  void delaysRepliesOnlyWhileRoundsContinue() {
    assertThat(rounds.getMaxDelayNanos(1)).isZero();
    proposeRound(1, first);
    assertThat(rounds.getMaxDelayNanos(2 * INTERVAL_NANOS)).isEqualTo(INTERVAL_NANOS * 3 / 2);
    assertThat(rounds.getMaxDelayNanos(5 * INTERVAL_NANOS)).isZero();
  }

  private static void proposeRound(long roundNumber, ReplyRounds.Progress... loops) {
    for (ReplyRounds.Progress loop : loops) {
      loop.recordProposals(roundNumber, roundNumber * INTERVAL_NANOS, INTERVAL_NANOS);
      assertThat(loop.publishProgress()).isFalse();
    }
  }

  private static boolean commitRound(long roundNumber, ReplyRounds.Progress loop) {
    loop.recordCommit(roundNumber);
    return loop.publishProgress();
  }
}
