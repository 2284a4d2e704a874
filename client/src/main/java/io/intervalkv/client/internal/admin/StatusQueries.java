package io.intervalkv.client.internal.admin;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.UndecidedTransactions;
import io.intervalkv.client.UndecidedTransactions.Entry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.RequestResult;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.UndecidedVote;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Collects what all nodes or shards report about themselves. Confined to the event loop. */
final class StatusQueries {
  private StatusQueries() {}

  static void queryNodes(Session session, CompletableFuture<ClusterStatus> status) {
    queryNodes(session, new HashMap<>(), status);
  }

  /** Asks the nodes that have no result yet. The replies may reveal a map with further nodes. */
  private static void queryNodes(
      Session session,
      Map<Integer, RequestResult<Integer>> resultsByNodeId,
      CompletableFuture<ClusterStatus> status) {
    ShardRouter router = session.getRouter();
    ClusterMap map = router.getClusterMap();
    List<Integer> nodeIds =
        map.getNodes().stream()
            .map(NodeInfo::nodeId)
            .filter(nodeId -> !resultsByNodeId.containsKey(nodeId))
            .toList();
    if (nodeIds.isEmpty()) {
      status.complete(createStatus(map, resultsByNodeId));
      return;
    }
    long deadlineNanos = session.computeStatusDeadlineNanos();
    RequestResult.collectResults(
        nodeIds,
        (nodeId, handler) ->
            router.sendToNode(nodeId, new Request.GetStatus(), deadlineNanos, handler),
        results -> {
          results.forEach(result -> resultsByNodeId.put(result.target(), result));
          router.runWithCurrentMap(() -> queryNodes(session, resultsByNodeId, status));
        });
  }

  private static ClusterStatus createStatus(
      ClusterMap map, Map<Integer, RequestResult<Integer>> resultsByNodeId) {
    List<NodeReport> reports = new ArrayList<>();
    List<PinStatus> pins = new ArrayList<>();
    for (NodeInfo node : map.getNodes()) {
      RequestResult<Integer> result = Objects.requireNonNull(resultsByNodeId.get(node.nodeId()));
      if (result.reply() instanceof Reply.StatusReply reply) {
        pins.addAll(reply.status().pins());
        reports.add(new NodeReport(node, StatusConverter.convertNode(reply.status()), null));
      } else {
        reports.add(new NodeReport(node, null, result.describeFailure()));
      }
    }
    return new ClusterStatus(
        map,
        reports,
        PinStatus.mergePins(pins.stream()).stream().map(StatusConverter::convertPin).toList());
  }

  static void queryUndecidedVotes(
      Session session, long minAgeMillis, CompletableFuture<UndecidedTransactions> transactions) {
    Request request = new Request.ListUndecided(minAgeMillis);
    long deadlineNanos = session.computeStatusDeadlineNanos();
    RequestResult.collectResults(
        session.listDataShardIds(),
        (shardId, handler) ->
            session.getRouter().sendRequest(shardId, request, deadlineNanos, handler),
        results -> mergeVotes(session.getClusterId(), results, transactions));
  }

  private static void mergeVotes(
      long clusterId,
      List<RequestResult<Integer>> results,
      CompletableFuture<UndecidedTransactions> transactions) {
    Map<AttemptId, Entry> entriesById = new LinkedHashMap<>();
    Map<Integer, String> errorsByShardId = new TreeMap<>();
    int omittedCount = 0;
    for (RequestResult<Integer> result : results) {
      Reply reply = result.reply();
      if (reply instanceof Reply.UndecidedReply undecided) {
        omittedCount += undecided.omittedCount();
        for (UndecidedVote vote : undecided.votes()) {
          entriesById
              .computeIfAbsent(
                  vote.id(), id -> new Entry(new TransactionId(clusterId, id), new TreeMap<>()))
              .votesByShardId()
              .put(result.target(), StatusConverter.convertVote(vote));
        }
      } else if (reply == null) {
        errorsByShardId.put(result.target(), result.lastError());
      } else {
        transactions.completeExceptionally(
            Replies.createRefusalException("the query", result.target(), reply));
      }
    }
    List<Entry> entries = new ArrayList<>(entriesById.values());
    entries.sort(Comparator.comparingLong(Entry::getAgeMillis).reversed());
    transactions.complete(new UndecidedTransactions(entries, omittedCount, errorsByShardId));
  }
}
