package io.intervalkv.peers;

import io.intervalkv.bench.store.PeerDriver;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.peers.cluster.PeerDescriptor;
import io.intervalkv.peers.store.PeerStore;
import java.nio.file.Path;

/** Connects to a peer that {@link PeerBenchCommand} has started, by its temporary directory. */
public final class TemporaryPeerDriver implements PeerDriver {
  static final String CONNECT_STRING_PREFIX = "peer:";

  @Override
  public boolean acceptsConnectString(String connectString) {
    return connectString.startsWith(CONNECT_STRING_PREFIX + "/");
  }

  @Override
  public ReservationStore connect(String connectString, ReservationParameters parameters) {
    Path directory = Path.of(connectString.substring(CONNECT_STRING_PREFIX.length()));
    PeerDescriptor descriptor = PeerDescriptor.readDescriptor(directory);
    return new PeerStore(
        PeerSystem.valueOf(descriptor.system())
            .connectClient(descriptor.clientProperties(), parameters),
        parameters,
        directory,
        descriptor.pids());
  }
}
