package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the attempts of one transaction share. */
public final class AttemptContext {
  private static final int PROTECTED_CONFLICT_COUNT = 2;

  public final TransactionTrace trace;
  final ContentionHistory contention;
  private final Session session;
  private final long startNanos;
  private final long timeoutNanos;
  private final long tokenVersion;
  private final boolean hasRunner;
  private final TransactionOptions options;

  /** Set before the first attempt. */
  private @Nullable Class<?> bodyClass;

  // Confined to the event loop.

  private long startMicros;
  private int conflictCount;
  private boolean isProtectionRequested;
  private long refusalNanos = Long.MAX_VALUE;

  /** Sorted. The keys could take megabytes, and a collision only claims a key exclusively. */
  private int[] writtenKeyHashes = {};

  private @Nullable Key conflictKey;
  private @Nullable Key rejectedCounterKey;

  /**
   * @param hasRunner whether {@code runTransaction} commits the attempts; then the timeout covers
   *     all of them, and otherwise each call
   */
  public AttemptContext(
      Session session,
      ContentionHistory contention,
      TransactionOptions options,
      boolean hasRunner) {
    this.contention = contention;
    this.session = session;
    this.startNanos = session.getNowNanos();
    this.trace = TransactionTrace.sampleTransaction(session.getLoop(), startNanos);
    this.timeoutNanos = session.getTimeoutNanos(options);
    this.tokenVersion = session.versions.adoptToken(options);
    this.hasRunner = hasRunner;
    this.options = options;
  }

  public TransactionOptions getOptions() {
    return options;
  }

  /** Keeps the first value, which is the application's body if the library wraps that. */
  public void setBodyClass(Class<?> newBodyClass) {
    bodyClass = bodyClass == null ? newBodyClass : bodyClass;
  }

  WritePredictor.TransactionKind getKind() {
    return new WritePredictor.TransactionKind(bodyClass, options.tag());
  }

  public boolean hasRunner() {
    return hasRunner;
  }

  long getTokenVersion() {
    return tokenVersion;
  }

  /** Records that an attempt with these exclusive writes lost against another transaction. */
  public void recordConflict(CommitResult.Aborted aborted, Set<Key> attemptKeys) {
    conflictCount++;
    conflictKey = aborted.key();
    // An attempt that aborts in a read may not have reached its writes.
    if (!attemptKeys.isEmpty()) {
      writtenKeyHashes = attemptKeys.stream().mapToInt(Key::hashCode).sorted().toArray();
    }
    if (aborted.reason() == AbortReason.COUNTER_CHECK_FAILED) {
      rejectedCounterKey = aborted.key();
    }
  }

  /** Returns the time after which a retry gets no reservation, or {@link Long#MAX_VALUE}. */
  public long getRefusalNanos() {
    return refusalNanos;
  }

  /** Records an overload, in which a later commit would probably end with an unknown outcome. */
  public void setRefusalNanos(long newRefusalNanos) {
    refusalNanos = newRefusalNanos;
  }

  public long getStartNanos() {
    return startNanos;
  }

  int getConflictCount() {
    return conflictCount;
  }

  /** Returns whether the attempt claims everything that it reads, and renews its intents. */
  boolean isProtected() {
    return isProtectionRequested || conflictCount >= PROTECTED_CONFLICT_COUNT;
  }

  /** Protects all later attempts, whatever the conflict count. */
  void protectRetries() {
    isProtectionRequested = true;
  }

  /** Returns whether this is an unprotected retry after a conflict on {@code key}. */
  boolean isConflictKey(Key key) {
    return key.equals(conflictKey) && !isProtected();
  }

  boolean wasWritten(Key key) {
    return conflictCount > 0 && Arrays.binarySearch(writtenKeyHashes, key.hashCode()) >= 0;
  }

  /**
   * Returns a counter to read before the commit, or null. After a rejection the intents are gone,
   * so short transactions could invalidate every confirmation of a long one.
   */
  public @Nullable Key getCounterKeyToRead() {
    return isProtected() ? rejectedCounterKey : null;
  }

  /** Returns the deadline of a call that starts now. */
  public long getDeadlineNanos() {
    return (hasRunner ? startNanos : session.getNowNanos()) + timeoutNanos;
  }

  /** Returns the server time at the start of the first attempt. Must be called on the loop. */
  public long getStartMicros() {
    if (startMicros == 0) {
      long elapsedMicros = (session.getNowNanos() - startNanos) / 1000;
      startMicros = Math.max(1, session.getRouter().getServerMicros() - elapsedMicros);
    }
    return startMicros;
  }
}
