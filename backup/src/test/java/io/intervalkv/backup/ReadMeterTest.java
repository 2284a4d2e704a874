package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadMeterTest extends ClusterFixture {
  private static final int VALUE_BYTES = 3 << 20;

  @Test
  void limitsEachAttemptAndCountsAll() throws InterruptedException {
    List<Key> keys = Stream.of("a", "b").map(Key::of).toList();
    database.runTransaction(
        transaction -> {
          keys.forEach(key -> transaction.put(key, new byte[VALUE_BYTES]));
          return true;
        });
    List<Row> rows = keys.stream().map(key -> new Row(key, new Value.Counter(1))).toList();
    ReadMeter meter = new ReadMeter(new Batch(0, 0, 2, rows));
    AtomicInteger attemptCount = new AtomicInteger();

    meter.runTransaction(
        database,
        STARTING,
        transaction -> {
          var _ = transaction.getAll(keys);
          if (attemptCount.incrementAndGet() == 1) {
            throw new DatabaseUnavailableException("injected");
          }
        });

    assertThat(meter.getByteCount()).isGreaterThanOrEqualTo(4L * VALUE_BYTES);
  }
}
