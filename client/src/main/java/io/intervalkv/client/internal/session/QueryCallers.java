package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The callers that share one query. Each waits for at most half of its remaining timeout. */
public final class QueryCallers {
  public interface ResultHandler {
    /** {@code failure} is null if all shards answered, and otherwise describes the first error. */
    void handleResult(@Nullable String failure);
  }

  private final Map<ResultHandler, EventLoop.Timer> timersByHandler = new LinkedHashMap<>();

  boolean isEmpty() {
    return timersByHandler.isEmpty();
  }

  /** {@code handler} must be a new object. */
  void addCaller(Session session, long deadlineNanos, ResultHandler handler) {
    timersByHandler.put(
        handler,
        session.schedule(
            session.getRemainingNanos(deadlineNanos) / 2,
            () -> reportResult(handler, "not all shards answered in half of the timeout")));
  }

  void reportResults(@Nullable String failure) {
    List.copyOf(timersByHandler.keySet()).forEach(handler -> reportResult(handler, failure));
  }

  private void reportResult(ResultHandler handler, @Nullable String failure) {
    EventLoop.Timer timer = timersByHandler.remove(handler);
    if (timer != null) {
      timer.cancel();
      handler.handleResult(failure);
    }
  }
}
