package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@link Database}, whose attempts are all recorded. Thread-safe. */
final class Session implements AutoCloseable {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(3);
  private static final DatabaseOptions OPTIONS =
      DatabaseOptions.DEFAULT
          .withTimeout(DEFAULT_TIMEOUT)
          .withStatusTimeout(Duration.ofMillis(500));

  /** The ids of a session start at its number times this, so processes need not coordinate. */
  static final long IDS_PER_SESSION = 1_000_000_000;

  /** What the attempts of one call have in common. */
  record Invocation(
      String workload,
      Duration timeout,
      long requestId,
      TransactionOptions options,
      Attempt.@Nullable Token token) {}

  private final int number;
  private final Database database;
  private final KeySpace keySpace;
  private final Recorder recorder;
  private final Consumer<Attempt> attemptListener;
  private final AtomicLong lastId;

  /** {@code number} is positive and unique in the run. */
  Session(
      int number,
      Database database,
      String namespace,
      Recorder recorder,
      Consumer<Attempt> attemptListener) {
    this.number = number;
    this.database = database;
    this.keySpace = new KeySpace(namespace, database.getClusterMap());
    this.recorder = recorder;
    this.attemptListener = attemptListener;
    this.lastId = new AtomicLong(number * IDS_PER_SESSION);
  }

  static Database connectDatabase(String connectString, Recorder recorder) {
    return recorder.timeCall(
        "connect", OPTIONS.connectTimeout(), () -> Database.connect(connectString, OPTIONS));
  }

  /** Returns whether reads, scans and {@code commit} use their asynchronous forms. */
  boolean isAsync() {
    return number % 2 == 0;
  }

  int getNumber() {
    return number;
  }

  Database getDatabase() {
    return database;
  }

  KeySpace getKeySpace() {
    return keySpace;
  }

  Recorder getRecorder() {
    return recorder;
  }

  long createId() {
    return lastId.incrementAndGet();
  }

  Invocation createInvocation(Request<?> request, long requestId) {
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(request.timeout());
    Session source = request.tokenSource();
    if (source == null) {
      return new Invocation(request.workload(), request.timeout(), requestId, options, null);
    }
    Attempt.Token token = new Attempt.Token(source.number, recorder.getNanos());
    SessionToken parsedToken = SessionToken.parse(source.database.getSessionToken().toString());
    return new Invocation(
        request.workload(),
        request.timeout(),
        requestId,
        options.withSessionToken(parsedToken),
        token);
  }

  /** Begins an attempt that the caller must record. */
  RecordedTransaction beginAttempt(Request<RecordedTransaction> request) {
    Invocation invocation = createInvocation(request, createId());
    long beginNanos = recorder.getNanos();
    return new RecordedTransaction(
        this,
        invocation,
        new ClientTransaction(database.beginTransaction(invocation.options()), isAsync()),
        beginNanos);
  }

  Attempt runOnce(Request<RecordedTransaction> request) {
    return runOnce(request, RecordedTransaction::commit);
  }

  /** Runs one attempt, and ends it with {@code finisher} unless a read fails. */
  Attempt runOnce(
      Request<RecordedTransaction> request, Function<RecordedTransaction, CommitResult> finisher) {
    RecordedTransaction transaction = beginAttempt(request);
    try {
      transaction.runBody(request);
    } catch (TransactionAbortedException
        | DatabaseUnavailableException
        | KeyOverloadedException readFailure) {
      transaction.rollback();
      return recordAttempt(transaction.createAttempt(Status.ABORTED, 0));
    } catch (CounterException rejection) {
      transaction.rollback();
      return recordAttempt(transaction.createAttempt(rejection.getResult()));
    }
    return recordAttempt(transaction.createAttempt(finisher.apply(transaction)));
  }

  Attempt recordAttempt(Attempt attempt) {
    recorder.record(attempt);
    attemptListener.accept(attempt);
    return attempt;
  }

  @Override
  public void close() {
    database.close();
  }
}
