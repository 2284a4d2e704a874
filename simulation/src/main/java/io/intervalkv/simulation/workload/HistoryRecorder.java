package io.intervalkv.simulation.workload;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.TransactionId;
import io.intervalkv.history.History;
import io.intervalkv.history.HistoryChecker;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.Violation;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.simulation.check.ProtocolObserver;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Collects the attempts of all clients on one clock, and checks them at the end. */
final class HistoryRecorder {
  private final DataSet dataSet;
  private final Scheduler scheduler;
  private final Trace trace;
  private final History history = new History();
  private final List<RecordedAttempt> attempts = new ArrayList<>();
  private final Map<Long, IdempotentRequest> requestsByAttempt = new TreeMap<>();
  private final Map<Long, Long> commitVersionsByAttempt = new HashMap<>();
  private final List<FencedCall> fencedCalls = new ArrayList<>();
  private final long idempotencyRetentionMicros;
  private long time;

  HistoryRecorder(DataSet dataSet, Duration idempotencyRetention, Scheduler scheduler) {
    this.idempotencyRetentionMicros = TimeUnit.MICROSECONDS.convert(idempotencyRetention);
    this.dataSet = dataSet;
    this.scheduler = scheduler;
    this.trace = scheduler.getTrace();
  }

  DataSet getDataSet() {
    return dataSet;
  }

  History getHistory() {
    return history;
  }

  List<RecordedAttempt> getAttempts() {
    return attempts;
  }

  /** Returns the simulated time in nanoseconds, raised above all earlier results. */
  long advanceTime() {
    time = Math.max(time + 1, scheduler.getNowNanos());
    return time;
  }

  void printLine(Supplier<String> line) {
    trace.printLine(line);
  }

  RecordedAttempt recordAttempt(ReadView view, int sessionId, long startTime) {
    RecordedAttempt attempt =
        new RecordedAttempt(this, view, attempts.size() + 1L, sessionId, startTime);
    attempts.add(attempt);
    return attempt;
  }

  void recordToken(RecordedAttempt attempt, int sourceSessionId, long tokenTime) {
    history.addSessionToken(attempt.getNumber(), sourceSessionId, tokenTime);
  }

  void recordRequest(RecordedAttempt attempt, IdempotentRequest request) {
    requestsByAttempt.put(attempt.getNumber(), request);
    attempt.useIdempotencyRow(getRowKeyNumber(request));
  }

  private long getRowKeyNumber(IdempotentRequest request) {
    return dataSet.getKeys().size() + request.nameIndex();
  }

  /** A replayed result claims that the attempt which computed it committed {@code request}. */
  void recordReplay(IdempotentRequest request, long attemptNumber, long commitVersion) {
    if (!request.equals(requestsByAttempt.get(attemptNumber))) {
      throw new SimulationFailure(
          request
              + " got the result of transaction "
              + attemptNumber
              + ", which ran another request");
    }
    recordOutcomeReport(attemptNumber, commitVersion);
  }

  void recordFencedCall(FencedCall call) {
    trace.addCount("check.fenced_calls", 1);
    fencedCalls.add(call);
  }

  private void verifyFences(long attemptNumber, IdempotentRequest request) {
    long version = commitVersionsByAttempt.getOrDefault(attemptNumber, 0L);
    for (FencedCall call : fencedCalls) {
      if (version > 0
          && call.excludesCommit(request, attemptNumber, version, idempotencyRetentionMicros)) {
        throw new SimulationFailure(
            "transaction %d committed at version %d despite %s"
                .formatted(attemptNumber, version, call));
      }
    }
  }

  void verifyMismatch(IdempotentRequest request) {
    if (requestsByAttempt.values().stream()
        .noneMatch(other -> other.nameIndex() == request.nameIndex() && !other.equals(request))) {
      throw new SimulationFailure(request + " got a mismatch, but no other request has its key");
    }
  }

  private void recordOutcomeReport(long attemptNumber, long commitVersion) {
    history.addOutcomeReport(attemptNumber, commitVersion);
    history.addAcknowledgement(attemptNumber, advanceTime(), commitVersion);
    commitVersionsByAttempt.merge(attemptNumber, commitVersion, Math::max);
  }

  /** Adds a delete of the attempt's idempotency row at the earliest version that is allowed. */
  private void addRowExpiry(long attemptNumber, IdempotentRequest request) {
    long commitVersion = commitVersionsByAttempt.getOrDefault(attemptNumber, 0L);
    if (commitVersion > 0) {
      history.addTransaction(
          new TransactionRecord(
              -attemptNumber,
              -1,
              0,
              TransactionRecord.NEVER,
              TransactionRecord.Outcome.COMMITTED,
              commitVersion + idempotencyRetentionMicros,
              List.of(),
              List.of(
                  new TransactionRecord.Write(
                      getRowKeyNumber(request), TransactionRecord.ABSENT))));
    }
  }

  private String describeKey(long keyNumber) {
    List<Key> keys = dataSet.getKeys();
    return keyNumber
        + " "
        + (keyNumber < keys.size() ? keys.get((int) keyNumber) : "(an idempotency row)");
  }

  void recordQueryResult(RecordedAttempt attempt, CommitResult result) {
    recordOutcomeReport(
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
      TransactionRecord record = attempt.createRecord();
      history.addTransaction(record);
      commitVersionsByAttempt.merge(record.id(), record.commitVersion(), Math::max);
      TransactionId id = attempt.findId();
      Decision decision = id == null ? null : observer.findFinalDecision(id.attemptId());
      if (decision != null) {
        recordOutcomeReport(
            attempt.getNumber(),
            decision instanceof ParticipantState.Committed committed ? committed.version() : 0);
      } else if (attempt.getOutcome() == TransactionRecord.Outcome.UNKNOWN) {
        trace.addCount("check.unsettled_attempts", 1);
      }
    }
    requestsByAttempt.forEach(this::verifyFences);
    requestsByAttempt.forEach(this::addRowExpiry);
    trace.addCount("check.attempts", attempts.size());
    List<Violation> violations =
        HistoryChecker.findViolations(
            history, new HistoryChecker.Options(true, 0, this::describeKey));
    if (!violations.isEmpty()) {
      throw new SimulationFailure(
          violations.getFirst() + " (the first of " + violations.size() + " violations)");
    }
  }
}
