package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.RequestResult;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Creates, renews and removes a pin on all data shards. */
public final class PinCall {
  private PinCall() {}

  /** Pins a fresh version on all shards. After a failure, it removes the pins again. */
  public static CompletableFuture<SnapshotToken> createPin(Session session, Duration duration) {
    return createPin(session, duration, () -> session.getRouter().createOwnedId());
  }

  /** Calls {@code pinIdSupplier} once, on the loop. */
  public static CompletableFuture<SnapshotToken> createPin(
      Session session, Duration duration, LongSupplier pinIdSupplier) {
    long durationMicros = convertDuration(duration);
    return session.submitCall(
        result -> {
          long pinId = pinIdSupplier.getAsLong();
          long deadlineNanos = session.computeDeadlineNanos();
          sendRequests(
              session,
              new Request.Pin(
                  pinId, session.versions.getVersion(), Request.Read.LATEST, durationMicros),
              session.listDataShardIds(),
              results -> finishCreation(session, pinId, deadlineNanos, results, result));
        });
  }

  static CompletableFuture<Void> renewPin(Session session, SnapshotToken token, Duration duration) {
    return updatePin(
        session, new Request.Pin(token.pinId(), 0, token.version(), convertDuration(duration)));
  }

  static CompletableFuture<Void> removePin(Session session, SnapshotToken token) {
    return updatePin(session, createRemoval(token.pinId()));
  }

  @SuppressWarnings("NullAway") // A future of Void completes with null.
  private static CompletableFuture<Void> updatePin(Session session, Request.Pin request) {
    return session.submitCall(
        result ->
            sendRequests(
                session,
                request,
                session.listDataShardIds(),
                results ->
                    findFailure(session, results)
                        .ifPresentOrElse(
                            result::completeExceptionally, () -> result.complete(null))));
  }

  private static void finishCreation(
      Session session,
      long pinId,
      long deadlineNanos,
      List<RequestResult<Integer>> results,
      CompletableFuture<SnapshotToken> token) {
    List<Integer> confirmedShardIds = new ArrayList<>();
    List<Integer> unconfirmedShardIds = new ArrayList<>();
    long maxVersion = 0;
    for (RequestResult<Integer> result : results) {
      if (result.reply() instanceof Reply.PinReply pin) {
        maxVersion = Math.max(maxVersion, pin.version());
        confirmedShardIds.add(result.target());
      } else {
        unconfirmedShardIds.add(result.target());
      }
    }
    RuntimeException failure = findFailure(session, results).orElse(null);
    if (failure == null) {
      // Only the highest reply covers every acknowledged commit. Each pin is at or below it.
      SnapshotToken value = new SnapshotToken(session.getClusterId(), pinId, maxVersion);
      session.versions.acknowledgeVersion(
          maxVersion, deadlineNanos, () -> token.complete(value), token::completeExceptionally);
      return;
    }
    // The removal continues after the call's deadline. At worst the pins expire.
    session.schedule(
        session.getRemainingNanos(deadlineNanos), () -> token.completeExceptionally(failure));
    sendRequests(session, createRemoval(pinId), unconfirmedShardIds, ignored -> {});
    sendRequests(
        session,
        createRemoval(pinId),
        confirmedShardIds,
        ignored -> token.completeExceptionally(failure));
  }

  private static void sendRequests(
      Session session,
      Request.Pin request,
      List<Integer> shardIds,
      Consumer<List<RequestResult<Integer>>> resultHandler) {
    long deadlineNanos = session.computeDeadlineNanos();
    RequestResult.collectResults(
        shardIds,
        (shardId, handler) ->
            ClockLagRetry.sendRequest(session, shardId, request, deadlineNanos, handler),
        resultHandler);
  }

  private static Optional<RuntimeException> findFailure(
      Session session, List<RequestResult<Integer>> results) {
    return results.stream()
        .filter(result -> !(result.reply() instanceof Reply.PinReply))
        .findFirst()
        .map(
            result ->
                result.reply() == null
                    ? session.createTimeoutException(
                        "the pin request", result.target(), result.lastError())
                    : Replies.createRefusalException(
                        "the pin request", result.target(), result.reply()));
  }

  private static Request.Pin createRemoval(long pinId) {
    return new Request.Pin(pinId, 0, Request.Read.LATEST, 0);
  }

  private static long convertDuration(Duration duration) {
    long micros = TimeUnit.MICROSECONDS.convert(duration);
    if (micros <= 0 || micros > Limits.MAX_PIN_MICROS) {
      throw new IllegalArgumentException(
          "duration=%s must be above 0 and at most %d hours"
              .formatted(duration, TimeUnit.MICROSECONDS.toHours(Limits.MAX_PIN_MICROS)));
    }
    return micros;
  }
}
