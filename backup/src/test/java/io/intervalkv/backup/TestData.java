package io.intervalkv.backup;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

final class TestData {
  private static final List<String> TEXT_PARTS =
      List.of(
          "a", "\"", "\\", "\n", "\r", "\t", "é", "\u2028", "\uFEFF", "\uFFFD", "😀", "?",
          "\u007f");

  private TestData() {}

  static TransferSettings createSettings(Consumer<String> log) {
    return new TransferSettings(3, null, null, false, Duration.ZERO, log);
  }

  static List<Row> generateRows(SplittableRandom random, int rowCount) {
    List<Row> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      Key key =
          Key.of(
              random.nextBoolean() ? Key.DEFAULT_NAMESPACE : "n" + generateText(random),
              generateBytes(random),
              generateBytes(random));
      Value value =
          random.nextInt(4) == 0
              ? new Value.Counter(random.nextLong())
              : new Value.Bytes(generateBytes(random));
      boolean isExpiring = value instanceof Value.Bytes && rows.size() % 3 == 0;
      rows.add(
          new Row(
              key,
              value,
              isExpiring ? VersionTimes.convertToTime(1 + 123_456_789L * rows.size()) : null));
    }
    return rows;
  }

  private static byte[] generateBytes(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(6)];
    random.nextBytes(bytes);
    return random.nextBoolean() ? bytes : generateText(random).getBytes(StandardCharsets.UTF_8);
  }

  private static String generateText(SplittableRandom random) {
    return random
        .ints(random.nextInt(6), 0, TEXT_PARTS.size())
        .mapToObj(TEXT_PARTS::get)
        .collect(Collectors.joining());
  }
}
