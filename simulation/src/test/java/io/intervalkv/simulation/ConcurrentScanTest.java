package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More concurrent scans than a loop serves before it refuses them. All times are simulated. */
class ConcurrentScanTest {
  private static final int LOAD_SECONDS = 15;

  private final List<Throwable> errors = new ArrayList<>();
  private int scanCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void completesAllScansOfFixedConcurrency(int seed) {
    double meanWaitSeconds = runScans(seed, /* concurrency= */ 256);

    assertThat(meanWaitSeconds).isBetween(0.5, 2.0);
    assertThat(errors).isEmpty();
  }

  @Test
  void completesAllScansThatWaitForOverHalfOfTheirTimeout() {
    runScans(/* seed= */ 1, /* concurrency= */ 900);

    assertThat(errors).isEmpty();
  }

  /** Returns the mean wait in seconds. */
  private double runScans(int seed, int concurrency) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(seed, ClusterConfiguration.DEFAULT);
    SimulatedClient client = cluster.startClient();
    Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
    long diskLatencyNanos = Duration.ofMillis(100).toNanos();
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(diskLatencyNanos));

    for (int index = 0; index < concurrency; index++) {
      client.getLoop().execute(() -> scanRepeatedly(database));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(LOAD_SECONDS));
    return (double) concurrency * LOAD_SECONDS / scanCount;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each result.
  private void scanRepeatedly(Database database) {
    database
        .runTransactionAsync(transaction -> transaction.scanAsync(ScanQuery.of(Key.of("rows"))))
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                scanCount++;
                scanRepeatedly(database);
              } else {
                errors.add(error);
              }
            });
  }
}
