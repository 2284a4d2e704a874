package io.intervalkv.client.internal.admin;

import io.intervalkv.client.TransactionId;
import io.intervalkv.client.UndecidedTransactions;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.status.VoteDetails;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.UndecidedVote;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Collects the undecided votes of all data shards. */
final class UndecidedQuery {
  private final Session session;
  private final CompletableFuture<UndecidedTransactions> result;
  private final Map<AttemptId, Map<Integer, VoteDetails>> votesById = new LinkedHashMap<>();
  private final Map<Integer, String> errorsByShardId = new TreeMap<>();
  private int omittedVoteCount;
  private int pendingCount;

  UndecidedQuery(Session session, CompletableFuture<UndecidedTransactions> result) {
    this.session = session;
    this.result = result;
  }

  void sendRequests(long minAgeMillis) {
    List<ShardInfo> shards = session.getRouter().getClusterMap().getDataShards();
    pendingCount = shards.size();
    long deadlineNanos = session.computeStatusDeadlineNanos();
    for (ShardInfo shard : shards) {
      session
          .getRouter()
          .sendRequest(
              shard.shardId(),
              new Request.ListUndecided(minAgeMillis),
              deadlineNanos,
              ReplyHandler.of(
                  reply -> addVotes(shard.shardId(), reply),
                  error -> addError(shard.shardId(), error)));
    }
  }

  private void finishShard() {
    if (--pendingCount > 0) {
      return;
    }
    List<UndecidedTransactions.Entry> entries = new ArrayList<>();
    votesById.forEach(
        (id, votes) ->
            entries.add(
                new UndecidedTransactions.Entry(
                    new TransactionId(session.getClusterId(), id), votes)));
    entries.sort(Comparator.comparingLong(UndecidedTransactions.Entry::getAgeMillis).reversed());
    result.complete(new UndecidedTransactions(entries, omittedVoteCount, errorsByShardId));
  }

  private void addVotes(int shardId, Reply reply) {
    if (reply instanceof Reply.UndecidedReply undecided) {
      omittedVoteCount += undecided.omittedCount();
      for (UndecidedVote vote : undecided.votes()) {
        votesById
            .computeIfAbsent(vote.id(), id -> new TreeMap<>())
            .put(shardId, StatusConverter.convertVote(vote));
      }
      finishShard();
    } else {
      result.completeExceptionally(Replies.createRefusalException("the query", shardId, reply));
    }
  }

  private void addError(int shardId, String lastError) {
    errorsByShardId.put(shardId, lastError);
    finishShard();
  }
}
