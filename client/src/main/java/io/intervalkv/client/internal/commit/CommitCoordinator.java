package io.intervalkv.client.internal.commit;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.internal.attempt.AccessSet;
import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.KeyEntry;
import io.intervalkv.client.internal.attempt.ScanCall;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.session.ShardTable;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.codec.SmallList;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the votes of one attempt and distributes the decision. Once a prepare request is sent,
 * only durable participant states decide the outcome: after a timeout or a failure reply, a copy of
 * the request may still get a vote, and a resolver may commit.
 */
final class CommitCoordinator {
  private static final long RESOLVE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A vote this long after an abort comes from a leader that may have missed the decision. */
  private static final long LATE_VOTE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** No shard knows the decision yet. */
  private static final int NO_SHARD_ID = -1;

  private static final Decision OUTAGE_REJECTION =
      new ParticipantState.Aborted(AbortReason.SHARD_UNAVAILABLE, null);

  private final AttemptState attempt;
  private final Session session;
  private final TransactionId id;
  private final long deadlineNanos;
  private final Consumer<CommitResult> resultHandler;

  /** Omits what concurrent transactions have observed, which would only narrow the interval. */
  private final long sessionVersion;

  private final long startMicros;
  private final int sizeBytes;
  private final long intentOwnerId;
  private final int[] shardIds;
  private final List<Participant> participants;

  /** The reads that the attempt could defer, or null. */
  private final @Nullable DeferredReads deferrableReads;

  private long maxUndeferrableLower;
  private @Nullable DecisionFunction function;

  /** Leaders probably reject such a commit unless all participants are confirmed. */
  private boolean hasSuspectedParticipant;

  private boolean areParticipantsConfirmed = true;
  private boolean isSecondRoundPossible;
  private boolean isQueryingOutcome;
  private boolean isCompleted;
  private Request.@Nullable Decide decideRequest;
  private long decisionNanos;
  private long startNanos;

  CommitCoordinator(
      AttemptState attempt, long deadlineNanos, Consumer<CommitResult> resultHandler) {
    this.attempt = attempt;
    this.session = attempt.session;
    this.id = attempt.getOrCreateId();
    this.deadlineNanos = deadlineNanos;
    this.resultHandler = resultHandler;
    this.sessionVersion = attempt.reader.getReadVersion();
    this.startMicros = attempt.context.getStartMicros();
    this.sizeBytes = attempt.accesses.getSizeBytes();
    this.intentOwnerId = attempt.intents.getOwnerId();
    ShardTable<Participant> table = groupAccesses(attempt.accesses, attempt.reader.getScans());
    this.shardIds = table.copyShardIds();
    this.participants = table.getValues();
    // A retry may depend on its intents, which a deferred participant releases before any vote.
    this.deferrableReads = attempt.attemptNumber == 1 ? findDeferrableReads(sessionVersion) : null;
  }

  void sendPrepares() {
    for (int shardId : shardIds) {
      hasSuspectedParticipant |= session.getRouter().isShardSuspected(shardId);
    }
    probeParticipants(participants.iterator());
  }

  /** Returns null unless the attempt can probably commit within the validity of some reads. */
  private @Nullable DeferredReads findDeferrableReads(long sessionVersion) {
    long validThrough = Long.MAX_VALUE;
    long maxReaderVersion = sessionVersion;
    long participantBits = 0;
    for (int index = 0; index < participants.size(); index++) {
      Participant participant = participants.get(index);
      maxReaderVersion = Math.max(maxReaderVersion, participant.maxReaderVersion);
      if (participant.isDeferrable && index < DeferredReads.MAX_PARTICIPANT_COUNT) {
        validThrough = Math.min(validThrough, participant.validThrough);
        participantBits |= 1L << index;
      }
    }
    return participantBits != 0 && validThrough > maxReaderVersion
        ? new DeferredReads(validThrough, participantBits)
        : null;
  }

  private void startFirstRound() {
    DeferredReads deferredReads =
        attempt.getDeferralPolicy().shouldDeferReads() ? deferrableReads : null;
    function = new DecisionFunction(shardIds.length, deferredReads);
    int[] votingShardIds = new int[shardIds.length];
    int votingCount = 0;
    for (int index = 0; index < shardIds.length; index++) {
      if (!function.isDeferred(index)) {
        votingShardIds[votingCount++] = shardIds[index];
      }
    }
    attempt.intents.releaseNonParticipants(Arrays.copyOf(votingShardIds, votingCount));
    startNanos = session.getNowNanos();
    isSecondRoundPossible = deferredReads != null;
    for (int index = 0; index < participants.size(); index++) {
      Participant participant = participants.get(index);
      if (!function.isDeferred(index)) {
        participant.sendPrepare(deferredReads, attempt.admission.getPriority());
      }
    }
  }

  /** Its requests are never refused for overload, because the other participants hold keys. */
  private void startSecondRound() {
    isSecondRoundPossible = false;
    for (int index = 0; index < participants.size() && !isCompleted; index++) {
      Participant participant = participants.get(index);
      if (!Objects.requireNonNull(function).isDeferred(index)) {
        continue;
      }
      if (session.isClosed()) {
        participant.handleTimeout("the database session is closed");
      } else {
        participant.sendPrepare(null, RequestFrame.ADMITTED);
      }
    }
  }

  /** Follows the last vote of a first round that did not abort. */
  private void recordFirstRound() {
    attempt.getDeferralPolicy().recordRound(session.getNowNanos() - startNanos);
    if (deferrableReads != null) {
      attempt
          .getDeferralPolicy()
          .recordCandidate(maxUndeferrableLower > deferrableReads.validThrough());
    }
  }

  /** Starts the first round once each doubtful participant has answered, or else aborts. */
  private void probeParticipants(Iterator<Participant> participants) {
    CommitResult refusal = findRefusal();
    if (refusal != null) {
      completeCommit(refusal);
      return;
    }
    while (shardIds.length > 1 && participants.hasNext()) {
      Participant participant = participants.next();
      participant.isConfirmed = session.getRouter().isShardConfirmed(participant.shardId);
      if (participant.needsProbe()) {
        participant.isConfirmed = true;
        session
            .getRouter()
            .probeShard(
                participant.shardId,
                deadlineNanos,
                ShardRequester.ReplyHandler.of(
                    reply -> probeParticipants(participants),
                    error ->
                        completeCommit(
                            Objects.requireNonNullElseGet(
                                findRefusal(), () -> recordOutage(participant.shardId)))));
        return;
      }
      areParticipantsConfirmed &= participant.isConfirmed;
    }
    startFirstRound();
  }

  private CommitResult recordOutage(int shardId) {
    attempt.unavailableShardId = OptionalInt.of(shardId);
    return new CommitResult.Aborted(
        AbortReason.SHARD_UNAVAILABLE, null, "shard " + shardId + " has no reachable leader");
  }

  private ShardTable<Participant> groupAccesses(AccessSet accesses, List<ScanCall> scans) {
    Collection<KeyEntry> entries = accesses.getEntries();
    // A scan has one partition, and so one shard. The home shard may have no access.
    ShardTable<Participant> participants =
        new ShardTable<>(entries.size() + scans.size() + 1, Participant::new);
    participants.getOrCreateValue(getHomeShardId()).isDeferrable = false;
    for (KeyEntry entry : entries) {
      KeyAccess access = entry.createAccess();
      if (access != null) {
        participants.getOrCreateValue(session.findShardId(entry.key)).addAccess(entry, access);
      }
    }
    for (ScanCall scan : scans) {
      for (ScanAccess access : scan.createAccesses()) {
        participants
            .getOrCreateValue(session.findShardId(access.range().partition()))
            .addScan(access);
      }
    }
    return participants;
  }

  /** Aborts before any shard holds a key, so that an outage does not spread through held keys. */
  private @Nullable CommitResult findRefusal() {
    // A closed router fails requests from a timer, which the terminating event loop discards.
    if (session.isClosed()) {
      return new CommitResult.Aborted(
          AbortReason.UNSPECIFIED, null, "the database session is closed");
    }
    if (session.getRouter().isFull()) {
      return new CommitResult.Aborted(
          AbortReason.OVERLOADED, null, "the client has too many pending requests");
    }
    for (int shardId : shardIds) {
      if (session.getRouter().isShardUnavailable(shardId)) {
        return recordOutage(shardId);
      }
    }
    return null;
  }

  private int getHomeShardId() {
    return session.findShardId(id.attemptId().homePosition());
  }

  private void queryOutcome() {
    if (!isQueryingOutcome) {
      isQueryingOutcome = true;
      OutcomeQuery.sendQuery(
          session,
          id,
          deadlineNanos,
          decision ->
              distributeDecision(
                  decision, getHomeShardId(), OutcomeQuery.convertDecision(decision)),
          this::reportUnknownOutcome);
    }
  }

  private void reportUnknownOutcome(RuntimeException error) {
    completeCommit(new CommitResult.Unknown(id, String.valueOf(error.getMessage())));
  }

  /** Sends the decision before the result, so that closing the session then cannot lose it. */
  private void distributeDecision(Decision decision, int informedShardId, CommitResult result) {
    if (decideRequest != null) {
      return;
    }
    Request.Decide request = new Request.Decide(id.attemptId(), decision, false);
    decideRequest = request;
    decisionNanos = session.getNowNanos();
    for (Participant participant : participants) {
      if (participant.isRequested && participant.shardId != informedShardId) {
        session.getRouter().sendOneWay(participant.shardId, request);
      }
    }
    if (decision instanceof ParticipantState.Committed committed) {
      session.versions.raiseVersion(committed.version());
      long delayNanos = session.versions.computeAcknowledgementDelayNanos(committed.version());
      if (delayNanos > 0) {
        session.versions.scheduleAcknowledgement(
            delayNanos, deadlineNanos, () -> completeCommit(result), this::reportUnknownOutcome);
        return;
      }
    }
    completeCommit(result);
  }

  private void completeCommit(CommitResult result) {
    if (!isCompleted) {
      isCompleted = true;
      attempt.intents.endClaims();
      resultHandler.accept(result);
    }
  }

  private final class Participant implements ShardRequester.ReplyHandler {
    private final int shardId;
    private SmallList<KeyAccess> accesses = SmallList.getEmpty();
    private SmallList<ScanAccess> scans = SmallList.getEmpty();

    /** The failure reply to the prepare request, which explains a later rejection. */
    private @Nullable Reply refusal;

    /** Whether the attempt has only read single keys here, and this is not its home shard. */
    private boolean isDeferrable = true;

    private long validThrough = Long.MAX_VALUE;

    /** The highest {@link KeyEntry#maxReaderVersion} of the modified keys. */
    private long maxReaderVersion;

    /** Whether the shard has replied just before the prepare requests. */
    private boolean isConfirmed;

    private boolean isRequested;

    Participant(int shardId) {
      this.shardId = shardId;
    }

    void addAccess(KeyEntry entry, KeyAccess access) {
      accesses = accesses.appendElement(access);
      if (access.isWrite() || access.add() != null) {
        isDeferrable = false;
        maxReaderVersion = Math.max(maxReaderVersion, entry.maxReaderVersion);
      } else {
        validThrough = Math.min(validThrough, Objects.requireNonNull(entry.read).validThrough());
      }
    }

    void addScan(ScanAccess access) {
      scans = scans.appendElement(access);
      isDeferrable = false;
    }

    /**
     * Returns whether the shard may be in a known or suspected outage, or takes part only because
     * the id was created before the first access. Its outage must not hold the keys of the other
     * shards.
     */
    boolean needsProbe() {
      ShardRouter router = session.getRouter();
      return router.wasShardUnavailable(shardId)
          || (hasSuspectedParticipant && !isConfirmed)
          || (accesses.isEmpty() && scans.isEmpty() && !router.hasRecentReply(shardId));
    }

    void sendPrepare(@Nullable DeferredReads deferredReads, int priority) {
      sendRequest(
          new Request.Prepare(
              id.attemptId(),
              deferredReads == null ? DecisionFunction.VERSION : DecisionFunction.DEFERRING_VERSION,
              shardIds,
              sessionVersion,
              startMicros,
              attempt.attemptNumber,
              sizeBytes,
              accesses,
              scans,
              intentOwnerId,
              attempt.context.getOptions().tag(),
              deferredReads,
              areParticipantsConfirmed),
          priority);
    }

    void sendRequest(Request request, int priority) {
      isRequested = true;
      session.getRouter().sendRequest(shardId, request, priority, deadlineNanos, this);
    }

    @Override
    public void handleReply(Reply reply) {
      if (reply instanceof Reply.StateReply stateReply) {
        if (refusal == null) {
          attempt.intents.recordVote(shardId);
        }
        handleState(stateReply.state());
      } else if (refusal == null) {
        refusal = reply;
        forceVote();
      } else {
        session.schedule(RESOLVE_RETRY_NANOS, this::forceVote);
      }
    }

    @Override
    public void handleTimeout(String lastError) {
      recordVoteWait();
      completeCommit(
          new CommitResult.Unknown(id, "shard " + shardId + " did not vote: " + lastError));
    }

    @Override
    public TransactionTrace getTrace() {
      return attempt.context.trace;
    }

    /** Called when this participant ends the commit call, which has therefore waited for it. */
    private void recordVoteWait() {
      if (!isCompleted) {
        session.recordStep(
            Phase.VOTE,
            startNanos,
            shardId,
            id.attemptId(),
            attempt.context.getOptions().tag(),
            null);
      }
    }

    private void forceVote() {
      if (session.isClosed() || session.getNowNanos() >= deadlineNanos) {
        handleTimeout(Replies.describeUnexpected(Objects.requireNonNull(refusal)));
      } else if (!isCompleted) {
        sendRequest(new Request.Resolve(id.attemptId()), RequestFrame.ADMITTED);
      }
    }

    private void handleState(ParticipantState state) {
      if (decideRequest != null) {
        if (state instanceof ParticipantState.Vote
            && session.getNowNanos() - decisionNanos > LATE_VOTE_NANOS) {
          session.getRouter().sendOneWay(shardId, decideRequest);
        }
        return;
      }
      if (state instanceof ParticipantState.Forgotten) {
        queryOutcome();
        return;
      }
      if (state instanceof ParticipantState.Vote vote && !isDeferrable) {
        maxUndeferrableLower = Math.max(maxUndeferrableLower, vote.lower());
      }
      DecisionFunction votes = Objects.requireNonNull(function);
      int index = Arrays.binarySearch(shardIds, shardId);
      Decision decision = votes.addState(index, state);
      if (decision instanceof ParticipantState.Committed && !votes.isDeferred(index)) {
        recordFirstRound();
      }
      if (decision != null) {
        recordVoteWait();
        distributeDecision(
            decision, state instanceof Decision ? shardId : NO_SHARD_ID, createResult(decision));
      } else if (isSecondRoundPossible && votes.needsDeferredVotes()) {
        recordFirstRound();
        startSecondRound();
      }
    }

    /** The rejection names no shard, so later commits probe all candidates. */
    private CommitResult suspectParticipants() {
      for (Participant participant : participants) {
        if (!participant.isConfirmed) {
          session.getRouter().suspectShard(participant.shardId);
        }
      }
      return new CommitResult.Aborted(
          AbortReason.SHARD_UNAVAILABLE,
          null,
          "shard " + shardId + " cannot reach another shard of the transaction");
    }

    private CommitResult createResult(Decision decision) {
      if (decision.equals(OUTAGE_REJECTION)) {
        return suspectParticipants();
      }
      if (refusal == null || !(decision instanceof ParticipantState.Aborted aborted)) {
        return OutcomeQuery.convertDecision(decision);
      }
      AbortReason reason = aborted.reason();
      if (Replies.hasErrorCode(refusal, ErrorCode.FUTURE_VERSION)) {
        reason = AbortReason.FUTURE_VERSION;
      } else if (Replies.hasErrorCode(refusal, ErrorCode.RESTORE_IN_PROGRESS)) {
        reason = AbortReason.RESTORE_IN_PROGRESS;
      } else if (Replies.hasErrorCode(refusal, ErrorCode.PERMISSION_DENIED)) {
        reason = AbortReason.PERMISSION_DENIED;
      }
      return new CommitResult.Aborted(
          reason, aborted.key(), Replies.describeRefusal("the commit", shardId, refusal));
    }
  }
}
