package io.intervalkv.peers.postgresql;

import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.peers.cluster.PeerProcesses;
import io.intervalkv.peers.cluster.PeerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Starts a primary and two standbys. A commit waits for the primary's sync and one standby's. */
public final class PostgresCluster {
  private static final int STANDBY_COUNT = 2;
  private static final int SPARE_CONNECTION_COUNT = 20;
  private static final String USER = "bench";

  private final PeerProcesses processes;
  private final String postgres;
  private final String initdb;
  private final String baseBackup;
  private final Map<String, String> serverParameters;
  private final int basePort = LoopbackPorts.findFreeRange(1 + STANDBY_COUNT);
  private final String password = UUID.randomUUID().toString();
  private final Map<String, String> environment =
      Map.of("PGPASSWORD", password, "GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
  private final Map<String, String> clientProperties;

  public PostgresCluster(PeerSettings settings, PeerProcesses processes) throws IOException {
    this.processes = processes;
    postgres = settings.findBinary("postgres");
    initdb = settings.findBinary("initdb");
    baseBackup = settings.findBinary("pg_basebackup");
    serverParameters = settings.mergeDefaults(PostgresCluster.class);
    int connectionsPerProcess = settings.removeClientShare(serverParameters, "connections");
    serverParameters.putIfAbsent(
        "max_connections",
        String.valueOf(
            connectionsPerProcess * settings.clientProcessCount() + SPARE_CONNECTION_COUNT));
    serverParameters.put("listen_addresses", LoopbackPorts.HOST);
    serverParameters.put("unix_socket_directories", "");
    serverParameters.put("synchronous_standby_names", "ANY 1 (*)");
    clientProperties =
        Map.of(
            "url",
            "jdbc:postgresql://%s:%d/postgres?user=%s&password=%s"
                .formatted(LoopbackPorts.HOST, basePort, USER, password),
            "row_locks",
            String.valueOf(PeerSettings.removeSwitch(serverParameters, "row_locks")),
            "connections",
            String.valueOf(connectionsPerProcess));
  }

  /** Returns the properties of a {@link PostgresClient}. */
  public Map<String, String> startCluster() throws IOException {
    Path passwordFile = Files.writeString(processes.getDirectory().resolve("password"), password);
    processes.runTool(
        "initdb",
        List.of(
            initdb,
            "--pgdata=node0",
            "--no-sync",
            "--no-locale",
            "--username=" + USER,
            "--auth=scram-sha-256",
            "--pwfile=" + passwordFile),
        environment);
    startServer(0);
    processes.waitUntil("the primary accepts connections", () -> hasQuorumStandbys(0));
    for (int nodeIndex = 1; nodeIndex <= STANDBY_COUNT; nodeIndex++) {
      processes.runTool(
          "pg_basebackup",
          List.of(
              baseBackup,
              "--pgdata=node" + nodeIndex,
              "--host=" + LoopbackPorts.HOST,
              "--port=" + basePort,
              "--username=" + USER,
              "--checkpoint=fast",
              "--no-sync",
              "--write-recovery-conf"),
          environment);
      startServer(nodeIndex);
    }
    processes.waitUntil("both standbys are synchronous", () -> hasQuorumStandbys(STANDBY_COUNT));
    try (PostgresClient client = new PostgresClient(clientProperties)) {
      client.createTables();
    }
    return clientProperties;
  }

  private void startServer(int nodeIndex) throws IOException {
    String name = "node" + nodeIndex;
    List<String> command =
        new ArrayList<>(List.of(postgres, "-D", name, "--port=" + (basePort + nodeIndex)));
    serverParameters.forEach((parameter, value) -> command.add("--" + parameter + "=" + value));
    processes.startProcess(name, command, environment);
  }

  private boolean hasQuorumStandbys(int expectedCount) {
    try (Connection connection = PostgresClient.openConnection(clientProperties);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")) {
      return rows.next() && rows.getInt(1) == expectedCount;
    } catch (SQLException serverNotReady) {
      return false;
    }
  }
}
