package io.intervalkv.protocol.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking I/O outside an event loop. */
public interface BlockingExecutor {
  /**
   * Runs {@code task} on another thread, then {@code callback} on the owning event loop. Concurrent
   * tasks may run and complete in any order. An exception from {@code task} stops the node.
   */
  <T> void submit(Supplier<T> task, Consumer<T> callback);
}
