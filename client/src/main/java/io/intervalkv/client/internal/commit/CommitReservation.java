package io.intervalkv.client.internal.commit;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.internal.attempt.AccessSet;
import io.intervalkv.client.internal.attempt.Admission;
import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.KeyEntry;
import io.intervalkv.client.internal.attempt.ScanCall;
import io.intervalkv.client.internal.limiter.TransactionLimiter;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Reserves the capacity for the large prepares of one attempt before it sends any value. Otherwise
 * the nodes would divide their capacity among all offered attempts, and none would complete. Each
 * participant gets a request, which also announces the upload: while that progresses, the attempt
 * keeps its intents, and recovery does not abort it. Confined to the session's loop.
 */
final class CommitReservation {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;
  private static final int MIN_PREPARE_BYTES = SETTINGS.minLargeBytes();

  /** A smaller attempt saves the round trip, unless a node has reported a backlog. */
  private static final int MIN_ATTEMPT_BYTES = SETTINGS.minReservedBytes();

  /**
   * The backoff grows to this part of the wait. With a fixed one, a node's cost of refusals would
   * grow with its queue. See journal/two-terabytes.md.
   */
  private static final int WAIT_DIVISOR = 3;

  private final AttemptState attempt;
  private final Session session;
  private final long startNanos;
  private final long deadlineNanos;
  private final Map<Integer, Integer> bytesByShardId;
  private final long refusalNanos;
  private final Runnable commit;
  private int missingCount;

  private CommitReservation(
      AttemptState attempt,
      Map<Integer, Integer> bytesByShardId,
      long deadlineNanos,
      Runnable commit) {
    this.attempt = attempt;
    this.session = attempt.session;
    this.startNanos = session.getNowNanos();
    this.deadlineNanos = deadlineNanos;
    this.bytesByShardId = bytesByShardId;
    this.refusalNanos =
        Math.min(
            Admission.computeBulkRefusalNanos(startNanos, deadlineNanos),
            attempt.context.getRefusalNanos());
    this.commit = commit;
    this.missingCount = bytesByShardId.size();
  }

  /** Runs {@code commit}, now or later. After a refusal, the attempt's reader has failed before. */
  static void runAfterReservation(AttemptState attempt, long deadlineNanos, Runnable commit) {
    Map<Integer, Integer> bytesByShardId = findReservedBytes(attempt);
    if (bytesByShardId.isEmpty()) {
      commit.run();
    } else if (attempt.session.getNowNanos() >= attempt.context.getRefusalNanos()) {
      attempt.reader.failReader(Admission.createLateRefusal());
      commit.run();
    } else {
      var reservation = new CommitReservation(attempt, bytesByShardId, deadlineNanos, commit);
      attempt.intents.startReservationWait(reservation.refusalNanos);
      bytesByShardId.forEach(
          (shardId, sizeBytes) ->
              reservation.sendRequest(shardId, sizeBytes, SETTINGS.minBackoffNanos()));
    }
  }

  private static Map<Integer, Integer> findReservedBytes(AttemptState attempt) {
    Session session = attempt.session;
    AccessSet accesses = attempt.accesses;
    int attemptBytes = accesses.computeWeightedBytes();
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
            session.findShardId(entry.key),
            FlowControlSettings.computeWeightedBytes(access.getSizeBytes(), 1),
            Integer::sum);
      }
    }
    for (ScanCall scan : attempt.reader.getScans()) {
      for (ScanAccess access : scan.createAccesses()) {
        bytesByShardId.merge(
            session.findShardId(access.range().partition()),
            access.range().getSizeBytes(),
            Integer::sum);
      }
    }
    ShardRouter router = session.getRouter();
    if (bytesByShardId.keySet().stream().anyMatch(router::isShardUnavailable)) {
      return Map.of(); // The commit aborts without a request.
    }
    // The previous attempt may have failed because of its upload.
    boolean isNeeded =
        attemptBytes >= MIN_ATTEMPT_BYTES
            || attempt.attemptNumber > 1
            || bytesByShardId.entrySet().stream()
                .anyMatch(
                    shard ->
                        shard.getValue() >= MIN_PREPARE_BYTES
                            && router.getLeaderLoad(shard.getKey()).hasLargeBacklog());
    return isNeeded ? bytesByShardId : Map.of();
  }

  /** After a refusal, the next request follows this one by about {@code backoffNanos} or more. */
  private void sendRequest(int shardId, int sizeBytes, long backoffNanos) {
    long sendNanos = session.getNowNanos();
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
                  repeatRequest(shardId, sizeBytes, sendNanos, backoffNanos);
                } else if (--missingCount == 0) {
                  commit.run(); // Also after another failure, which the prepare then reports.
                }
              }

              @Override
              public void handleTimeout(String lastError) {
                failAttempt(
                    session.isClosed() || session.getRouter().isShardUnavailable(shardId)
                        ? session.createTimeoutException("the commit", shardId, lastError)
                        : createRefusal());
              }
            });
  }

  private void repeatRequest(int shardId, int sizeBytes, long sendNanos, long backoffNanos) {
    attempt.context.setRefusalNanos(
        Math.min(refusalNanos, TransactionLimiter.computeRefusalNanos(startNanos, deadlineNanos)));
    long dueNanos =
        sendNanos + session.getLoop().getRandom().nextLong(backoffNanos / 2, backoffNanos);
    session.schedule(
        session.getRemainingNanos(Math.min(dueNanos, refusalNanos)),
        () -> {
          if (session.isClosed()) {
            failAttempt(session.createClosedException());
          } else if (session.getRemainingNanos(refusalNanos) == 0) {
            failAttempt(createRefusal());
          } else if (missingCount > 0) {
            long waitNanos = session.getNowNanos() - startNanos;
            long maxBackoffNanos = Math.max(SETTINGS.maxBackoffNanos(), waitNanos / WAIT_DIVISOR);
            sendRequest(shardId, sizeBytes, Math.min(2 * backoffNanos, maxBackoffNanos));
          }
        });
  }

  private DatabaseOverloadedException createRefusal() {
    return new DatabaseOverloadedException(
        "the cluster is overloaded with large commits; the transaction was not admitted within "
            + TimeUnit.NANOSECONDS.toMillis(session.getNowNanos() - startNanos)
            + " ms");
  }

  private void failAttempt(RuntimeException failure) {
    if (missingCount == 0) {
      return;
    }
    missingCount = 0;
    bytesByShardId.keySet().forEach(shardId -> sendRequest(shardId, 0, 0));
    attempt.reader.failReader(failure);
    commit.run();
  }
}
