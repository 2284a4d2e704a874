package io.intervalkv.server.metrics;

import java.util.LinkedHashSet;
import java.util.Set;

/** The traced requests of one event loop that wait for its next proposal. Not thread-safe. */
public final class ProposalListeners {
  private final Set<Runnable> listeners = new LinkedHashSet<>();

  /** Runs {@code listener} once, when any leader of the loop proposes an entry. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  public void reportProposal() {
    if (!listeners.isEmpty()) {
      listeners.forEach(Runnable::run);
      listeners.clear();
    }
  }
}
