package io.intervalkv.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.transport.Handshake;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtocolObserverTest {
  private static final AttemptId ID = new AttemptId(1, 2, 3);
  private static final AttemptId DEFERRING_ID = new AttemptId(4, 5, 6);
  private static final Key KEY = Key.of("key");
  private static final Request PREPARE =
      new Request.Prepare(
          ID,
          1,
          new int[] {1, 2},
          0,
          1,
          1,
          10,
          List.of(new KeyAccess(KEY, KeyAccess.NOT_READ, true, null)),
          List.of(),
          IntentClaim.NO_OWNER);

  private final Trace trace = new Trace(null);
  private final Machine machine = new Machine("machine", new Scheduler(1, trace));
  private final ProtocolObserver observer = new ProtocolObserver(trace);

  ProtocolObserverTest() {
    observeFrame(1, PREPARE, null);
  }

  private void observeFrame(int shardId, Request request, Reply reply) {
    observer.observeFrame(
        new Frame(
            machine,
            machine,
            Handshake.Purpose.REQUESTS,
            new byte[0],
            new RequestFrame(1, shardId, 1, request),
            reply,
            request));
  }

  private void reportState(int shardId, ParticipantState state) {
    observeFrame(shardId, PREPARE, new Reply.StateReply(state));
  }

  private void reportRead(long writeVersion, long validThrough) {
    observeFrame(
        1,
        new Request.Read(0, 0, List.of(KEY)),
        new Reply.ReadReply(
            List.of(new ReadResult(null, writeVersion, writeVersion, validThrough))));
  }

  @Test
  void derivesCommitFromVotesAndRejectsOtherOutcomes() {
    reportState(1, new Vote(10, 30, 50));
    assertThat(observer.findDecision(ID)).isNull();
    reportState(2, new Vote(20, 90, 60));
    assertThat(observer.findDecision(ID)).isEqualTo(new Committed(30));
    assertThatThrownBy(() -> reportState(1, new Committed(29)))
        .hasMessageContaining("has the outcome");
    assertThatThrownBy(() -> reportState(2, Aborted.UNSPECIFIED))
        .hasMessageContaining("has the outcome");
  }

  @Test
  void rejectsSecondVote() {
    reportState(1, new Vote(10, 30, 50));
    reportState(1, new Vote(10, 30, 50));
    assertThatThrownBy(() -> reportState(1, new Vote(10, 30, 51)))
        .hasMessageContaining("second vote");
  }

  @Test
  void rejectsVoteAfterRejection() {
    reportState(1, Aborted.UNSPECIFIED);
    reportState(2, Aborted.UNSPECIFIED);
    reportState(2, new Vote(10, 30, 50));
    assertThatThrownBy(() -> reportState(1, new Vote(10, 30, 50)))
        .hasMessageContaining("after its rejection");
  }

  @Test
  void rejectsAbortThatContradictsLaterVotes() {
    observeFrame(1, new Request.Resolve(ID), null);
    reportState(1, Aborted.UNSPECIFIED);
    reportState(1, new Vote(10, 30, 50));
    assertThatThrownBy(() -> reportState(2, new Vote(10, 30, 50)))
        .hasMessageContaining("according to its votes");
  }

  @Test
  void rejectsDecisionsThatNoVotesImply() {
    assertThatThrownBy(() -> reportState(1, new Committed(5)))
        .hasMessageContaining("before all votes");
    assertThatThrownBy(
            () -> observeFrame(1, new Request.Decide(ID, Aborted.UNSPECIFIED, false), null))
        .hasMessageContaining("no reply implies");
  }

  /** Prepares an attempt on shards 1 to 4 whose reads on the last three are valid through 100. */
  private Request prepareDeferringAttempt() {
    Request prepare =
        new Request.Prepare(
            DEFERRING_ID,
            DecisionFunction.DEFERRING_VERSION,
            new int[] {1, 2, 3, 4},
            0,
            1,
            1,
            10,
            List.of(),
            List.of(),
            IntentClaim.NO_OWNER,
            TransactionTag.NONE,
            new DeferredReads(100, 0b1110));
    observeFrame(1, prepare, null);
    return prepare;
  }

  @Test
  void requiresDeferredVotesForCommitAboveTheirReads() {
    Request prepare = prepareDeferringAttempt();
    assertThatThrownBy(() -> observeFrame(1, prepare, new Reply.StateReply(new Committed(101))))
        .hasMessageContaining("before all votes");
    observeFrame(1, prepare, new Reply.StateReply(new Vote(101, 200, 150)));
    observeFrame(2, prepare, new Reply.StateReply(new Vote(10, 200, 150)));
    assertThat(observer.findFinalDecision(DEFERRING_ID)).isEqualTo(Aborted.UNSPECIFIED);
    assertThatThrownBy(() -> observeFrame(1, prepare, new Reply.StateReply(new Committed(150))))
        .hasMessageContaining("before all votes");
  }

  @Test
  void rejectsDeferredVoteAfterCommitWithinTheReads() {
    Request prepare = prepareDeferringAttempt();
    observeFrame(1, prepare, new Reply.StateReply(new Vote(10, 200, 150)));
    assertThat(observer.findDecision(DEFERRING_ID)).isEqualTo(new Committed(100));
    assertThatThrownBy(() -> observeFrame(2, prepare, new Reply.StateReply(new Vote(10, 200, 150))))
        .hasMessageContaining("had a second round");
  }

  @Test
  void rejectsCommitInsidePromisedScanRange() {
    reportState(1, new Vote(10, 30, 20));
    reportState(2, new Vote(10, 30, 20));
    reportEmptyScan(new byte[] {1}, 40);
    reportEmptyScan(new byte[0], 19);
    observer.verifyReadRanges();
    reportEmptyScan(new byte[0], 20);
    assertThatThrownBy(observer::verifyReadRanges).hasMessageContaining("inside the range");
  }

  private void reportEmptyScan(byte[] startSort, long validThrough) {
    observeFrame(
        1,
        new Request.Scan(0, 0, new ScanRange(KEY, startSort, null), 10, false, null),
        new Reply.ScanReply(List.of(), null, 5, validThrough));
  }

  @Test
  void rejectsCommitInsidePromisedReadRange() {
    reportState(1, new Vote(10, 30, 20));
    reportState(2, new Vote(10, 30, 20));
    reportRead(5, 19);
    reportRead(20, 40);
    observer.verifyReadRanges();
    reportRead(5, 20);
    assertThatThrownBy(observer::verifyReadRanges).hasMessageContaining("inside the range");
  }
}
