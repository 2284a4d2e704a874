package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.KeyHolder;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.PrepareUpload;
import io.intervalkv.server.statemachine.Responder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests that name an attempt: prepares, decisions, and the queries of resolvers and
 * clients.
 */
final class CommitService {
  private static final Reply FORGOTTEN = new Reply.StateReply(new Forgotten());
  private static final Aborted ABORTED_BY_RECOVERY =
      new Aborted(AbortReason.ABORTED_BY_RECOVERY, null);

  /** Covers retransmissions, and still frees the keys of a dead client within a second. */
  private static final long UPLOAD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private final LoopContext loopContext;
  private final VersionBounds bounds;
  private final AttemptTable attempts;
  private final PrepareService prepares;
  private final DecisionRecorder decisions;
  private final RecoveryService recovery;
  private final IntentTable intents;

  CommitService(
      LoopContext loopContext,
      VersionBounds bounds,
      AttemptTable attempts,
      PrepareService prepares,
      DecisionRecorder decisions,
      RecoveryService recovery,
      IntentTable intents) {
    this.loopContext = loopContext;
    this.bounds = bounds;
    this.attempts = attempts;
    this.prepares = prepares;
    this.decisions = decisions;
    this.recovery = recovery;
    this.intents = intents;
  }

  void handleReserve(Request.Reserve request, Responder responder) {
    responder.reservePrepare();
    PrepareUpload upload = responder.findUpload(request.id());
    if (upload != null) {
      intents.watchUpload(request, upload);
    }
  }

  void handlePrepare(Request.Prepare request, Responder responder) {
    attempts.findAttempt(request.id(), new PrepareHandler(request, responder));
  }

  void handleResolve(AttemptId id, Responder responder) {
    attempts.findAttempt(id, new DeferringResolveHandler(id, responder));
  }

  void handleVoteQuery(AttemptId id, Responder responder) {
    attempts.findAttempt(id, new VoteQueryHandler(responder));
  }

  void handleOutcomeQuery(AttemptId id, Responder responder) {
    attempts.findAttempt(id, new OutcomeHandler(id, responder));
  }

  /** Ignoring a decision is always safe, because recovery derives it from the votes again. */
  void handleDecide(Request.Decide request) {
    ShardAttempt attempt = attempts.getUndecidedAttempt(request.id());
    if (attempt == null) {
      return;
    }
    if (request.decision() instanceof Committed committed
        && (!attempt.isVoted()
            || !attempt.getVote().contains(committed.version())
            || bounds.isFutureVersion(committed.version()))) {
      loopContext.countEvent("refused_decisions");
    } else if (attempt.isVoted()) {
      if (!request.isFromResolver()) {
        recovery.recordClientDecision(attempt);
      }
      decisions.logDecision(
          attempt,
          request.decision(),
          request.isFromResolver()
              ? DecisionRecorder.Source.RESOLVER
              : DecisionRecorder.Source.CLIENT);
    } else {
      prepares.abortValidation(attempt, (Aborted) request.decision(), request.isFromResolver());
    }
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
    public void handleFound(ShardAttempt attempt) {
      loopContext.countEvent("duplicate_prepares");
      attempt.setConnectionId(responder.getConnectionId());
      prepares.sendStateAfterValidation(attempt, responder);
    }

    @Override
    public void handleMissing() {
      ShardAttempt attempt =
          attempts.addAttempt(request.id(), request.startMicros(), request.tag());
      attempt.setConnectionId(responder.getConnectionId());
      PrepareUpload upload = responder.findUpload(request.id());
      // Before format 7, another participant may run 0.3.0, which rejects at once.
      attempt.setUploadObserved(
          upload != null
              && upload.isObservable()
              && loopContext.getClusterMap().getFormat().activeVersion() >= FormatRange.VERSION_7);
      prepares.startValidation(attempt, request, responder);
      if (upload != null && attempt.isValidating()) {
        intents.suspendExpiry(request.intentOwnerId());
      }
    }

    @Override
    public void handleForgotten() {
      responder.sendReply(FORGOTTEN);
    }
  }

  /** Reports the vote or decision, and leaves an unknown id free to get a vote. */
  private final class VoteQueryHandler implements AttemptTable.LookupHandler {
    private final Responder responder;

    VoteQueryHandler(Responder responder) {
      this.responder = responder;
    }

    @Override
    public void handleFound(ShardAttempt attempt) {
      prepares.sendStateAfterValidation(attempt, responder);
    }

    @Override
    public void handleMissing() {
      handleForgotten();
    }

    @Override
    public void handleForgotten() {
      responder.sendReply(FORGOTTEN);
    }
  }

  /** Reports the vote or decision. Without either it logs a rejection, so no later vote exists. */
  private class ResolveHandler implements AttemptTable.LookupHandler {
    final Responder responder;
    final AttemptId id;

    ResolveHandler(AttemptId id, Responder responder) {
      this.id = id;
      this.responder = responder;
    }

    @Override
    public void handleFound(ShardAttempt attempt) {
      if (attempt.isValidating()) {
        loopContext.countEvent("recovery_rejections");
        prepares.abortValidation(attempt, ABORTED_BY_RECOVERY, /* isFromResolver= */ true);
      }
      prepares.sendState(attempt, responder);
    }

    @Override
    public void handleMissing() {
      loopContext.countEvent("recovery_rejections");
      ShardAttempt attempt = attempts.addAttempt(id, id.creationMicros(), TransactionTag.NONE);
      decisions.logRejection(attempt, ABORTED_BY_RECOVERY, /* isFromResolver= */ true);
      prepares.sendState(attempt, responder);
    }

    @Override
    public void handleForgotten() {
      responder.sendReply(FORGOTTEN);
    }
  }

  /** Logs no rejection while the prepare of a live client is arriving or being logged. */
  private final class DeferringResolveHandler extends ResolveHandler {
    DeferringResolveHandler(AttemptId id, Responder responder) {
      super(id, responder);
    }

    @Override
    public void handleFound(ShardAttempt attempt) {
      if (attempt.isValidating() && findForeignUpload() != null) {
        loopContext.countEvent("deferred_rejections");
        prepares.sendStateAfterValidation(attempt, responder);
      } else {
        super.handleFound(attempt);
      }
    }

    @Override
    public void handleMissing() {
      PrepareUpload upload = findForeignUpload();
      if (upload != null
          && loopContext.getEventLoop().getMonotonicNanos() - upload.getProgressNanos()
              < UPLOAD_TIMEOUT_NANOS) {
        loopContext.countEvent("deferred_rejections");
        responder.sendReply(FORGOTTEN);
      } else {
        super.handleMissing();
      }
    }

    /** The client itself asks only after its prepare was refused. */
    private @Nullable PrepareUpload findForeignUpload() {
      PrepareUpload upload = responder.findUpload(id);
      return upload == null || upload.getConnectionId() == responder.getConnectionId()
          ? null
          : upload;
    }
  }

  /** Like a resolve request, but resolves an undecided vote instead of reporting it. */
  private final class OutcomeHandler extends ResolveHandler {
    OutcomeHandler(AttemptId id, Responder responder) {
      super(id, responder);
    }

    @Override
    public void handleFound(ShardAttempt attempt) {
      if (!attempt.isVoted()) {
        super.handleFound(attempt);
        return;
      }
      recovery.waitForDecision(
          attempt,
          new KeyHolder.DecisionWaiter() {
            @Override
            public void handleDecision(Decision decision) {
              prepares.sendState(attempt, responder);
            }

            @Override
            public void handleTimeout(KeyHolder undecided) {
              responder.sendReply(
                  new Reply.Failure(
                      ErrorCode.WAIT_EXPIRED,
                      "id "
                          + undecided.getId()
                          + " is undecided, because a participant does not answer"));
            }
          });
      recovery.startResolution(attempt);
    }
  }
}
