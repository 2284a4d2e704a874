package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.diagnostics.Blocker;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's record of one id. The legal transitions are: validating to voted, validating to
 * decided (a rejection), and voted to decided.
 */
final class Attempt {
  /** Receives exactly one of the two calls. */
  interface DecisionWaiter {
    void handleDecision(Decision decision);

    void handleTimeout(Attempt attempt);
  }

  /** A waiter, and the monotonic time at which it stops waiting. */
  record Wait(DecisionWaiter waiter, long deadlineNanos) {}

  final AttemptId id;

  /** When the transaction's first attempt started, which is its priority. */
  final long startMicros;

  /** The connection of the latest prepare request, or 0. */
  long connectionId;

  /** Set while validating. */
  @Nullable PrepareValidation validation;

  /** The keys that are held while voted: those of the writes, the adds and the reads, in order. */
  List<KeyState> heldStates = List.of();

  /** In deadline order; null if empty. */
  @Nullable Deque<Wait> waits;

  /** The monotonic time at which recovery starts if the attempt is still undecided. */
  long resolveAtNanos = Long.MAX_VALUE;

  /** How long this attempt may block another before recovery starts. */
  long blockingLimitNanos;

  boolean isResolving;

  TransactionTag tag = TransactionTag.NONE;

  private @Nullable Accept accept;

  /** The written and added keys of the vote; null until a scan needs them. */
  private Key @Nullable [] sortedModifiedKeys;

  private @Nullable Decision decision;
  private CommandLog.@Nullable Batch batch;

  Attempt(AttemptId id, long startMicros) {
    this.id = id;
    this.startMicros = startMicros;
  }

  void setVoted(Accept newAccept, CommandLog.Batch acceptBatch) {
    if (batch != null) {
      throw new InvariantViolationError("second vote for id=" + id);
    }
    validation = null;
    accept = newAccept;
    batch = acceptBatch;
  }

  void setDecided(Decision newDecision, CommandLog.Batch decisionBatch) {
    if (decision != null) {
      throw new InvariantViolationError("second decision for id=" + id + ": " + newDecision);
    }
    validation = null;
    accept = null;
    sortedModifiedKeys = null;
    heldStates = List.of();
    decision = newDecision;
    batch = decisionBatch;
  }

  /** Returns whether the attempt has a vote and no decision. */
  boolean isVoted() {
    return accept != null;
  }

  boolean isDecided() {
    return decision != null;
  }

  Accept getAccept() {
    return Objects.requireNonNull(accept, "attempt is not voted");
  }

  /**
   * Returns whether this voted attempt writes or adds in {@code range}. One validation asks this
   * for up to 10,000 ranges, so a linear search of as many keys would stall the event loop.
   */
  boolean modifiesRange(ScanRange range) {
    if (sortedModifiedKeys == null) {
      sortedModifiedKeys = getAccept().getModifiedKeys().sorted().toArray(Key[]::new);
    }
    return range.containsAnyKey(sortedModifiedKeys);
  }

  /** Returns the lowest version at which this voted attempt can commit. */
  long getLower() {
    return getAccept().vote().lower();
  }

  /** Returns the highest version at which this voted attempt can commit. */
  long getUpper() {
    return getAccept().vote().upper();
  }

  /** Describes this attempt to the slow log of a request that waits for {@code key}. */
  Blocker createBlocker(@Nullable Key key) {
    return new Blocker(key, id, tag);
  }

  /** Returns the entry that holds the latest transition. */
  CommandLog.Batch getBatch() {
    return Objects.requireNonNull(batch, "attempt is validating");
  }

  /**
   * Sends the present vote or decision once its entry is committed. Before that, a change of leader
   * could lose it, and the next leader could answer differently.
   */
  void sendState(Responder responder) {
    Reply reply = new Reply.StateReply(decision != null ? decision : getAccept().vote());
    getBatch().runAfterApplied(() -> responder.sendReply(reply));
  }
}
