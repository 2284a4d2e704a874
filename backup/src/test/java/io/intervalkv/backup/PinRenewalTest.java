package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Administration;
import io.intervalkv.client.Database;
import io.intervalkv.client.tooling.ToolAccess;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinRenewalTest extends ClusterFixture {
  @Test
  void pinsForTheResumptionPeriodAndTheIntervalBetweenRenewals() throws Exception {
    List<Duration> pinDurations = new ArrayList<>();
    Object administration =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Administration.class, ToolAccess.class},
            (_, method, arguments) -> {
              if (method.getName().equals("pinSnapshot")) {
                pinDurations.add((Duration) arguments[1]);
              }
              return method.invoke(database.getAdministration(), arguments);
            });
    Database session =
        createProxy(
            Database.class,
            (method, arguments) ->
                method.getName().equals("getAdministration")
                    ? administration
                    : method.invoke(database, arguments));

    Backup.createBackup(
        session, new DirectoryStore(directory.resolve("short")), Duration.ofSeconds(80), STARTING);
    Backup.createBackup(
        session, new DirectoryStore(directory.resolve("long")), Duration.ofHours(24), STARTING);

    assertThat(pinDurations.getFirst()).isGreaterThan(Duration.ofSeconds(80 + 80 / 4));
    assertThat(pinDurations.getLast()).isEqualTo(Duration.ofHours(24));
  }
}
