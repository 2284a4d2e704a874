package io.intervalkv.client;

import io.intervalkv.client.internal.DatabaseFactory;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One session with a cluster. A transaction sees everything that its session committed or read
 * before the transaction began.
 *
 * <p>Futures complete on the client's event loop. Their callbacks must not block, and a blocking
 * method that they call throws {@link IllegalStateException}, as do {@code join} and {@code get} of
 * an incomplete future.
 *
 * <p>{@code cancel}, {@code complete} and {@code completeExceptionally} of the future that a call
 * returned are true only if its transaction never commits. Once the commit has begun, {@code
 * orTimeout} and {@code completeOnTimeout} fail the future with {@link OutcomeUnknownException}. A
 * derived stage rolls nothing back: the first three return false, and both timeouts always give
 * that exception. A {@link CancellationHandle} rolls back several transactions.
 */
public interface Database extends AutoCloseable {
  /**
   * Opens a thread-safe session with its own daemon thread.
   *
   * @param connectString {@code host:port} of one or more nodes, separated by commas, and
   *     optionally followed by {@code ?cluster-id=ID&tls-directory=PATH}, or by one of the two
   * @throws IllegalArgumentException if the connect string or the TLS directory is invalid
   * @throws AuthenticationException if a certificate is rejected, or only one side uses TLS
   * @throws ClusterMismatchException if the nodes belong to different clusters, or all to another
   *     than the expected one
   * @throws DatabaseUnavailableException if no node answers within the timeout
   */
  static Database connect(String connectString) {
    return connect(connectString, DatabaseOptions.DEFAULT);
  }

  /** Like {@link #connect(String)}, with other timeouts or a TLS directory. */
  static Database connect(String connectString, DatabaseOptions options) {
    return DatabaseFactory.connect(ConnectString.parse(connectString), options);
  }

  /**
   * Opens a session on the caller's event loop, and starts no thread. This method and all methods
   * of the session must be called on {@code loop}, so the blocking forms are not available. TLS is
   * a property of {@code connector}, so {@code options} must have no TLS directory.
   */
  static CompletableFuture<Database> connectOnLoop(
      EventLoop loop, Connector connector, List<NodeAddress> seeds, DatabaseOptions options) {
    return connectOnLoop(loop, connector, new ConnectString(seeds), options);
  }

  /** Like the other form, with the seeds and the expected cluster id of {@code cluster}. */
  static CompletableFuture<Database> connectOnLoop(
      EventLoop loop, Connector connector, ConnectString cluster, DatabaseOptions options) {
    return DatabaseFactory.connectOnLoop(loop, connector, cluster, options);
  }

  /** Begins one attempt, which is not retried. It holds only expiring intents until it commits. */
  default Transaction beginTransaction() {
    return beginTransaction(TransactionOptions.DEFAULT);
  }

  /** Like {@link #beginTransaction()}. The timeout of {@code options} applies to each call. */
  Transaction beginTransaction(TransactionOptions options);

  /** Begins a read-only transaction that never aborts. */
  default SnapshotTransaction beginSnapshotTransaction() {
    return beginSnapshotTransaction(TransactionOptions.DEFAULT);
  }

  /**
   * Like {@link #beginSnapshotTransaction()}. The timeout of {@code options} applies to each call.
   */
  default SnapshotTransaction beginSnapshotTransaction(TransactionOptions options) {
    return beginSnapshotTransaction(options, SnapshotFreshness.SESSION_START);
  }

  /**
   * Like {@link #beginSnapshotTransaction(TransactionOptions)}, with the given {@code freshness}.
   */
  SnapshotTransaction beginSnapshotTransaction(
      TransactionOptions options, SnapshotFreshness freshness);

  /**
   * Runs {@code body} on the calling thread and commits. After an abort it runs {@code body} again,
   * so the body must have no effects outside the transaction. At most one attempt commits. An
   * exception from the body rolls back and is rethrown.
   *
   * @throws TransactionAbortedException if every attempt until the timeout aborted
   * @throws DatabaseUnavailableException if a shard did not answer; nothing was committed
   * @throws CounterException if an add cannot be applied; nothing was committed
   * @throws KeyOverloadedException if the queue for a key is too long; nothing was committed
   * @throws OutcomeUnknownException if the last attempt may have committed
   */
  default <T extends @Nullable Object> T runTransaction(Function<Transaction, T> body) {
    return runTransaction(TransactionOptions.DEFAULT, body);
  }

  /** Like {@link #runTransaction(Function)}. The timeout covers all attempts together. */
  default <T extends @Nullable Object> T runTransaction(
      TransactionOptions options, Function<Transaction, T> body) {
    return runTransactionForResult(options, body).value();
  }

  /**
   * Like {@link #runTransaction(Function)}, but commits once per idempotency key, if {@code
   * options} has one. For the nodes' {@code --idempotency-retention} after the commit, by default
   * 24 hours, a repetition from any process returns the first result without running {@code body}.
   * An exception is not a result: a repetition runs the body again. After any exception but {@link
   * OutcomeUnknownException}, no earlier call of the request can commit.
   *
   * @throws UnsettledRequestException if this call wrote nothing, but an earlier one may commit
   * @throws IdempotencyMismatchException if the key was used with other request bytes
   */
  default <T extends @Nullable Object> T runTransaction(
      TransactionOptions options, ResultCodec<T> codec, Function<Transaction, T> body) {
    return runTransactionForResult(options, codec, body).value();
  }

  /** Like {@link #runTransaction(Function)}, and also returns the version and the attempt count. */
  <T extends @Nullable Object> TransactionResult<T> runTransactionForResult(
      TransactionOptions options, Function<Transaction, T> body);

  <T extends @Nullable Object> TransactionResult<T> runTransactionForResult(
      TransactionOptions options, ResultCodec<T> codec, Function<Transaction, T> body);

  /** Like {@link #runTransaction(Function)}, but {@code body} runs on the event loop. */
  default <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      Function<Transaction, CompletionStage<T>> body) {
    return runTransactionAsync(TransactionOptions.DEFAULT, body);
  }

  /** Like {@link #runTransactionAsync(Function)}. The timeout covers all attempts together. */
  <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options, Function<Transaction, CompletionStage<T>> body);

  <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options,
      ResultCodec<T> codec,
      Function<Transaction, CompletionStage<T>> body);

  <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runTransactionForResultAsync(
      TransactionOptions options,
      ResultCodec<T> codec,
      Function<Transaction, CompletionStage<T>> body);

  <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runTransactionForResultAsync(
      TransactionOptions options, Function<Transaction, CompletionStage<T>> body);

  /**
   * Returns the final outcome, {@code COMMITTED} or {@code ABORTED}, of any session's transaction.
   * A transaction that has not started to commit is aborted by this call, and one without writes is
   * reported as aborted.
   *
   * @throws OutcomeExpiredException if the cluster no longer keeps the outcome
   * @throws DatabaseUnavailableException if the outcome cannot be determined within the timeout
   */
  CommitResult getOutcome(TransactionId id);

  CompletableFuture<CommitResult> getOutcomeAsync(TransactionId id);

  /** Returns a token that orders another session's transactions after this session's. */
  SessionToken getSessionToken();

  /**
   * Pins a version that includes every commit acknowledged before this call. All shards keep it
   * readable for {@code duration}, which is at most 24 hours, or until the snapshot is closed.
   *
   * @throws DatabaseUnavailableException if a shard did not answer; its pins are then removed, or
   *     expire after {@code duration} on shards that stay unreachable
   */
  PinnedSnapshot pinSnapshot(Duration duration);

  CompletableFuture<PinnedSnapshot> pinSnapshotAsync(Duration duration);

  /** Opens a snapshot that any session has pinned. Sends no request. */
  PinnedSnapshot openSnapshot(SnapshotToken token);

  /** Returns the change feeds of the cluster, which use this session. */
  ChangeFeeds getFeeds();

  /** Returns the operations for operators and monitoring, which use this session. */
  Administration getAdministration();

  /** Calls {@link Administration#getClusterStatus}. */
  default ClusterStatus getClusterStatus() {
    return getAdministration().getClusterStatus();
  }

  /** Calls {@link Administration#getClusterStatusAsync}. */
  default CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    return getAdministration().getClusterStatusAsync();
  }

  /** Calls {@link Administration#setNodeState}. */
  default ClusterMap setNodeState(int nodeId, NodeState state) {
    return getAdministration().setNodeState(nodeId, state);
  }

  /** Calls {@link Administration#listUndecidedTransactions}. */
  default UndecidedTransactions listUndecidedTransactions(Duration minAge) {
    return getAdministration().listUndecidedTransactions(minAge);
  }

  /** Calls {@link Administration#getClusterMap}. */
  default ClusterMap getClusterMap() {
    return getAdministration().getClusterMap();
  }

  /** Calls {@link Administration#getNetworkCounters}. */
  default NetworkCounters getNetworkCounters() {
    return getAdministration().getNetworkCounters();
  }

  /** Delivers the decisions of finished commits, fails pending calls and closes the connections. */
  @Override
  void close();
}
