package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SupersededLinesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void keepsExactlyTheLastLineOfEachKey(int windowLineCount) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<ImportBatch.Line> lines = new ArrayList<>();
    Map<Key, ImportBatch.Line> lastLines = new HashMap<>();
    for (long number = 1; number <= 200; number += random.nextInt(1, 3)) {
      Key key = Key.of("key" + random.nextInt(50));
      lines.add(new ImportBatch.Line(number, new Row(key, new Value.Counter(number))));
      lastLines.put(key, lines.getLast());
    }
    SupersededLines supersededLines =
        new SupersededLines(
            visitor -> {
              for (ImportBatch.Line line : lines) {
                visitor.visitRow(line.number(), line.row());
              }
            },
            windowLineCount);

    assertThat(supersededLines.removeSupersededLines(new ImportBatch(0, 0, 200, lines)).lines())
        .containsExactlyInAnyOrderElementsOf(lastLines.values());
  }
}
