package io.intervalkv.server.shard;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serves a data shard for one term. All its state is derived from the log, and dropped with it. */
final class ShardLeader implements LeaderService {
  private static final Reply FORGOTTEN = new Reply.StateReply(new Forgotten());
  private static final Aborted ABORTED_BY_RECOVERY =
      new Aborted(AbortReason.ABORTED_BY_RECOVERY, null);

  private final LeaderContext context;
  private final Runnable stopCallback;
  private final RequestChecker checker;
  private final RetentionService retention;

  /**
   * The requests that arrive while the state of earlier terms is being restored; null afterwards.
   */
  private @Nullable List<Runnable> deferredRequests = new ArrayList<>();

  ShardLeader(LeaderContext context, Runnable stopCallback) {
    this.context = context;
    this.stopCallback = stopCallback;
    this.checker = new RequestChecker(context);
    this.retention = new RetentionService(context);
    context.ledger.restoreState(this::startServing);
  }

  private void startServing() {
    if (context.isStopped()) {
      return;
    }
    // The clients of inherited votes have probably sent their decisions to the previous leader.
    context
        .attempts
        .getUndecidedAttempts()
        .forEach(attempt -> context.recovery.resolveWithin(attempt, 0));
    retention.logBounds();
    new IdempotencyExpiry(context, this).start();
    RowPreloader.startPreload(context);
    List<Runnable> requests = Objects.requireNonNull(deferredRequests);
    deferredRequests = null;
    requests.forEach(Runnable::run);
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    if (deferredRequests != null) {
      deferredRequests.add(() -> handleRequest(request, responder));
      return;
    }
    if (!admitRequest(
        context.restoreLock.checkRequest(request, responder.getRestoreRunId()), responder)) {
      return;
    }
    switch (request) {
      case Request.Read read -> {
        if (admitRequest(checker.checkRead(read), responder)) {
          if (read.claim() == null) {
            new PointRead(context, read, responder, null).start();
          } else {
            context.intents.startRead(read, read.claim(), responder);
          }
        }
      }
      case Request.Scan scan -> {
        if (admitRequest(checker.checkScan(scan), responder)) {
          if (scan.claim() != null) {
            context.intents.claimRange(scan.range(), scan.claim(), responder);
          }
          new PageRead.Scan(context, scan, responder).start();
        }
      }
      case Request.Enumerate enumerate -> {
        if (admitRequest(checker.checkEnumeration(enumerate), responder)) {
          new PageRead.Enumeration(context, enumerate, responder).start();
        }
      }
      case Request.Pin pin -> {
        if (admitRequest(checker.checkPin(pin), responder)) {
          context.pins.logPin(pin, responder);
        }
      }
      case Request.GetFreshVersion _ -> sendFreshVersion(responder);
      case Request.UpdateRestore update -> {
        if (admitRequest(checker.checkRestore(update.record()), responder)) {
          context.restoreLock.logRecord(update.record(), responder);
        }
      }
      case Request.UpdateIntents update ->
          context.intents.updateIntents(update.ownerId(), update.isRelease());
      case Request.Prepare prepare -> {
        if (admitRequest(checker.checkPrepare(prepare), responder)) {
          context.attempts.findAttempt(prepare.id(), new PrepareHandler(prepare, responder));
        }
      }
      case Request.Decide decide -> handleDecide(decide);
      case Request.Resolve resolve ->
          context.attempts.findAttempt(resolve.id(), new ResolveHandler(resolve.id(), responder));
      case Request.GetOutcome query -> {
        if (admitRequest(checker.checkOutcomeQuery(query), responder)) {
          context.attempts.findAttempt(query.id(), new OutcomeHandler(query.id(), responder));
        }
      }
      case Request.ListUndecided list ->
          responder.sendReply(context.diagnostics.listUndecidedVotes(list.minAgeMillis()));
      case Request.ReportLowDiskSpace report -> retention.handleLowDiskSpace(report, responder);
      case Request.ReportResolved report -> retention.handleReport(report, responder);
      case Request.GetClusterMap _,
          Request.GetStatus _,
          Request.ConfirmDisk _,
          Request.GetChecksum _,
          Request.MembershipRequest _ ->
          responder.sendReply(
              new Reply.Failure(
                  ErrorCode.INVALID_REQUEST,
                  "a data shard does not serve " + request.getClass().getSimpleName()));
    }
  }

  /** Sends {@code failure} and returns false, unless it is null. */
  private static boolean admitRequest(Reply.@Nullable Failure failure, Responder responder) {
    if (failure != null) {
      responder.sendReply(failure);
    }
    return failure == null;
  }

  /** The commit of the barrier proves that no later leader has logged a vote. */
  private void sendFreshVersion(Responder responder) {
    long version = context.computeVersionCoveringVotes(0);
    context
        .logReportedVersion(version)
        .runAfterApplied(() -> responder.sendReply(new Reply.VersionReply(version)));
  }

  /** Ignoring a decision is always safe, because recovery derives it from the votes again. */
  private void handleDecide(Request.Decide request) {
    Attempt attempt = context.attempts.getUndecidedAttempt(request.id());
    if (attempt == null) {
      return;
    }
    if (request.decision() instanceof Committed committed
        && (!attempt.isVoted()
            || !attempt.getAccept().vote().contains(committed.version())
            || context.isFutureVersion(committed.version()))) {
      context.loop.countEvent("refused_decisions");
    } else if (attempt.isVoted()) {
      context.ledger.logDecision(attempt, request.decision(), request.isFromResolver());
    } else {
      context.ledger.logRejection(attempt, (Aborted) request.decision(), request.isFromResolver());
    }
  }

  long getElapsedMicros() {
    return context.retentionClock.getElapsedMicros();
  }

  void handleApplied(long index) {
    context.log.handleApplied(index);
  }

  @Override
  public void handleConnectionClosed(long connectionId) {
    if (deferredRequests == null) {
      context.recovery.handleConnectionClosed(connectionId);
      context.intents.handleConnectionClosed(connectionId);
    }
  }

  @Override
  public List<ContendedKey> getContendedKeys() {
    return context.contention.getContendedKeys();
  }

  @Override
  public long getMaxUndecidedMillis() {
    return context.diagnostics.getMaxUndecidedMillis();
  }

  @Override
  public void stop() {
    context.stop();
    stopCallback.run();
  }

  /** Validates a new id. The first vote is final, so a duplicate gets the recorded state. */
  private final class PrepareHandler implements AttemptTable.LookupHandler {
    private final Request.Prepare request;
    private final Responder responder;

    PrepareHandler(Request.Prepare request, Responder responder) {
      this.request = request;
      this.responder = responder;
    }

    @Override
    public void handleFound(Attempt attempt) {
      context.loop.countEvent("duplicate_prepares");
      attempt.connectionId = responder.getConnectionId();
      if (attempt.validation != null) {
        attempt.validation.addResponder(responder);
      } else {
        attempt.sendState(responder);
      }
    }

    @Override
    public void handleMissing() {
      Attempt attempt = context.attempts.addAttempt(request.id(), request.startMicros());
      attempt.connectionId = responder.getConnectionId();
      if (context.isFutureVersion(request.sessionVersion())) {
        context.ledger.logRejection(
            attempt, new Aborted(AbortReason.FUTURE_VERSION, null), /* isFromResolver= */ false);
        attempt.sendState(responder);
      } else {
        new PrepareValidation(context, attempt, request, responder).start();
      }
    }

    @Override
    public void handleForgotten() {
      responder.sendReply(FORGOTTEN);
    }
  }

  /** Reports the vote or decision. Without either it logs a rejection, so no later vote exists. */
  private class ResolveHandler implements AttemptTable.LookupHandler {
    final Responder responder;
    private final AttemptId id;

    ResolveHandler(AttemptId id, Responder responder) {
      this.id = id;
      this.responder = responder;
    }

    @Override
    public void handleFound(Attempt attempt) {
      if (!attempt.isVoted() && !attempt.isDecided()) {
        context.loop.countEvent("recovery_rejections");
        context.ledger.logRejection(attempt, ABORTED_BY_RECOVERY, /* isFromResolver= */ true);
      }
      attempt.sendState(responder);
    }

    @Override
    public void handleMissing() {
      handleFound(context.attempts.addAttempt(id, id.creationMicros()));
    }

    @Override
    public void handleForgotten() {
      responder.sendReply(FORGOTTEN);
    }
  }

  /** Like a resolve request, but resolves an undecided vote instead of reporting it. */
  private final class OutcomeHandler extends ResolveHandler {
    OutcomeHandler(AttemptId id, Responder responder) {
      super(id, responder);
    }

    @Override
    public void handleFound(Attempt attempt) {
      if (!attempt.isVoted()) {
        super.handleFound(attempt);
        return;
      }
      context.recovery.waitForDecision(
          attempt,
          new Attempt.DecisionWaiter() {
            @Override
            public void handleDecision(ParticipantState.Decision decision) {
              attempt.sendState(responder);
            }

            @Override
            public void handleTimeout(Attempt undecided) {
              responder.sendReply(
                  new Reply.Failure(
                      ErrorCode.OVERLOADED,
                      "id "
                          + undecided.id
                          + " is undecided, because a participant does not answer"));
            }
          });
      context.recovery.startResolution(attempt);
    }
  }
}
