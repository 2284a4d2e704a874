package io.intervalkv.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.ChangePage;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Continues a feed and a cursor of format 6. The README beside the archive describes them. */
class ReleasedFeedTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final NodeAddress ADDRESS = new NodeAddress("node1.loopback.test", 2391);
  private static final String NAMESPACE = "default";

  @TempDir Path directory;

  @Test
  void continuesCursorAcrossTheFinalization() throws Exception {
    String archive = "src/test/resources/release-a048fa77/feed.tar.gz";
    Commands.runProcess(new ProcessBuilder("tar", "-xmzf", archive, "-C", directory.toString()))
        .assertSuccess();
    String storedText = Files.readString(directory.resolve("cursor")).strip();
    FeedCursor storedCursor = FeedCursor.parse(storedText);
    assertThat(storedCursor).hasToString(storedText);

    FeedCursor laterCursor;
    try (NodeServer _ = startNode();
        Database database = connect()) {
      putRow(database, 9);
      FeedCursor unchainedCursor = verifyChanges(database, storedCursor, 3, 10);
      assertThatThrownBy(() -> putExpiringRow(database))
          .isNotInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining("upgrade finalize");
      assertThatThrownBy(database.getFeeds()::listFeeds).hasMessageContaining("upgrade finalize");

      // A finalization is refused until the node has reported its release.
      Conditions.waitUntil(
          TIMEOUT,
          () ->
              database.getClusterStatus().map().getNode(1).release().formats().containsVersion(7));
      ToolAccess.getAccess(database).startFinalization(7);
      Conditions.waitUntil(
          TIMEOUT, () -> database.getClusterStatus().map().getFormat().activeVersion() == 7);
      putExpiringRow(database);
      putRow(database, 10);
      laterCursor = verifyChanges(database, unchainedCursor, 10, 11);
    }

    try (NodeServer _ = startNode();
        Database database = connect()) {
      putRow(database, 11);
      verifyChanges(database, FeedCursor.parse(laterCursor.toString()), 11, 12);
      verifyChanges(database, storedCursor, 3, 12);
      verifyChanges(database, database.getFeeds().createCursor(NAMESPACE), 0, 12);
    }
  }

  private static void putRow(Database database, int index) {
    database.runTransaction(
        transaction -> {
          transaction.put(Key.of("key" + index), ("value" + index).getBytes(UTF_8));
          return true;
        });
  }

  private static void putExpiringRow(Database database) {
    database.runTransaction(
        transaction -> {
          transaction.put(Key.of("other", new byte[1], new byte[0]), new byte[1], TIMEOUT);
          return true;
        });
  }

  /**
   * Returns the cursor after the changes of the keys from {@code startIndex} to {@code endIndex}.
   */
  private static FeedCursor verifyChanges(
      Database database, FeedCursor start, int startIndex, int endIndex) throws Exception {
    List<Key> keys = new ArrayList<>();
    FeedCursor[] cursor = {start};
    Conditions.waitUntil(
        TIMEOUT,
        () -> {
          ChangePage page = database.getFeeds().readChanges(cursor[0], 1 << 20);
          page.changes().forEach(change -> keys.add(change.key()));
          cursor[0] = page.nextCursor();
          return keys.size() >= endIndex - startIndex;
        });
    assertThat(keys)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(startIndex, endIndex)
                .mapToObj(index -> Key.of("key" + index))
                .toList());
    return cursor[0];
  }

  private NodeServer startNode() {
    ClusterSettings cluster = new ClusterSettings(List.of(ADDRESS), 2, 1);
    return NodeServer.start(
        new NodeConfig(ADDRESS, "default", cluster, 1, 64 << 20, NodeTuning.DEFAULT),
        ADDRESS,
        directory.resolve("node"));
  }

  private static Database connect() {
    return Database.connect(
        ADDRESS.toString(),
        DatabaseOptions.DEFAULT.withConnectTimeout(TIMEOUT).withTimeout(TIMEOUT));
  }
}
