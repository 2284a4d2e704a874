package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one pin request to several shards, and waits for all of them. Confined to the loop. */
public final class PinCall {
  private final Session session;
  private final Request.Pin request;
  private final Consumer<PinCall> completionHandler;
  private final List<Integer> confirmedShardIds = new ArrayList<>();
  private final List<Integer> unconfirmedShardIds = new ArrayList<>();
  private long deadlineNanos;
  private int pendingCount;
  private long maxVersion;
  private @Nullable RuntimeException failure;

  private PinCall(Session session, Request.Pin request, Consumer<PinCall> completionHandler) {
    this.session = session;
    this.request = request;
    this.completionHandler = completionHandler;
  }

  /** Pins a fresh version on all shards. After a failure, it removes the pins again. */
  public static CompletableFuture<SnapshotToken> createPin(Session session, Duration duration) {
    return createPin(session, duration, () -> session.getLoop().getRandom().nextLong());
  }

  /** Calls {@code pinIdSupplier} once, on the loop. */
  public static CompletableFuture<SnapshotToken> createPin(
      Session session, Duration duration, LongSupplier pinIdSupplier) {
    long durationMicros = convertDuration(duration);
    CompletableFuture<SnapshotToken> result = new CompletableFuture<>();
    session.submitOperation(
        result,
        () -> {
          long pinId = pinIdSupplier.getAsLong();
          Request.Pin request =
              new Request.Pin(
                  pinId, session.versions.getVersion(), Request.Read.LATEST, durationMicros);
          new PinCall(session, request, call -> call.finishCreation(result))
              .sendRequests(listShardIds(session));
        });
    return result;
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
    CompletableFuture<Void> result = new CompletableFuture<>();
    Consumer<PinCall> completionHandler =
        call -> {
          if (call.failure == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(call.failure);
          }
        };
    session.submitOperation(
        result,
        () -> new PinCall(session, request, completionHandler).sendRequests(listShardIds(session)));
    return result;
  }

  private void finishCreation(CompletableFuture<SnapshotToken> result) {
    RuntimeException creationFailure = failure;
    if (creationFailure == null) {
      // Only the highest reply covers every acknowledged commit. Each pin is at or below it.
      session.versions.acknowledgeVersion(
          maxVersion,
          () ->
              result.complete(
                  new SnapshotToken(session.getClusterId(), request.pinId(), maxVersion)),
          result::completeExceptionally);
      return;
    }
    // The removal continues after the call's deadline. At worst the pins expire.
    session
        .getLoop()
        .schedule(
            session.getRemainingNanos(deadlineNanos),
            () -> result.completeExceptionally(creationFailure));
    Request.Pin removal = createRemoval(request.pinId());
    new PinCall(session, removal, call -> {}).sendRequests(unconfirmedShardIds);
    new PinCall(session, removal, call -> result.completeExceptionally(creationFailure))
        .sendRequests(confirmedShardIds);
  }

  private void sendRequests(List<Integer> shardIds) {
    if (shardIds.isEmpty() || session.isClosed()) {
      failure = session.createClosedException();
      completionHandler.accept(this);
      return;
    }
    pendingCount = shardIds.size();
    deadlineNanos = session.computeDeadlineNanos();
    for (int shardId : shardIds) {
      Replies.requestReply(
          session,
          "the pin request",
          shardId,
          request,
          deadlineNanos,
          Reply.PinReply.class,
          pin -> {
            maxVersion = Math.max(maxVersion, pin.version());
            confirmedShardIds.add(shardId);
            finishShard();
          },
          error -> {
            unconfirmedShardIds.add(shardId);
            failure = failure == null ? error : failure;
            finishShard();
          });
    }
  }

  private void finishShard() {
    if (--pendingCount == 0) {
      completionHandler.accept(this);
    }
  }

  private static Request.Pin createRemoval(long pinId) {
    return new Request.Pin(pinId, 0, Request.Read.LATEST, 0);
  }

  private static List<Integer> listShardIds(Session session) {
    return session.getRouter().getClusterMap().getDataShards().stream()
        .map(ShardInfo::shardId)
        .toList();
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
