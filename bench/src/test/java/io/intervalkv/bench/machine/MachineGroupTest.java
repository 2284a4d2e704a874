package io.intervalkv.bench.machine;

import static io.intervalkv.bench.machine.LoopbackMachines.findFreeAddress;
import static io.intervalkv.bench.machine.LoopbackMachines.startMachine;
import static io.intervalkv.bench.machine.LoopbackMachines.startMachines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.bench.machine.MachineGroup.Timeouts;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MachineGroupTest {
  private static final Timeouts SHORT_TIMEOUTS =
      new Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(1));

  @Test
  void deliversEachBlockToItsDestination() {
    List<CompletableFuture<List<Integer>>> results =
        startMachines(
            3,
            group ->
                group
                    .exchangeBytes(
                        IntStream.range(0, 3)
                            .mapToObj(
                                index ->
                                    new byte[] {
                                      (byte) (10 * group.getSettings().machineIndex() + index)
                                    })
                            .toList())
                    .stream()
                    .map(bytes -> (int) bytes[0])
                    .toList());

    assertThat(results)
        .map(CompletableFuture::join)
        .containsExactly(List.of(0, 10, 20), List.of(1, 11, 21), List.of(2, 12, 22));
  }

  @Test
  void returnsMaximumOnAllMachines() {
    assertThat(startMachines(3, group -> group.findMaximum(group.getSettings().machineIndex() % 2)))
        .map(CompletableFuture::join)
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void boundsErrorOfClockOffset() {
    // Both machines have the same clock, and the coordinator answers until the collective call.
    ClockOffset offset =
        startMachines(
                2,
                group -> {
                  ClockOffset result = group.measureClockOffset();
                  group.findMaximum(0);
                  return result;
                })
            .getLast()
            .join();

    assertThat(offset.maxErrorNanos())
        .isPositive()
        .isGreaterThanOrEqualTo(Math.abs(offset.nanos()));
  }

  @Test
  void endsBlockedMachinesWithReasonOfFailedMachine() {
    List<CompletableFuture<Boolean>> results =
        startMachines(
            3,
            group -> {
              if (group.getSettings().machineIndex() == 2) {
                throw new IOException("the disk is full");
              }
              return new CompletableFuture<Boolean>().join();
            });

    assertThatThrownBy(results.get(0)::join)
        .hasMessageContaining("machine 2 (127.0.0.1) failed: the disk is full");
    assertThatThrownBy(results.get(1)::join)
        .hasMessageContaining("machine 2 (127.0.0.1) failed: the disk is full");
  }

  @Test
  void namesMachinesThatDoNotJoin() {
    assertThatThrownBy(
            startMachine(new MachineSettings(3, 0, findFreeAddress()), SHORT_TIMEOUTS, _ -> true)
                ::join)
        .hasMessageContaining("--machine-index [1, 2] did not join");
  }

  @Test
  void rejectsDuplicateIndex() {
    NodeAddress address = findFreeAddress();
    List<CompletableFuture<Long>> results =
        IntStream.of(0, 1, 1)
            .mapToObj(
                index ->
                    startMachine(
                        new MachineSettings(3, index, address),
                        Timeouts.DEFAULT,
                        group -> group.findMaximum(0)))
            .toList();

    results.forEach(
        result -> assertThatThrownBy(result::join).hasMessageContaining("that of another machine"));
  }

  @Test
  void detectsSilentPeer() throws IOException {
    try (ServerSocket silentListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      MachineSettings settings =
          new MachineSettings(2, 1, new NodeAddress("127.0.0.1", silentListener.getLocalPort()));

      assertThatThrownBy(
              startMachine(settings, SHORT_TIMEOUTS, group -> group.findMaximum(0))::join)
          .hasMessageContaining("was lost: it sent nothing for 1000 ms");
    }
  }
}
