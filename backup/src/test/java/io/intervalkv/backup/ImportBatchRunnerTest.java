package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImportBatchRunnerTest {
  private static final int KEY_COUNT = 10;
  private static final long EXISTING_VALUE_BYTES = 3 << 20;

  @Test
  void readsEachKeyOfASplitBatchOnce() throws Exception {
    List<ImportBatch.Line> lines =
        IntStream.rangeClosed(1, 3 * KEY_COUNT)
            .mapToObj(ImportBatchRunnerTest::createLine)
            .toList();
    List<Batch> batches = new ArrayList<>();
    ImportBatchRunner.BatchHandler handler =
        batch -> {
          new ReadMeter(batch)
              .runTransaction(createDatabase(batch), ClusterFixture.STARTING, _ -> {});
          assertThat(batch.start()).isEqualTo(batches.isEmpty() ? 0 : batches.getLast().end());
          batches.add(batch);
        };

    new ImportBatchRunner(handler, new SupersededLines(_ -> {}, 1))
        .runBatch(new ImportBatch(0, 0, lines.size(), lines));

    assertThat(batches.stream().flatMap(batch -> batch.rows().stream()))
        .containsExactlyElementsOf(
            lines.stream().skip(2 * KEY_COUNT).map(ImportBatch.Line::row).toList());
    assertThat(batches.getLast().end()).isEqualTo(lines.size());
  }

  /** Returns a database whose transactions report a large value for each row of {@code batch}. */
  private static Database createDatabase(Batch batch) {
    return ClusterFixture.createProxy(
        Database.class,
        (_, arguments) -> {
          ((TransactionOptions) arguments[0])
              .readSizeListener()
              .accept(batch.rows().size() * EXISTING_VALUE_BYTES);
          return true;
        });
  }

  private static ImportBatch.Line createLine(int number) {
    return new ImportBatch.Line(
        number, new Row(Key.of("key" + number % KEY_COUNT), new Value.Counter(number)));
  }
}
