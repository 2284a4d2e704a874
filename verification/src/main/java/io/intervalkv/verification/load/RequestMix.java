package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.verification.history.Attempt.Status;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Selects the workload, the options and the interface of each request, and runs it. */
final class RequestMix {

  private final List<Session> sessions;
  private final GatewayCaller gatewayCaller;
  private final IdempotentRequests idempotentRequests;
  private final OutcomeResolver resolver;
  private final Recorder recorder;

  RequestMix(
      List<Session> sessions,
      GatewayCaller gatewayCaller,
      IdempotentRequests idempotentRequests,
      OutcomeResolver resolver,
      Recorder recorder) {
    this.sessions = sessions;
    this.gatewayCaller = gatewayCaller;
    this.idempotentRequests = idempotentRequests;
    this.resolver = resolver;
    this.recorder = recorder;
  }

  void runRandomRequest(Session session, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 2 && gatewayCaller.isRunning()) {
      gatewayCaller.runSnapshot(createRequest(Workloads.SNAPSHOT, random));
    } else if (percentile < 8) {
      SnapshotReader.runSnapshot(session, createRequest(Workloads.SNAPSHOT, random));
    } else if (percentile < 10) {
      idempotentRequests.repeatRequest(
          createRequest(Workloads.IDEMPOTENT, random),
          session.createId(),
          pickIdempotentCaller(random),
          pickIdempotentCaller(random),
          pickIdempotentCaller(random));
    } else if (percentile < 11) {
      idempotentRequests.fenceRequest(
          createRequest(Workloads.IDEMPOTENT, random),
          session.createId(),
          pickIdempotentCaller(random),
          pickIdempotentCaller(random));
    } else {
      Request<RecordedTransaction> request = createRequest(Workloads.pickWorkload(random), random);
      if (percentile < 36) {
        new RetriedCall(session, request, session.createId()).run();
      } else if (percentile < 38) {
        session.runOnce(request, RequestMix::rollBack);
      } else if (percentile < 41) {
        session.runOnce(
            request, transaction -> commitDuringQuery(transaction, pickSession(random)));
      } else if (percentile < 42 && gatewayCaller.isRunning()) {
        gatewayCaller.runTransaction(request, RequestMix::rollBack);
      } else if (percentile < 56 && gatewayCaller.isRunning()) {
        gatewayCaller.runTransaction(request, RecordedTransaction::commit);
      } else {
        session.runOnce(request);
      }
    }
  }

  void runLargeUpdate(SplittableRandom random) {
    Request<RecordedTransaction> request = createRequest(Workloads.SIZE_LIMITS, random);
    pickSession(random)
        .runOnce(new Request<>(request.workload(), Session.DEFAULT_TIMEOUT, request.body()));
  }

  private <T extends RecordedView> Request<T> createRequest(
      Workloads.Workload<T> workload, SplittableRandom random) {
    long bodySeed = random.nextLong();
    long timeNanos = recorder.getNanos();
    return new Request<>(
        workload.name(),
        pickTimeout(random),
        random.nextInt(5) == 0 ? pickSession(random) : null,
        view -> workload.body().run(view, new SplittableRandom(bodySeed), timeNanos));
  }

  private Session pickSession(SplittableRandom random) {
    return Workloads.pickElement(random, sessions);
  }

  private IdempotentCaller pickIdempotentCaller(SplittableRandom random) {
    if (random.nextInt(3) == 0 && gatewayCaller.isRunning()) {
      return gatewayCaller;
    }
    Session session = pickSession(random);
    return (request, requestId, keyName, content) ->
        new RetriedCall(session, request, requestId).runWithKey(keyName, content);
  }

  /** Some timeouts are near the commit latency, which yields unknown outcomes without any fault. */
  private static Duration pickTimeout(SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 8) {
      return Duration.ofMillis(random.nextInt(1, 12));
    }
    return percentile < 70 ? Duration.ofMillis(500) : Session.DEFAULT_TIMEOUT;
  }

  private static CommitResult rollBack(RecordedTransaction transaction) {
    transaction.rollback();
    return new CommitResult.Aborted(AbortReason.UNSPECIFIED, null, "rollback");
  }

  /** An outcome query aborts a transaction that it overtakes. Both must report the same outcome. */
  private CommitResult commitDuringQuery(RecordedTransaction transaction, Session querySession) {
    String transactionId = transaction.createAttempt(Status.UNKNOWN, 0).transactionId();
    if (transactionId == null) {
      return transaction.commit();
    }
    OutcomeResolver.Target target = new OutcomeResolver.Target(transaction.getId(), transactionId);
    Thread query = Threads.startThread(recorder, () -> resolver.queryOutcome(querySession, target));
    CommitResult result = transaction.commit();
    Threads.joinAll(List.of(query));
    return result;
  }
}
