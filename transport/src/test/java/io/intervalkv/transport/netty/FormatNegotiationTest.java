package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.net.BindException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connects builds with different format ranges through real sockets. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FormatNegotiationTest {
  private static final Handshake HANDSHAKE = new Handshake(Handshake.Purpose.REQUESTS, 1, 0, 0);

  /** Two small frames around one that exceeds both a chunk and the initial credit. */
  private static final List<Integer> PADDING_SIZES = List.of(0, 600_000, 1);

  private record ReceivedFrame(int writerVersion, int readerVersion, int paddingBytes) {}

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"6, 6, 6, 7, 6", "6, 7, 6, 6, 6", "6, 7, 6, 7, 7", "6, 7, 7, 8, 7", "7, 8, 6, 7, 7"})
  void encodesFramesFromBeforeTheHandshakeInTheHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, int expectedVersion)
      throws Exception {
    sendFrames(new FormatRange(clientMin, clientMax), new FormatRange(serverMin, serverMax));

    for (int paddingBytes : PADDING_SIZES) {
      assertThat(events.take())
          .isEqualTo(new ReceivedFrame(expectedVersion, expectedVersion, paddingBytes));
    }
  }

  @Test
  void refusesReleasesThatAreNotConsecutive() throws Exception {
    sendFrames(new FormatRange(6, 6), new FormatRange(7, 8));

    assertThat(events.take())
        .asString()
        .contains("protocol versions 6 to 6 are not supported; this node supports 7 to 8");
  }

  /** The server answers each frame that it can read with one of the same size. */
  private void sendFrames(FormatRange clientFormats, FormatRange serverFormats)
      throws BindException {
    Acceptor acceptor =
        (handshake, connection) ->
            createListener(
                frame -> {
                  assertThat(frame.readerVersion).isEqualTo(frame.writerVersion);
                  connection.send(createFrame(frame.paddingBytes));
                });
    NettyServer server =
        NettyServer.listen(
            new NodeAddress("127.0.0.1", 0), List.of(startLoop(serverFormats)), List.of(acceptor));
    resources.push(server);
    NettyEventLoop client = startLoop(clientFormats);
    NodeAddress address = new NodeAddress("127.0.0.1", server.getPort());
    client.execute(
        () -> {
          Connection connection = client.connect(address, HANDSHAKE, createListener(events::add));
          PADDING_SIZES.forEach(paddingBytes -> connection.send(createFrame(paddingBytes)));
          assertThat(connection.getQueuedBytes()).isGreaterThan(600_000);
        });
  }

  private NettyEventLoop startLoop(FormatRange formats) {
    LoopGroup group = new LoopGroup(WriteScheduler.MIN_DELAY_NANOS, formats);
    NettyEventLoop loop = new NettyEventLoop(group, "test", true, null, events::add);
    resources.push(loop);
    return loop;
  }

  private static Encodable createFrame(int paddingBytes) {
    return writer -> {
      writer.writeInt(writer.getFormatVersion());
      writer.writeBytes(new byte[paddingBytes]);
    };
  }

  private ConnectionListener createListener(Consumer<ReceivedFrame> handler) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        handler.accept(
            new ReceivedFrame(frame.readInt(), frame.getFormatVersion(), frame.readBytes().length));
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        events.add(reason);
      }
    };
  }
}
