package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.HistoryNumbers;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tells the metadata shard the voters of a shard that was confirmed, or whose moves a confirmation
 * has removed from the map. It runs on the shard's serving leader. See journal/history-numbers.md.
 *
 * <ol>
 *   <li>Commit a generation above that of any discarded map, so that no leader continues its moves.
 *   <li>Ask the replicas in the map for their terms. The report would delete them, and they may
 *       have started a later history.
 *   <li>Report the voters with that generation.
 * </ol>
 */
final class MapCorrector {
  /** Only a confirmation of the metadata shard raises the epoch this far. */
  private static final long MIN_CONFIRMED_EPOCH = 1L << 32;

  /**
   * Without a leader's help, a map can only cancel and end a move, and start and cancel another.
   */
  private static final int GENERATION_MARGIN = 8;

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The sources of the moves may be gone for good. A later history among them would long have
   * raised the generation in the map, unless it has never reached the metadata shard.
   */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MetadataReporter reporter;

  /** The generation that this replica has proposed for its report, or 0. */
  private long reportGeneration;

  private long silenceStartNanos;
  private long nextQueryNanos = Long.MIN_VALUE;

  MapCorrector(ReplicaEnvironment environment, RaftReplica raft, MetadataReporter reporter) {
    this.environment = environment;
    this.raft = raft;
    this.reporter = reporter;
  }

  /**
   * Returns false, and does nothing, if the latest map needs no correction.
   *
   * @param membership is committed, and not joint
   */
  boolean tryCorrectMap(int shardId, Membership membership, long nowNanos) {
    // The node itself refuses a map that has lost the moves.
    ClusterMap map = environment.getRequester().getClusterMap();
    long historyNumber = HistoryNumbers.getHistoryNumber(raft.getTerm());
    if ((historyNumber == 0 && map.getEpoch() < MIN_CONFIRMED_EPOCH)
        || map.getFormat().activeVersion() < FormatRange.VERSION_7) {
      return false;
    }
    ShardInfo shard = map.getShard(shardId);
    // Nodes that know of this history drop no replica until the generation has reached its number.
    boolean isHistoryUnreported = historyNumber > shard.getReportedGeneration();
    if (!isHistoryUnreported && !hasUnknownMove(shard, membership)) {
      return false;
    }
    if (membership.generation() != reportGeneration || reportGeneration <= shard.generation()) {
      reportGeneration =
          Math.max(historyNumber, Math.max(membership.generation(), shard.generation()))
              + GENERATION_MARGIN;
      silenceStartNanos = nowNanos;
      var _ = raft.changeMembership(membership.withLearners(List.of(), reportGeneration));
    } else if (nowNanos >= nextQueryNanos) {
      nextQueryNanos = nowNanos + QUERY_TIMEOUT_NANOS;
      new TermQuery(shard, membership, historyNumber).sendRequests();
    }
    return true;
  }

  /** An outdated map can give a false alarm, which only restarts the present move. */
  private static boolean hasUnknownMove(ShardInfo shard, Membership membership) {
    long generation = membership.generation();
    ReplicaMove move = shard.move();
    if (move == null) {
      // Only the start or the cancellation of a move gives a membership its generation.
      return generation > 0 && generation >= shard.generation();
    }
    // Both histories of the map may have started a move with the same generation.
    return generation > shard.generation()
        || (generation > shard.getReportedGeneration()
            && !membership.listMembers().contains(move.target())
            && !(move.isCancelled() && membership.voters().containsAll(shard.replicas())));
  }

  private List<NodeInfo> listHosts(Membership membership) {
    ClusterMap map = environment.getClusterMap();
    Set<Integer> hostIds =
        membership.voters().stream().map(Endpoints::getNodeId).collect(Collectors.toSet());
    return map.getNodes().stream().filter(node -> hostIds.contains(node.nodeId())).toList();
  }

  private final class TermQuery {
    private final ShardInfo shard;
    private final Membership membership;
    private final long historyNumber;
    private int pendingCount;
    private int answerCount;

    TermQuery(ShardInfo shard, Membership membership, long historyNumber) {
      this.shard = shard;
      this.membership = membership;
      this.historyNumber = historyNumber;
    }

    void sendRequests() {
      pendingCount = shard.replicas().size();
      for (int endpoint : shard.replicas()) {
        environment.sendToNode(
            Endpoints.getNodeId(endpoint),
            new Request.GetStatus(),
            nextQueryNanos,
            ReplyHandler.of(this::handleReply, _ -> finishRequest()));
      }
    }

    private void handleReply(Reply reply) {
      if (reply instanceof Reply.StatusReply result) {
        if (result.status().replicas().stream()
            .anyMatch(
                replica ->
                    replica.shardId() == shard.shardId()
                        && HistoryNumbers.getHistoryNumber(replica.term()) > historyNumber)) {
          // This query stays pending, and so sends no report.
          silenceStartNanos = environment.getEventLoop().getMonotonicNanos();
          return;
        }
        answerCount++;
      }
      finishRequest();
    }

    /** The election of a later history would have raised the terms of a majority. */
    private void finishRequest() {
      long silenceNanos = environment.getEventLoop().getMonotonicNanos() - silenceStartNanos;
      if (--pendingCount == 0
          && (2 * answerCount > shard.replicas().size() || silenceNanos > MAX_SILENCE_NANOS)
          && reporter.sendReport(
              new Request.ReportVoters(
                  shard.shardId(),
                  membership.generation(),
                  membership.voters(),
                  listHosts(membership)))) {
        environment.countEvent("voter_reports");
      }
    }
  }
}
