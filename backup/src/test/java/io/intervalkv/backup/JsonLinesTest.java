package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
  private static final String VALID_LINE = "{\"partition\":\"k\",\"value\":\"v\"}";

  @TempDir Path directory;

  private final List<String> log = Collections.synchronizedList(new ArrayList<>());

  @Test
  void roundTripsRandomRowsAcrossChunks() throws Exception {
    List<Row> rows = TestData.generateRows(new SplittableRandom(1), 20_000);
    byte[] largestValue = new byte[Limits.MAX_VALUE_BYTES];
    Arrays.fill(largestValue, (byte) '"');
    rows.add(7000, new Row(Key.of("text"), new Value.Bytes(largestValue)));
    rows.add(7001, new Row(Key.of("binary"), new Value.Bytes(new byte[Limits.MAX_VALUE_BYTES])));
    rows.add(new Row(Key.of("minimum"), new Value.Counter(Long.MIN_VALUE)));
    ByteBuffer encoded = JsonLineEncoder.encodeRows(rows);
    byte[] content = new byte[encoded.remaining()];
    encoded.get(content);

    assertThat(readRows(content).values()).containsExactlyElementsOf(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"L\nL", "L\nL\n", "\uFEFFL\r\nL\r\n\r\n", "\uFEFF\r\n L \n\t\n\uFEFFL\n\n"})
  void acceptsByteOrderMarksLineEndingsAndBlankLines(String layout) throws Exception {
    Row expectedRow = new Row(Key.of("k"), new Value.Bytes(new byte[] {'v'}));

    assertThat(readRows(layout.replace("L", VALID_LINE).getBytes(StandardCharsets.UTF_8)).values())
        .containsExactly(expectedRow, expectedRow);
  }

  @Test
  void acceptsNullFieldsAndQuotedCounters() throws Exception {
    String line =
        "\n{\"sort\":null,\"value\":null,\"counter\":\"9223372036854775807\",\"partition\":\"\"}";

    assertThat(readRows(line.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(Map.of(2L, new Row(Key.of(""), new Value.Counter(Long.MAX_VALUE))));
  }

  @Test
  void acceptsCounterThatADataFrameWroteAsAFloat() throws Exception {
    assertThat(
            readRows("{\"partition\":\"k\",\"counter\":-800.0}".getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(Map.of(1L, new Row(Key.of("k"), new Value.Counter(-800))));
  }

  @Test
  void namesUnsupportedEncodingsAndLineEndings() {
    assertThatThrownBy(() -> readRows(VALID_LINE.getBytes(StandardCharsets.UTF_16LE)))
        .hasMessageContaining("UTF-16");
    assertThatThrownBy(
            () -> readRows((VALID_LINE + "\r" + VALID_LINE).getBytes(StandardCharsets.UTF_8)))
        .hasMessageContaining("carriage return");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"partition":"k","value":"secret                        | not exactly one JSON object
          {"partition":"k","value":"v"} {"partition":"j"}         | not exactly one JSON object
          {"partition":"k","value":"v"},                          | not exactly one JSON object
          {partition:"k","value":"v"}                             | not exactly one JSON object
          [{"partition":"k","value":"v"}]                         | convert a JSON array
          {"partition":"k","counter":9007199254740993.0}          | 64-bit integer
          {"value":"secret"}                                      | is missing
          {"partition":"k"}                                       | exactly one of
          {"partition":"k","value":"v","counter":1}               | exactly one of
          {"partition":"k","value":"v","value_base64":""}         | exclude each other
          {"partition":"k","value":"v","value":"secret"}          | occurs twice
          {"partition":"k","value":"v","srot":"s"}                | "srot"
          {"partition":"k","value":1}                             | must be a string
          {"partition":"k","value":"\\ud800"}                     | unpaired surrogate
          {"partition":"k","value":"v","namespace":"\\ud800"}     | unpaired surrogate
          {"partition":"k","value_base64":"secret!"}              | not Base64
          {"partition":"k","counter":1.5}                         | 64-bit integer
          {"partition":"k","counter":9223372036854775808}         | 64-bit integer
          {"partition":"k","value":"v","namespace":""}            | namespace is empty
          {"partition":"k","value":"","namespace":"intervalkv.x"} | reserved
          """)
  void reportsInvalidLineWithItsNumber(String line, String expectedText) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("rows"), VALID_LINE + "\r\n\r\n" + line + "\n" + VALID_LINE);

    assertThatThrownBy(() -> Import.verifyFile(file, TestData.createSettings(log::add)))
        .isInstanceOf(TransferException.class)
        .hasMessageContainingAll("1 invalid line", "line 3: ", expectedText)
        .hasMessageNotContaining("secret");
  }

  @Test
  void continuesAfterOversizedAndMisencodedLines() throws Exception {
    String text =
        String.join(
            "\n",
            " ".repeat(JsonLineDecoder.MAX_LINE_BYTES + 900_000) + VALID_LINE,
            VALID_LINE,
            VALID_LINE.replace("\"v\"", "\"é\""),
            VALID_LINE.replace("\"v\"", '"' + "v".repeat(Limits.MAX_VALUE_BYTES + 1) + '"'),
            VALID_LINE.replace("k", "k".repeat(Limits.MAX_KEY_BYTES)));
    Path file = Files.writeString(directory.resolve("rows"), text, StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> Import.verifyFile(file, TestData.createSettings(log::add)))
        .hasMessageContaining("4 invalid lines");
    assertThat(String.join("\n", log))
        .containsSubsequence(
            "line 1: the line is longer",
            "line 3: the line is not UTF-8",
            "line 4: value size",
            "line 5: key size");
  }

  private Map<Long, Row> readRows(byte[] content) throws IOException, InterruptedException {
    Map<Long, Row> rows = new TreeMap<>();
    new JsonLinesReader(Files.write(directory.resolve("rows"), content), _ -> {})
        .visitLines(
            3,
            new JsonLinesReader.LineVisitor() {
              @Override
              public void visitRow(long lineNumber, Row row) {
                rows.put(lineNumber, row);
              }

              @Override
              public void visitError(long lineNumber, String message) {
                throw new AssertionError("line " + lineNumber + ": " + message);
              }
            });
    return rows;
  }
}
