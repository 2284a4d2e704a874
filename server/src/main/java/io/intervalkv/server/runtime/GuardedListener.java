package io.intervalkv.server.runtime;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.diagnostics.Trace;

/**
 * Drops a connection's events once the node is stopping. Socket input is no task of the {@link
 * GuardedEventLoop}, and must not be answered from the state that a fatal error has left.
 */
final class GuardedListener implements ConnectionListener {
  private final ConnectionListener delegate;
  private final GuardedEventLoop loop;

  GuardedListener(ConnectionListener delegate, GuardedEventLoop loop) {
    this.delegate = delegate;
    this.loop = loop;
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    if (loop.tryStartEvent()) {
      try {
        delegate.handleFrame(frame);
      } finally {
        loop.finishEvent();
      }
    }
  }

  @Override
  public void handleTrace(Trace trace) {
    loop.runEvent(() -> delegate.handleTrace(trace));
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {
    loop.runEvent(() -> delegate.handleClose(reason, isRefused));
  }

  @Override
  public boolean hasPendingReply() {
    return delegate.hasPendingReply();
  }
}
