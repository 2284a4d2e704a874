package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers in two sessions that each pop the first row of one partition. Times are simulated. */
class QueueConsumerTest {
  private static final int ROW_COUNT = 500;

  private final List<Key> poppedKeys = new ArrayList<>();
  private final List<Throwable> errors = new ArrayList<>();
  private int attemptCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void popsEachRowOnceWithFewRetries(boolean isReadForUpdate) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      keys.add(Key.of("jobs", "%04d".formatted(index)));
    }
    List<Runnable> starters = new ArrayList<>();
    for (int sessionIndex = 0; sessionIndex < 2; sessionIndex++) {
      SimulatedClient client = cluster.startClient();
      Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
      cluster.waitForResult(
          database.runTransactionAsync(
              transaction -> {
                keys.forEach(key -> transaction.put(key, new byte[1]));
                return CompletableFuture.completedFuture(true);
              }));
      for (int index = 0; index < 5; index++) {
        starters.add(() -> client.getLoop().execute(() -> popRows(database, isReadForUpdate)));
      }
    }

    starters.forEach(Runnable::run);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    assertThat(errors).isEmpty();
    assertThat(poppedKeys).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(attemptCount).isLessThan(ROW_COUNT * 5 / 4);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each result.
  private void popRows(Database database, boolean isReadForUpdate) {
    database
        .runTransactionAsync(transaction -> popRow(transaction, isReadForUpdate))
        .whenComplete(
            (keys, error) -> {
              if (error != null) {
                errors.add(error);
              } else if (poppedKeys.addAll(keys)) {
                popRows(database, isReadForUpdate);
              }
            });
  }

  private CompletableFuture<List<Key>> popRow(Transaction transaction, boolean isReadForUpdate) {
    attemptCount++;
    return transaction
        .scanAsync(ScanQuery.of(Key.of("jobs")).withLimit(1))
        .thenCompose(
            page -> {
              List<Key> keys = page.rows().stream().map(row -> row.key()).toList();
              return transaction
                  .getAllForUpdateAsync(isReadForUpdate ? keys : List.of())
                  .thenApply(
                      _ -> {
                        keys.forEach(transaction::delete);
                        return keys;
                      });
            });
  }
}
