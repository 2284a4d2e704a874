package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.server.loop.IntentBudget;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.loop.ProposalScheduler;
import io.intervalkv.server.loop.RoundClock;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.server.shard.leader.DataShard;
import io.intervalkv.server.shard.leader.Prefetcher;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.state.RecoveredReplica;
import io.intervalkv.storage.state.ReplicaState;
import io.intervalkv.storage.state.StateExecutors;
import io.intervalkv.storage.state.StateStore;
import io.intervalkv.storage.state.StateStoreSettings;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Shard 1 of two, on the production state store. The test commits the log, changes the leader and
 * mocks shard 2 and the metadata shard.
 */
final class ShardHarness implements ShardContext, ShardRequester, BlockingExecutor {
  static final int OTHER_SHARD_ID = 2;
  private static final int ENDPOINT = Endpoints.createEndpoint(1, 0);
  private static final long MIDDLE = HashRange.SPACE_SIZE / 2;
  private static final Membership MEMBERSHIP = new Membership(List.of(ENDPOINT), List.of());

  record SentRequest(int shardId, Request request, ReplyHandler handler) {}

  /** A request's reply, which is null until it is sent. */
  static final class Call implements Responder {
    Reply reply;
    int keyWaitCount;
    int reservedValueBytes;
    final Map<Phase, Blocker> blockersByPhase = new EnumMap<>(Phase.class);

    @Override
    public void endPhase(Phase phase, Blocker blocker) {
      blockersByPhase.put(phase, blocker);
      keyWaitCount += phase == Phase.KEY_WAIT ? 1 : 0;
    }

    @Override
    public void sendReply(Reply newReply) {
      assertThat(reply).as("earlier reply").isNull();
      reply = newReply;
    }

    @Override
    public void reserveValueBytes(int valueBytes, Runnable lookup) {
      reservedValueBytes = valueBytes;
      lookup.run();
    }

    @Override
    public long getConnectionId() {
      return 1;
    }

    @Override
    public long getMapEpoch() {
      return 1;
    }

    ParticipantState getState() {
      return ((Reply.StateReply) reply).state();
    }

    ParticipantState.Vote getVote() {
      return (ParticipantState.Vote) getState();
    }

    AbortReason getAbortReason() {
      return ((ParticipantState.Aborted) getState()).reason();
    }

    ReadResult getResult() {
      return ((Reply.ReadReply) reply).results().getFirst();
    }

    Reply.ScanReply getPage() {
      return (Reply.ScanReply) reply;
    }

    ErrorCode getErrorCode() {
      return ((Reply.Failure) reply).code();
    }
  }

  final ManualEventLoop loop = new ManualEventLoop();
  final List<SentRequest> sentRequests = new ArrayList<>();
  final Map<String, Integer> eventCounts = new HashMap<>();

  /** A replacement takes effect with the next leader. */
  RowCache rowCache = new RowCache(1 << 20);

  /** A replacement takes effect with the next leader. */
  ShardSettings settings = ShardSettings.DEFAULT;

  /** A replacement takes effect with the next leader. */
  IntentBudget intentBudget = new IntentBudget(Long.MAX_VALUE);

  /** A replacement takes effect with the next leader. */
  ParticipantMonitor participantMonitor = new ParticipantMonitor(loop, Long.MAX_VALUE);

  long roundTripNanos;
  final List<String> slowLines = new ArrayList<>();
  final LoopDiagnostics diagnostics =
      new LoopDiagnostics(
          new TransactionMetrics(), new SlowLog(loop, SlowLog.DEFAULT_THRESHOLD, slowLines::add));

  /** The {@link Request.GetVote} requests, which are not among the other sent requests. */
  final Deque<SentRequest> voteQueries = new ArrayDeque<>();

  /** While false, proposals stay uncommitted. */
  boolean isCommitting = true;

  /** While true, storage tasks run, but their callbacks go to {@link #deferredCallbacks}. */
  boolean isDeferringCallbacks;

  final Deque<Runnable> deferredCallbacks = new ArrayDeque<>();

  /** While true, the metadata shard answers each report with the reported time. */
  boolean isWatermarkAdvancing;

  /** The highest time that the shard has reported to the metadata shard. */
  long reportedResolvedMicros;

  private final ClusterMap map =
      new ClusterMap(
          1,
          1,
          List.of(new NodeInfo(1, new NodeAddress("localhost", 1), "a", 1)),
          new ShardInfo(0, HashRange.EMPTY, List.of(ENDPOINT)),
          List.of(
              new ShardInfo(1, new HashRange(0, MIDDLE), List.of(ENDPOINT)),
              new ShardInfo(3, new HashRange(MIDDLE, MIDDLE + 1), List.of(ENDPOINT)),
              new ShardInfo(
                  2, new HashRange(MIDDLE + 1, HashRange.SPACE_SIZE), List.of(ENDPOINT))));
  private final ProposalScheduler proposalScheduler =
      new ProposalScheduler(loop, new RoundClock(), _ -> 0, 0);
  private final MemoryEngine engine = new MemoryEngine();
  private final Deque<byte[]> uncommittedEntries = new ArrayDeque<>();
  private final List<byte[]> committedEntries = new ArrayList<>();
  private StateStore store;
  private ReplicaState state;
  private DataShard stateMachine;
  private LeaderService leader;
  private long appliedIndex;
  private long lastNonce;
  private int lastKeyNumber;

  ShardHarness() {
    loop.setWallClockMicros(TimeUnit.DAYS.toMicros(20_000));
    startFromStore();
  }

  private void startFromStore() {
    store =
        StateStore.openStore(
            loop, engine, new StateExecutors(this, this, this), StateStoreSettings.DEFAULT);
    RecoveredReplica replica = store.openReplica(1, map.getShard(1).range());
    state = replica.state();
    stateMachine =
        new DataShard(
            this, new Prefetcher(), settings, map.getShard(1), state, replica.memoryImage());
    startLeading();
  }

  private long propose(byte[] payload) {
    uncommittedEntries.add(payload);
    loop.execute(this::commitEntries);
    return appliedIndex + uncommittedEntries.size();
  }

  private void commitEntries() {
    while (isCommitting && !uncommittedEntries.isEmpty()) {
      commitEntry();
    }
  }

  private void commitEntry() {
    applyEntry(uncommittedEntries.remove());
  }

  void applyEntry(byte[] payload) {
    committedEntries.add(payload);
    stateMachine.applyCommand(++appliedIndex, payload);
    state.markApplied(new LogPosition(appliedIndex, 1), MEMBERSHIP);
  }

  /** Commits single entries while {@link #isCommitting} is false. */
  void commitNextEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      commitEntry();
      runPendingTasks();
    }
  }

  void resumeCommitting() {
    isCommitting = true;
    commitEntries();
    runPendingTasks();
  }

  /** Loses the uncommitted entries, and continues with a leader that has only the stored state. */
  void changeLeader() {
    stopLeading();
    flushStore();
    startFromStore();
  }

  void flushStore() {
    store.flush(() -> {});
    runPendingTasks();
  }

  void evictRow(Key key) {
    for (long ownerId = rowCache.createOwnerId(); ownerId > 0; ownerId--) {
      rowCache.removeEntry(ownerId, key);
    }
  }

  void runDeferredCallbacks() {
    while (!deferredCallbacks.isEmpty()) {
      deferredCallbacks.remove().run();
    }
  }

  /** Becomes a follower that keeps its memory, and loses the uncommitted entries. */
  void stopLeading() {
    leader.stop();
    uncommittedEntries.clear();
  }

  /**
   * Applies the committed entries of {@code source} that this follower lacks. All logs start equal.
   */
  void replicateEntries(ShardHarness source) {
    source.committedEntries.stream().skip(appliedIndex).forEach(this::applyEntry);
  }

  void startLeading() {
    isCommitting = true;
    leader = stateMachine.startLeading(this::propose);
    runPendingTasks();
  }

  /** Continues with a leader that inherits the state of this one. All entries must be committed. */
  void transferLeadership() {
    leader.stop();
    leader = stateMachine.startLeading(this::propose, leader.exportState());
    runPendingTasks();
  }

  DataShard getStateMachine() {
    return stateMachine;
  }

  /** Ends the term, and discards the store for a snapshot from the next leader. */
  void beginSnapshotInstall() {
    leader.stop();
    state.deleteData();
  }

  void closeConnection() {
    leader.handleConnectionClosed(1);
  }

  /** Returns the stored entries, tombstones included, that hold the records of change feeds. */
  int countFeedRows() {
    int namespaceHash = CrcSuffix.computeChecksum(Key.encodeNamespace(FeedNamespaces.RECORDS));
    int rowCount = 0;
    try (EngineCursor cursor = engine.openCursor(KeySpace.ROWS)) {
      for (boolean isValid =
              cursor.seek(
                  ByteBuffer.allocate(Long.BYTES).putInt(namespaceHash).array(),
                  ByteBuffer.allocate(Long.BYTES).putInt(namespaceHash + 1).array());
          isValid;
          isValid = cursor.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  int getMaxEntryBytes() {
    return committedEntries.stream().mapToInt(entry -> entry.length).max().orElse(0);
  }

  int getUndecidedCount() {
    return stateMachine.getUndecidedCount();
  }

  void runPendingTasks() {
    loop.advanceTime(Duration.ZERO);
  }

  void advanceMillis(long millis) {
    loop.advanceTime(Duration.ofMillis(millis));
  }

  Call sendRequest(Request request) {
    Call call = new Call();
    leader.announceRequest(request);
    leader.handleRequest(request, call);
    runPendingTasks();
    return call;
  }

  /** Sends {@code request} with the nonce that the leader expects. */
  Call sendGuardedRequest(Request.Guarded request) {
    return sendRequest(addNonce(request));
  }

  /** Returns {@code request} unchanged if the leader refuses it for another reason. */
  Request addNonce(Request.Guarded request) {
    return sendRequest(request).reply instanceof Reply.StaleNonce stale
        ? request.withNonce(stale.nonce())
        : request;
  }

  /** Returns a new key of this shard. */
  Key createKey() {
    while (true) {
      Key key = Key.of("key" + ++lastKeyNumber);
      if (map.findShard(key.getHashPosition()).shardId() == 1) {
        return key;
      }
    }
  }

  AttemptId createHomeId() {
    return new AttemptId(getClusterMicros(), ++lastNonce, 0);
  }

  AttemptId createForeignId() {
    return new AttemptId(getClusterMicros(), ++lastNonce, -1);
  }

  Call sendPrepare(AttemptId id, KeyAccess... accesses) {
    return sendPrepare(id, 0, accesses);
  }

  Call sendPrepare(AttemptId id, long sessionVersion, KeyAccess... accesses) {
    return sendPrepare(id, sessionVersion, List.of(), null, accesses);
  }

  /** {@code claim} is null for a transaction that has no intents and starts with its id. */
  Call sendPrepare(
      AttemptId id,
      long sessionVersion,
      List<ScanAccess> scans,
      IntentClaim claim,
      KeyAccess... accesses) {
    return sendRequest(
        new Request.Prepare(
            id,
            DecisionFunction.VERSION,
            new int[] {1, OTHER_SHARD_ID},
            sessionVersion,
            claim == null ? id.creationMicros() : claim.startMicros(),
            1,
            0,
            List.of(accesses),
            scans,
            claim == null ? IntentClaim.NO_OWNER : claim.ownerId(),
            TransactionTag.NONE,
            /* deferredReads= */ null,
            /* areParticipantsConfirmed= */ true));
  }

  /** Returns the claim of a transaction that starts now, after all earlier ones. */
  IntentClaim createClaim(boolean isRenewed, int maxWaitMillis) {
    loop.advanceTime(Duration.ofNanos(1000));
    return new IntentClaim(
        ++lastNonce,
        getClusterMicros(),
        isRenewed,
        IntentClaim.ReadMode.ALWAYS,
        /* isLongWait= */ false,
        maxWaitMillis * 1000,
        /* queueDelayMicros= */ 0);
  }

  Call readForUpdate(IntentClaim claim, Key... keys) {
    return sendRequest(new Request.Read(0, Request.Read.LATEST, List.of(keys), claim, keys.length));
  }

  List<ContendedKey> getContendedKeys() {
    return leader.getContendedKeys();
  }

  void sendDecision(AttemptId id, Decision decision) {
    sendRequest(new Request.Decide(id, decision, false));
  }

  Call readLatest(Key key) {
    return sendRequest(new Request.Read(0, Request.Read.LATEST, List.of(key)));
  }

  Call readAtVersion(Key key, long version) {
    return sendRequest(new Request.Read(0, version, List.of(key)));
  }

  /** Commits a blind write at the current time, and returns its version. */
  long commitWrite(Key key, byte[] value) {
    advanceMillis(1);
    AttemptId id = createHomeId();
    long version =
        Math.max(sendPrepare(id, createWrite(key, value)).getVote().lower(), getClusterMicros());
    sendDecision(id, new Committed(version));
    return version;
  }

  static KeyAccess createRead(Key key, long observedVersion) {
    return new KeyAccess(key, observedVersion, false, null);
  }

  static KeyAccess createWrite(Key key, byte[] value) {
    return new KeyAccess(key, KeyAccess.NOT_READ, true, value);
  }

  @Override
  public void sendRequest(int shardId, Request request, long deadlineNanos, ReplyHandler handler) {
    if (!(request instanceof Request.ReportResolved report)) {
      (request instanceof Request.GetVote ? voteQueries : sentRequests)
          .add(new SentRequest(shardId, request, handler));
      return;
    }
    reportedResolvedMicros = Math.max(reportedResolvedMicros, report.resolvedBeforeMicros());
    if (isWatermarkAdvancing) {
      loop.execute(
          () -> handler.handleReply(new Reply.WatermarkReply(report.resolvedBeforeMicros(), 0)));
    }
  }

  @Override
  public void relayRequest(
      RequestFrame frame, int leaderEndpoint, long deadlineNanos, ReplyHandler handler) {
    throw new UnsupportedOperationException("a leader does not relay requests");
  }

  @Override
  public void sendOneWay(int shardId, Request request) {
    sentRequests.add(new SentRequest(shardId, request, null));
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    loop.execute(
        () -> {
          T result = task.get();
          if (isDeferringCallbacks) {
            deferredCallbacks.add(() -> callback.accept(result));
          } else {
            callback.accept(result);
          }
        });
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public ClusterMap getClusterMap() {
    return map;
  }

  @Override
  public void sendToNode(int nodeId, Request request, long deadlineNanos, ReplyHandler handler) {
    throw new UnsupportedOperationException("a data shard sends no request to a node");
  }

  @Override
  public ShardRequester getRequester() {
    return this;
  }

  @Override
  public long getClusterMicros() {
    return loop.getWallClockMicros();
  }

  @Override
  public void observeLoggedTime(long micros) {}

  @Override
  public void raiseMinPreferredVersion(long version) {}

  @Override
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  @Override
  public LoopDiagnostics getDiagnostics() {
    return diagnostics;
  }

  @Override
  public RowCache getRowCache() {
    return rowCache;
  }

  @Override
  public ParticipantMonitor getParticipantMonitor() {
    return participantMonitor;
  }

  @Override
  public IntentBudget getIntentBudget() {
    return intentBudget;
  }

  @Override
  public ProposalScheduler getProposalScheduler() {
    return proposalScheduler;
  }

  @Override
  public void countEvent(String counterName) {
    eventCounts.merge(counterName, 1, Integer::sum);
  }
}
