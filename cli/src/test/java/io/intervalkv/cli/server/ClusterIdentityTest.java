package io.intervalkv.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.cli.Commands;
import io.intervalkv.cli.Conditions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterMismatchException;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.transport.netty.NettyInitializer;
import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Cluster ids and node ids, with real sockets and files. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  private final List<NodeServer> servers = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    servers.forEach(NodeServer::close);
  }

  @Test
  void initializesOnceAndPrintsConnectStringWithClusterId() throws IOException {
    NodeAddress address = allocateAddress();
    Commands.runClient(address.toString(), "init", "--timeout=0.5")
        .assertError(ExitCode.UNAVAILABLE, "no cluster was formed", address.toString());
    startNode(address, new ClusterSettings(List.of(address), 1));

    String connectString =
        Commands.runClient(address.toString(), "init").assertSuccess().lines().toList().getLast();

    assertThat(connectString).startsWith(address + "?cluster-id=");
    Commands.runClient(connectString, "put", "a", "b").assertSuccess();
    Commands.runClient(address.toString(), "init")
        .assertError(ExitCode.FAILURE, "already belongs to cluster");
  }

  @Test
  void refusesMoreReplicasThanInitialNodes() throws IOException {
    NodeAddress address = allocateAddress();
    for (String flag : List.of("--check", "--initial-nodes=" + address)) {
      Commands.runCommand(
              "server",
              "--data-directory=" + directory,
              "--listen=" + address,
              "--replicas=3",
              flag)
          .assertError(ExitCode.USAGE_ERROR, "--replicas is 3", "initial nodes is 1");
    }
  }

  @Test
  void refusesToChooseBetweenTwoClusters() throws IOException {
    ConnectString first = formCluster();
    ConnectString second = formCluster();
    ConnectString both =
        new ConnectString(List.of(first.seeds().getFirst(), second.seeds().getFirst()));

    for (long clusterId : List.of(first.clusterId(), second.clusterId())) {
      try (Database database = Database.connect(both.withClusterId(clusterId).toString())) {
        assertThat(database.getClusterMap().getClusterId()).isEqualTo(clusterId);
      }
    }
    assertThatThrownBy(() -> Database.connect(first.withClusterId(second.clusterId()).toString()))
        .isInstanceOf(ClusterMismatchException.class);
    assertThatThrownBy(() -> Database.connect(both.toString()))
        .isInstanceOf(ClusterMismatchException.class);
    NodeServer joiningNode = startNode(allocateAddress(), new ClusterSource.Join(both.seeds()));
    assertThat(joiningNode.awaitTermination().orElseThrow())
        .hasMessageContainingAll(
            "--cluster-id %016x".formatted(first.clusterId()),
            "--cluster-id %016x".formatted(second.clusterId()));
  }

  @Test
  void connectsByAnotherNameOfAStoppedMemberButNotBesideAnUnknownAddress() throws Exception {
    ConnectString cluster = formCluster();
    NodeAddress member = allocateAddress();
    NodeServer node = startNode(member, new ClusterSource.Join(cluster.seeds()));
    waitForNodeId(node, 2);
    node.close();
    int port = cluster.seeds().getFirst().port();

    Database.connect("localhost:%d,localhost:%d".formatted(port, member.port())).close();

    String seeds = "localhost:%d,%s".formatted(port, allocateAddress());
    Commands.runClient(seeds, "put", "a", "b", "--timeout=3")
        .assertError(
            ExitCode.UNAVAILABLE, "%s?cluster-id=%016x".formatted(seeds, cluster.clusterId()));
  }

  @Test
  void validatesClusterIdFlag() {
    String directoryFlag = "--data-directory=" + directory;
    assertThat(
            Commands.runCommand("server", directoryFlag, "--check", "--cluster-id=00000000000000c1")
                .assertSuccess())
        .contains("cluster-id=00000000000000c1");
    Commands.runCommand("server", directoryFlag, "--check", "--cluster-id=c1")
        .assertError(ExitCode.USAGE_ERROR, "16 hexadecimal digits");
  }

  @Test
  void joinsAgainIfUnconfirmedIdBelongsToRemovedNode() throws Exception {
    ConnectString cluster = formCluster();
    NodeAddress address = allocateAddress();
    NodeServer node = startNode(address, new ClusterSource.Join(cluster.seeds()));
    waitForNodeId(node, 2);
    Files.createFile(getDataDirectory(address).resolve("node-id.unconfirmed"));

    try (Database database = Database.connect(cluster.toString())) {
      database.setNodeState(2, NodeState.REMOVING);
    }

    waitForNodeId(node, 3);
  }

  /** A snapshot fails or never completes while the node restarts. */
  private static void waitForNodeId(NodeServer node, int nodeId) throws Exception {
    Conditions.waitUntil(
        TIMEOUT,
        () ->
            node.collectSnapshot()
                .orTimeout(1, TimeUnit.SECONDS)
                .handle((snapshot, error) -> error == null && snapshot.status().nodeId() == nodeId)
                .get());
  }

  private ConnectString formCluster() throws IOException {
    ConnectString nodes = new ConnectString(List.of(allocateAddress()));
    startNode(nodes.seeds().getFirst(), new ClusterSettings(nodes.seeds(), 1));
    return nodes.withClusterId(NettyInitializer.initializeCluster(nodes, TIMEOUT));
  }

  private NodeServer startNode(NodeAddress address, ClusterSource source) {
    NodeConfig config = new NodeConfig(address, "zone", source, 1, 64 << 20, NodeTuning.DEFAULT);
    servers.add(NodeServer.start(config, address, getDataDirectory(address)));
    return servers.getLast();
  }

  private Path getDataDirectory(NodeAddress address) {
    return directory.resolve("node" + address.port());
  }

  private static NodeAddress allocateAddress() throws IOException {
    return new NodeAddress(PortAllocator.HOST, PortAllocator.allocateRange(1));
  }
}
