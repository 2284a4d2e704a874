package io.intervalkv.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyServer;
import java.net.BindException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChecksumRoundTest {
  private static final int ENDPOINT = Endpoints.createEndpoint(1, 0);
  private static final Reply.ChecksumReply CHECKSUM = new Reply.ChecksumReply(7, 70);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** More than are sent within {@link #STALL_TIMEOUT}. */
  private static final int PROBE_COUNT_PER_CHECKSUM = 8;

  private final Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
  private Duration minReplyTimeout = ChecksumRound.MIN_REPLY_TIMEOUT;
  private long replicaBytes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesUpOnANodeThatIsSilentOrLags(boolean isSilent) throws BindException {
    assertThat(fetchChecksums(isSilent, ReplicaStatus.Role.LAGGING)).isEmpty();
    assertThat(nodeIds).isEmpty();
  }

  @Test
  void waitsForALongComputationOfAHealthyNode() throws BindException {
    assertThat(fetchChecksums(false, ReplicaStatus.Role.FOLLOWER))
        .isEqualTo(Map.of(1, Map.of(ENDPOINT, CHECKSUM)));
    assertThat(nodeIds).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500L << 30})
  void extendsTheTimeoutByTheSizeOfANode(long sizeBytes) throws BindException {
    minReplyTimeout = STALL_TIMEOUT;
    replicaBytes = sizeBytes;

    assertThat(fetchChecksums(false, ReplicaStatus.Role.FOLLOWER)).hasSize(sizeBytes == 0 ? 0 : 1);
  }

  private Map<Integer, Map<Integer, Reply.ChecksumReply>> fetchChecksums(
      boolean isSilent, ReplicaStatus.Role role) throws BindException {
    Acceptor acceptor = (_, connection) -> new SlowNode(connection, isSilent, role);
    try (NettyEventLoop loop = new NettyEventLoop("slow-node", true, _ -> {});
        NettyServer server =
            NettyServer.listen(new NodeAddress("127.0.0.1", 0), List.of(loop), List.of(acceptor))) {
      ClusterMap map =
          new ClusterMap(
              1,
              1,
              List.of(new NodeInfo(1, new NodeAddress("127.0.0.1", server.getPort()), "zone", 1)),
              new ShardInfo(0, HashRange.EMPTY, List.of(ENDPOINT)),
              List.of(new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), List.of(ENDPOINT))));
      nodeIds.add(1);
      return ChecksumRound.fetchChecksums(
          map, map.getDataShards(), nodeIds, null, STALL_TIMEOUT, minReplyTimeout);
    }
  }

  private final class SlowNode implements ConnectionListener {
    private final Connection connection;
    private final boolean isSilent;
    private final NodeStatus status = NodeStatus.createEmpty(1);
    private long checksumRequestId;
    private int probeCount;

    SlowNode(Connection connection, boolean isSilent, ReplicaStatus.Role role) {
      this.connection = connection;
      this.isSilent = isSilent;
      status
          .replicas()
          .add(
              new ReplicaStatus(
                  1,
                  role,
                  role == ReplicaStatus.Role.LEADER,
                  1,
                  7,
                  7,
                  0,
                  0,
                  replicaBytes,
                  List.of(),
                  null));
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      RequestFrame frame = RequestFrame.decode(reader);
      if (frame.request() instanceof Request.GetChecksum) {
        checksumRequestId = frame.requestId();
      } else if (!isSilent) {
        sendReply(frame.requestId(), new Reply.StatusReply(status));
        if (++probeCount == PROBE_COUNT_PER_CHECKSUM) {
          sendReply(checksumRequestId, CHECKSUM);
        }
      }
    }

    private void sendReply(long requestId, Reply reply) {
      connection.send(new ReplyFrame(requestId, 0, 0, 1, 1, 0, false, reply));
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {}
  }
}
