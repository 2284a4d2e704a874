package io.intervalkv.bench.machine;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Connects each machine to the coordinator, in any order of their starts. The coordinator stops
 * listening when all have joined.
 */
final class Rendezvous {
  private static final String PROTOCOL_HEADER = "intervalkv-bench machine protocol 1";
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5000;
  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final MachineSettings settings;
  private final NodeAddress address;
  private final MachineGroup.Timeouts timeouts;
  private final CompletableFuture<String> failure;
  private final long deadlineNanos;

  Rendezvous(
      MachineSettings settings, MachineGroup.Timeouts timeouts, CompletableFuture<String> failure) {
    this.settings = settings;
    this.address = Objects.requireNonNull(settings.coordinator());
    this.timeouts = timeouts;
    this.failure = failure;
    this.deadlineNanos = System.nanoTime() + timeouts.joinTimeout().toNanos();
  }

  MachineLink connectToCoordinator() throws IOException, InterruptedException {
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(new InetSocketAddress(address.host(), address.port()), getRemainingMillis());
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeUTF(PROTOCOL_HEADER);
        output.writeInt(settings.machineCount());
        output.writeInt(settings.machineIndex());
        return new MachineLink(
            socket, "the coordinator at " + address, timeouts.heartbeatTimeout(), failure);
      } catch (IOException exception) {
        socket.close();
        if (getRemainingMillis() <= RETRY_INTERVAL_MILLIS) {
          throw new IOException(
              "cannot reach the coordinator at %s within %d s: %s"
                  .formatted(address, timeouts.joinTimeout().toSeconds(), exception),
              exception);
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  /** Adds the link of each other machine to {@code links}, where they stay after a failure. */
  void acceptMachines(SortedMap<Integer, MachineLink> links) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      bindListener(listener);
      while (links.size() < settings.machineCount() - 1) {
        listener.setSoTimeout(getRemainingMillis());
        addMachine(listener.accept(), links);
      }
    } catch (SocketTimeoutException exception) {
      List<Integer> missingIndexes =
          IntStream.range(1, settings.machineCount())
              .boxed()
              .filter(index -> !links.containsKey(index))
              .toList();
      throw new IOException(
          "the machines with --machine-index %s did not join within %d s"
              .formatted(missingIndexes, timeouts.joinTimeout().toSeconds()),
          exception);
    }
  }

  /** A machine's own name often resolves to a loopback address, so a name selects all addresses. */
  private void bindListener(ServerSocket listener) throws IOException {
    boolean isSpecific =
        address.host().equals("localhost") || address.host().matches("[\\d.]+|.*:.*");
    try {
      listener.setReuseAddress(true);
      listener.bind(
          isSpecific
              ? new InetSocketAddress(address.host(), address.port())
              : new InetSocketAddress(address.port()),
          settings.machineCount());
    } catch (IOException exception) {
      throw new IOException(
          "cannot listen on --coordinator " + address + ": " + exception.getMessage(), exception);
    }
  }

  private void addMachine(Socket socket, SortedMap<Integer, MachineLink> links) throws IOException {
    int machineCount;
    int machineIndex;
    try {
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      if (!input.readUTF().equals(PROTOCOL_HEADER)) {
        throw new IOException("unknown protocol header");
      }
      machineCount = input.readInt();
      machineIndex = input.readInt();
    } catch (IOException exception) {
      // Another program has connected, which does not concern the run.
      socket.close();
      return;
    }
    String name =
        "machine %d (%s)".formatted(machineIndex, socket.getInetAddress().getHostAddress());
    MachineLink link = new MachineLink(socket, name, timeouts.heartbeatTimeout(), failure);
    if (machineCount != settings.machineCount()
        || machineIndex < 1
        || machineIndex >= machineCount
        || links.putIfAbsent(machineIndex, link) != null) {
      String reason =
          machineCount != settings.machineCount()
              ? "%s has --machine-count %d, and the coordinator has %d"
                  .formatted(name, machineCount, settings.machineCount())
              : name + " has an invalid --machine-index, or that of another machine";
      // An unused index, so that this machine is told the reason too.
      links.put(0, link);
      throw new IOException(reason);
    }
  }

  private int getRemainingMillis() {
    return Math.clamp(
        TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()), 1, Integer.MAX_VALUE);
  }
}
