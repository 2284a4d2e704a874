package io.intervalkv.simulation.workload;

import io.intervalkv.client.CounterException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Counts the pending calls of one client, and fails the run if one has an undocumented error. */
@SuppressWarnings("FutureReturnValueIgnored") // The callback of trackCall sees all errors.
final class CallTracker {
  private final SimulatedClient client;
  private int pendingCallCount;

  CallTracker(SimulatedClient client) {
    this.client = client;
  }

  boolean hasPendingCall() {
    return pendingCallCount > 0;
  }

  /** Starts {@code call} after {@code delay}, and tracks it from now on. */
  void scheduleCall(
      String callName, Duration delay, Supplier<CompletableFuture<?>> call, Runnable continuation) {
    pendingCallCount++;
    client
        .getLoop()
        .schedule(
            delay.toNanos(),
            () -> {
              pendingCallCount--;
              trackCall(callName, call.get(), continuation);
            });
  }

  /** Counts a documented error of {@code call}, and fails the run on any other. */
  void trackCall(String callName, CompletableFuture<?> call, Runnable continuation) {
    pendingCallCount++;
    // A separate task, because a future would swallow an exception from its callback.
    call.whenComplete(
        (_, error) ->
            client
                .getLoop()
                .execute(
                    () -> {
                      pendingCallCount--;
                      if (error != null) {
                        countError(callName, unwrapError(error));
                      }
                      continuation.run();
                    }));
  }

  private void countError(String callName, Throwable error) {
    if (error instanceof UnsettledRequestException) {
      countError(callName + ".unsettled", Objects.requireNonNull(error.getCause()));
      return;
    }
    String description =
        switch (error) {
          case TransactionAbortedException abort -> abort.getReason().name();
          case CounterException failure -> failure.getReason().name();
          case DatabaseUnavailableException _,
              KeyOverloadedException _,
              IdempotencyMismatchException _,
              SnapshotTooOldException _,
              OutcomeUnknownException _,
              OutcomeExpiredException _ ->
              error.getClass().getSimpleName();
          case SimulationFailure failure -> throw failure;
          default ->
              throw new SimulationFailure(
                  callName + " on " + client.getMachine() + " failed with " + error, error);
        };
    client
        .getMachine()
        .getScheduler()
        .getTrace()
        .recordEvent("client." + callName + ".error." + description, error);
  }

  static Throwable unwrapError(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  static CompletableFuture<?> forbidAborts(CompletableFuture<?> snapshotReads) {
    return snapshotReads.exceptionallyCompose(
        error ->
            CompletableFuture.failedFuture(
                unwrapError(error) instanceof TransactionAbortedException abort
                    ? new SimulationFailure("a snapshot read aborted: " + abort.getMessage())
                    : error));
  }
}
