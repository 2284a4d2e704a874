package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Correct validation never reaches these checks, so only direct calls show that they work. */
class TransitionInvariantTest {
  private static final CounterAdd ADD = new CounterAdd(1, 0, 9);

  private final KeyState state = new KeyState(Key.of("key"), 0);

  @Test
  void refusesSecondVoteAndSecondDecision() {
    ShardAttempt attempt = createVotedAttempt(10, Vote.UNBOUNDED);
    assertViolation(() -> attempt.setVoted(attempt.getAccept(), new KeyState[0], null));

    attempt.setDecided(new Committed(10), null);
    assertViolation(() -> attempt.setDecided(Aborted.UNSPECIFIED, null));
  }

  @Test
  void letsOnlyEarlierReaderJoinWriter() {
    state.addWriter(createVotedAttempt(10, Vote.UNBOUNDED), null);

    state.addReader(createVotedAttempt(1, 9));
    assertViolation(() -> state.addReader(createVotedAttempt(1, 10)));
    assertViolation(() -> state.addWriter(createVotedAttempt(20, 30), null));
    assertViolation(() -> state.addAdder(createVotedAttempt(20, 30), ADD));
  }

  @Test
  void letsOnlyLaterModificationJoinReader() {
    state.addReader(createVotedAttempt(1, 10));

    assertViolation(() -> state.addWriter(createVotedAttempt(10, 30), null));
    assertViolation(() -> state.addAdder(createVotedAttempt(10, 30), ADD));
    state.addAdder(createVotedAttempt(11, 30), ADD);
    assertViolation(() -> state.addReader(createVotedAttempt(1, 11)));
    assertViolation(() -> state.addWriter(createVotedAttempt(40, 50), null));
  }

  @Test
  void refusesToDropHeldKeyOrToReleaseForeignHold() {
    state.addPin();
    state.addPin();
    state.addReader(createVotedAttempt(1, 10));

    assertViolation(() -> state.removeHolder(createVotedAttempt(1, 10)));
    assertThat(state.removePin()).isFalse();
    assertViolation(state::removePin);
  }

  private static void assertViolation(ThrowingCallable action) {
    assertThatThrownBy(action).isInstanceOf(InvariantViolationError.class);
  }

  static ShardAttempt createVotedAttempt(long lower, long upper) {
    AttemptId id = new AttemptId(lower, upper, 0);
    ShardAttempt attempt = new ShardAttempt(id, 0, TransactionTag.NONE);
    Vote vote = new Vote(lower, upper, lower);
    attempt.setVoted(
        new Accept(id, 1, 1, new int[] {1}, null, vote, List.of(), List.of(), List.of(), List.of()),
        new KeyState[0],
        null);
    return attempt;
  }
}
