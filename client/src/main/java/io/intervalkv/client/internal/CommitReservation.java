package io.intervalkv.client.internal;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reserves the capacity for the large prepares of one attempt before it sends any value. Otherwise
 * the nodes would divide their capacity among all offered attempts, and none would complete.
 * Confined to the session's loop.
 */
final class CommitReservation {
  private static final int MIN_PREPARE_BYTES = FlowControlSettings.DEFAULT.minLargeBytes();

  /** A smaller attempt saves the round trip, unless a node has reported a backlog. */
  private static final int MIN_ATTEMPT_BYTES = FlowControlSettings.DEFAULT.minReservedBytes();

  private final Attempt attempt;
  private final Session session;
  private final Admission admission;
  private final Map<Integer, Integer> bytesByShardId;
  private final long refusalNanos;
  private final Runnable commit;
  private int missingCount;

  private CommitReservation(
      Attempt attempt,
      Admission admission,
      Map<Integer, Integer> bytesByShardId,
      long deadlineNanos,
      Runnable commit) {
    this.attempt = attempt;
    this.session = attempt.session;
    this.admission = admission;
    this.bytesByShardId = bytesByShardId;
    this.refusalNanos = admission.startWait(deadlineNanos);
    this.commit = commit;
    this.missingCount = bytesByShardId.size();
  }

  /** Runs {@code commit}, now or later. After a refusal, the attempt's reader has failed before. */
  static void runAfterReservation(
      Attempt attempt, Admission admission, long deadlineNanos, Runnable commit) {
    Map<Integer, Integer> bytesByShardId = findReservedBytes(attempt.session, attempt.accesses);
    if (bytesByShardId.isEmpty()) {
      commit.run();
    } else {
      var reservation =
          new CommitReservation(attempt, admission, bytesByShardId, deadlineNanos, commit);
      bytesByShardId.forEach(reservation::sendRequest);
    }
  }

  private static Map<Integer, Integer> findReservedBytes(Session session, AccessSet accesses) {
    int attemptBytes = accesses.getSizeBytes();
    // After a violation, the commit aborts without a request, and an add has no value.
    if (attemptBytes < MIN_PREPARE_BYTES
        || session.isClosed()
        || accesses.findViolation() != null) {
      return Map.of();
    }
    Map<Integer, Integer> bytesByShardId = new TreeMap<>();
    for (KeyEntry entry : accesses.getEntries()) {
      KeyAccess access = entry.createAccess();
      if (access != null) {
        bytesByShardId.merge(
            session.findShardId(entry.key.getHashPosition()), access.getSizeBytes(), Integer::sum);
      }
    }
    ShardRouter router = session.getRouter();
    if (bytesByShardId.keySet().stream().anyMatch(router::isShardUnavailable)) {
      return Map.of(); // The commit aborts without a request.
    }
    bytesByShardId.values().removeIf(bytes -> bytes < MIN_PREPARE_BYTES);
    boolean isNeeded =
        attemptBytes >= MIN_ATTEMPT_BYTES
            || bytesByShardId.keySet().stream()
                .anyMatch(shardId -> router.getLeaderLoad(shardId).hasLargeBacklog());
    return isNeeded ? bytesByShardId : Map.of();
  }

  private void sendRequest(int shardId, int sizeBytes) {
    session
        .getRouter()
        .sendRequest(
            shardId,
            new Request.Reserve(
                attempt.getOrCreateId().attemptId(), attempt.context.getStartMicros(), sizeBytes),
            sizeBytes == 0 ? session.computeDeadlineNanos() : refusalNanos,
            new ShardRequester.ReplyHandler() {
              @Override
              public void handleReply(Reply reply) {
                if (missingCount == 0) {
                  return;
                }
                if (Replies.hasErrorCode(reply, ErrorCode.NOT_ADMITTED)) {
                  repeatRequest(shardId, sizeBytes);
                } else if (--missingCount == 0) {
                  commit.run(); // Also after another failure, which the prepare then reports.
                }
              }

              @Override
              public void handleTimeout(String lastError) {
                failAttempt(
                    session.isClosed() || session.getRouter().isShardUnavailable(shardId)
                        ? session.createTimeoutException("the commit", shardId, lastError)
                        : admission.createRefusal());
              }
            });
  }

  private void repeatRequest(int shardId, int sizeBytes) {
    session.getLoad().recordDeferral(session.getLoop().getMonotonicNanos());
    if (session.getLoad().isShedding()) {
      failAttempt(admission.createRefusal());
    } else {
      sendRequest(shardId, sizeBytes);
    }
  }

  private void failAttempt(RuntimeException failure) {
    if (missingCount == 0) {
      return;
    }
    missingCount = 0;
    bytesByShardId.keySet().forEach(shardId -> sendRequest(shardId, 0));
    attempt.reader.failReader(failure);
    commit.run();
  }
}
