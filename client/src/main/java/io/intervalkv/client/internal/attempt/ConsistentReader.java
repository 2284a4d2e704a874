package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.internal.read.KeyRead;
import io.intervalkv.client.internal.read.RangeRead;
import io.intervalkv.client.internal.read.ReadScope;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.session.ShardTable;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.SmallList;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys and ranges of one attempt, and returns them only while all validity ranges
 * overlap. Calls that are pending together complete together, so concurrent calls are consistent
 * too.
 */
public final class ConsistentReader {
  private final Session session;
  private final AttemptContext context;
  private final IntentSet intents;

  private final Admission admission;
  private final TransactionTrace trace;

  private final int attemptNumber;
  private final long expiryNanos;
  private final ArrayDeque<PendingCall<?>> pendingCalls = new ArrayDeque<>(4);
  private final List<KeyEntry> sentEntries = new ArrayList<>();
  private final List<KeyEntry> unsentEntries = new ArrayList<>();
  private final List<ScanCall> scans = new ArrayList<>();
  private final List<ScanCall> unsentScans = new ArrayList<>();

  /** Null before the first scan. */
  private @Nullable ScanHistory scanHistory;

  /** While one of these requests is pending, the router references the attempt's values. */
  private final List<Long> requestIds = new ArrayList<>();

  /** The first {@link #requestIds}, which belong to cancelled scopes. */
  private int cancelledRequestCount;

  private Scope scope;

  /** The session version at the start, raised to the highest {@code validFrom} that was read. */
  private long readVersion;

  /** The highest view whose acknowledgement was delayed, and is now due. */
  private long awaitedVersion;

  /** Not above the {@code validThrough} of any entry or scan. */
  private long minValidThrough = Long.MAX_VALUE;

  /** The entry whose request may wait long. Until it is answered, nothing else is claimed. */
  private @Nullable KeyEntry queuedEntry;

  private long queueStartNanos;

  /** What the attempt has claimed before its first scan; see {@link WritePredictor}. */
  private @Nullable KeyEntry rangeEntry;

  private @Nullable Throwable failure;

  ConsistentReader(
      Session session,
      IntentSet intents,
      Admission admission,
      long startVersion,
      int attemptNumber,
      long expiryNanos,
      AttemptContext context) {
    this.context = context;
    this.trace = context.trace;
    this.session = session;
    this.intents = intents;
    this.admission = admission;
    this.readVersion = startVersion;
    this.attemptNumber = attemptNumber;
    this.expiryNanos = expiryNanos;
    this.scope = new Scope(expiryNanos, context.getOptions());
  }

  /** Returns a version that the commit version must exceed. */
  public long getReadVersion() {
    return readVersion;
  }

  /** Must precede the first read. */
  void raiseStartVersion(long version) {
    readVersion = Math.max(readVersion, version);
  }

  public List<ScanCall> getScans() {
    return scans;
  }

  /** Returns the exception that ended the attempt, if any. */
  public @Nullable Throwable getFailure() {
    return failure;
  }

  public void startRead(ReadCall call, long deadlineNanos) {
    if (!tryAddCall(call, deadlineNanos)) {
      return;
    }
    intents.startReadCall(call);
    for (int index = 0; index < call.entries.length; index++) {
      KeyEntry entry = call.entries[index];
      if (!entry.isRequested && call.isStoredValueNeeded(index)) {
        entry.isRequested = true;
        intents.selectClaim(call, index);
        unsentEntries.add(entry);
      }
    }
    advanceCalls();
  }

  public void startScan(ScanCall call, long deadlineNanos) {
    if (tryAddCall(call, deadlineNanos)) {
      scanHistory = scanHistory == null ? new ScanHistory() : scanHistory;
      call.isRepetition = scanHistory.addRange(call.query.range());
      scans.add(call);
      unsentScans.add(call);
      advanceCalls();
    }
  }

  private boolean tryAddCall(PendingCall<?> call, long deadlineNanos) {
    if (failure != null) {
      call.result.completeExceptionally(failure);
      return false;
    }
    call.deadlineNanos = Math.min(deadlineNanos, expiryNanos);
    pendingCalls.add(call);
    updateDeadline();
    return true;
  }

  /** The requests serve all pending calls, so they must end by the deadline of the oldest one. */
  private void updateDeadline() {
    if (!pendingCalls.isEmpty()) {
      scope.deadlineNanos = pendingCalls.element().deadlineNanos;
    }
  }

  /** Fails the pending calls, and removes what they have read from the view. */
  void cancelCalls() {
    requestIds.forEach(session.getRouter()::abandonRequest);
    requestIds.clear();
    cancelledRequestCount = 0;
    if (!pendingCalls.isEmpty()) {
      discardUnobservedReads();
      unsentEntries.forEach(entry -> entry.isRequested = false);
      unsentEntries.clear();
      scans.removeIf(scan -> !scan.isObserved());
      unsentScans.clear();
      failCalls(createEndedException());
    }
  }

  public static IllegalStateException createEndedException() {
    return new IllegalStateException("the transaction ended before this read completed");
  }

  /** Abandons the requests in flight, and marks everything that was not observed as unsent. */
  private void discardUnobservedReads() {
    scope.cancelRequests();
    cancelledRequestCount = requestIds.size();
    scope = new Scope(scope.deadlineNanos, scope.options);
    queuedEntry = null;
    minValidThrough = Long.MAX_VALUE;
    for (KeyEntry entry : sentEntries) {
      if (entry.isObserved) {
        minValidThrough =
            Math.min(minValidThrough, Objects.requireNonNull(entry.read).validThrough());
      } else {
        unsentEntries.add(entry);
      }
    }
    sentEntries.removeIf(entry -> !entry.isObserved);
    unsentScans.clear();
    for (ScanCall scan : scans) {
      if (scan.isObserved()) {
        minValidThrough = Math.min(minValidThrough, scan.getValidThrough());
      } else {
        unsentScans.add(scan);
      }
    }
  }

  private void advanceCalls() {
    if (!tryAdmitReads()) {
      return;
    }
    sendFirstReads();
    sendFirstScans();
    admission.finishFirstReads();
    // A callback may start another call, which admission may defer. So each iteration checks the
    // state again.
    while (!admission.isWaiting() && !scope.hasPendingRequests() && !pendingCalls.isEmpty()) {
      if (minValidThrough < readVersion) {
        rereadLaggingData();
      } else if (minValidThrough == Long.MAX_VALUE || tryAcknowledgeView()) {
        completeCalls();
      } else {
        return;
      }
    }
    // Otherwise each such attempt would delay the other users of its keys by a whole lease.
    if (scope.isWaitingOnlyForOutage()) {
      intents.releaseAvailableShards();
    }
  }

  /**
   * Observes all results before the first callback, whose own read would otherwise delay the other
   * calls, or complete them recursively.
   */
  private void completeCalls() {
    requestIds.subList(cancelledRequestCount, requestIds.size()).clear();
    List<Runnable> completions = new ArrayList<>(pendingCalls.size());
    while (!pendingCalls.isEmpty()) {
      PendingCall<?> call = pendingCalls.remove();
      completions.add(call.prepareCompletion(readVersion, this::forgetUnusedReads));
      if (call instanceof ScanCall scan && scan.returnedRange != null) {
        Objects.requireNonNull(scanHistory).addObservedScan(scan);
      }
    }
    completions.forEach(Runnable::run);
  }

  /** A failed call has not returned these values, so a later read of their keys must be fresh. */
  private void forgetUnusedReads() {
    Set<KeyEntry> awaitedEntries = new HashSet<>();
    for (PendingCall<?> call : pendingCalls) {
      if (call instanceof ReadCall readCall) {
        Collections.addAll(awaitedEntries, readCall.entries);
      }
    }
    for (KeyEntry entry : sentEntries) {
      if (!entry.isObserved && !awaitedEntries.contains(entry)) {
        entry.isRequested = false;
        entry.read = null;
      }
    }
    sentEntries.removeIf(entry -> !entry.isRequested);
  }

  private boolean tryAdmitReads() {
    if (admission.isWaiting()) {
      return false;
    }
    boolean isAdmitted =
        unsentEntries.isEmpty()
            ? scans.isEmpty() || admission.tryAdmit(scans, ScanCall::getPartition)
            : admission.tryAdmit(unsentEntries, entry -> entry.key);
    if (!isAdmitted) {
      deferReads();
    }
    return isAdmitted;
  }

  private void deferReads() {
    trace.startStage(Stage.ADMISSION);
    admission.deferAttempt(scope.deadlineNanos, this::advanceCalls, this::failReader);
  }

  /**
   * Any read may be the last of a transaction without writes, which has no other acknowledgement.
   */
  private boolean tryAcknowledgeView() {
    long version = readVersion;
    session.versions.raiseVersion(version);
    long delayNanos =
        version == awaitedVersion ? 0 : session.versions.computeAcknowledgementDelayNanos(version);
    if (delayNanos > 0) {
      PendingCall<?> call = pendingCalls.element();
      session.versions.scheduleAcknowledgement(
          delayNanos,
          call.deadlineNanos,
          () -> resumeCalls(version),
          error -> {
            // A later reply may have ended the delay.
            if (pendingCalls.contains(call)) {
              failReader(error);
            }
          });
    }
    return delayNanos == 0;
  }

  private void resumeCalls(long version) {
    awaitedVersion = Math.max(awaitedVersion, version);
    if (!pendingCalls.isEmpty()) {
      advanceCalls();
    }
  }

  private void sendFirstReads() {
    if (unsentEntries.isEmpty()
        || (queuedEntry != null && unsentEntries.stream().anyMatch(entry -> entry.isClaimed))) {
      return;
    }
    List<KeyEntry> claimedEntries = new ArrayList<>();
    for (KeyEntry entry : unsentEntries) {
      if (entry.isClaimed) {
        claimedEntries.add(entry);
      }
    }
    if (!claimedEntries.isEmpty()) {
      queuedEntry = intents.selectQueuedEntry(claimedEntries);
      queueStartNanos = session.getNowNanos();
      if (queuedEntry != null && claimedEntries.size() > 1) {
        queueForEntry(queuedEntry);
        return;
      }
      intents.updateQueueDelay(sentEntries, unsentEntries, queuedEntry, scope.deadlineNanos);
    }
    sentEntries.addAll(unsentEntries);
    List<EntryRead> reads = groupEntries(unsentEntries, Request.Read.LATEST);
    unsentEntries.clear();
    ReadMode readMode = reads.size() > 1 ? ReadMode.UNLESS_QUEUED : ReadMode.ALWAYS;
    reads.forEach(read -> read.sendEntries(readMode));
    if (queuedEntry != null
        && context.contention.getWaitNanos(queuedEntry.key, queueStartNanos) > 0) {
      scope.markQueued();
    }
  }

  private void queueForEntry(KeyEntry entry) {
    queuedEntry = entry;
    queueStartNanos = session.getNowNanos();
    intents.updateQueueDelay(sentEntries, unsentEntries, entry, scope.deadlineNanos);
    new GrantRequest(scope, entry, this::handleGrant).sendClaim(intents);
    scope.markQueued();
  }

  private void handleGrant() {
    finishQueueWait();
    advanceCalls();
  }

  private void finishQueueWait() {
    if (queuedEntry != null) {
      intents.recordGrant(queuedEntry.key, session.getNowNanos() - queueStartNanos);
      queuedEntry = null;
    }
  }

  private void sendFirstScans() {
    if (unsentScans.isEmpty()) {
      return;
    }
    claimFirstRange();
    if (queuedEntry != null && (queuedEntry.equals(rangeEntry) || intents.shouldClaimRanges())) {
      return;
    }
    List<ScanCall> dueScans = List.copyOf(unsentScans);
    unsentScans.clear();
    for (ScanCall scan : dueScans) {
      sendScan(scan, Objects.requireNonNull(scanHistory).prepareScan(scan));
    }
  }

  /** An attempt that holds an intent must not wait long, because others wait for it. */
  private void claimFirstRange() {
    ScanCall scan = scans.get(0);
    if (rangeEntry != null
        || !scan.equals(unsentScans.get(0))
        || queuedEntry != null
        || intents.getOwnerId() != IntentClaim.NO_OWNER) {
      return;
    }
    Key key =
        context.contention.writePredictor.findClaimKey(
            context.getKind(), scan.query.range(), session.getNowNanos());
    if (key != null) {
      rangeEntry = new KeyEntry(key);
      rangeEntry.isClaimed = true;
      rangeEntry.isExclusive = true;
      queueForEntry(rangeEntry);
    }
  }

  private void sendScan(ScanCall scan, long atVersion) {
    RangeRead read = scan.createRead(scope, atVersion);
    IntentClaim claim =
        atVersion == Request.Read.LATEST && !scan.isRepetition && intents.shouldClaimRanges()
            ? intents.createClaim(
                read.shardId,
                List.of(),
                /* isLongWait= */ false,
                ReadMode.ALWAYS,
                scope.deadlineNanos)
            : null;
    read.startRead(
        claim,
        result -> {
          Key changedKey = scan.acceptResult(result);
          if (changedKey != null) {
            abortAttempt(AbortReason.STALE_READ, changedKey, "a scanned range has changed");
          } else {
            narrowView(result.validFrom(), result.validThrough());
            advanceCalls();
          }
        });
  }

  private void rereadLaggingData() {
    List<KeyEntry> laggingEntries = new ArrayList<>();
    minValidThrough = Long.MAX_VALUE;
    for (KeyEntry entry : sentEntries) {
      if (checkLagging(Objects.requireNonNull(entry.read).validThrough())) {
        laggingEntries.add(entry);
      }
    }
    // A scan that exceeded a limit has completed without being observed.
    scans.removeIf(
        scan -> scan.result.isDone() && !scan.isObserved() && !pendingCalls.contains(scan));
    for (ScanCall scan : List.copyOf(scans)) {
      if (checkLagging(scan.getValidThrough())) {
        sendScan(scan, readVersion);
      }
    }
    groupEntries(laggingEntries, readVersion).forEach(read -> read.sendEntries(ReadMode.ALWAYS));
  }

  /** Returns whether the data must be read again; otherwise it bounds the view. */
  private boolean checkLagging(long validThrough) {
    if (validThrough >= readVersion) {
      minValidThrough = Math.min(minValidThrough, validThrough);
    }
    return validThrough < readVersion;
  }

  private List<EntryRead> groupEntries(List<KeyEntry> entries, long atVersion) {
    ShardTable<EntryRead> reads =
        new ShardTable<>(entries.size(), shardId -> new EntryRead(shardId, atVersion));
    for (KeyEntry entry : entries) {
      reads.getOrCreateValue(session.findShardId(entry.key)).addEntry(entry);
    }
    return reads.getValues();
  }

  private void narrowView(long validFrom, long validThrough) {
    readVersion = Math.max(readVersion, validFrom);
    minValidThrough = Math.min(minValidThrough, validThrough);
  }

  /** Gives up all intents and queues for the refused key alone, unless that was refused. */
  private void handleOverload(Reply.KeyOverloaded overload) {
    Key key = overload.key();
    if (queuedEntry != null && queuedEntry.equals(rangeEntry)) {
      // The application has not asked for this intent, so the scan proceeds without it.
      discardUnobservedReads();
      advanceCalls();
      return;
    }
    intents.recordRefusal(key, TimeUnit.MICROSECONDS.toNanos(overload.expectedWaitMicros()));
    KeyEntry refusedEntry =
        sentEntries.stream()
            .filter(entry -> entry.key.equals(key) && !entry.isObserved)
            .findFirst()
            .orElse(null);
    if (queuedEntry != null || refusedEntry == null) {
      String detail =
          "the expected wait for its write intent is "
              + TimeUnit.MICROSECONDS.toMillis(overload.expectedWaitMicros())
              + " ms";
      failReader(
          new KeyOverloadedException(
              new CommitResult.Aborted(AbortReason.KEY_OVERLOADED, key, detail)));
      return;
    }
    discardUnobservedReads();
    intents.releaseIntents();
    queueForEntry(refusedEntry);
  }

  private void abortAttempt(AbortReason reason, @Nullable Key key, String detail) {
    failReader(
        new TransactionAbortedException(
            new CommitResult.Aborted(reason, key, detail), attemptNumber));
  }

  /** Fails the pending and all later calls. */
  public void failReader(Throwable exception) {
    failure = exception;
    scope.cancelRequests();
    intents.endClaims();
    failCalls(exception);
  }

  private void failCalls(Throwable exception) {
    if (!pendingCalls.isEmpty()) {
      admission.cancelWait();
    }
    // A callback may commit, and so start a call of its own.
    List<PendingCall<?>> calls = List.copyOf(pendingCalls);
    pendingCalls.clear();
    calls.forEach(call -> call.result.completeExceptionally(exception));
  }

  private final class Scope extends ReadScope {
    /** The requests that were sent to unavailable shards, and the shard of the last one. */
    private int outageRequestCount;

    private int unavailableShardId;

    Scope(long deadlineNanos, TransactionOptions options) {
      super(ConsistentReader.this.session, deadlineNanos, options);
    }

    /** Returns whether each pending request was sent into an outage that still lasts. */
    boolean isWaitingOnlyForOutage() {
      if (outageRequestCount > 0 && !session.getRouter().isShardUnavailable(unavailableShardId)) {
        outageRequestCount = 0;
      }
      return hasPendingRequests() && getPendingRequestCount() <= outageRequestCount;
    }

    @Override
    protected void routeRequest(int shardId, Request request, ShardRequester.ReplyHandler handler) {
      if (session.getRouter().isShardUnavailable(shardId)) {
        outageRequestCount++;
        unavailableShardId = shardId;
      }
      requestIds.add(
          session
              .getRouter()
              .sendRequest(shardId, request, admission.getPriority(), deadlineNanos, handler));
    }

    @Override
    protected TransactionTrace getTrace() {
      return trace;
    }

    @Override
    protected void handleListenerFailure(Throwable exception) {
      failReader(exception);
    }

    @Override
    public long getSessionVersion() {
      return Math.max(readVersion, session.versions.getVersion());
    }

    @Override
    protected void handleRefusal(int shardId, Reply reply) {
      if (reply instanceof Reply.KeyOverloaded overload) {
        handleOverload(overload);
        return;
      }
      if (Replies.hasErrorCode(reply, ErrorCode.NOT_ADMITTED)) {
        discardUnobservedReads();
        intents.releaseIntents();
        deferReads();
        return;
      }
      String message = Replies.describeRefusal("the read", shardId, reply);
      if (Replies.hasErrorCode(reply, ErrorCode.SNAPSHOT_TOO_OLD)) {
        abortAttempt(AbortReason.TRANSACTION_TOO_OLD, null, message);
      } else if (Replies.hasErrorCode(reply, ErrorCode.FUTURE_VERSION)) {
        abortAttempt(AbortReason.FUTURE_VERSION, null, message);
      } else {
        failReader(Replies.createRefusalException("the read", shardId, reply));
      }
    }

    @Override
    protected void handleTimeout(int shardId, String lastError) {
      if (deadlineNanos == expiryNanos && session.getNowNanos() >= expiryNanos) {
        abortAttempt(AbortReason.TRANSACTION_TOO_OLD, null, AttemptState.EXPIRY_DETAIL);
      } else {
        failReader(session.createTimeoutException("the read", shardId, lastError));
      }
    }
  }

  /** Reads the entries of one shard. */
  private final class EntryRead extends KeyRead {
    private SmallList<KeyEntry> entries = SmallList.getEmpty();
    private final boolean isFirstRead;
    private int claimedKeyCount;

    EntryRead(int shardId, long atVersion) {
      super(ConsistentReader.this.scope, shardId, atVersion);
      this.isFirstRead = atVersion == Request.Read.LATEST;
    }

    void addEntry(KeyEntry entry) {
      entries = entries.appendElement(entry);
      claimedKeyCount += isFirstRead && entry.isClaimed ? 1 : 0;
    }

    void sendEntries(ReadMode readMode) {
      IntentClaim claim = null;
      if (claimedKeyCount > 0 && failure == null) {
        if (entries.size() > 1) {
          entries.sort(KeyEntry.CLAIM_ORDER);
        }
        claim =
            intents.createClaim(
                shardId, entries, queuedEntry != null, readMode, scope.deadlineNanos);
      }
      SmallList<Key> keys = SmallList.getEmpty();
      for (int index = 0; index < entries.size(); index++) {
        keys = keys.appendElement(entries.get(index).key);
      }
      startRead(keys, claim, claimedKeyCount);
    }

    @Override
    protected boolean acceptResult(int index, ReadResult result) {
      KeyEntry entry = entries.get(index);
      if (entry.isObserved
          && entry.read != null
          && entry.read.writeVersion() != result.writeVersion()) {
        abortAttempt(AbortReason.STALE_READ, entry.key, "");
        return false;
      }
      entry.read = result;
      if (isFirstRead) {
        // Only a claim exempts the attempt from the promise to its own read.
        entry.maxReaderVersion = entry.isClaimed ? getMaxReaderVersion() : Long.MAX_VALUE;
      }
      narrowView(result.validFrom(), result.validThrough());
      return true;
    }

    /** The other results would be older than the previous owner's commit, so all are read again. */
    @Override
    protected boolean acceptGrant() {
      if (claimedKeyCount == 0) {
        return false;
      }
      finishQueueWait();
      discardUnobservedReads();
      advanceCalls();
      return true;
    }

    @Override
    protected void finishRead() {
      if (claimedKeyCount > 0) {
        finishQueueWait();
      }
      advanceCalls();
    }
  }
}
