package io.intervalkv.bench.worker;

import io.intervalkv.bench.measurement.JsonCodec;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/**
 * Lines of JSON on a worker's stdin and stdout. The coordinator sends {@link WorkerSettings}, the
 * worker answers with the connect string for sessions when it is connected, the coordinator sends
 * the {@link WorkerSettings.Start}, and a measured worker answers with its progress reports. The
 * last answer is the result. The end of stdin terminates the worker.
 */
final class WorkerProtocol {
  /** Separates messages from whatever JVM options, such as a profiler's, print to stdout. */
  private static final String MESSAGE_PREFIX = "intervalkv-bench ";

  private final BufferedReader input;
  private final OutputStream output;

  WorkerProtocol(InputStream input, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
    this.output = output;
  }

  void sendMessage(Object message) throws IOException {
    output.write(
        (MESSAGE_PREFIX + JsonCodec.formatValue(message) + "\n").getBytes(StandardCharsets.UTF_8));
    output.flush();
  }

  <T> T receiveMessage(Class<T> type) throws IOException {
    for (String line; (line = input.readLine()) != null; ) {
      if (line.startsWith(MESSAGE_PREFIX)) {
        return JsonCodec.parseValue(line.substring(MESSAGE_PREFIX.length()), type);
      }
      System.err.println(line);
    }
    throw new EOFException("the process has exited");
  }
}
