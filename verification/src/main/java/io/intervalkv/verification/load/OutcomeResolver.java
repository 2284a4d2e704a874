package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Queries every unknown outcome, and a sample of the known ones, from several sessions. */
final class OutcomeResolver {
  private static final int KNOWN_OUTCOME_SAMPLE_PERIOD = 53;

  /** An attempt whose outcome is queried. */
  record Target(long attemptId, String transactionId) {}

  private final Recorder recorder;
  private final Queue<Target> allTargets = new ConcurrentLinkedQueue<>();
  private final Queue<Target> pendingTargets = new ConcurrentLinkedQueue<>();

  OutcomeResolver(Recorder recorder) {
    this.recorder = recorder;
  }

  void trackAttempt(Attempt attempt) {
    String transactionId = attempt.transactionId();
    if (transactionId == null
        || (attempt.status() != Status.UNKNOWN
            && attempt.id() % KNOWN_OUTCOME_SAMPLE_PERIOD != 0)) {
      return;
    }
    Target target = new Target(attempt.id(), transactionId);
    allTargets.add(target);
    // A query finishes the transaction, so one third is left to the cluster's own recovery.
    if (attempt.id() % 3 != 0) {
      // Two threads take these at about the same time, so that their queries race.
      pendingTargets.addAll(List.of(target, target));
    }
  }

  /** Makes one pending query, or waits briefly. */
  void queryNextOutcome(Session session) {
    Target target = pendingTargets.poll();
    if (target == null || !queryOutcome(session, target)) {
      if (target != null) {
        pendingTargets.add(target);
      }
      Threads.sleep(Duration.ofMillis(20));
    }
  }

  List<Target> listTargets() {
    return List.copyOf(allTargets);
  }

  /** Records the outcome of {@code target}. Returns false if the query should be repeated. */
  boolean queryOutcome(Session session, Target target) {
    TransactionId id = TransactionId.parse(target.transactionId());
    try {
      CommitResult outcome =
          recorder.timeCall(
              "getOutcome", Session.DEFAULT_TIMEOUT, () -> session.getDatabase().getOutcome(id));
      switch (outcome) {
        case CommitResult.Committed(long version) ->
            recorder.record(
                new Event.OutcomeQuery(
                    target.attemptId(), session.getNumber(), recorder.getNanos(), true, version));
        case CommitResult.Aborted _ ->
            recorder.record(
                new Event.OutcomeQuery(
                    target.attemptId(), session.getNumber(), recorder.getNanos(), false, 0));
        default ->
            recorder.recordAnomaly(
                ViolationKind.UNDOCUMENTED_BEHAVIOR,
                "getOutcome returned " + outcome + " for " + target);
      }
      return true;
    } catch (DatabaseUnavailableException unavailable) {
      return false;
    } catch (OutcomeExpiredException expired) {
      recorder.recordAnomaly(ViolationKind.OUTCOME_EXPIRED, target + ": " + expired.getMessage());
      return true;
    }
  }
}
