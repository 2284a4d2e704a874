package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction that has queued for an intent commits above all that preceded its start. */
class HandoverOrderTest extends ScriptedClusterFixture {
  private Transaction beginInNewSession() {
    return cluster
        .waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT))
        .beginTransaction();
  }

  private long commitWrite(Transaction transaction, Key key) {
    transaction.put(key, VALUE);
    return ((CommitResult.Committed) cluster.waitForResult(transaction.commitAsync())).version();
  }

  /** A round reaches its race only if no periodic timer raises a promise or ends the intent. */
  @Test
  void keepsRealTimeOrderBehindAWriterWithALowVersion() {
    int raceCount = 0;
    for (int round = 0; round < 30; round++) {
      raceCount += checkOrder((byte) round) ? 1 : 0;
      cluster.getScheduler().advanceTime(Duration.ofMillis(503));
    }
    assertThat(raceCount).isGreaterThanOrEqualTo(25);
  }

  /**
   * Two writers of the key have stale reads, and so commit as low as the key's promises allow.
   * Returns whether the next owner has waited for a commit below the earlier version.
   */
  private boolean checkOrder(byte round) {
    Key contendedKey = keys.getFirst().withSort(new byte[] {round});
    Key ownerReadKey = keys.getLast().withSort(new byte[] {round, 1});
    Key blindWriterReadKey = keys.getLast().withSort(new byte[] {round, 2});
    Transaction blindWriter = beginInNewSession();
    Transaction owner = beginInNewSession();
    Transaction nextOwner = beginInNewSession();
    cluster.waitForResult(blindWriter.getAsync(blindWriterReadKey));
    cluster.waitForResult(owner.getAllForUpdateAsync(List.of(contendedKey), List.of(ownerReadKey)));
    commitWrite(database.beginTransaction(), ownerReadKey);
    long earlierVersion = commitWrite(database.beginTransaction(), blindWriterReadKey);

    var values = nextOwner.getAllForUpdateAsync(List.of(contendedKey), List.of(findKey(3)));
    cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    boolean hasWaited = !values.isDone();
    owner.put(contendedKey, VALUE);
    if (!(cluster.waitForResult(owner.commitAsync()) instanceof CommitResult.Committed commit)
        || !hasWaited) {
      nextOwner.rollback();
      return false;
    }
    assertThat(commit.version()).isLessThan(earlierVersion);
    assertThat(cluster.waitForResult(values).getFirst()).contains(VALUE);
    blindWriter.put(contendedKey, VALUE);
    cluster.waitForResult(blindWriter.commitAsync());

    assertThat(commitWrite(nextOwner, findKey(3).withSort(new byte[] {round})))
        .isGreaterThan(earlierVersion);
    return true;
  }
}
