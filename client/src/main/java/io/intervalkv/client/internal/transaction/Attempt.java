package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.attempt.AccessSet;
import io.intervalkv.client.internal.attempt.AttemptContext;
import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.ConsistentReader;
import io.intervalkv.client.internal.attempt.PendingCall;
import io.intervalkv.client.internal.attempt.ReadCall;
import io.intervalkv.client.internal.attempt.ScanCall;
import io.intervalkv.client.internal.commit.AttemptCommit;
import io.intervalkv.client.internal.commit.IdPreparation;
import io.intervalkv.client.internal.future.CallGroup;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.limiter.StartQueue;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.tooling.TracedTransaction;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a transaction. Public methods may be called on any thread. */
public final class Attempt extends AttemptState implements Transaction, TracedTransaction {
  volatile boolean hasExpiringWrite;

  private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);

  /**
   * Null if a runner has passed the limiter, and for an attempt that began on an unsaturated loop.
   */
  private final @Nullable AttemptStart attemptStart;

  private volatile @Nullable Consumer<CommitResult> resultListener;

  public Attempt(
      Session session, AttemptContext context, int attemptNumber, @Nullable CommitGate runnerGate) {
    super(session, context, attemptNumber, runnerGate);
    this.attemptStart =
        context.hasRunner()
                || (session.isLoopThread() && !session.getLimiter().window.isSaturated())
            ? null
            : new AttemptStart(session);
  }

  @Override
  public TransactionTrace getTrace() {
    return context.trace;
  }

  @Override
  public List<VersionedValue> getAllVersioned(List<Key> keys) {
    return getAllVersionedForUpdate(List.of(), keys);
  }

  @Override
  public CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys) {
    return getAllVersionedForUpdateAsync(List.of(), keys);
  }

  @Override
  public List<VersionedValue> getAllVersionedForUpdate(List<Key> updateKeys, List<Key> plainKeys) {
    return session.awaitCall(() -> submitRead(updateKeys, plainKeys));
  }

  @Override
  public CompletableFuture<List<VersionedValue>> getAllVersionedForUpdateAsync(
      List<Key> updateKeys, List<Key> plainKeys) {
    return wrapRead(submitRead(updateKeys, plainKeys));
  }

  private CompletableFuture<List<VersionedValue>> submitRead(
      List<Key> updateKeys, List<Key> plainKeys) {
    ReadCall call = accesses.addReads(updateKeys, plainKeys);
    long deadlineNanos = context.getDeadlineNanos();
    startCall(call, deadlineNanos, () -> reader.startRead(call, deadlineNanos));
    return call.result;
  }

  @Override
  public ScanPage scan(ScanQuery query) {
    session.checkBlockingAllowed();
    return session.awaitCall(() -> submitScan(query), context.hasRunner() ? null : gate);
  }

  @Override
  public CompletableFuture<ScanPage> scanAsync(ScanQuery query) {
    return wrapRead(submitScan(query));
  }

  private CompletableFuture<ScanPage> submitScan(ScanQuery query) {
    ScanCall call = accesses.createScan(query);
    if (query.range().isEmpty()) {
      return session.submitCall(
          result -> result.complete(new ScanPage(List.of(), Optional.empty())));
    }
    long deadlineNanos = context.getDeadlineNanos();
    startCall(call, deadlineNanos, () -> reader.startScan(call, deadlineNanos));
    return call.result;
  }

  /** The body of a runner cannot commit, so it may stop waiting for a read and continue. */
  private <T> CompletableFuture<T> wrapRead(CompletableFuture<T> result) {
    return session.wrapRead(result, context.hasRunner() ? null : gate);
  }

  /**
   * Like {@link Session#submitOperation}. If the session refuses to start this attempt, {@code
   * refusalHandler} runs instead, on any thread.
   */
  private void submitOperation(
      CompletableFuture<?> result,
      Runnable operation,
      Consumer<DatabaseOverloadedException> refusalHandler) {
    if (attemptStart == null
        || !attemptStart.tryQueueCall(
            result,
            new StartQueue.Call(
                () -> session.runOperation(result, operation),
                resultListener == null
                    ? refusalHandler
                    : refusal -> refuseOnLoop(result, operation, refusal)),
            context.getDeadlineNanos())) {
      if (!context.hasRunner()) {
        session.getLimiter().countCall(result, /* memory= */ null);
      }
      session.submitOperation(result, operation);
    }
  }

  /** The result listener may run on no other thread. */
  private void refuseOnLoop(
      CompletableFuture<?> result, Runnable operation, DatabaseOverloadedException refusal) {
    session.submitOperation(
        result,
        () -> {
          reader.failReader(refusal);
          operation.run();
        });
  }

  private void startCall(PendingCall<?> call, long deadlineNanos, Runnable start) {
    context.trace.startStage(Stage.SESSION_QUEUE);
    if (!context.hasRunner()) {
      CallGroup.addCall(context.getOptions(), call.result, gate);
    }
    submitCall(call, deadlineNanos, start);
  }

  private void submitCall(PendingCall<?> call, long deadlineNanos, Runnable start) {
    submitOperation(
        call.result,
        () -> {
          if (areCallsCancelled()) {
            // A commit or rollback of another thread has reached the loop before this call.
            call.result.completeExceptionally(ConsistentReader.createEndedException());
          } else if (hasInheritedVersion()) {
            applyInheritedVersion(deadlineNanos, () -> submitCall(call, deadlineNanos, start));
          } else {
            start.run();
          }
        },
        call.result::completeExceptionally);
  }

  @Override
  public void put(Key key, byte[] value) {
    checkWritable(key);
    putReserved(key, value);
  }

  @Override
  public void put(Key key, byte[] value, Duration ttl) {
    checkWritable(key);
    checkValue(value);
    accesses.addOverwrite(key, Values.encodeWithTtl(value, ttl));
    hasExpiringWrite = true;
  }

  @Override
  public void putUntil(Key key, byte[] value, Instant expiryTime) {
    checkWritable(key);
    checkValue(value);
    byte[] tagged = Values.encodeWithExpiryTime(value, expiryTime);
    if (accesses.hasReadExpiryTime(key, expiryTime)) {
      TaggedValues.markExpiryAsKept(tagged);
    }
    accesses.addOverwrite(key, tagged);
    hasExpiringWrite = true;
  }

  /** Like {@link #put(Key, byte[])}, but also in the reserved namespaces. */
  void putReserved(Key key, byte[] value) {
    checkValue(value);
    accesses.addOverwrite(key, TaggedValues.encodeByteString(value));
  }

  void putWithDigestExtension(Key key, byte[] value, long extension) {
    checkValue(value);
    accesses.addOverwrite(key, TaggedValues.encodeWithDigestExtension(value, extension));
  }

  private static void checkValue(byte[] value) {
    Limits.checkLimit(
        "value size in bytes",
        Objects.requireNonNull(value, "value").length,
        Limits.MAX_VALUE_BYTES);
  }

  @Override
  public void putCounter(Key key, long value) {
    checkWritable(key);
    accesses.addOverwrite(key, TaggedValues.encodeCounter(value));
  }

  @Override
  public void add(Key key, long delta, long min, long max) {
    checkWritable(key);
    if (min > max) {
      throw new IllegalArgumentException("min=" + min + " is above max=" + max + " for key " + key);
    }
    accesses.addCounterAdd(key, new CounterAdd(delta, min, max));
  }

  @Override
  public void delete(Key key) {
    checkWritable(key);
    accesses.addOverwrite(key, null);
  }

  @Override
  public void restoreRow(Key key, @Nullable Value value) {
    if (value instanceof Value.Bytes bytes) {
      putReserved(key, bytes.bytes());
    } else {
      accesses.addOverwrite(
          key,
          value instanceof Value.Counter counter
              ? TaggedValues.encodeCounter(counter.value())
              : null);
    }
  }

  private static void checkWritable(Key key) {
    if (Objects.requireNonNull(key, "key").isInReservedNamespace()) {
      throw new IllegalArgumentException(
          "key "
              + key
              + " is read-only: namespaces that start with \""
              + Key.RESERVED_NAMESPACE_PREFIX
              + "\" are reserved");
    }
  }

  @Override
  public TransactionId getId() {
    TransactionId knownId = findId();
    if (knownId != null) {
      return knownId;
    }
    if (session.isLoopThread()) {
      session.checkOpen();
      return getOrCreateId();
    }
    return session.awaitCall(this::submitIdPreparation, /* gate= */ null);
  }

  private CompletableFuture<TransactionId> submitIdPreparation() {
    return session.submitCall(
        result -> {
          if (!areCallsCancelled()) {
            IdPreparation.prepareId(
                session,
                accesses.getFirstKey(),
                context.getDeadlineNanos(),
                homePosition -> result.complete(getOrCreateId(() -> homePosition)));
          } else {
            result.complete(getOrCreateId());
          }
        });
  }

  @Override
  public void setResultListener(Consumer<CommitResult> listener) {
    resultListener = Objects.requireNonNull(listener, "listener");
  }

  /** Passes {@code result} to the listener, and returns it. Must be called on the loop. */
  CommitResult reportResult(CommitResult result) {
    context.trace.finishAttempt(result instanceof CommitResult.Committed);
    intents.recordResult(result, /* isBodyComplete= */ reader.getFailure() == null);
    Consumer<CommitResult> listener = resultListener;
    try {
      if (listener != null) {
        listener.accept(result);
      }
    } catch (Throwable error) {
      // Otherwise the result would be lost, and a blocking commit would never return.
      LOGGER.error("The result listener of a transaction threw an exception", error);
    }
    return result;
  }

  @Override
  public CommitResult commit() {
    session.checkBlockingAllowed();
    sealForCommit();
    return gate.runCall(() -> session.awaitCall(this::submitCommit, gate));
  }

  @Override
  public CompletableFuture<CommitResult> commitAsync() {
    sealForCommit();
    return gate.runCall(() -> session.wrapCancellable(submitCommit(), gate, outcome -> outcome));
  }

  private void sealForCommit() {
    checkNoRunner("commit");
    if (!accesses.trySeal()) {
      throw AccessSet.createSealedException();
    }
    context.trace.startCommit();
  }

  private CompletableFuture<CommitResult> submitCommit() {
    long deadlineNanos = context.getDeadlineNanos();
    CompletableFuture<CommitResult> result = gate.createResult();
    CallGroup.addCall(context.getOptions(), result, gate);
    submitOperation(
        result,
        () ->
            AttemptCommit.startCommit(
                this,
                deadlineNanos,
                outcome -> {
                  if (outcome instanceof CommitResult.Aborted) {
                    gate.recordAbort();
                  }
                  result.complete(reportResult(outcome));
                }),
        refusal -> result.complete(AttemptCommit.convertFailure(refusal)));
    return result;
  }

  @Override
  public void rollback() {
    checkNoRunner("rollback");
    if (accesses.trySeal()) {
      submitOperation(CompletableFuture.completedFuture(null), this::endAttempt, refusal -> {});
    }
  }

  private void checkNoRunner(String methodName) {
    if (context.hasRunner()) {
      throw new IllegalStateException(
          "the body of runTransaction must not call "
              + methodName
              + "; return to commit, or throw to roll back");
    }
  }
}
