package io.intervalkv.client.internal.admin;

import io.intervalkv.client.Administration;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.UndecidedTransactions;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.snapshot.PinCall;
import io.intervalkv.client.internal.snapshot.PinnedSnapshotHandle;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.NonceRetry;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Implements the administrative methods of a session. */
public final class SessionAdministration implements Administration, ToolAccess {
  private final Session session;
  private final ToLongFunction<Key> precedingFenceVersions;

  public SessionAdministration(Session session, ToLongFunction<Key> precedingFenceVersions) {
    this.session = session;
    this.precedingFenceVersions = precedingFenceVersions;
  }

  @Override
  public long getPrecedingFenceVersion(IdempotencyKey key) {
    return precedingFenceVersions.applyAsLong(key.getRowKey());
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return awaitOperation(result -> StatusQueries.queryNodes(session, result));
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    return session.wrapCall(
        session.submitCall(result -> StatusQueries.queryNodes(session, result)));
  }

  @Override
  public ClusterMap setNodeState(int nodeId, NodeState state) {
    Request request = new Request.SetNodeState(nodeId, state);
    return awaitOperation(
        result -> sendMapChange(request, "the change of the node's state", result));
  }

  @Override
  public ClusterMap startFinalization(int formatVersion) {
    Request request = new Request.FinalizeUpgrade(formatVersion);
    return awaitOperation(result -> sendMapChange(request, "the finalization", result));
  }

  @Override
  public boolean hasReceivedEarlierFormat() {
    return session.getRouter().getReplyFormats().hasEarlierFormat();
  }

  @Override
  public boolean hasUnconfirmedReplyFormat() {
    return session.getRouter().getReplyFormats().hasUnconfirmedFormat();
  }

  @Override
  public long estimateClusterMicros() {
    return this.<Long>awaitOperation(
        result -> result.complete(session.getRouter().getServerMicros()));
  }

  @Override
  public ClusterMap setGrant(String name, String namespace, AccessLevel level) {
    Request request = new Request.SetGrant(name, namespace, level, Request.Guarded.NO_NONCE);
    return awaitOperation(result -> sendAccessChange(request, "the change of the grant", result));
  }

  @Override
  public ClusterMap setRevoked(String name, boolean isRevoked) {
    Request request = new Request.SetRevocation(name, isRevoked, Request.Guarded.NO_NONCE);
    return awaitOperation(result -> sendAccessChange(request, "the revocation", result));
  }

  private void sendAccessChange(
      Request request, String description, CompletableFuture<ClusterMap> result) {
    if (session.checkFormat(description, FormatRange.VERSION_7, result)) {
      sendMapChange(request, description, result);
    }
  }

  private void sendMapChange(
      Request request, String description, CompletableFuture<ClusterMap> result) {
    int shardId = ClusterMap.METADATA_SHARD_ID;
    ReplyHandler handler =
        ReplyHandler.of(
            reply -> {
              if (reply instanceof Reply.MapReply mapReply) {
                session.getRouter().updateClusterMap(mapReply.map());
                result.complete(mapReply.map());
              } else if (Replies.hasErrorCode(reply, ErrorCode.PERMISSION_DENIED)) {
                result.completeExceptionally(
                    new PermissionDeniedException(((Reply.Failure) reply).message()));
              } else {
                result.completeExceptionally(
                    new DatabaseException(
                        reply instanceof Reply.Failure failure
                            ? failure.message()
                            : Replies.describeUnexpected(reply)));
              }
            },
            error ->
                result.completeExceptionally(
                    session.createTimeoutException(description, shardId, error)));
    NonceRetry.sendRequest(
        session.getRouter(), shardId, request, session.computeDeadlineNanos(), handler);
  }

  @Override
  public void confirmDisk(int nodeId) {
    sendConfirmation(nodeId, /* isDataLossAccepted= */ false);
  }

  @Override
  public void confirmDiskAcceptingDataLoss(int nodeId) {
    sendConfirmation(nodeId, /* isDataLossAccepted= */ true);
  }

  private void sendConfirmation(int nodeId, boolean isDataLossAccepted) {
    session.checkBlockingAllowed();
    if (!getClusterMap().hasNode(nodeId)) {
      throw new IllegalArgumentException("the cluster has no node " + nodeId);
    }
    Request request = new Request.ConfirmDisk(isDataLossAccepted);
    Reply reply = awaitOperation(result -> sendToNode(nodeId, request, result));
    String refusalPrefix = "node " + nodeId + " refused the confirmation: ";
    if (!(reply instanceof Reply.StatusReply status)) {
      throw new DatabaseException(refusalPrefix + Replies.describeUnexpected(reply));
    }
    long suspectCount = status.status().counters().getOrDefault(CounterNames.SUSPECT_REPLICAS, 0L);
    if (suspectCount > 0 && !isDataLossAccepted) {
      throw new DatabaseException(
          refusalPrefix
              + suspectCount
              + " of its replicas may have lost commits, and still wait. Start the unreachable member, or see 'intervalkv status'");
    }
  }

  private void sendToNode(int nodeId, Request request, CompletableFuture<Reply> result) {
    String timeoutPrefix = "node " + nodeId + " did not answer the confirmation: ";
    ReplyHandler handler =
        ReplyHandler.of(
            result::complete,
            error ->
                result.completeExceptionally(
                    new DatabaseUnavailableException(timeoutPrefix + error)));
    session.getRouter().sendToNode(nodeId, request, session.computeStatusDeadlineNanos(), handler);
  }

  private <T> T awaitOperation(Consumer<CompletableFuture<T>> operation) {
    return session.awaitCall(() -> session.submitCall(operation));
  }

  @Override
  public UndecidedTransactions listUndecidedTransactions(Duration minAge) {
    if (minAge.isNegative()) {
      throw new IllegalArgumentException("minAge=" + minAge + " is negative");
    }
    long minAgeMillis = minAge.toMillis();
    return awaitOperation(
        result -> StatusQueries.queryUndecidedVotes(session, minAgeMillis, result));
  }

  @Override
  public RestoreRun createRestoreRun() {
    return new RestoreCoordinator(session);
  }

  @Override
  public @Nullable DatabaseOverloadedException refuseExcessCall() {
    return session.getLimiter().refuseExcessCall(/* memory= */ null);
  }

  @Override
  public boolean isShardUnavailable(int shardId) {
    return session.getRouter().isShardUnavailable(shardId);
  }

  @Override
  public long createPinId() {
    return this.<Long>awaitOperation(
        result -> result.complete(session.getRouter().createOwnedId()));
  }

  @Override
  public PinnedSnapshot pinSnapshot(long pinId, Duration duration) {
    SnapshotToken token =
        session.awaitCall(() -> PinCall.createPin(session, duration, () -> pinId));
    return new PinnedSnapshotHandle(session, token, /* isCreator= */ true);
  }

  @Override
  public ClusterMap getClusterMap() {
    return session.getPublishedMap();
  }

  @Override
  public NetworkCounters getNetworkCounters() {
    return session.getNetworkCounters();
  }
}
