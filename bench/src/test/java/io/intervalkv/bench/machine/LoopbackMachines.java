package io.intervalkv.bench.machine;

import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs the machines of a group as threads that are connected through the loopback interface. */
public final class LoopbackMachines {
  private LoopbackMachines() {}

  /** Returns the result of each machine, by index. */
  public static <T> List<CompletableFuture<T>> startMachines(
      int machineCount, MachineGroup.Program<T> program) {
    NodeAddress address = findFreeAddress();
    return IntStream.range(0, machineCount)
        .mapToObj(
            index ->
                startMachine(
                    new MachineSettings(machineCount, index, address),
                    MachineGroup.Timeouts.DEFAULT,
                    program))
        .toList();
  }

  static <T> CompletableFuture<T> startMachine(
      MachineSettings settings, MachineGroup.Timeouts timeouts, MachineGroup.Program<T> program) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                result.complete(MachineGroup.runGroup(settings, timeouts, program));
              } catch (IOException | InterruptedException | RuntimeException exception) {
                result.completeExceptionally(exception);
              }
            });
    return result;
  }

  static NodeAddress findFreeAddress() {
    return new NodeAddress(LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1));
  }
}
