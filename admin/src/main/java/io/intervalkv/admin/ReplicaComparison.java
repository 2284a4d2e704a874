package io.intervalkv.admin;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.transport.tls.TlsDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the checksums of each shard's replicas at equal applied indexes. Even an idle shard
 * appends entries, so a shard is asked again until all its reachable replicas report one index.
 * Each request reads a whole replica.
 */
public final class ReplicaComparison {
  /**
   * What the comparison found.
   *
   * @param mismatches one description for each shard whose replicas differ at one index
   * @param incompleteShardIds shards without a mismatch, but with a replica that was unreachable or
   *     never at the others' index
   */
  public record Result(
      int equalShardCount, List<String> mismatches, List<Integer> incompleteShardIds) {}

  /**
   * Returns the checksums of those replicas of the given shards that answer, by shard id and
   * endpoint.
   */
  interface ChecksumSource {
    Map<Integer, Map<Integer, Reply.ChecksumReply>> fetchChecksums(List<ShardInfo> shards);
  }

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(130);

  private ReplicaComparison() {}

  /** Returns the credentials of {@code connectString}, which must allow a comparison. */
  public static @Nullable TlsDirectory openTlsDirectory(String connectString) {
    TlsDirectory tls =
        TlsDirectory.openIfPresent(ConnectString.parse(connectString).tlsDirectory());
    if (tls != null) {
      tls.requireRole(AccessRole.ADMINISTRATOR, "the comparison of replicas");
    }
    return tls;
  }

  /**
   * Compares all shards of the cluster. No round begins after {@code timeout}, except the second
   * and the third.
   */
  public static Result compareReplicas(Database database, String connectString, Duration timeout)
      throws InterruptedException {
    TlsDirectory tls = openTlsDirectory(connectString);
    ClusterStatus status = database.getClusterStatus();
    Set<Integer> reachableNodeIds =
        status.nodes().stream()
            .filter(report -> report.status() != null)
            .map(report -> report.node().nodeId())
            .collect(Collectors.toCollection(ConcurrentHashMap::newKeySet));
    List<ShardInfo> shards = new ArrayList<>(status.map().getDataShards());
    shards.addFirst(status.map().getMetadataShard());
    return compareShards(
        shards,
        reachableNodeIds,
        pendingShards ->
            ChecksumRound.fetchChecksums(
                status.map(),
                pendingShards,
                reachableNodeIds,
                tls,
                ChecksumRound.STALL_TIMEOUT,
                ChecksumRound.MIN_REPLY_TIMEOUT),
        timeout);
  }

  static Result compareShards(
      List<ShardInfo> shards,
      Set<Integer> reachableNodeIds,
      ChecksumSource source,
      Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int equalShardCount = 0;
    List<String> mismatches = new ArrayList<>();
    Set<Integer> incompleteShardIds = new TreeSet<>();
    List<ShardInfo> pendingShards = shards;
    for (int round = 0;
        !pendingShards.isEmpty()
            && (round < 3 || System.nanoTime() - startNanos < timeout.toNanos());
        round++) {
      Thread.sleep(round == 0 ? Duration.ZERO : RETRY_INTERVAL);
      Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums =
          source.fetchChecksums(pendingShards);
      List<ShardInfo> remainingShards = new ArrayList<>();
      for (ShardInfo shard : pendingShards) {
        Map<Integer, Reply.ChecksumReply> replies =
            checksums.getOrDefault(shard.shardId(), Map.of());
        long indexCount =
            replies.values().stream().map(Reply.ChecksumReply::appliedIndex).distinct().count();
        long reachableCount =
            shard.replicas().stream()
                .map(Endpoints::getNodeId)
                .filter(reachableNodeIds::contains)
                .count();
        if (replies.values().stream().distinct().count() > indexCount) {
          mismatches.add(describeMismatch(shard, replies));
        } else if (indexCount > 1 || replies.size() < reachableCount) {
          remainingShards.add(shard);
        } else if (replies.size() < shard.replicas().size()) {
          incompleteShardIds.add(shard.shardId());
        } else {
          equalShardCount++;
        }
      }
      pendingShards = remainingShards;
    }
    pendingShards.forEach(shard -> incompleteShardIds.add(shard.shardId()));
    return new Result(equalShardCount, mismatches, List.copyOf(incompleteShardIds));
  }

  private static String describeMismatch(
      ShardInfo shard, Map<Integer, Reply.ChecksumReply> replies) {
    return new TreeMap<>(replies)
        .entrySet().stream()
            .map(
                entry ->
                    "node %d has checksum %016x at index %d"
                        .formatted(
                            Endpoints.getNodeId(entry.getKey()),
                            entry.getValue().checksum(),
                            entry.getValue().appliedIndex()))
            .collect(
                Collectors.joining(
                    ", ", "replica mismatch: in shard " + shard.shardId() + ", ", ""));
  }
}
