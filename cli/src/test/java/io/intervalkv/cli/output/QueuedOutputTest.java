package io.intervalkv.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedOutputTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsWholeLinesWhileThePipeIsFullAndReportsTheirCount(boolean isBlocking) throws Exception {
    Pipe pipe = Pipe.open();
    try (Pipe.SinkChannel sink = pipe.sink();
        BufferedReader reader =
            new BufferedReader(Channels.newReader(pipe.source(), StandardCharsets.UTF_8))) {
      sink.configureBlocking(isBlocking);
      QueuedOutput output = QueuedOutput.startWriter("test", sink);
      PrintStream stream = new PrintStream(output, true, StandardCharsets.UTF_8);
      int lineCount = 4 * QueuedOutput.MAX_QUEUED_BYTES / 100;
      for (int index = 0; index < lineCount; index++) {
        stream.printf("%099d%n", index);
      }
      output.awaitWrites(System.nanoTime() + 1_000_000);

      int readCount = 0;
      String line = reader.readLine();
      while (line.equals("%099d".formatted(readCount))) {
        readCount++;
        line = reader.readLine();
      }
      assertThat(readCount).isGreaterThanOrEqualTo(QueuedOutput.MAX_QUEUED_BYTES / 100);
      assertThat(line).startsWith("intervalkv: " + (lineCount - readCount) + " lines were dropped");
      stream.println("later line");
      assertThat(reader.readLine()).isEqualTo("later line");
    }
  }
}
