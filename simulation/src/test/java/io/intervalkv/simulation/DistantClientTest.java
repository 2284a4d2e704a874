package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A new session's round trip exceeds the client's internal timeouts, but not those of its calls.
 */
@ParameterizedClass
@CsvSource({"1000,3", "1000,8", "2500,3", "2500,8"})
class DistantClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final DatabaseOptions OPTIONS = new DatabaseOptions(TIMEOUT, TIMEOUT, TIMEOUT);
  private static final List<Key> KEYS =
      IntStream.range(0, 16).mapToObj(index -> Key.of("key" + index)).toList();

  @Parameter(0)
  int roundTripMillis;

  @Parameter(1)
  int shardCount;

  private SimulatedCluster cluster;
  private Database nearDatabase;
  private Database database;

  @BeforeEach
  void connectSessions() {
    cluster =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, shardCount));
    nearDatabase = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    writeCounters(nearDatabase, 1);
    SimulatedClient client = cluster.startClient();
    delayClient(client);
    database = cluster.waitForResult(client.connect(OPTIONS));
  }

  @Test
  void readsASnapshotWhoseKeysChange() {
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();
    assertThat(cluster.waitForResult(snapshot.getCounterAsync(KEYS.getFirst()))).hasValue(1);
    writeCounters(nearDatabase, 2);

    assertThat(cluster.waitForResult(snapshot.getAllCountersAsync(KEYS)))
        .allMatch(counter -> counter.orElseThrow() == 1);
  }

  @Test
  void readsAllShardsInTheFirstCallOfASnapshot() {
    assertThat(cluster.waitForResult(database.beginSnapshotTransaction().getAllCountersAsync(KEYS)))
        .allMatch(counter -> counter.orElseThrow() == 1);
  }

  @Test
  void commitsEachFirstAttemptBesideOtherRequests() {
    for (int count = 0; count < 4; count++) {
      var read = database.beginTransaction().getAllCountersAsync(KEYS);
      cluster.getScheduler().advanceTime(Duration.ofMillis(roundTripMillis * 9L / 10));
      Transaction transaction = database.beginTransaction();
      transaction.putCounter(Key.of("other" + count), 1);

      assertThat(cluster.waitForResult(transaction.commitAsync()))
          .isInstanceOf(CommitResult.Committed.class);
      assertThat(cluster.waitForResult(read)).hasSameSizeAs(KEYS);
    }
  }

  @Test
  void updatesAllShardsAfterAnIdlePeriod() {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(70));

    cluster.waitForResult(
        database.runTransactionAsync(
            transaction ->
                transaction
                    .getAllVersionedForUpdateAsync(KEYS, List.of())
                    .thenAccept(
                        rows ->
                            rows.forEach(
                                row ->
                                    transaction.putCounter(
                                        row.key(), row.counter().orElseThrow() + 1)))));

    assertCounters(2);
  }

  /** The sequence of a restore. Its version query sends the first requests to most shards. */
  @Test
  void commitsOnAllShardsAfterASnapshot() {
    cluster.waitForResult(database.beginSnapshotTransaction().getCounterAsync(KEYS.getFirst()));

    writeCounters(database, 2);

    assertCounters(2);
  }

  @Test
  void commitsAfterTheLinkOfAnOpenSessionHasSlowedDown() {
    SimulatedClient client = cluster.startClient();
    Database session = cluster.waitForResult(client.connect(OPTIONS));
    writeCounters(session, 2);
    delayClient(client);
    var _ = session.beginSnapshotTransaction().getCounterAsync(KEYS.getFirst());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    writeCounters(session, 3);

    assertCounters(3);
  }

  @Test
  void commitsALargeValue() {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEYS.getFirst(), new byte[512 << 10]);

    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void pinsASnapshot() {
    PinnedSnapshot snapshot =
        cluster.waitForResult(database.pinSnapshotAsync(Duration.ofMinutes(5)));
    writeCounters(nearDatabase, 2);

    assertThat(cluster.waitForResult(snapshot.getAllCountersAsync(KEYS)))
        .allMatch(counter -> counter.orElseThrow() == 1);
  }

  @Test
  void readsAFeed() {
    ChangeFeeds feeds = database.getFeeds();
    cluster.waitForResult(feeds.createFeedAsync("default", Duration.ofHours(1)));
    FeedCursor cursor = cluster.waitForResult(feeds.createCursorAsync("default"));
    writeCounters(nearDatabase, 2);

    int changeCount = 0;
    for (int pageCount = 0; pageCount < shardCount && changeCount < KEYS.size(); pageCount++) {
      ChangePage page =
          cluster.waitForResult(feeds.readChangesAsync(cursor, ChangeFeeds.DEFAULT_PAGE_BYTES));
      changeCount += page.changes().size();
      cursor = page.nextCursor();
    }
    assertThat(changeCount).isEqualTo(KEYS.size());
  }

  private void delayClient(SimulatedClient client) {
    client.getMachine().setNetworkDelayNanos(Duration.ofMillis(roundTripMillis).toNanos() / 2);
  }

  private void assertCounters(long expectedValue) {
    assertThat(
            cluster.waitForResult(
                nearDatabase.beginSnapshotTransaction().getAllCountersAsync(KEYS)))
        .allMatch(counter -> counter.orElseThrow() == expectedValue);
  }

  private void writeCounters(Database session, long value) {
    cluster.waitForResult(
        session.runTransactionAsync(
            transaction -> {
              KEYS.forEach(key -> transaction.putCounter(key, value));
              return CompletableFuture.completedFuture(true);
            }));
  }
}
