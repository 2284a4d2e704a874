package io.intervalkv.verification.load;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction to run.
 *
 * @param tokenSource the session whose token the transaction gets
 * @param body may run several times
 */
record Request<T extends RecordedView>(
    String workload, Duration timeout, @Nullable Session tokenSource, Consumer<T> body) {
  Request(String workload, Duration timeout, Consumer<T> body) {
    this(workload, timeout, null, body);
  }

  Request<T> withBody(Consumer<T> newBody) {
    return new Request<>(workload, timeout, tokenSource, newBody);
  }
}
