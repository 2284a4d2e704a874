package io.intervalkv.client.internal.feed;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedDetails;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.FeedSummary;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Implements the change feeds of a session. */
public final class SessionFeeds implements ChangeFeeds {
  /** The {@code afterVersion} that selects the oldest retained changes. */
  private static final long OLDEST = 0;

  private final Session session;

  public SessionFeeds(Session session) {
    this.session = session;
  }

  @Override
  public void createFeed(String namespace, Duration retention) {
    session.checkBlockingAllowed();
    Futures.awaitResult(createFeedAsync(namespace, retention));
  }

  @Override
  public CompletableFuture<Void> createFeedAsync(String namespace, Duration retention) {
    long micros = TimeUnit.MICROSECONDS.convert(retention);
    if (micros <= 0 || micros > FeedLimits.MAX_RETENTION_MICROS) {
      throw new IllegalArgumentException(
          "retention=%s must be above 0 and at most %d days"
              .formatted(retention, TimeUnit.MICROSECONDS.toDays(FeedLimits.MAX_RETENTION_MICROS)));
    }
    return updateFeed(namespace, micros);
  }

  @Override
  public void deleteFeed(String namespace) {
    session.checkBlockingAllowed();
    Futures.awaitResult(deleteFeedAsync(namespace));
  }

  @Override
  public CompletableFuture<Void> deleteFeedAsync(String namespace) {
    return updateFeed(namespace, 0);
  }

  @SuppressWarnings("NullAway") // A future of Void completes with null.
  private CompletableFuture<Void> updateFeed(String namespace, long retentionMicros) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    long deadlineNanos = session.computeDeadlineNanos();
    requestAllShards(
        new Request.UpdateFeed(namespace, retentionMicros, Request.Guarded.NO_NONCE),
        Reply.VersionReply.class,
        deadlineNanos,
        result,
        ignored -> {
          if (retentionMicros == 0) {
            result.complete(null);
          } else {
            // Later transactions then commit above the first version of the feed on every shard.
            requestStarts(
                namespace,
                OLDEST,
                /* allowsLaterStart= */ true,
                deadlineNanos,
                result,
                cursor -> result.complete(null));
          }
        });
    return session.wrapCall(result);
  }

  @Override
  public List<FeedDetails> listFeeds() {
    session.checkBlockingAllowed();
    return Futures.awaitResult(listFeedsAsync());
  }

  @Override
  public CompletableFuture<List<FeedDetails>> listFeedsAsync() {
    CompletableFuture<List<FeedDetails>> result = new CompletableFuture<>();
    requestAllShards(
        new Request.ListFeeds(),
        Reply.FeedList.class,
        session.computeDeadlineNanos(),
        result,
        replies ->
            result.complete(
                replies.values().stream()
                    .flatMap(reply -> reply.feeds().stream())
                    .collect(
                        Collectors.groupingBy(
                            FeedSummary::namespace, TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .map(parts -> mergeParts(parts, replies.size()))
                    .toList()));
    return session.wrapCall(result);
  }

  private static FeedDetails mergeParts(List<FeedSummary> parts, int shardCount) {
    return new FeedDetails(
        parts.get(0).namespace(),
        Duration.of(
            parts.stream().mapToLong(FeedSummary::retentionMicros).min().orElseThrow(),
            ChronoUnit.MICROS),
        parts.stream().mapToLong(FeedSummary::startVersion).max().orElseThrow(),
        parts.stream().mapToLong(FeedSummary::watermark).min().orElseThrow(),
        parts.stream().mapToLong(FeedSummary::sizeBytes).sum(),
        parts.size() == shardCount);
  }

  @Override
  public FeedCursor createCursor(String namespace) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(createCursorAsync(namespace));
  }

  @Override
  public CompletableFuture<FeedCursor> createCursorAsync(String namespace) {
    return openFeed(namespace, OLDEST);
  }

  @Override
  public FeedCursor createCursor(String namespace, long afterVersion) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(createCursorAsync(namespace, afterVersion));
  }

  @Override
  public CompletableFuture<FeedCursor> createCursorAsync(String namespace, long afterVersion) {
    if (afterVersion <= 0) {
      throw new IllegalArgumentException("afterVersion=" + afterVersion + " must be positive");
    }
    return openFeed(namespace, afterVersion);
  }

  private CompletableFuture<FeedCursor> openFeed(String namespace, long afterVersion) {
    CompletableFuture<FeedCursor> result = new CompletableFuture<>();
    requestStarts(
        namespace,
        afterVersion,
        afterVersion == OLDEST,
        session.computeDeadlineNanos(),
        result,
        result::complete);
    return session.wrapCall(result);
  }

  /**
   * Calls {@code handler} only with a start version that all shards were asked for, so that none of
   * them votes for a write at or below it later.
   *
   * @param allowsLaterStart whether to repeat the requests if a shard lacks some of the changes
   */
  private void requestStarts(
      String namespace,
      long afterVersion,
      boolean allowsLaterStart,
      long deadlineNanos,
      CompletableFuture<?> result,
      Consumer<FeedCursor> handler) {
    requestAllShards(
        new Request.OpenFeed(namespace, afterVersion),
        Reply.FeedStart.class,
        deadlineNanos,
        result,
        replies -> {
          long minVersion =
              replies.values().stream().mapToLong(Reply.FeedStart::minVersion).max().orElseThrow();
          if (afterVersion >= minVersion) {
            handler.accept(assembleCursor(namespace, afterVersion, replies));
          } else if (allowsLaterStart) {
            requestStarts(namespace, minVersion, allowsLaterStart, deadlineNanos, result, handler);
          } else {
            result.completeExceptionally(
                new FeedExpiredException(
                    "the feed of %s has only the changes above version %d, not above %d"
                        .formatted(
                            FeedNamespaces.describeNamespace(namespace),
                            minVersion,
                            afterVersion)));
          }
        });
  }

  private FeedCursor assembleCursor(
      String namespace, long startVersion, Map<HashRange, Reply.FeedStart> starts) {
    List<FeedCursor.Position> positions = new ArrayList<>();
    starts.forEach(
        (range, start) ->
            positions.add(
                new FeedCursor.Position(
                    range, start.feedId(), start.sequence(), start.checksum(), 0)));
    return new FeedCursor(session.getClusterId(), namespace, startVersion, positions);
  }

  /** Passes the replies of all shards to {@code handler}, or fails {@code result}. */
  private <R extends Reply> void requestAllShards(
      Request.FeedRequest request,
      Class<R> replyType,
      long deadlineNanos,
      CompletableFuture<?> result,
      Consumer<Map<HashRange, R>> handler) {
    FeedNamespaces.checkNamespace(request.namespace());
    session.submitOperation(
        result,
        () -> {
          if (request instanceof Request.ListFeeds
              && !session.checkFormat("the list of feeds", FormatRange.VERSION_7, result)) {
            return;
          }
          List<ShardInfo> shards = session.getRouter().getClusterMap().getDataShards();
          Map<HashRange, R> replies = new TreeMap<>(Comparator.comparingLong(HashRange::start));
          for (ShardInfo shard : shards) {
            Replies.requestReply(
                session,
                "the feed request",
                shard.shardId(),
                request,
                deadlineNanos,
                replyType,
                reply -> {
                  replies.put(shard.range(), reply);
                  if (replies.size() == shards.size()) {
                    handler.accept(replies);
                  }
                },
                result::completeExceptionally);
          }
        });
  }

  @Override
  public ChangePage readChanges(FeedCursor cursor, int targetBytes) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(readChangesAsync(cursor, targetBytes));
  }

  @Override
  public CompletableFuture<ChangePage> readChangesAsync(FeedCursor cursor, int targetBytes) {
    session.checkClusterId(cursor.clusterId(), "feed cursor");
    if (targetBytes < 1) {
      throw new IllegalArgumentException("targetBytes=" + targetBytes + " must be positive");
    }
    return session.wrapCall(ChangesCall.readChanges(session, cursor, targetBytes));
  }
}
