package io.intervalkv.server.runtime;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.diagnostics.Trace;

/**
 * Drops a connection's events once the node is stopping. Socket input does not pass through the
 * {@link GuardedEventLoop}, and must not be answered from the state that a fatal error has left.
 */
final class GuardedListener implements ConnectionListener {
  private final ConnectionListener delegate;
  private final TaskGuard guard;

  GuardedListener(ConnectionListener delegate, TaskGuard guard) {
    this.delegate = delegate;
    this.guard = guard;
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    if (guard.admitTask()) {
      delegate.handleFrame(frame);
    }
  }

  @Override
  public void handleTrace(Trace trace) {
    if (guard.admitTask()) {
      delegate.handleTrace(trace);
    }
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {
    if (guard.admitTask()) {
      delegate.handleClose(reason, isRefused);
    }
  }

  @Override
  public boolean hasPendingReply() {
    return delegate.hasPendingReply();
  }
}
