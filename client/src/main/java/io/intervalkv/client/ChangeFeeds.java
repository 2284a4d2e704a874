package io.intervalkv.client;

import io.intervalkv.protocol.FeedNamespaces;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Streams the committed changes of a namespace. A consumer gets the changes of each key in version
 * order, and has all those at or below its cursor's {@linkplain FeedCursor#getWatermark watermark}.
 * The cluster keeps no state for a consumer, so any number of them can read one feed. Thread-safe.
 *
 * <p>Each method throws {@link DatabaseUnavailableException} if a shard does not answer, and may be
 * repeated.
 */
public interface ChangeFeeds {
  /** Selects one feed for every namespace, reserved ones included. */
  String ALL_NAMESPACES = FeedNamespaces.ALL;

  Duration DEFAULT_RETENTION = Duration.ofHours(24);
  int DEFAULT_PAGE_BYTES = 4 << 20;

  /**
   * Starts to record the changes of {@code namespace}, or sets the retention of its feed. The feed
   * has each transaction that begins after this call. Needs the administrator role.
   *
   * @param retention how long a change stays readable unless a shard's disks are almost full; at
   *     most 30 days
   */
  void createFeed(String namespace, Duration retention);

  CompletableFuture<Void> createFeedAsync(String namespace, Duration retention);

  /** Deletes the feed of {@code namespace}, if it exists. Needs the administrator role. */
  void deleteFeed(String namespace);

  CompletableFuture<Void> deleteFeedAsync(String namespace);

  /** Returns the feeds by their namespace. Needs the administrator role. */
  List<FeedDetails> listFeeds();

  CompletableFuture<List<FeedDetails>> listFeedsAsync();

  /**
   * Returns a cursor at the oldest version above which the feed has all changes.
   *
   * @throws FeedNotFoundException if a shard has no feed of {@code namespace}
   */
  FeedCursor createCursor(String namespace);

  CompletableFuture<FeedCursor> createCursorAsync(String namespace);

  /**
   * Returns a cursor for the changes above {@code afterVersion}, such as that of a {@link
   * PinnedSnapshot} which was pinned after the creation of the feed.
   *
   * @throws FeedExpiredException if the feed lacks some of those changes
   */
  FeedCursor createCursor(String namespace, long afterVersion);

  CompletableFuture<FeedCursor> createCursorAsync(String namespace, long afterVersion);

  default ChangePage readChanges(FeedCursor cursor) {
    return readChanges(cursor, DEFAULT_PAGE_BYTES);
  }

  /**
   * Reads about {@code targetBytes} of changes, and does not wait for new ones. A page has at most
   * twice that and one large value. If some shards do not answer, it has the changes of the others,
   * and is not caught up; the call fails only if those have none.
   *
   * @throws FeedExpiredException if the feed no longer has the cursor's next change
   * @throws FeedNotFoundException if the feed was deleted
   */
  ChangePage readChanges(FeedCursor cursor, int targetBytes);

  CompletableFuture<ChangePage> readChangesAsync(FeedCursor cursor, int targetBytes);
}
