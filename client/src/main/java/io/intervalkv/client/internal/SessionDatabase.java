package io.intervalkv.client.internal;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Implements the public methods of a session. */
final class SessionDatabase implements Database {
  private final Session session;

  SessionDatabase(Session session) {
    this.session = session;
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    if (session.isClosed()) {
      throw Session.createClosedException();
    }
    return new Attempt(session, new AttemptContext(session, options, false), 1);
  }

  @Override
  public <T extends @Nullable Object> TransactionResult<T> runTransactionForResult(
      TransactionOptions options, Function<Transaction, T> body) {
    session.checkBlockingAllowed();
    return new TransactionRunner<T>(session, options).runBlocking(body);
  }

  @Override
  public <T extends @Nullable Object>
      CompletableFuture<TransactionResult<T>> runTransactionForResultAsync(
          TransactionOptions options, Function<Transaction, CompletionStage<T>> body) {
    return new TransactionRunner<T>(session, options).runAsync(body);
  }

  @Override
  public CommitResult getOutcome(TransactionId id) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(getOutcomeAsync(id));
  }

  @Override
  public CompletableFuture<CommitResult> getOutcomeAsync(TransactionId id) {
    session.checkClusterId(id.clusterId(), "transaction id");
    long deadlineNanos =
        session.getLoop().getMonotonicNanos() + session.getOptions().timeout().toNanos();
    CompletableFuture<CommitResult> result = new CompletableFuture<>();
    session.submit(
        result,
        () ->
            OutcomeQuery.sendQuery(
                session,
                id,
                deadlineNanos,
                decision -> result.complete(OutcomeQuery.convertDecision(decision)),
                result::completeExceptionally));
    return result;
  }

  @Override
  public SessionToken getSessionToken() {
    return new SessionToken(session.getClusterId(), session.getVersion());
  }

  @Override
  public ClusterStatus getClusterStatus() {
    session.checkBlockingAllowed();
    return Futures.awaitResult(getClusterStatusAsync());
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    CompletableFuture<ClusterStatus> result = new CompletableFuture<>();
    session.submit(result, () -> new StatusQuery(session, result).sendRequests());
    return result;
  }

  @Override
  public ClusterMap getClusterMap() {
    return session.getPublishedMap();
  }

  @Override
  public NetworkCounters getNetworkCounters() {
    return session.getNetworkCounters();
  }

  @Override
  public void close() {
    session.close();
  }
}
