package io.intervalkv.transport.testing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Three in-memory nodes and two shards. A test's script answers the requests. */
public final class ScriptedCluster implements Connector {
  public static final long CLUSTER_ID = 0xC1;

  private static final long ONE_WAY_NANOS = 500_000;

  /** A request that a node received. */
  public record Call(int nodeId, RequestFrame frame, Consumer<Reply> responder) {
    public Request getRequest() {
      return frame.request();
    }

    public int getShardId() {
      return frame.shardId();
    }

    public void sendReply(Reply reply) {
      responder.accept(reply);
    }
  }

  public final ManualEventLoop loop = new ManualEventLoop();

  /** All received requests except those for the map. */
  public final List<Call> calls = new ArrayList<>();

  public final Map<Integer, String> refusalsByNodeId = new HashMap<>();
  public final Map<Integer, Long> clockOffsetMicrosByNodeId = new HashMap<>();
  public final Set<Integer> transferringNodeIds = new HashSet<>();
  public final Map<Integer, Long> replyDelayNanosByNodeId = new HashMap<>();
  public final Map<Integer, ClusterMap> staleMapsByNodeId = new HashMap<>();
  public final Set<Thread> sendingThreads = ConcurrentHashMap.newKeySet();
  public ClusterMap map = createMap(1, List.of(1, 2, 3));
  public Consumer<Call> script = call -> {};
  public boolean hasLargeBacklog;
  public int admissionThreshold;
  public long minPreferredVersion;
  public long ownerSeed;
  public int replyFormatVersion = FormatRange.SUPPORTED.minVersion();
  public int connectCount;
  public int mapRequestCount;

  private final List<ScriptedConnection> connections = new ArrayList<>();

  public static int getEndpoint(int nodeId) {
    return Endpoints.createEndpoint(nodeId, 0);
  }

  /** Shard 1 owns the lower half of the hash space. A node's port is its id. */
  public static ClusterMap createMap(long epoch, List<Integer> replicaNodeIds) {
    return createMap(epoch, List.of(1, 2, 3), replicaNodeIds);
  }

  public static ClusterMap createMap(
      long epoch, List<Integer> nodeIds, List<Integer> replicaNodeIds) {
    List<Integer> replicas = replicaNodeIds.stream().map(ScriptedCluster::getEndpoint).toList();
    long middle = HashRange.SPACE_SIZE / 2;
    return new ClusterMap(
        CLUSTER_ID,
        epoch,
        nodeIds.stream()
            .map(nodeId -> new NodeInfo(nodeId, new NodeAddress("node", nodeId), "zone", 1))
            .toList(),
        new ShardInfo(0, HashRange.EMPTY, replicas),
        List.of(
            new ShardInfo(1, new HashRange(0, middle), replicas),
            new ShardInfo(2, new HashRange(middle, HashRange.SPACE_SIZE), replicas)));
  }

  public List<NodeAddress> getSeeds() {
    return map.getNodes().stream().map(NodeInfo::address).toList();
  }

  public List<Call> getCalls(Class<? extends Request> type) {
    return calls.stream().filter(call -> type.isInstance(call.getRequest())).toList();
  }

  public long countCalls(int nodeId) {
    return calls.stream().filter(call -> call.nodeId() == nodeId).count();
  }

  public long countOpenConnections(int nodeId) {
    return connections.stream()
        .filter(connection -> connection.nodeId == nodeId && !connection.isClosed)
        .count();
  }

  /** Closes the node's connections, and refuses new ones. */
  public void stopNode(int nodeId) {
    refusalsByNodeId.put(nodeId, "the node is stopped");
    for (ScriptedConnection connection : connections) {
      if (connection.nodeId == nodeId) {
        connection.notifyClose("connection reset", false);
      }
    }
  }

  @Override
  public Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener) {
    connectCount++;
    ScriptedConnection connection = new ScriptedConnection(address.port(), listener);
    connections.add(connection);
    if (refusalsByNodeId.containsKey(address.port())) {
      connection.notifyClose(refusalsByNodeId.get(address.port()), true);
    }
    return connection;
  }

  private final class ScriptedConnection implements Connection {
    private final int nodeId;
    private final ConnectionListener listener;
    private boolean isBroken;
    private boolean isClosed;

    ScriptedConnection(int nodeId, ConnectionListener listener) {
      this.nodeId = nodeId;
      this.listener = listener;
    }

    @Override
    public void send(Encodable encodable) {
      sendingThreads.add(Thread.currentThread());
      if (!isClosed && !isBroken) {
        RequestFrame frame =
            RequestFrame.decode(
                new BinaryReader(encodable.encodeToBytes(replyFormatVersion), replyFormatVersion));
        loop.schedule(ONE_WAY_NANOS, () -> receiveRequest(frame));
      }
    }

    @Override
    public RequestOrigin getOrigin() {
      return RequestOrigin.createUnauthenticated(1);
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public long getProgressNanos() {
      return transferringNodeIds.contains(nodeId) ? loop.getMonotonicNanos() : 0;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private ClusterMap getMap() {
      return staleMapsByNodeId.getOrDefault(nodeId, map);
    }

    private void receiveRequest(RequestFrame frame) {
      Call call = new Call(nodeId, frame, reply -> sendReply(frame.requestId(), reply));
      if (frame.request() instanceof Request.GetClusterMap) {
        mapRequestCount++;
        boolean hasReplicas = !getMap().listHostedShards(nodeId).isEmpty();
        call.sendReply(
            new Reply.MapReply(getMap(), hasReplicas ? minPreferredVersion : 0, ownerSeed));
      } else {
        calls.add(call);
        script.accept(call);
      }
    }

    private void sendReply(long requestId, Reply reply) {
      long serverMicros =
          loop.getWallClockMicros() + clockOffsetMicrosByNodeId.getOrDefault(nodeId, 0L);
      byte[] bytes =
          new ReplyFrame(
                  requestId,
                  serverMicros,
                  0,
                  getMap().getEpoch(),
                  getMap().getLastNodeId(),
                  admissionThreshold,
                  hasLargeBacklog,
                  reply)
              .encodeToBytes(replyFormatVersion);
      loop.schedule(
          ONE_WAY_NANOS + replyDelayNanosByNodeId.getOrDefault(nodeId, 0L),
          () -> {
            if (!isClosed) {
              listener.handleFrame(new BinaryReader(bytes, replyFormatVersion));
            }
          });
    }

    private void notifyClose(String reason, boolean isRefused) {
      isBroken = true;
      loop.schedule(
          ONE_WAY_NANOS,
          () -> {
            if (!isClosed) {
              isClosed = true;
              listener.handleClose(reason, isRefused);
            }
          });
    }
  }
}
