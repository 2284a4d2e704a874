package io.intervalkv.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final NodeAddress ADDRESS = new NodeAddress("server", 1);

  private final Scheduler scheduler = new Scheduler(1, new Trace(null));
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 1_000_000);
  private final SimulatedProcess server = new SimulatedProcess(new Machine("server", scheduler), 1);
  private final SimulatedProcess client = new SimulatedProcess(new Machine("client", scheduler), 1);
  private final RecordingListener serverListener = new RecordingListener();
  private final RecordingListener clientListener = new RecordingListener();
  private final Connection connection;

  private static final class RecordingListener implements ConnectionListener {
    final List<Integer> numbers = new ArrayList<>();
    boolean isClosed;

    @Override
    public void handleFrame(BinaryReader frame) {
      numbers.add(frame.readInt());
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      isClosed = true;
    }
  }

  SimulatedNetworkTest() {
    network.attachProcess(client);
    network.attachProcess(server);
    network.listen(ADDRESS, 1, server, _ -> (_, _) -> serverListener);
    connection =
        network
            .createConnector(client.getLoops().getFirst())
            .connect(ADDRESS, new Handshake(Handshake.Purpose.CONTROL, 0, 0, 0), clientListener);
  }

  private void sendNumbers(int start, int end) {
    for (int number : IntStream.range(start, end).toArray()) {
      connection.send(writer -> writer.writeInt(number));
      scheduler.advanceTime(Duration.ofNanos(100_000));
    }
    scheduler.advanceTime(Duration.ofSeconds(1));
  }

  @Test
  void deliversInOrderWithoutFaults() {
    sendNumbers(0, 200);
    assertThat(serverListener.numbers).hasSize(200).isSorted();
  }

  @Test
  void losesDuplicatesAndReordersFrames() {
    network.setFrameFaults(new FrameFaults(0.1, 0.1, 0.1, 0, 50_000_000));
    sendNumbers(0, 200);
    Set<Integer> distinctNumbers = new LinkedHashSet<>(serverListener.numbers);
    assertThat(distinctNumbers).hasSizeLessThan(200).hasSizeLessThan(serverListener.numbers.size());
    assertThat(List.copyOf(distinctNumbers))
        .isNotEqualTo(distinctNumbers.stream().sorted().toList());
  }

  @Test
  void retransmitsAfterPartitionUnlessItIsLossy() {
    sendNumbers(0, 1);
    for (boolean isLossy : new boolean[] {true, false}) {
      Partition partition =
          new Partition(List.of(client.getMachine()), List.of(server.getMachine()), false, isLossy);
      network.addPartition(partition);
      sendNumbers(isLossy ? 1 : 2, isLossy ? 2 : 3);
      assertThat(serverListener.numbers).containsExactly(0);
      network.removePartition(partition);
    }
    sendNumbers(3, 4);
    assertThat(serverListener.numbers).containsExactly(0, 2, 3);
  }

  @Test
  void closesConnectionsOfKilledProcess() {
    sendNumbers(0, 1);
    client.stop();
    scheduler.advanceTime(Duration.ofSeconds(1));
    assertThat(serverListener.isClosed).isTrue();
  }

  @Test
  void resetsConnectionOnlyAfterPowerReturns() {
    sendNumbers(0, 1);
    server.getMachine().setPowered(false);
    server.stop();
    sendNumbers(1, 2);
    assertThat(clientListener.isClosed).isFalse();
    server.getMachine().setPowered(true);
    scheduler.advanceTime(Duration.ofSeconds(1));
    assertThat(clientListener.isClosed).isTrue();
    assertThat(serverListener.numbers).containsExactly(0);
  }

  @Test
  void holdsChosenFramesUntilRelease() {
    FrameRule rule = network.holdFrames(frame -> new BinaryReader(frame.bytes()).readInt() == 1);
    sendNumbers(0, 3);
    assertThat(rule.getHeldFrames()).hasSize(1);
    rule.releaseFrames();
    sendNumbers(1, 2);
    assertThat(serverListener.numbers).containsExactly(0, 2, 1, 1);
  }
}
