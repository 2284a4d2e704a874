package io.intervalkv.verification.load;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.intervalkv.bench.cluster.LoopbackPorts;
import io.intervalkv.verification.history.Event;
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
    close();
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
