package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinRenewalTest extends ClusterFixture {
  @Test
  void pinsForTheResumptionPeriodAndTheIntervalBetweenRenewals() throws Exception {
    List<Duration> pinDurations = new ArrayList<>();
    Database session =
        createProxy(
            Database.class,
            (method, arguments) -> {
              if (method.getName().equals("pinSnapshot")) {
                pinDurations.add((Duration) arguments[0]);
              }
              return method.invoke(database, arguments);
            });

    Backup.createBackup(session, directory.resolve("short"), Duration.ofSeconds(80), STARTING);
    Backup.createBackup(session, directory.resolve("long"), Duration.ofHours(24), STARTING);

    assertThat(pinDurations.getFirst()).isGreaterThan(Duration.ofSeconds(80 + 80 / 4));
    assertThat(pinDurations.getLast()).isEqualTo(Duration.ofHours(24));
  }
}
