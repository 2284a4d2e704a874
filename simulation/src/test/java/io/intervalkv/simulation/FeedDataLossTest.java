package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feed cursors after a confirmation that has lost the latest entries of each shard. */
class FeedDataLossTest extends ScriptedClusterFixture {
  private final ChangeFeeds feeds = database.getFeeds();
  private final SimulatedNode rolledBackNode = cluster.getNodes().get(0);
  private final SimulatedNode lostNode = cluster.getNodes().get(1);
  private final SimulatedNode staleNode = cluster.getNodes().get(2);
  private FeedCursor firstCursor;
  private SimulatedDisk volumeSnapshot;

  @BeforeEach
  void createFeedAndStopReplication() {
    cluster.waitForResult(feeds.createFeedAsync(Key.DEFAULT_NAMESPACE, Duration.ofDays(1)));
    firstCursor = cluster.waitForResult(feeds.createCursorAsync(Key.DEFAULT_NAMESPACE));
    advanceSeconds(1);
    volumeSnapshot = rolledBackNode.getDisk().copyBlocks();
    staleNode.cutPower();
  }

  /** The shard's new records end before, at and after the cursor. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void expiresOnlyACursorThatHasReadALostChange(int newCommitCount) {
    commitWrite(keys.getFirst());
    advanceSeconds(1);
    ChangePage page = cluster.waitForResult(readPage(firstCursor));
    assertThat(page.changes()).hasSize(1);

    loseEntries();
    for (int count = 0; count < newCommitCount; count++) {
      commitWrite(keys.getFirst());
      advanceSeconds(1);
    }

    assertExpired(page.nextCursor());
    assertThat(cluster.waitForResult(readPage(firstCursor)).changes()).hasSize(newCommitCount);
  }

  /** The cursor is that of a consumer whose watermark was in a lost entry. */
  @Test
  void expiresACursorIfAChangeArrivesAtItsWatermark() {
    commitWrite(keys.getFirst());
    advanceSeconds(1);
    long version = cluster.waitForResult(readPage(firstCursor)).changes().getFirst().version();

    assertExpired(
        firstCursor.withPositions(
            firstCursor.positions().stream()
                .map(
                    each ->
                        new FeedCursor.Position(
                            each.hashRange(),
                            each.feedId(),
                            each.sequence(),
                            each.checksum(),
                            version))
                .toList()));
  }

  private void loseEntries() {
    lostNode.cutPower();
    rolledBackNode.replaceDisk(volumeSnapshot);
    List<SimulatedNode> survivors = List.of(rolledBackNode, staleNode);
    survivors.forEach(SimulatedNode::start);
    advanceSeconds(5);
    survivors.forEach(SimulatedNode::confirmDiskAcceptingDataLoss);
    advanceSeconds(2);
  }

  private void commitWrite(Key key) {
    Transaction transaction = database.beginTransaction();
    transaction.put(key, VALUE);
    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private CompletableFuture<ChangePage> readPage(FeedCursor cursor) {
    return feeds.readChangesAsync(cursor, ChangeFeeds.DEFAULT_PAGE_BYTES);
  }

  private void assertExpired(FeedCursor cursor) {
    CompletableFuture<ChangePage> result = readPage(cursor);
    cluster.waitUntil("the call has ended", result::isDone);
    assertThatThrownBy(result::get)
        .cause()
        .isInstanceOf(FeedExpiredException.class)
        .hasMessageContaining("has lost commits");
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }
}
