package io.intervalkv.server.shard;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.Responder;
import org.jspecify.annotations.Nullable;

/** Serves a data shard for one term. All its state is derived from the log, and dropped with it. */
final class ShardLeader implements LeaderService {
  private static final Reply FORGOTTEN = new Reply.StateReply(new Forgotten());
  private static final Aborted ABORTED_BY_RECOVERY =
      new Aborted(AbortReason.ABORTED_BY_RECOVERY, null);

  private final LeaderContext context;
  private final Runnable stopCallback;
  private final RequestChecker checker;
  private final KeyTable keyTable;
  private final AttemptTable attemptTable;
  private final VoteLedger ledger;
  private final RecoveryService recovery;

  ShardLeader(LeaderContext context, Runnable stopCallback) {
    this.context = context;
    this.stopCallback = stopCallback;
    this.checker = new RequestChecker(context);
    this.keyTable = new KeyTable(context);
    this.attemptTable = new AttemptTable(context);
    this.ledger = new VoteLedger(context, keyTable, attemptTable);
    this.recovery = new RecoveryService(context, attemptTable, ledger);
    for (ShardCommand.Accept accept : context.applied.getUndecidedVotes()) {
      context.loop.countEvent("restored_votes");
      // The client has probably sent its decision to the previous leader.
      recovery.resolveWithin(ledger.restoreVote(accept), 0);
    }
    new RetentionService(context, attemptTable).logBounds();
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    switch (request) {
      case Request.Read read -> {
        if (isAdmitted(checker.checkRead(read), responder)) {
          new ReadOperation(context, keyTable, recovery, read, responder).start();
        }
      }
      case Request.Prepare prepare -> {
        if (isAdmitted(checker.checkPrepare(prepare), responder)) {
          attemptTable.findAttempt(prepare.id(), new PrepareHandler(prepare, responder));
        }
      }
      case Request.Decide decide -> handleDecide(decide);
      case Request.Resolve resolve ->
          attemptTable.findAttempt(resolve.id(), new ResolveHandler(resolve.id(), responder));
      case Request.GetOutcome query -> {
        if (isAdmitted(checker.checkOutcomeQuery(query), responder)) {
          attemptTable.findAttempt(query.id(), new OutcomeHandler(query.id(), responder));
        }
      }
      case Request.GetClusterMap _, Request.GetStatus _, Request.ReportResolved _ ->
          responder.sendReply(
              new Reply.Failure(
                  ErrorCode.INVALID_REQUEST,
                  "a data shard does not serve " + request.getClass().getSimpleName()));
    }
  }

  private static boolean isAdmitted(Reply.@Nullable Failure failure, Responder responder) {
    if (failure != null) {
      responder.sendReply(failure);
    }
    return failure == null;
  }

  /** Ignoring a decision is always safe, because recovery derives it from the votes again. */
  private void handleDecide(Request.Decide request) {
    Attempt attempt = attemptTable.getUndecidedAttempt(request.id());
    if (attempt == null) {
      return;
    }
    if (request.decision() instanceof Committed committed
        && (!attempt.isVoted()
            || !attempt.getAccept().vote().contains(committed.version())
            || context.isFutureVersion(committed.version()))) {
      context.loop.countEvent("refused_decisions");
    } else if (attempt.isVoted()) {
      ledger.logDecision(attempt, request.decision(), request.isFromResolver());
    } else {
      ledger.logRejection(attempt, (Aborted) request.decision(), request.isFromResolver());
    }
  }

  void handleApplied(long index) {
    context.log.handleApplied(index);
  }

  @Override
  public void handleConnectionClosed(long connectionId) {
    recovery.handleConnectionClosed(connectionId);
  }

  @Override
  public long getMaxUndecidedMillis() {
    return ledger.getMaxUndecidedMillis();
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
      Attempt attempt = attemptTable.addAttempt(request.id(), request.startMicros());
      attempt.connectionId = responder.getConnectionId();
      if (context.isFutureVersion(request.sessionVersion())) {
        ledger.logRejection(
            attempt, new Aborted(AbortReason.FUTURE_VERSION, null), /* isFromResolver= */ false);
        attempt.sendState(responder);
      } else {
        new PrepareValidation(context, keyTable, ledger, recovery, attempt, request, responder)
            .start();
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
        ledger.logRejection(attempt, ABORTED_BY_RECOVERY, /* isFromResolver= */ true);
      }
      attempt.sendState(responder);
    }

    @Override
    public void handleMissing() {
      handleFound(attemptTable.addAttempt(id, id.creationMicros()));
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
      recovery.waitForDecision(
          attempt,
          new Attempt.DecisionWaiter() {
            @Override
            public void handleDecision() {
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
      recovery.startResolution(attempt);
    }
  }
}
