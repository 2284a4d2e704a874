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
record Request(
    String workload,
    Duration timeout,
    @Nullable Session tokenSource,
    Consumer<RecordedTransaction> body) {
  Request(String workload, Duration timeout, Consumer<RecordedTransaction> body) {
    this(workload, timeout, null, body);
  }
}
