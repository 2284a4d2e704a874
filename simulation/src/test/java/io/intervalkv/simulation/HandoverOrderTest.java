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

  /** Two writers of the key have stale reads, and so commit as low as the key's promises allow. */
  @Test
  void keepsRealTimeOrderBehindAWriterWithALowVersion() {
    Key contendedKey = keys.getFirst();
    Key ownerReadKey = keys.getLast().withSort(new byte[] {1});
    Key blindWriterReadKey = keys.getLast().withSort(new byte[] {2});
    Transaction blindWriter = beginInNewSession();
    Transaction owner = beginInNewSession();
    Transaction nextOwner = beginInNewSession();
    cluster.waitForResult(blindWriter.getAsync(blindWriterReadKey));
    cluster.waitForResult(owner.getAllForUpdateAsync(List.of(contendedKey), List.of(ownerReadKey)));
    commitWrite(database.beginTransaction(), ownerReadKey);
    long earlierVersion = commitWrite(database.beginTransaction(), blindWriterReadKey);

    var values = nextOwner.getAllForUpdateAsync(List.of(contendedKey), List.of(findKey(3)));
    cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    assertThat(values).isNotDone();
    assertThat(commitWrite(owner, contendedKey)).isLessThan(earlierVersion);
    assertThat(cluster.waitForResult(values).getFirst()).contains(VALUE);
    blindWriter.put(contendedKey, VALUE);
    cluster.waitForResult(blindWriter.commitAsync());

    assertThat(commitWrite(nextOwner, findKey(3).withSort(VALUE))).isGreaterThan(earlierVersion);
  }
}
