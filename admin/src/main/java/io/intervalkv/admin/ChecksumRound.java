package io.intervalkv.admin;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks replicas for their checksums, once and at the same time. It bypasses the router, which
 * addresses only leaders.
 */
final class ChecksumRound {
  /** Enough to read tens of gigabytes on one node. */
  private static final long REPLY_TIMEOUT_MINUTES = 10;

  private ChecksumRound() {}

  /** See {@link ReplicaComparison.ChecksumSource}. */
  static Map<Integer, Map<Integer, Reply.ChecksumReply>> fetchChecksums(
      ClusterMap map, List<ShardInfo> shards, Set<Integer> nodeIds, @Nullable TlsDirectory tls) {
    Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums = new ConcurrentHashMap<>();
    Map<Integer, EndpointQuery> queries = new HashMap<>();
    for (ShardInfo shard : shards) {
      for (int endpoint : shard.replicas()) {
        if (nodeIds.contains(Endpoints.getNodeId(endpoint))) {
          queries
              .computeIfAbsent(endpoint, _ -> new EndpointQuery(endpoint, checksums))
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
      loop.execute(() -> queries.values().forEach(query -> query.sendRequests(loop, map)));
      completion.completeOnTimeout(null, REPLY_TIMEOUT_MINUTES, TimeUnit.MINUTES).join();
    }
    return checksums;
  }

  private static final class EndpointQuery implements ConnectionListener {
    final List<Integer> shardIds = new ArrayList<>();
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final int endpoint;
    private final Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums;
    private int replyCount;

    EndpointQuery(int endpoint, Map<Integer, Map<Integer, Reply.ChecksumReply>> checksums) {
      this.endpoint = endpoint;
      this.checksums = checksums;
    }

    void sendRequests(Connector connector, ClusterMap map) {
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
                index + 1L, shardIds.get(index), map.getEpoch(), new Request.GetChecksum()));
      }
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      ReplyFrame frame = ReplyFrame.decode(reader);
      if (frame.reply() instanceof Reply.ChecksumReply reply) {
        checksums
            .computeIfAbsent(
                shardIds.get((int) frame.requestId() - 1), _ -> new ConcurrentHashMap<>())
            .put(endpoint, reply);
      }
      if (++replyCount == shardIds.size()) {
        completion.complete(true);
      }
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      completion.complete(false);
    }
  }
}
