package io.intervalkv.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.formation.Placement;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 hold one data shard, and node 4 is empty. */
class MapEditorTest {
  private static final long SHARD_BYTES = 1L << 30;

  private final ManualEventLoop loop = new ManualEventLoop();
  private ClusterMap map =
      applyRequest(
          Placement.createMap(1, Stream.of(1, 2, 3).map(MapEditorTest::createNode).toList(), 1, 3),
          new Request.AddNode(createNode(4)));
  private boolean hasDataLeader = true;
  private MapEditor editor = createEditor();

  @Test
  void keepsTheRefusalOfANodeThatReportsBack() {
    map = applyRequest(map, new Request.SetNodeState(3, NodeState.DRAINING));
    replaceEditor();
    sendReport(4, /* isRefusing= */ true, Long.MAX_VALUE);
    sendRequest(new Request.ReportNodeHealth(4, /* isDown= */ true));
    advanceMillis(500);
    sendRequest(new Request.ReportNodeHealth(4, /* isDown= */ false));

    advanceMillis(7000);
    assertThat(findMove()).isEmpty();
    advanceMillis(1000);
    assertThat(findMove()).isPresent();
  }

  @Test
  void keepsTheGracePeriodAcrossALeaderChange() {
    sendRequest(new Request.ReportNodeHealth(3, /* isDown= */ true));
    advanceMillis(100);

    replaceEditor();

    advanceMillis(2800);
    assertThat(findMove()).isEmpty();
    advanceMillis(300);
    assertThat(findMove()).isPresent();
  }

  @Test
  void endsTheGracePeriodOfADownNodeThatRefusesReplicas() {
    sendReport(3, /* isRefusing= */ true, Long.MAX_VALUE);
    sendRequest(new Request.ReportNodeHealth(3, /* isDown= */ true));
    advanceMillis(2000);

    sendReport(3, /* isRefusing= */ true, Long.MAX_VALUE);

    advanceMillis(1100);
    assertThat(findMove()).isPresent();
  }

  @Test
  void keepsTheMoveOfAShardWithoutALeader() {
    sendRequest(new Request.ReportNodeHealth(3, /* isDown= */ true));
    advanceMillis(5000);

    hasDataLeader = false;
    advanceMillis(60_000);

    assertThat(findMove()).map(ReplicaMove::isCancelled).contains(false);
  }

  @Test
  void startsNoMoveOfAShardWithoutALeader() {
    hasDataLeader = false;
    advanceMillis(1000 * Request.ReportNode.computeIdleValiditySeconds(4));
    sendRequest(new Request.ReportNodeHealth(3, /* isDown= */ true));
    advanceMillis(5000);
    assertThat(findMove()).isEmpty();

    hasDataLeader = true;
    advanceMillis(2000);
    assertThat(findMove()).isPresent();
  }

  @Test
  void startsAMoveOnlyIfItsTargetHasSpaceForTheShard() {
    advanceMillis(1000);
    sendReport(4, /* isRefusing= */ false, SHARD_BYTES - 1);
    sendRequest(new Request.ReportNodeHealth(3, /* isDown= */ true));
    advanceMillis(5000);
    assertThat(findMove()).isEmpty();

    sendReport(4, /* isRefusing= */ false, SHARD_BYTES);
    advanceMillis(2000);
    assertThat(findMove()).map(ReplicaMove::isCancelled).contains(false);

    sendReport(4, /* isRefusing= */ false, 1);
    advanceMillis(2000);
    assertThat(findMove()).map(ReplicaMove::isCancelled).as("during the copy").contains(false);
  }

  private void sendReport(int nodeId, boolean isRefusing, long spareBytes) {
    sendRequest(new Request.ReportNode(nodeId, isRefusing, spareBytes, List.of(), List.of()));
  }

  /** Node 1 reports the data shard every second, while it leads. */
  private void advanceMillis(long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 1000) {
      if (hasDataLeader) {
        sendRequest(
            new Request.ReportNode(
                1,
                false,
                Long.MAX_VALUE,
                List.of(new Request.ReportNode.ShardSize(1, SHARD_BYTES)),
                List.of()));
      }
      loop.advanceMillis(Math.min(1000, durationMillis - millis));
    }
  }

  private Optional<ReplicaMove> findMove() {
    return Optional.ofNullable(map.getShard(1).move());
  }

  private static NodeInfo createNode(int nodeId) {
    return new NodeInfo(nodeId, new NodeAddress("host", nodeId), "zone" + nodeId, 1);
  }

  private static ClusterMap applyRequest(ClusterMap base, Request.MembershipRequest request) {
    MapDraft draft = new MapDraft(base);
    assertThat(MembershipChanges.applyRequest(draft, request)).isNull();
    return draft.buildMap();
  }

  private void replaceEditor() {
    editor.stop();
    editor = createEditor();
  }

  private MapEditor createEditor() {
    Host host = new Host();
    return new MapEditor(
        host, host, MembershipSettings.DEFAULT, this::commitCommand, map, /* minEpoch= */ 0);
  }

  private long commitCommand(byte[] command) {
    if (command.length > 0) {
      map = ClusterMap.decode(new BinaryReader(command));
    }
    loop.execute(editor::handleApplied);
    return map.getEpoch();
  }

  private void sendRequest(Request.MembershipRequest request) {
    editor.handleRequest(
        request,
        new Responder() {
          @Override
          public void sendReply(Reply reply) {
            assertThat(reply)
                .isInstanceOf(
                    request instanceof Request.ReportNode
                        ? Reply.VersionReply.class
                        : Reply.MapReply.class);
          }

          @Override
          public long getConnectionId() {
            return 1;
          }

          @Override
          public long getMapEpoch() {
            return map.getEpoch();
          }
        });
  }

  private final class Host implements LoopContext, BlockingExecutor, ShardRequester {
    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
      loop.execute(() -> callback.accept(task.get()));
    }

    @Override
    public void sendRequest(
        int shardId, Request request, long deadlineNanos, ReplyHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void relayRequest(
        RequestFrame frame, int leaderEndpoint, long deadlineNanos, ReplyHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sendOneWay(int shardId, Request request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public ClusterMap getClusterMap() {
      return map;
    }

    @Override
    public void sendToNode(int nodeId, Request request, long deadlineNanos, ReplyHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ShardRequester getRequester() {
      return this;
    }

    @Override
    public long getClusterMicros() {
      return loop.getWallClockMicros();
    }

    @Override
    public void observeLoggedTime(long micros) {}

    @Override
    public long getRoundTripNanos() {
      return 0;
    }

    @Override
    public LoopDiagnostics getDiagnostics() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void countEvent(String counterName) {}
  }
}
