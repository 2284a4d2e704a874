package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.network.FrameRule;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a key that an unavailable shard keeps held must not affect the reads of other keys. */
class BlockedReadTest extends ScriptedClusterFixture {
  private final List<Key> freeKeys =
      IntStream.range(0, 100)
          .mapToObj(index -> Key.of("free" + index))
          .filter(key -> database.getClusterMap().findShard(key.getHashPosition()).shardId() == 1)
          .toList();

  @ParameterizedTest
  @CsvSource({"200,false", "200,true", "9000,false"})
  void servesOtherKeysWithoutDelay(int blockedReadCount, boolean isForUpdate) {
    holdKey(keys.getFirst());
    Database blockedSession = connect();
    Database session = connect();

    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      for (int index = 0; step < 100 && index < blockedReadCount / 100; index++) {
        var transaction = blockedSession.beginTransaction();
        var _ =
            isForUpdate
                ? transaction.getForUpdateAsync(keys.getFirst())
                : transaction.getAsync(keys.getFirst());
      }
      for (int index = 0; index < 10; index++) {
        reads.add(session.beginTransaction().getAsync(freeKeys.get(index)));
      }
      cluster.getScheduler().advanceTime(Duration.ofMillis(10));
      int dueCount = Math.max(0, reads.size() - 100);
      assertThat(reads.subList(0, dueCount))
          .as("reads that started over 100 ms before step %d", step)
          .allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
      reads.subList(0, dueCount).clear();
    }
  }

  /** The commits to the silent shard have no result that could advance the session's slow start. */
  @ParameterizedTest
  @CsvSource({"10,1", "50,1", "50,20"})
  void commitsBlindWritesWhileAnotherShardIsSilent(int blockedCountPerStep, int freeCountPerStep) {
    Database session = connect();
    cluster.getNetwork().holdFrames(frame -> frame.request() != null && frame.hasShard(2));

    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      for (int index = 0; index < blockedCountPerStep; index++) {
        var _ = startBlindWrite(session, keys.getLast(), step, index);
      }
      for (int index = 0; index < freeCountPerStep; index++) {
        commits.add(startBlindWrite(session, freeKeys.getFirst(), step, index));
      }
      cluster.getScheduler().advanceTime(Duration.ofMillis(10));
      assertThat(commits.subList(0, Math.max(0, step - 24) * freeCountPerStep))
          .as("commits that started over 250 ms before step %d", step)
          .allMatch(commit -> commit.getNow(null) instanceof CommitResult.Committed);
    }
  }

  @Test
  void writesFreeKeyThatBlockedReadHasClaimed() {
    holdKey(keys.getFirst());
    Key freeKey = freeKeys.getFirst();
    var blockedRead =
        connect().beginTransaction().getAllForUpdateAsync(List.of(freeKey, keys.getFirst()));
    cluster.getScheduler().advanceTime(Duration.ofMillis(1500));

    Transaction writer = connect().beginTransaction();
    writer.put(freeKey, VALUE);

    assertThat(cluster.waitForResult(writer.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
    assertThat(blockedRead).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"false,1", "false,2", "true,1", "true,2"})
  void scansSnapshotPageThatEndsBeforeHeldKey(boolean isReverse, int limit) {
    checkPageBeforeHeldKey(isReverse, limit, this::beginSnapshot);
  }

  @Test
  void scansFreshPageThatEndsBeforeHeldKey() {
    checkPageBeforeHeldKey(/* isReverse= */ false, 1, () -> connect().beginTransaction());
  }

  /** Returns a snapshot that has selected its version. */
  private ReadView beginSnapshot() {
    ReadView snapshot =
        connect()
            .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    cluster.waitForResult(snapshot.getAsync(freeKeys.getFirst()));
    return snapshot;
  }

  private void checkPageBeforeHeldKey(
      boolean isReverse, int limit, Supplier<ReadView> viewFactory) {
    Key partition = keys.getFirst();
    Transaction writer = database.beginTransaction();
    for (byte sort : new byte[] {1, 2, 8, 9}) {
      writer.put(partition.withSort(new byte[] {sort}), VALUE);
    }
    cluster.waitForResult(writer.commitAsync());
    holdKey(partition.withSort(new byte[] {5}));
    ScanQuery query = ScanQuery.of(partition).withReverse(isReverse);

    var page = viewFactory.get().scanAsync(query.withLimit(limit));
    var blockedPage = viewFactory.get().scanAsync(query.withLimit(3));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));

    assertThat(page).isCompleted();
    assertThat(page.join().rows())
        .map(row -> (int) row.key().getSort()[0])
        .isEqualTo((isReverse ? List.of(9, 8) : List.of(1, 2)).subList(0, limit));
    assertThat(page.join().continuation()).isPresent();
    assertThat(blockedPage).isNotDone();
  }

  /** The second shard is ahead, so the commit lies above the version of the first request. */
  @ParameterizedTest
  @CsvSource({"300,3000,0", "10000,1,1"})
  void includesAcknowledgedCommitInAScanOfSeveralRequests(
      int rowCount, int valueBytes, int deleteCount) {
    Key lastKey = getRowKey(rowCount);
    writeRows(rowCount, valueBytes);
    Transaction reader = connect().beginTransaction();
    FrameRule decisionRule = commitWithHeldDecision(lastKey);

    IntStream.range(0, deleteCount).forEach(index -> reader.delete(getRowKey(index)));
    var page = reader.scanAsync(ScanQuery.of(keys.getFirst()).withLimit(10_000));
    cluster.getScheduler().advanceTime(Duration.ofMillis(1500));
    assertThat(page).isNotDone();
    decisionRule.releaseFrames();

    assertThat(cluster.waitForResult(page).rows().getLast().key()).isEqualTo(lastKey);
  }

  /** The first page is full before the held key, but the reader has deleted one of its rows. */
  @Test
  void includesAcknowledgedCommitInAScanThatContinuesAfterOwnDeletes() {
    writeRows(2, 1);
    Transaction reader = connect().beginTransaction();
    FrameRule decisionRule = commitWithHeldDecision(getRowKey(2));

    reader.delete(getRowKey(0));
    var page = reader.scanAsync(ScanQuery.of(keys.getFirst()).withLimit(2));
    cluster.getScheduler().advanceTime(Duration.ofMillis(1500));
    decisionRule.releaseFrames();

    assertThat(cluster.waitForResult(page).rows())
        .map(row -> row.key())
        .containsExactly(getRowKey(1), getRowKey(2));
  }

  /** The read of a later deletion raises the view, at which the scan reaches the held key. */
  @Test
  void includesAcknowledgedCommitInAScanThatGrowsAtAHigherVersion() {
    writeRows(2, 1);
    Transaction reader = connect().beginTransaction();
    Transaction deleter = connect().beginTransaction();
    FrameRule decisionRule = commitWithHeldDecision(getRowKey(2));

    var page = reader.scanAsync(ScanQuery.of(keys.getFirst()).withLimit(2));
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    deleter.delete(getRowKey(0));
    deleter.put(findKey(3), VALUE);
    assertThat(cluster.waitForResult(deleter.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
    var _ = reader.getAsync(findKey(3));
    cluster.getScheduler().advanceTime(Duration.ofMillis(1200));
    decisionRule.releaseFrames();

    assertThat(cluster.waitForResult(page).rows())
        .map(row -> row.key())
        .containsExactly(getRowKey(1), getRowKey(2));
  }

  /** Returns the rule that keeps a committed write of {@code lastKey} undecided on its shard. */
  private FrameRule commitWithHeldDecision(Key lastKey) {
    long futureVersion = database.getSessionToken().version() + 8_000_000;
    Request read = new Request.Read(futureVersion, Request.Read.LATEST, List.of(keys.getLast()));
    cluster.waitForResult(client.sendRequest(database.getClusterMap(), 2, read));
    FrameRule decisionRule =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Decide.class));
    Transaction writer = database.beginTransaction();
    List.of(lastKey, keys.getLast()).forEach(key -> writer.put(key, VALUE));
    // The session would withhold that version until recovery has ended, which no reader can know.
    var _ = writer.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    assertThat(decisionRule.getHeldFrames())
        .isNotEmpty()
        .allMatch(
            frame ->
                frame.request().request() instanceof Request.Decide decide
                    && decide.decision() instanceof ParticipantState.Committed);
    cluster.getNetwork().holdFrames(frame -> frame.request() != null && frame.hasShard(2));
    return decisionRule;
  }

  private Key getRowKey(int index) {
    return keys.getFirst().withSort(new byte[] {(byte) (index >> 8), (byte) index});
  }

  private void writeRows(int rowCount, int valueBytes) {
    Transaction writer = database.beginTransaction();
    IntStream.range(0, rowCount)
        .forEach(index -> writer.put(getRowKey(index), new byte[valueBytes]));
    cluster.waitForResult(writer.commitAsync());
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
  }

  @Test
  void excludesAStalledBulkWriteWithoutVisitingItsKeys() {
    Key partition = keys.getFirst();
    Transaction writer = database.beginTransaction();
    writer.put(partition.withSort(new byte[] {-1}), VALUE);
    cluster.waitForResult(writer.commitAsync());
    int heldKeyCount = 9000;
    holdKeys(
        IntStream.range(0, heldKeyCount)
            .mapToObj(index -> partition.withSort(new byte[] {(byte) (index >> 8), (byte) index}))
            .toList());
    ReadView snapshot = beginSnapshot();
    ScanQuery query = ScanQuery.of(partition).withReverse(true).withLimit(1);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var pages = IntStream.range(0, 500).mapToObj(_ -> snapshot.scanAsync(query)).toList();
    pages.forEach(page -> assertThat(cluster.waitForResult(page).rows()).hasSize(1));

    // A visit of a key allocated the range beyond it, of at least 16 bytes.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(16L * heldKeyCount * pages.size());
  }

  private static CompletableFuture<CommitResult> startBlindWrite(
      Database session, Key partition, int step, int index) {
    Transaction transaction = session.beginTransaction();
    transaction.put(partition.withSort(new byte[] {(byte) step, (byte) index}), VALUE);
    return transaction.commitAsync();
  }

  private void holdKey(Key key) {
    holdKeys(List.of(key));
  }

  private void holdKeys(List<Key> heldKeys) {
    // A large commit holds no key until all participants have answered its reservation.
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.request() != null
                    && frame.hasShard(2)
                    && !frame.isRequest(Request.Reserve.class)
                    && !frame.isReplyTo(Request.Reserve.class));
    Transaction holder = database.beginTransaction();
    heldKeys.forEach(key -> holder.put(key, VALUE));
    holder.put(keys.getLast(), VALUE);
    var _ = holder.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    assertThat(cluster.getUndecidedVoteCount()).isPositive();
  }

  private Database connect() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }
}
