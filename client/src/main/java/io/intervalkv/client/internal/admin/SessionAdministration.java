package io.intervalkv.client.internal.admin;

import io.intervalkv.client.Administration;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.NetworkCounters;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.UndecidedTransactions;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.snapshot.PinCall;
import io.intervalkv.client.internal.snapshot.PinnedSnapshotHandle;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Implements the administrative methods of a session. */
public final class SessionAdministration implements Administration, ToolAccess {
  private final Session session;

  public SessionAdministration(Session session) {
    this.session = session;
  }

  @Override
  public ClusterStatus getClusterStatus() {
    session.checkBlockingAllowed();
    return Futures.awaitResult(getClusterStatusAsync());
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    CompletableFuture<ClusterStatus> result = new CompletableFuture<>();
    session.submitOperation(result, () -> new StatusQuery(session, result).sendRequests());
    return session.wrapCall(result);
  }

  @Override
  public ClusterMap setNodeState(int nodeId, NodeState state) {
    session.checkBlockingAllowed();
    Request.SetNodeState request = new Request.SetNodeState(nodeId, state);
    CompletableFuture<ClusterMap> result = new CompletableFuture<>();
    session.submitOperation(result, () -> new NodeStateCall(session, result).sendRequest(request));
    return session.awaitCall(() -> result);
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
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    session.submitOperation(
        result,
        () -> new DiskConfirmation(nodeId, isDataLossAccepted, result).sendRequest(session));
    session.awaitCall(() -> result);
  }

  @Override
  public UndecidedTransactions listUndecidedTransactions(Duration minAge) {
    if (minAge.isNegative()) {
      throw new IllegalArgumentException("minAge=" + minAge + " is negative");
    }
    session.checkBlockingAllowed();
    long minAgeMillis = minAge.toMillis();
    CompletableFuture<UndecidedTransactions> result = new CompletableFuture<>();
    session.submitOperation(
        result, () -> new UndecidedQuery(session, result).sendRequests(minAgeMillis));
    return session.awaitCall(() -> result);
  }

  @Override
  public RestoreRun createRestoreRun() {
    return new RestoreCoordinator(session);
  }

  @Override
  public boolean isShardUnavailable(int shardId) {
    return session.getRouter().isShardUnavailable(shardId);
  }

  @Override
  public PinnedSnapshot pinSnapshot(long pinId, Duration duration) {
    session.checkBlockingAllowed();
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
