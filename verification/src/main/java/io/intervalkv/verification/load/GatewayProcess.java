package io.intervalkv.verification.load;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.verification.history.Event;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An {@code intervalkv gateway} on loopback, and a channel to it. One thread may restart it. */
final class GatewayProcess implements AutoCloseable {
  private final String connectString;
  private final Recorder recorder;

  /**
   * Outlives the channels. The default group of gRPC ends 1 s after its last channel, and a stream
   * of a killed gateway then throws instead of reporting that it broke.
   */
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("gateway-channel", true), NioIoHandler.newFactory());

  private volatile @Nullable Process process;
  private volatile @Nullable ManagedChannel channel;
  private volatile boolean isRunning;

  GatewayProcess(String connectString, Recorder recorder) {
    this.connectString = connectString;
    this.recorder = recorder;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Returns the channel to the latest gateway that has run. */
  ManagedChannel getChannel() {
    return Objects.requireNonNull(channel);
  }

  /** Sends SIGKILL to the gateway, and starts another. That fails while no node answers. */
  void restart() {
    if (isRunning) {
      recorder.record(new Event.Fault(recorder.getNanos(), "KILL of the gateway"));
    }
    killProcess();
    int port = LoopbackPorts.findFreeRange(1);
    String address = LoopbackPorts.HOST + ":" + port;
    List<String> arguments =
        new ArrayList<>(List.of("gateway", "--connect", connectString, "--listen", address));
    arguments.addAll(
        List.of("--loops", "2", "--parent-pid", Long.toString(ProcessHandle.current().pid())));
    if (connectString.contains("?tls-directory=")) {
      arguments.add("--plaintext-listener");
    }
    try {
      Process started =
          ChildProcesses.createCommandBuilder(arguments)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      process = started;
      if (started.inputReader(StandardCharsets.UTF_8).lines().anyMatch(address::equals)) {
        channel =
            NettyChannelBuilder.forAddress(LoopbackPorts.HOST, port)
                .eventLoopGroup(eventLoops)
                .channelType(NioSocketChannel.class)
                .proxyDetector(_ -> null)
                .usePlaintext()
                .build();
        isRunning = true;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    killProcess();
    var _ = eventLoops.shutdownGracefully();
  }

  private void killProcess() {
    isRunning = false;
    Process currentProcess = process;
    if (currentProcess != null) {
      currentProcess.destroyForcibly();
    }
    ManagedChannel currentChannel = channel;
    if (currentChannel != null) {
      currentChannel.shutdown();
    }
  }
}
