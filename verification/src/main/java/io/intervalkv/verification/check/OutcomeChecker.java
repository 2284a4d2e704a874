package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.HashMap;
import java.util.Map;

/** Determines the outcome of each attempt, and checks that all answers about it agree. */
final class OutcomeChecker {
  private OutcomeChecker() {}

  static void resolveOutcomes(History history, Findings findings) {
    for (Event.OutcomeQuery query : history.getEvents(Event.OutcomeQuery.class)) {
      ResolvedAttempt resolved = history.findAttempt(query.attemptId());
      if (resolved != null) {
        applyQuery(resolved, query, findings);
      }
    }
    for (ResolvedAttempt reader : history.getAttempts()) {
      for (Read read : reader.attempt.reads()) {
        ResolvedAttempt writer = history.findAttempt(read.writerId());
        if (writer != null) {
          // Without this, an unanswered outcome query would make a correct read look wrong.
          if (writer.status == Status.UNKNOWN && read.writeVersion() != Read.NO_VERSION) {
            writer.status = Status.COMMITTED;
            writer.version = read.writeVersion();
            findings.addCount("outcome_inferred_count", 1);
          }
          writer.confirmedNanos = Math.min(writer.confirmedNanos, reader.attempt.endNanos());
        }
      }
    }
    long inferredCount = findings.getStatistic("outcome_inferred_count");
    if (inferredCount > 0) {
      findings.addGap(inferredCount + " outcomes are known only from the data");
    }
    checkRequests(history, findings);
  }

  private static void applyQuery(
      ResolvedAttempt resolved, Event.OutcomeQuery query, Findings findings) {
    findings.addCount("outcome_query_count", 1);
    if (resolved.status == Status.UNKNOWN) {
      resolved.status = query.isCommitted() ? Status.COMMITTED : Status.ABORTED;
      resolved.version = query.version();
    }
    if (resolved.isCommitted() != query.isCommitted() || resolved.version != query.version()) {
      findings.addViolation(ViolationKind.OUTCOME_CHANGED, query + " contradicts " + resolved);
    } else if (query.isCommitted()) {
      resolved.confirmedNanos = Math.min(resolved.confirmedNanos, query.endNanos());
    }
  }

  private static void checkRequests(History history, Findings findings) {
    Map<Long, ResolvedAttempt> commitsByRequest = new HashMap<>();
    for (ResolvedAttempt resolved : history.getAttempts()) {
      if (resolved.isCommitted()) {
        ResolvedAttempt other = commitsByRequest.put(resolved.attempt.requestId(), resolved);
        if (other != null) {
          findings.addViolation(
              ViolationKind.DUPLICATE_COMMIT, other + " and " + resolved + " are one request");
        }
      }
    }
    for (Event.Response response : history.getEvents(Event.Response.class)) {
      findings.addCount("replay_count", response.isReplayed() ? 1 : 0);
      ResolvedAttempt commit = commitsByRequest.get(response.requestId());
      if (commit == null
          || commit.attempt.id() != response.attemptId()
          || commit.version != response.version()) {
        findings.addViolation(
            ViolationKind.WRONG_REPLAY, response + " differs from the request's commit: " + commit);
      }
    }
    for (Event.Fence fence : history.getEvents(Event.Fence.class)) {
      findings.addCount("fence_count", 1);
      ResolvedAttempt commit = commitsByRequest.get(fence.requestId());
      if (commit != null
          && (fence.attemptId() == Event.Fence.ALL_ATTEMPTS
              || fence.attemptId() == commit.attempt.id())) {
        findings.addViolation(
            ViolationKind.COMMIT_AFTER_FAILURE,
            fence + " contradicts the request's commit: " + commit);
      }
    }
    for (Event.RestoredResponse response : history.getEvents(Event.RestoredResponse.class)) {
      findings.addCount("restored_replay_count", response.attemptId() == 0 ? 0 : 1);
      ResolvedAttempt commit = commitsByRequest.get(response.requestId());
      long expectedAttemptId =
          commit != null && commit.version <= response.backupVersion() ? commit.attempt.id() : 0;
      if (response.attemptId() != expectedAttemptId) {
        findings.addViolation(
            ViolationKind.WRONG_REPLAY, response + " contradicts the request's commit: " + commit);
      }
    }
  }
}
