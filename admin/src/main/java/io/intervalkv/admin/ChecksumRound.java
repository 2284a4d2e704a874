package io.intervalkv.admin;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks replicas for their checksums, once and at the same time. It bypasses the router, which
 * addresses only leaders.
 */
final class ChecksumRound {
  /** The time for a node without data. */
  static final Duration MIN_REPLY_TIMEOUT = Duration.ofMinutes(10);

  /** Extends the timeout by the size of a node's replicas, since a repetition would start over. */
  private static final long MIN_READ_BYTES_PER_SECOND = 20 << 20;

  /** Follows the last sign that a node can still compute its checksums. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private static final int PROBE_COUNT_PER_STALL_TIMEOUT = 5;

  private ChecksumRound() {}

  /**
   * See {@link ReplicaComparison.ChecksumSource}.
   *
   * @param nodeIds the nodes to ask, a concurrent set. It loses each node that is silent for {@code
   *     stallTimeout}, or whose remaining replicas lag for so long, as they do on a hung disk.
   */
  static Map<Integer, Map<Integer, Reply.ChecksumReply>> fetchChecksums(
      ClusterMap map,
      List<ShardInfo> shards,
      Set<Integer> nodeIds,
      @Nullable TlsDirectory tls,
      Duration stallTimeout,
      Duration minReplyTimeout) {
    Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums = new ConcurrentHashMap<>();
    Map<Integer, EndpointQuery> queries = new HashMap<>();
    for (ShardInfo shard : shards) {
      for (int endpoint : shard.replicas()) {
        if (nodeIds.contains(Endpoints.getNodeId(endpoint))) {
          queries
              .computeIfAbsent(
                  endpoint, _ -> new EndpointQuery(endpoint, checksums, minReplyTimeout))
              .shardIds
              .add(shard.shardId());
        }
      }
    }
    CompletableFuture<?> completion =
        CompletableFuture.allOf(
            queries.values().stream()
                .map(query -> query.completion)
                .toArray(CompletableFuture<?>[]::new));
    try (NettyEventLoop loop =
        new NettyEventLoop("replica-checksums", true, tls, completion::completeExceptionally)) {
      long probeIntervalNanos = stallTimeout.toNanos() / PROBE_COUNT_PER_STALL_TIMEOUT;
      for (EndpointQuery query : queries.values()) {
        loop.execute(
            () ->
                query.scheduleProbe(
                    loop, query.sendRequests(loop, map), probeIntervalNanos, nodeIds));
      }
      completion.join();
    }
    return checksums;
  }

  private static final class EndpointQuery implements ConnectionListener {
    final List<Integer> shardIds = new ArrayList<>();
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final int endpoint;
    private final Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums;
    private final Set<Integer> pendingShardIds = new HashSet<>();
    private final Duration minReplyTimeout;
    private long nodeBytes;
    private Duration waitTime = Duration.ZERO;
    private long lastRequestId;
    private int failedProbeCount;

    EndpointQuery(
        int endpoint,
        Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums,
        Duration minReplyTimeout) {
      this.minReplyTimeout = minReplyTimeout;
      this.endpoint = endpoint;
      this.checksums = checksums;
    }

    Connection sendRequests(Connector connector, ClusterMap map) {
      pendingShardIds.addAll(shardIds);
      Connection connection =
          connector.connect(
              map.getNode(Endpoints.getNodeId(endpoint)).address(),
              new Handshake(
                      Handshake.Purpose.REQUESTS, map.getClusterId(), Endpoints.NONE, endpoint)
                  .toAdministrative(),
              this);
      for (int index = 0; index < shardIds.size(); index++) {
        connection.send(
            new RequestFrame(
                ++lastRequestId, shardIds.get(index), map.getEpoch(), new Request.GetChecksum()));
      }
      return connection;
    }

    void scheduleProbe(
        EventLoop loop, Connection connection, long intervalNanos, Set<Integer> nodeIds) {
      loop.schedule(
          intervalNanos,
          () -> {
            if (completion.isDone()) {
              return;
            }
            waitTime = waitTime.plusNanos(intervalNanos);
            if (++failedProbeCount >= PROBE_COUNT_PER_STALL_TIMEOUT) {
              nodeIds.remove(Endpoints.getNodeId(endpoint));
              completion.complete(false);
            } else if (waitTime.compareTo(
                    minReplyTimeout.plusSeconds(nodeBytes / MIN_READ_BYTES_PER_SECOND))
                > 0) {
              completion.complete(false);
            } else {
              connection.send(new RequestFrame(++lastRequestId, 0, 0, new Request.GetStatus()));
              scheduleProbe(loop, connection, intervalNanos, nodeIds);
            }
          });
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      ReplyFrame frame = ReplyFrame.decode(reader);
      if (!(frame.reply() instanceof Reply.StatusReply reply && isStalled(reply.status()))) {
        failedProbeCount = 0;
      }
      if (frame.reply() instanceof Reply.StatusReply reply) {
        nodeBytes = reply.status().replicas().stream().mapToLong(ReplicaStatus::sizeBytes).sum();
      }
      if (frame.requestId() > shardIds.size()) {
        return;
      }
      int shardId = shardIds.get((int) frame.requestId() - 1);
      if (frame.reply() instanceof Reply.ChecksumReply reply) {
        checksums.computeIfAbsent(shardId, _ -> new ConcurrentHashMap<>()).put(endpoint, reply);
      }
      pendingShardIds.remove(shardId);
      if (pendingShardIds.isEmpty()) {
        completion.complete(true);
      }
    }

    private boolean isStalled(NodeStatus status) {
      return status.replicas().stream()
          .filter(replica -> pendingShardIds.contains(replica.shardId()))
          .allMatch(replica -> replica.role() == ReplicaStatus.Role.LAGGING);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      completion.complete(false);
    }
  }
}
