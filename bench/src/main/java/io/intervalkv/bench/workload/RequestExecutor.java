package io.intervalkv.bench.workload;

import io.intervalkv.bench.measurement.RequestResult;
import java.util.concurrent.CompletableFuture;

/** Runs requests against one store, and logs them for the verification. */
public interface RequestExecutor {
  /**
   * Starts {@code request} without blocking. A refusal or a timeout is a result. The future fails
   * only after an error that leaves the state of the request undefined.
   */
  CompletableFuture<RequestResult> executeRequest(
      ReservationRequest request, AttemptObserver observer);
}
