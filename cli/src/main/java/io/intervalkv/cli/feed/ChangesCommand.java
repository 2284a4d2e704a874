package io.intervalkv.cli.feed;

import com.google.gson.JsonObject;
import io.intervalkv.backup.JsonLineEncoder;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.FeedNamespaces;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "changes",
    sortOptions = false,
    description = "Print the changes of a feed as JSON Lines, with watermarks and cursors.")
public final class ChangesCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin FeedOptions feedOptions;

  @Option(names = "--follow", description = "Continue at the present, also through outages.")
  boolean isFollowing;

  @Option(
      names = "--cursor",
      paramLabel = "TEXT",
      description = "Continue at a printed cursor. Default: the oldest retained change.")
  @Nullable String cursorText;

  @Option(
      names = "--after-version",
      paramLabel = "VERSION",
      description = "Start above this version, such as that of a backup or an export.")
  @Nullable Long afterVersion;

  @Option(
      names = "--part-count",
      paramLabel = "N",
      description = "Divide the keys among N processes; at most one per shard.")
  int partCount = 1;

  @Option(names = "--part", paramLabel = "INDEX", description = "This process's part, from 0.")
  int partIndex;

  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String namespace = feedOptions.getNamespace();
    ArgumentChecks.checkMinimum("--part-count", partCount, 1);
    ArgumentChecks.checkRange("--part", partIndex, 0, partCount - 1);
    FeedCursor savedCursor = parseCursor(namespace);
    try (Database database = clientOptions.connect()) {
      ChangeFeeds feeds = database.getFeeds();
      FeedCursor cursor = savedCursor != null ? savedCursor : createCursor(feeds, namespace);
      printChanges(feeds, cursor, isFollowing ? Long.MAX_VALUE : findPresentVersion(database));
    }
    return ExitCode.SUCCESS;
  }

  private @Nullable FeedCursor parseCursor(String namespace) {
    if (cursorText == null) {
      return null;
    }
    if (afterVersion != null || partCount != 1) {
      throw new IllegalArgumentException(
          "--cursor has its own start and part, and so excludes --after-version and --part-count");
    }
    FeedCursor cursor = FeedCursor.parse(cursorText);
    if (!cursor.namespace().equals(namespace)) {
      throw new IllegalArgumentException(
          "--cursor belongs to the feed of "
              + FeedNamespaces.describeNamespace(cursor.namespace()));
    }
    return cursor;
  }

  private FeedCursor createCursor(ChangeFeeds feeds, String namespace) {
    FeedCursor cursor =
        afterVersion == null
            ? feeds.createCursor(namespace)
            : feeds.createCursor(namespace, afterVersion);
    return cursor.divide(partCount).get(partIndex);
  }

  /** Returns a version at or above each acknowledged commit. */
  private static long findPresentVersion(Database database) {
    try (PinnedSnapshot snapshot = database.pinSnapshot(Duration.ofSeconds(1))) {
      return snapshot.getToken().version();
    }
  }

  private void printChanges(ChangeFeeds feeds, FeedCursor startCursor, long endVersion)
      throws IOException, InterruptedException {
    FeedCursor cursor = startCursor;
    long progressNanos = System.nanoTime();
    boolean isFirstPage = true;
    while (isFirstPage || cursor.getWatermark() < endVersion) {
      ChangePage page = readPage(feeds, cursor);
      boolean hasAdvanced = page.nextCursor().getWatermark() > cursor.getWatermark();
      cursor = page.nextCursor();
      if (isFirstPage || hasAdvanced || !page.changes().isEmpty()) {
        printPage(page.changes(), cursor);
      }
      isFirstPage = false;
      if (hasAdvanced) {
        progressNanos = System.nanoTime();
      } else if (!isFollowing
          && System.nanoTime() - progressNanos > clientOptions.getTimeout().toNanos()) {
        if (page.isCaughtUp() || isStalled(feeds, cursor)) {
          throw new DatabaseUnavailableException(
              "the watermark %d has not reached %d within --timeout; see 'intervalkv undecided'"
                  .formatted(cursor.getWatermark(), endVersion));
        }
        progressNanos = System.nanoTime();
      }
      if (page.isCaughtUp()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Asks only the shard that holds the watermark back, and throws if that does not answer. */
  private static boolean isStalled(ChangeFeeds feeds, FeedCursor cursor) {
    FeedCursor slowestPart =
        cursor.withPositions(
            List.of(
                Collections.min(
                    cursor.positions(), Comparator.comparingLong(FeedCursor.Position::watermark))));
    ChangePage page = feeds.readChanges(slowestPart);
    return page.isCaughtUp() && page.nextCursor().getWatermark() == slowestPart.getWatermark();
  }

  /** With {@code --follow}, an outage gives an empty page. */
  private ChangePage readPage(ChangeFeeds feeds, FeedCursor cursor) {
    try {
      return feeds.readChanges(cursor);
    } catch (DatabaseUnavailableException exception) {
      if (!isFollowing) {
        throw exception;
      }
      ErrorReporter.printError("repeating a request: " + exception.getMessage());
      return new ChangePage(List.of(), cursor, /* isCaughtUp= */ true);
    }
  }

  private static void printPage(List<Change> changes, FeedCursor cursor) throws IOException {
    System.out.writeBytes(JsonLineEncoder.encodeChanges(changes));
    JsonObject fields = new JsonObject();
    fields.addProperty("watermark", cursor.getWatermark());
    fields.addProperty("cursor", cursor.toString());
    ClientOptions.printJson(fields);
    if (System.out.checkError()) {
      throw new IOException("cannot write the changes to stdout");
    }
  }
}
