package io.intervalkv.simulation.workload;

import io.intervalkv.bench.history.History;
import io.intervalkv.bench.history.HistoryChecker;
import io.intervalkv.bench.history.TransactionRecord;
import io.intervalkv.bench.history.Violation;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.simulation.check.ProtocolObserver;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.simulation.runtime.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Collects the attempts of all clients on one logical clock, and checks them at the end. */
final class HistoryRecorder {
  private final DataSet dataSet;
  private final Trace trace;
  private final History history = new History();
  private final List<RecordedAttempt> attempts = new ArrayList<>();
  private long time;

  HistoryRecorder(DataSet dataSet, Trace trace) {
    this.dataSet = dataSet;
    this.trace = trace;
  }

  DataSet getDataSet() {
    return dataSet;
  }

  List<RecordedAttempt> getAttempts() {
    return attempts;
  }

  /** Returns a logical time that is above all earlier ones. */
  long advanceTime() {
    return ++time;
  }

  void printLine(Supplier<String> line) {
    trace.printLine(line);
  }

  RecordedAttempt recordAttempt(Transaction transaction, int sessionId) {
    RecordedAttempt attempt =
        new RecordedAttempt(this, transaction, attempts.size() + 1L, sessionId);
    attempts.add(attempt);
    return attempt;
  }

  void recordToken(RecordedAttempt attempt, int sourceSessionId, long tokenTime) {
    history.addSessionToken(attempt.getNumber(), sourceSessionId, tokenTime);
  }

  void recordQueryResult(RecordedAttempt attempt, CommitResult result) {
    history.addOutcomeReport(
        attempt.getNumber(),
        switch (result) {
          case CommitResult.Committed committed -> committed.version();
          case CommitResult.Aborted _ -> 0;
          case CommitResult.NoWrites _, CommitResult.Unknown _ ->
              throw new SimulationFailure(
                  "the outcome query for transaction "
                      + attempt.getNumber()
                      + " returned "
                      + result);
        });
  }

  /**
   * Checks the history. The frames supply one more report of each outcome, which settles unknown
   * attempts, and exposes an attempt that committed although {@code runTransaction} repeated it.
   */
  void verifyHistory(ProtocolObserver observer) {
    for (RecordedAttempt attempt : attempts) {
      history.addTransaction(attempt.createRecord());
      TransactionId id = attempt.findId();
      Decision decision = id == null ? null : observer.findFinalDecision(id.attemptId());
      if (decision != null) {
        history.addOutcomeReport(
            attempt.getNumber(),
            decision instanceof ParticipantState.Committed committed ? committed.version() : 0);
      } else if (attempt.getOutcome() == TransactionRecord.Outcome.UNKNOWN) {
        trace.addCount("check.unsettled_attempts", 1);
      }
    }
    trace.addCount("check.attempts", attempts.size());
    List<Violation> violations =
        HistoryChecker.findViolations(
            history,
            new HistoryChecker.Options(
                true, 0, key -> key + " " + dataSet.getKeys().get((int) key)));
    if (!violations.isEmpty()) {
      throw new SimulationFailure(
          violations.getFirst() + " (the first of " + violations.size() + " violations)");
    }
  }
}
