package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Trace;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A session's view of an event loop that the application owns. Whatever the session's tasks, timers
 * and listeners throw goes to a handler first, because the owner may let the loop continue.
 */
public record ErrorReportingLoop(
    EventLoop loop, Connector connector, Consumer<Throwable> errorHandler)
    implements EventLoop, Connector {
  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getWallClockMicros() {
    return loop.getWallClockMicros();
  }

  @Override
  public long getCpuNanos() {
    return loop.getCpuNanos();
  }

  @Override
  public long getBusyNanos() {
    return loop.getBusyNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> runTask(task));
  }

  @Override
  public Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener) {
    return connector.connect(
        address,
        handshake,
        new ConnectionListener() {
          @Override
          public void handleFrame(BinaryReader frame) {
            runTask(() -> listener.handleFrame(frame));
          }

          @Override
          public void handleTrace(Trace trace) {
            runTask(() -> listener.handleTrace(trace));
          }

          @Override
          public void handleClose(String reason, boolean isRefused) {
            runTask(() -> listener.handleClose(reason, isRefused));
          }

          @Override
          public void handleAuthenticationFailure(String reason) {
            runTask(() -> listener.handleAuthenticationFailure(reason));
          }
        });
  }

  @Override
  public void resolveHost(NodeAddress address, Consumer<String> handler) {
    connector.resolveHost(address, ipAddress -> runTask(() -> handler.accept(ipAddress)));
  }

  @Override
  public AccessRole getRole() {
    return connector.getRole();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (MalformedDataException exception) {
      throw exception; // It ends only the connection of the frame.
    } catch (Throwable error) {
      errorHandler.accept(error);
      throw error;
    }
  }
}
