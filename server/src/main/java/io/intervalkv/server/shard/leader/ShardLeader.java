package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.RangeTable;
import io.intervalkv.server.shard.concurrency.Validator;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.concurrency.VoteLedger;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves a data shard for one term: creates the leader's components, and passes each request to
 * one. All their state is derived from the log, and dropped with the term.
 */
final class ShardLeader implements LeaderService {
  private final ShardStateMachine stateMachine;

  /** Schedules all timers of this leader, and is closed when the term ends. */
  private final ScopedEventLoop term;

  private final CommandLog log;
  private final KeyTable keys;
  private final VersionBounds bounds;
  private final VoteLedger ledger;
  private final RetentionClockDriver retentionClock;
  private final PinTable pins;
  private final RestoreLock restoreLock;
  private final ContentionTracker contention;
  private final LeaderDiagnostics diagnostics;
  private final RecoveryService recovery;
  private final ReadService reads;
  private final SharedVersionQuery versionQuery;
  private final IntentTable intents;
  private final CommitService commits;
  private final RequestChecker checker;
  private final RetentionService retention;
  private final FeedService feeds;
  private final IdempotencyExpiry idempotencyExpiry;
  private final RowExpiry rowExpiry;
  private final LeaderStateTransfer stateTransfer;
  private final Prefetcher prefetcher;
  private final Prefetcher.Tables tables;
  private final Runnable stopCallback;

  /**
   * The requests that arrive while the state of earlier terms is being restored; null afterwards.
   */
  private @Nullable List<Runnable> deferredRequests = new ArrayList<>();

  ShardLeader(
      ShardContext context,
      ShardSettings settings,
      ShardInfo shard,
      ShardState store,
      ShardStateMachine stateMachine,
      KeyTable keys,
      Prefetcher prefetcher,
      Proposer proposer,
      Runnable stopCallback) {
    this.stateMachine = stateMachine;
    this.keys = keys;
    this.prefetcher = prefetcher;
    this.stopCallback = stopCallback;
    int shardId = shard.shardId();
    EventLoop eventLoop = context.getEventLoop();
    term = new ScopedEventLoop(eventLoop, "the term of shard " + shardId);
    long maxVersion = stateMachine.getMaxVersion();

    log =
        new CommandLog(
            context.getProposalScheduler(),
            payload -> {
              context.getDiagnostics().proposals().reportProposal();
              return proposer.propose(payload);
            },
            store,
            stateMachine.getLastCommandIndex(),
            stateMachine.getFormatVersion());
    this.bounds = new VersionBounds(context, log, settings, stateMachine);
    AttemptTable attempts = new AttemptTable(context, store, stateMachine, log, bounds, settings);
    RangeTable ranges = new RangeTable(eventLoop, attempts, log.getInheritedBatch(), maxVersion);
    EffectiveRoundTrip roundTrip = new EffectiveRoundTrip(context);
    ParticipantRequester participantRequester = new ParticipantRequester(context, shardId);
    SharedIntents sharedIntents = new SharedIntents(eventLoop);
    Validator validator =
        new Validator(
            context,
            participantRequester::canWaitFor,
            store,
            stateMachine,
            bounds,
            keys,
            ranges,
            roundTrip,
            sharedIntents::findEffectiveLease);
    ledger = new VoteLedger(context, log, bounds, keys, ranges, attempts);

    retentionClock = new RetentionClockDriver(context, term, settings, stateMachine, attempts, log);
    pins = new PinTable(context, shardId, log, bounds, attempts, retentionClock, stateMachine);
    restoreLock = new RestoreLock(log, bounds, stateMachine.getRestore(), context.getClusterMap());
    contention = new ContentionTracker(eventLoop);
    diagnostics = new LeaderDiagnostics(context, shardId, attempts);
    DecisionRecorder decisions = new DecisionRecorder(context, ledger, roundTrip, diagnostics);
    VoteCollector collector =
        new VoteCollector(context, term, shardId, decisions, roundTrip, participantRequester);
    recovery =
        new RecoveryService(context, term, settings, shardId, attempts, decisions, collector);
    ReadCoordinator coordinator =
        new ReadCoordinator(context, shardId, stateMachine, bounds, restoreLock, recovery);
    reads = new ReadService(coordinator, term, store, log, bounds, keys, ranges, attempts);
    versionQuery = new SharedVersionQuery(context, term);
    intents =
        new IntentTable(context, term, keys, ranges, roundTrip, contention, reads, sharedIntents);
    PrepareService prepares =
        new PrepareService(
            context,
            term,
            settings,
            log,
            bounds,
            validator,
            ledger,
            roundTrip,
            restoreLock,
            contention,
            intents,
            decisions,
            recovery,
            participantRequester);
    commits = new CommitService(context, bounds, attempts, prepares, decisions, recovery, intents);
    checker = new RequestChecker(context, shard, log, bounds, pins);
    retention =
        new RetentionService(
            context, term, settings, shardId, stateMachine, log, bounds, pins, retentionClock);
    RowDeleter deleter = new RowDeleter(context, shardId, this::handleRequest);
    idempotencyExpiry =
        new IdempotencyExpiry(context, term, settings, shardId, store, stateMachine, deleter);
    rowExpiry =
        new RowExpiry(context, term, settings, store, stateMachine, log, retentionClock, deleter);
    feeds =
        new FeedService(
            context,
            term,
            settings,
            store,
            stateMachine.getFeeds(),
            log,
            bounds,
            retention,
            retentionClock);
    stateTransfer =
        new LeaderStateTransfer(bounds, keys, ranges, roundTrip, recovery, intents, sharedIntents);
    tables = new Prefetcher.Tables(keys, attempts, intents);
  }

  void startTerm(@Nullable LeaderState inheritedState) {
    if (inheritedState != null) {
      stateTransfer.importReadVersions(inheritedState.readVersions());
    }
    ledger.restoreState(stateMachine, () -> startServing(inheritedState));
  }

  private void startServing(@Nullable LeaderState inheritedState) {
    if (term.isClosed()) {
      return;
    }
    recovery.watchInheritedVotes(
        inheritedState == null ? List.of() : inheritedState.votes(), stateMachine.getDecisionLag());
    if (inheritedState != null) {
      stateTransfer.importIntents(inheritedState);
    }
    retention.logBounds();
    feeds.startAdvancing();
    idempotencyExpiry.scheduleFirstPass();
    List<Runnable> requests = Objects.requireNonNull(deferredRequests);
    deferredRequests = null;
    requests.forEach(Runnable::run);
  }

  @Override
  public void announceRequest(Request request) {
    prefetcher.addRequest(tables, request);
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    prefetcher.prefetchRequests();
    if (deferredRequests != null) {
      deferredRequests.add(() -> handleRequest(request, responder));
      return;
    }
    if (!admitByReplicatedState(
        restoreLock.checkRequest(request, responder.getRestoreRunId()), responder)) {
      return;
    }
    switch (request) {
      case Request.Read read -> {
        if (admitRequest(checker.checkRead(read), responder)) {
          if (read.claim() == null) {
            reads.readKeys(read, null, responder);
          } else {
            intents.startRead(read, read.claim(), responder);
          }
        }
      }
      case Request.Scan scan -> {
        if (admitRequest(checker.checkScan(scan), responder)) {
          if (scan.claim() != null) {
            intents.claimRange(scan.range(), scan.claim(), responder);
          }
          reads.scanRange(scan, responder);
        }
      }
      case Request.Enumerate enumerate -> {
        if (admitRequest(checker.checkEnumeration(enumerate), responder)) {
          reads.enumerateRows(enumerate, responder);
        }
      }
      case Request.Pin pin -> {
        if (admitByReplicatedState(checker.checkPin(pin), responder)) {
          pins.logPin(pin, responder);
        }
      }
      case Request.FeedRequest feedRequest -> feeds.handleRequest(feedRequest, responder);
      case Request.GetFreshVersion _ -> reads.sendFreshVersion(responder);
      case Request.GetClusterVersion _ -> versionQuery.addCaller(responder);
      case Request.UpdateRestore update -> {
        if (admitRequest(checker.checkRestore(update.record()), responder)) {
          restoreLock.logRecord(update.record(), responder);
        }
      }
      case Request.UpdateIntents update ->
          intents.updateIntents(update.ownerId(), update.isRelease());
      case Request.Prepare prepare -> {
        if (admitRequest(checker.checkPrepare(prepare, responder.getMapEpoch()), responder)) {
          commits.handlePrepare(prepare, responder);
        }
      }
      case Request.Decide decide -> commits.handleDecide(decide);
      case Request.Resolve resolve -> commits.handleResolve(resolve.id(), responder);
      case Request.GetVote query -> commits.handleVoteQuery(query.id(), responder);
      case Request.GetOutcome query -> {
        if (admitRequest(checker.checkOutcomeQuery(query), responder)) {
          commits.handleOutcomeQuery(query.id(), responder);
        }
      }
      case Request.Reserve reserve -> commits.handleReserve(reserve, responder);
      case Request.ListUndecided list ->
          responder.sendReply(diagnostics.listUndecidedVotes(list.minAgeMillis()));
      case Request.ReportLowDiskSpace report -> retention.handleLowDiskSpace(report, responder);
      case Request.ReportResolved report -> retention.handleReport(report, responder);
      default ->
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

  /**
   * Like {@link #admitRequest}, but sends {@code failure} only after a barrier. It is final, and a
   * later leader may have created the pin, or changed the restore lock.
   */
  private boolean admitByReplicatedState(Reply.@Nullable Failure failure, Responder responder) {
    if (failure != null) {
      bounds.logReportedVersion(0).runAfterApplied(() -> responder.sendReply(failure));
    }
    return failure == null;
  }

  long getElapsedMicros() {
    return retentionClock.getElapsedMicros();
  }

  void handleApplied(long index) {
    log.handleApplied(index, callbacks -> prefetcher.prefetchReplies(keys, callbacks));
    keys.unpinAppliedRows();
    rowExpiry.scheduleNewEntries();
  }

  @Override
  public void handleConnectionClosed(long connectionId) {
    if (deferredRequests == null) {
      recovery.handleConnectionClosed(connectionId);
      intents.handleConnectionClosed(connectionId);
    }
  }

  @Override
  public List<ContendedKey> getContendedKeys() {
    return contention.getContendedKeys();
  }

  @Override
  public long getMaxUndecidedMillis() {
    return diagnostics.getMaxUndecidedMillis();
  }

  @Override
  public void flushCommands() {
    // Each transfer would otherwise extend the retention periods by up to a maintenance interval.
    retentionClock.logElapsedTime();
    log.proposeOpenBatch();
  }

  @Override
  public @Nullable LeaderState exportState() {
    if (!term.isClosed()) {
      throw new InvariantViolationError("a serving leader exports its read versions");
    }
    return deferredRequests == null ? stateTransfer.exportState() : null;
  }

  @Override
  public void stop() {
    term.close();
    log.stopProposing();
    ledger.close();
    intents.releaseBudget();
    prefetcher.discardRequests();
    stopCallback.run();
  }
}
