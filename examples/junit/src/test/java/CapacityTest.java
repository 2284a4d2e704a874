import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CapacityTest {
  @AutoClose static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  @AutoClose final Database database = CLUSTER.connect();

  @Test
  void refusesALoadAboveTheCapacity() {
    Key truck = Key.of("truck/7");
    database.runTransaction(
        transaction -> {
          transaction.putCounter(truck, 800);
          return null;
        });
    assertThrows(
        CounterException.class,
        () ->
            database.runTransaction(
                transaction -> {
                  transaction.add(truck, -801, 0, Long.MAX_VALUE);
                  return null;
                }));
    assertEquals(800, database.beginSnapshotTransaction().getCounter(truck).orElseThrow());
  }
}
