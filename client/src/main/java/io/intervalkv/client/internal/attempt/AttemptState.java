package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.transport.diagnostics.Stage;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The accesses, intents and id of one attempt, on which its reads and its commit work. Confined to
 * the event loop, apart from its constructor, {@link #accesses}, {@link #gate} and {@link #findId}.
 */
public abstract class AttemptState {
  public static final String EXPIRY_DETAIL =
      "the attempt is older than the limit of "
          + TimeUnit.NANOSECONDS.toSeconds(Limits.MAX_TRANSACTION_NANOS)
          + " s";

  public final Session session;
  public final AttemptContext context;
  public final int attemptNumber;
  public final long expiryNanos;
  public final AccessSet accesses = new AccessSet();
  public final CommitGate gate;
  public final IntentSet intents;
  public final ConsistentReader reader;
  public final Admission admission;

  /** The attempt commits only if its id was created before this cluster time. */
  public volatile long idDeadlineMicros = Long.MAX_VALUE;

  /** The shard whose outage has aborted the commit before its prepare requests, if any. */
  public OptionalInt unavailableShardId = OptionalInt.empty();

  private volatile @Nullable TransactionId id;
  private boolean areCallsCancelled;

  /** Includes its own token and those of earlier transactions; 0 once the reader covers them. */
  private long inheritedVersion;

  /**
   * @param runnerGate the gate of {@code runTransaction}, if the attempt has one
   */
  public AttemptState(
      Session session, AttemptContext context, int attemptNumber, @Nullable CommitGate runnerGate) {
    this.session = session;
    this.context = context;
    this.attemptNumber = attemptNumber;
    this.expiryNanos = session.getNowNanos() + Limits.MAX_TRANSACTION_NANOS;
    this.inheritedVersion = Math.max(session.versions.getTokenVersion(), context.getTokenVersion());
    long startVersion = session.versions.getVersion();
    this.intents = new IntentSet(session, context, accesses, expiryNanos);
    this.admission = new Admission(session, context);
    this.reader =
        new ConsistentReader(
            session, intents, admission, startVersion, attemptNumber, expiryNanos, context);
    this.gate = runnerGate != null ? runnerGate : new CommitGate(this::handleCancellation);
    context.trace.startStage(Stage.APPLICATION);
  }

  public @Nullable TransactionId findId() {
    return id;
  }

  public boolean areCallsCancelled() {
    return areCallsCancelled;
  }

  /** Returns whether {@link #applyInheritedVersion} must precede a read or a write's commit. */
  public boolean hasInheritedVersion() {
    return inheritedVersion > reader.getReadVersion();
  }

  private void handleCancellation() {
    session.submitTask(
        () ->
            reader.failReader(
                new TransactionAbortedException(CommitGate.CANCELLED, attemptNumber)));
  }

  public void applyInheritedVersion(long deadlineNanos, Runnable continuation) {
    session.versions.pendingTokens.resolveVersion(
        inheritedVersion,
        context.getTokenVersion(),
        deadlineNanos,
        version -> {
          if (inheritedVersion > 0) {
            inheritedVersion = 0;
            reader.raiseStartVersion(version);
          }
          continuation.run();
        });
  }

  /** Returns the exception of the read that ended the attempt. */
  public @Nullable Throwable getReadFailure() {
    return reader.getFailure();
  }

  /** Ends the attempt without a commit. */
  public void endAttempt() {
    intents.endClaims();
    cancelCalls();
  }

  public void cancelCalls() {
    accesses.trySeal();
    areCallsCancelled = true;
    reader.cancelCalls();
  }

  public TransactionId getOrCreateId() {
    return getOrCreateId(session::selectHomePosition);
  }

  public TransactionId getOrCreateId(IntSupplier homeSelector) {
    TransactionId result = id;
    if (result == null) {
      Key firstKey = accesses.getFirstKey();
      int homePosition = firstKey == null ? homeSelector.getAsInt() : firstKey.getHashPosition();
      result =
          new TransactionId(
              session.getClusterId(),
              new AttemptId(
                  session.getRouter().getCreationMicros(),
                  session.getRouter().createOwnedId(),
                  homePosition));
      id = result;
    }
    return result;
  }

  public DeferralPolicy getDeferralPolicy() {
    return context.contention.deferralPolicy;
  }
}
