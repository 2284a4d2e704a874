package io.intervalkv.verification.load;

import io.intervalkv.client.Database;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Repeats requests that have an idempotency key, and records the responses. Thread-safe. */
final class IdempotentRequests {
  private static final byte[] CONTENT = {1};
  private static final byte[] OTHER_CONTENT = {2};
  private static final int MAX_RESTORED_REQUEST_COUNT = 500;

  /** A slower repetition races with the commit that it should fence. */
  private static final int MAX_COMMIT_DELAY_MILLIS = 20;

  private final String namespace;
  private final Recorder recorder;
  private final Queue<Long> requestIds = new ConcurrentLinkedQueue<>();

  IdempotentRequests(String namespace, Recorder recorder) {
    this.namespace = namespace;
    this.recorder = recorder;
  }

  /** Sends one request from two callers at once, then from a third, and then with other content. */
  void repeatRequest(
      Request<RecordedTransaction> request,
      long requestId,
      IdempotentCaller first,
      IdempotentCaller second,
      IdempotentCaller third) {
    requestIds.add(requestId);
    Thread duplicate =
        Threads.startThread(recorder, () -> sendRequest(second, request, requestId, false));
    boolean isCommitted = sendRequest(first, request, requestId, false).response() != null;
    if (sendRequest(third, request, requestId, isCommitted).response() != null) {
      IdempotentCaller.Result result =
          first.callWithKey(request, requestId, getKeyName(requestId), OTHER_CONTENT);
      if (result.response() != null || result.hasRunBody()) {
        recordViolation(requestId, "accepted other content");
      }
    }
    Threads.joinAll(List.of(duplicate));
  }

  /**
   * Sends one request from {@code first}, and two repetitions that roll back from {@code second}:
   * one before the first attempt commits, and one after all other calls have ended.
   */
  void fenceRequest(
      Request<RecordedTransaction> request,
      long requestId,
      IdempotentCaller first,
      IdempotentCaller second) {
    requestIds.add(requestId);
    Request<RecordedTransaction> rollback =
        request.withBody(
            _ -> {
              throw new IdempotentCaller.RollbackException();
            });
    LongConsumer repetition =
        attemptId -> {
          if (sendRequest(second, rollback, requestId, false).isFenced()) {
            recorder.record(new Event.Fence(requestId, attemptId));
          }
        };
    List<Thread> threads = new ArrayList<>();
    Consumer<RecordedTransaction> bodyEnd =
        transaction -> {
          if (!threads.isEmpty()) {
            rollback.body().accept(transaction);
          }
          CompletableFuture<Boolean> repetitionEnd = new CompletableFuture<>();
          threads.add(
              Threads.startThread(
                  recorder,
                  () -> {
                    repetition.accept(transaction.getId());
                    repetitionEnd.complete(true);
                  }));
          repetitionEnd
              .completeOnTimeout(false, MAX_COMMIT_DELAY_MILLIS, TimeUnit.MILLISECONDS)
              .join();
        };
    sendRequest(first, request.withBody(request.body().andThen(bodyEnd)), requestId, false);
    Threads.joinAll(threads);
    repetition.accept(Event.Fence.ALL_ATTEMPTS);
  }

  /**
   * Makes one call, and records its response.
   *
   * @param isCommitted whether an earlier call for the request has returned a result
   */
  private IdempotentCaller.Result sendRequest(
      IdempotentCaller caller,
      Request<RecordedTransaction> request,
      long requestId,
      boolean isCommitted) {
    IdempotentCaller.Result result =
        caller.callWithKey(request, requestId, getKeyName(requestId), CONTENT);
    if (result.isMismatch()) {
      recordViolation(requestId, "refused its own content");
    }
    if (isCommitted && result.hasRunBody()) {
      recordViolation(requestId, "ran its body after its commit");
    }
    Event.Response response = result.response();
    if (response != null) {
      recorder.record(response);
    }
    return result;
  }

  /** Repeats a sample of all requests in a cluster that holds the backup of {@code version}. */
  void repeatAfterRestore(Database restoredDatabase, long version) {
    List<Long> allIds = List.copyOf(requestIds);
    int stride = allIds.size() / MAX_RESTORED_REQUEST_COUNT + 1;
    for (int index = 0; index < allIds.size(); index += stride) {
      long requestId = allIds.get(index);
      TransactionOptions options =
          TransactionOptions.DEFAULT.withIdempotencyKey(
              IdempotentCaller.SCOPE, getKeyName(requestId), CONTENT);
      String result;
      try {
        result = restoredDatabase.runTransaction(options, ResultCodec.STRING, _ -> "0");
      } catch (UnsettledRequestException unknownFence) {
        // The backup has a fence, which this session has now read.
        result = restoredDatabase.runTransaction(options, ResultCodec.STRING, _ -> "0");
      }
      recorder.record(new Event.RestoredResponse(requestId, Long.parseLong(result), version));
    }
  }

  private String getKeyName(long requestId) {
    return namespace + "/" + requestId;
  }

  private void recordViolation(long requestId, String behavior) {
    recorder.recordAnomaly(ViolationKind.WRONG_REPLAY, "request " + requestId + " " + behavior);
  }
}
