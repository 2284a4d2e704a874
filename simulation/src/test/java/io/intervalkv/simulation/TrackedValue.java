package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedCluster;

/** One key and its last committed value, with which a test detects a lost commit. */
final class TrackedValue {
  private static final Key KEY = Key.of("key");

  private byte lastValue;

  void verifyAndChangeValue(SimulatedCluster cluster, Database database) {
    byte expectedValue = lastValue++;
    byte[] value =
        cluster.waitForResult(
            database.runTransactionAsync(
                transaction ->
                    transaction
                        .getAsync(KEY)
                        .thenApply(
                            stored -> {
                              transaction.put(KEY, new byte[] {lastValue});
                              return stored.orElse(new byte[1]);
                            })));
    assertThat(value).containsExactly(expectedValue);
  }
}
