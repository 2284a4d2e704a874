package io.intervalkv.server.formation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.formation.ClusterInitializer;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A script repeats {@code init} without a pause, which is the worst case for safety. */
class ClusterFormationTest {
  private static final List<NodeAddress> ADDRESSES = NodeAddress.parseList("a:9,a:10,b:1");
  private static final ClusterSettings SETTINGS = new ClusterSettings(ADDRESSES.reversed(), 4, 3);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(20);

  private ManualEventLoop loop = new ManualEventLoop();
  private final Map<Integer, NodeRecord> disks = new TreeMap<>();
  private final Map<Integer, NodeProcess> processes = new TreeMap<>();

  @BeforeEach
  void repeatInit() {
    CompletableFuture<Long> _ =
        ClusterInitializer.initializeCluster(
                loop, new NodeProcess(0, SETTINGS), ADDRESSES.subList(0, 1), FORMATION_TIMEOUT)
            .whenComplete(
                (_, _) -> loop.schedule(TimeUnit.MILLISECONDS.toNanos(100), this::repeatInit));
  }

  @Test
  void formsOnlyAfterAllInitialNodesHaveStarted() {
    startNodes(1, 2);
    assertThat(getClusterIds()).isEmpty();

    startNodes(3);
    assertThat(getClusterIds()).hasSize(1);
    assertThat(disks.values()).extracting(NodeRecord::nodeId).containsExactly(1, 2, 3);
    assertThat(disks.values()).allMatch(record -> record.recoveringShardIds().isEmpty());
    assertThat(disks.get(1).requireCluster().map().getNodes())
        .extracting(NodeInfo::address)
        .isEqualTo(ADDRESSES);
  }

  @Test
  void doesNotFormWithContradictingSettings() {
    processes.put(3, new NodeProcess(3, new ClusterSettings(ADDRESSES, 5, 3)));
    startNodes(1, 2);
    assertThat(getClusterIds()).isEmpty();
  }

  @Test
  void restartsFromOwnDiskWithoutOtherNodes() {
    startNodes(1, 2, 3);
    processes.clear();
    startNodes(2);
    assertThat(processes.get(2).hasJoined).isTrue();
  }

  @Test
  void refusesDiskOfOtherSettingsOrAddress() {
    startNodes(1, 2, 3);
    processes.put(2, new NodeProcess(2, new ClusterSettings(ADDRESSES, 5, 3)));
    assertThatThrownBy(this::startNodes).hasMessageContainingAll("shard count 4", "shard count 5");

    disks.put(2, disks.get(3));
    assertThatThrownBy(() -> startNodes(2)).hasMessageContainingAll("address b:1", "address a:10");
  }

  @Test
  void wipedNodesWaitForLastHolderAndThenRecover() {
    startNodes(1, 2, 3);
    Set<Long> clusterIds = getClusterIds();
    processes.clear();
    disks.remove(1);
    disks.remove(2);

    startNodes(1, 2);
    assertThat(processes.get(1).hasJoined).isFalse();
    startNodes(3);

    assertThat(getClusterIds()).isEqualTo(clusterIds);
    assertThat(disks.get(1).recoveringShardIds()).containsExactly(0, 1, 2, 3, 4);
    assertThat(disks.get(3).recoveringShardIds()).isEmpty();
  }

  @Test
  void joiningNodeDoesNotHelpToFormCluster() {
    processes.put(3, new NodeProcess(3, new ClusterSource.Join(ADDRESSES)));
    startNodes(1, 2);
    assertThat(getClusterIds()).isEmpty();
  }

  @Test
  void joiningNodeReplacesDiskOfMemberAtItsAddress() {
    startNodes(1, 2, 3);
    disks.remove(2);
    processes.put(2, new NodeProcess(2, new ClusterSource.Join(ADDRESSES)));
    startNodes();
    assertThat(disks.get(2).nodeId()).isEqualTo(2);
    assertThat(disks.get(2).recoveringShardIds()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void refusesDiskOrContactsOfAnotherClusterThanItsClusterId() {
    startNodes(1, 2, 3);
    String actualId = "%016x".formatted(getClusterIds().iterator().next());

    processes.put(2, new NodeProcess(2, SETTINGS, 0xC1));
    assertThatThrownBy(this::startNodes)
        .hasMessageContainingAll("data directory", actualId, "--cluster-id is 00000000000000c1");

    disks.remove(2);
    processes.put(2, new NodeProcess(2, SETTINGS, 0xC1));
    assertThatThrownBy(this::startNodes)
        .hasMessageContainingAll("00000000000000c1", "--cluster-id " + actualId);
    assertThat(disks.get(2).cluster()).isNull();
  }

  @Test
  void reportsInitialNodeThatAnEarlierReleaseRemovedAsFormerMember() {
    startNodes(1, 2, 3);
    ClusterMap twoNodes =
        Placement.createMap(
            getClusterIds().iterator().next(),
            disks.get(1).requireCluster().map().getNodes().subList(0, 2),
            4,
            2);
    ClusterMap mapWithoutRemovedAddresses =
        new ClusterMap(
            twoNodes.getClusterId(),
            twoNodes.getEpoch() + 1,
            /* lastNodeId= */ 3,
            /* removedAddresses= */ List.of(),
            twoNodes.getNodes(),
            twoNodes.getMetadataShard(),
            twoNodes.getDataShards(),
            twoNodes.getFormat());

    NodeRecord record = disks.get(1).withMap(mapWithoutRemovedAddresses);

    assertThat(record.requireCluster().map().getRemovedAddresses())
        .containsExactly(ADDRESSES.get(2));
  }

  @Test
  void neverHoldsTwoClustersUnderCrashesAndWipes() {
    for (int seed = 0; seed < 300; seed++) {
      loop = new ManualEventLoop(seed);
      disks.clear();
      repeatInit();
      RandomGenerator random = loop.getRandom();
      IntStream.rangeClosed(1, 3).forEach(id -> processes.put(id, new NodeProcess(id, SETTINGS)));
      for (int step = 0; step < 30; step++) {
        // A wipe directly after formation leaves the only copies of the cluster in flight.
        for (int millis = 0; millis < 3000 && getClusterIds().isEmpty(); millis += 10) {
          loop.advanceTime(Duration.ofMillis(10));
        }
        loop.advanceTime(Duration.ofMillis(random.nextInt(200)));
        int nodeId = random.nextBoolean() ? 1 : random.nextInt(2, 4);
        if (random.nextInt(4) != 0) {
          disks.remove(nodeId);
        }
        processes.put(nodeId, new NodeProcess(nodeId, SETTINGS));
      }
      loop.advanceTime(FORMATION_TIMEOUT);
      assertThat(processes.values()).as("seed %d", seed).allMatch(process -> process.hasJoined);
    }
  }

  private void startNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      processes.put(nodeId, new NodeProcess(nodeId, SETTINGS));
    }
    loop.advanceTime(FORMATION_TIMEOUT);
  }

  private Set<Long> getClusterIds() {
    return disks.values().stream()
        .filter(record -> record.cluster() != null)
        .map(record -> record.requireCluster().map().getClusterId())
        .collect(Collectors.toSet());
  }

  /**
   * One run of a node. It ends when {@link #processes} no longer holds it. Id 0 is the process of
   * {@code init}.
   */
  private final class NodeProcess implements NodeRecordStore, Connector {
    private final int nodeId;
    private final ClusterFormation formation;
    private boolean hasJoined;

    NodeProcess(int nodeId, ClusterSource settings) {
      this(nodeId, settings, /* clusterId= */ 0);
    }

    NodeProcess(int nodeId, ClusterSource settings, long clusterId) {
      this.nodeId = nodeId;
      NodeInfo node = new NodeInfo(nodeId, ADDRESSES.get(Math.max(0, nodeId - 1)), "zone", 1);
      formation =
          new ClusterFormation(loop, this, this, settings, clusterId, node, _ -> hasJoined = true);
      if (nodeId != 0) {
        formation.start();
      }
    }

    private boolean isRunning() {
      return nodeId == 0 || processes.get(nodeId) == this;
    }

    private void runAfterRandomDelay(Runnable task) {
      int maxDelayMillis = loop.getRandom().nextInt(4) == 0 ? 1500 : 20;
      loop.schedule(
          TimeUnit.MILLISECONDS.toNanos(loop.getRandom().nextInt(maxDelayMillis)),
          () -> {
            if (isRunning()) {
              task.run();
            }
          });
    }

    @Override
    public void loadRecord(Consumer<Optional<NodeRecord>> callback) {
      runAfterRandomDelay(() -> callback.accept(Optional.ofNullable(disks.get(nodeId))));
    }

    @Override
    public void saveRecord(NodeRecord record, Runnable onDurable) {
      runAfterRandomDelay(
          () -> {
            disks.put(nodeId, NodeRecord.decode(new BinaryReader(record.encodeToBytes())));
            assertThat(getClusterIds()).hasSizeLessThanOrEqualTo(1);
            runAfterRandomDelay(onDurable);
          });
    }

    @Override
    public void setIdConfirmed(boolean isConfirmed, Runnable onDurable) {
      runAfterRandomDelay(onDurable);
    }

    @Override
    public void runIfIdUnconfirmed(Runnable task) {}

    @Override
    public Connection connect(
        NodeAddress address, Handshake handshake, ConnectionListener listener) {
      return createConnection(
          poll -> {
            NodeProcess target = processes.get(SETTINGS.findNodeId(address));
            // No metadata shard runs, so the requests of a joining node time out.
            if (target != null && handshake.purpose() != Handshake.Purpose.REQUESTS) {
              Connection replyConnection =
                  target.createConnection(
                      report -> runAfterRandomDelay(() -> listener.handleFrame(report)));
              ConnectionListener responder =
                  nodeId == 0
                      ? target.formation.acceptInitConnection(replyConnection)
                      : target.formation.acceptConnection(replyConnection);
              target.runAfterRandomDelay(() -> responder.handleFrame(poll));
            }
          });
    }

    private Connection createConnection(Consumer<BinaryReader> receiver) {
      return new Connection() {
        @Override
        public void send(Encodable frame) {
          if (isRunning()) {
            receiver.accept(new BinaryReader(frame.encodeToBytes()));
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
        public void close() {}
      };
    }
  }
}
