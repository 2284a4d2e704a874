package io.intervalkv.peers;

import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.peers.cluster.PeerDescriptor;
import io.intervalkv.peers.cluster.PeerProcesses;
import io.intervalkv.peers.cluster.PeerSettings;
import io.intervalkv.peers.foundationdb.FoundationDbClient;
import io.intervalkv.peers.foundationdb.FoundationDbCluster;
import io.intervalkv.peers.postgresql.PostgresClient;
import io.intervalkv.peers.postgresql.PostgresCluster;
import io.intervalkv.peers.store.PeerClient;
import java.io.IOException;
import java.util.Map;

/** The supported peers. */
enum PeerSystem {
  /** Its immediate shutdown, unlike SIGKILL, releases the shared memory. */
  POSTGRESQL("QUIT"),
  FOUNDATIONDB("KILL");

  private final String stopSignalName;

  PeerSystem(String stopSignalName) {
    this.stopSignalName = stopSignalName;
  }

  PeerProcesses createProcesses(PeerSettings settings) throws IOException {
    return new PeerProcesses(settings.serverCpus(), stopSignalName);
  }

  /** Starts three replicas, and returns their connect string when they serve. */
  String startCluster(PeerSettings settings, PeerProcesses processes) throws IOException {
    Map<String, String> clientProperties =
        switch (this) {
          case POSTGRESQL -> new PostgresCluster(settings, processes).startCluster();
          case FOUNDATIONDB -> new FoundationDbCluster(settings, processes).startCluster();
        };
    new PeerDescriptor(name(), clientProperties, processes.getPids())
        .writeDescriptor(processes.getDirectory());
    return TemporaryPeerDriver.CONNECT_STRING_PREFIX + processes.getDirectory();
  }

  PeerClient connectClient(Map<String, String> clientProperties, ReservationParameters parameters) {
    return switch (this) {
      case POSTGRESQL -> new PostgresClient(clientProperties);
      case FOUNDATIONDB -> new FoundationDbClient(clientProperties, parameters.resourceCount());
    };
  }
}
