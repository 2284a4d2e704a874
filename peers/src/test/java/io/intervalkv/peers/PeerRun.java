package io.intervalkv.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The result of {@code peer-bench} in this JVM. */
record PeerRun(int exitCode, String stdout, String stderr) {
  private static final String WORKLOAD_FLAGS =
      "--client-processes 2 --keys 100 --rate 100 --warmup-seconds 0 --seconds 2 --json ";

  static PeerRun runBenchmark(String system, String binaryDirectory, String flags) {
    return runCommand(
        Stream.concat(
                Stream.of(system, "--binaries=" + binaryDirectory),
                Pattern.compile(" ").splitAsStream(WORKLOAD_FLAGS + flags))
            .toArray(String[]::new));
  }

  static PeerRun runCommand(String... arguments) {
    PrintStream originalOut = System.out;
    PrintStream originalErr = System.err;
    ByteArrayOutputStream stdout = new ByteArrayOutputStream();
    ByteArrayOutputStream stderr = new ByteArrayOutputStream();
    System.setOut(new PrintStream(stdout, true, UTF_8));
    System.setErr(new PrintStream(stderr, true, UTF_8));
    try {
      int exitCode = PeerBenchCommand.runCommand(arguments);
      return new PeerRun(exitCode, stdout.toString(UTF_8), stderr.toString(UTF_8));
    } finally {
      System.setOut(originalOut);
      System.setErr(originalErr);
    }
  }

  JsonObject parseReport() {
    return JsonParser.parseString(stdout).getAsJsonObject();
  }

  /** Expects a run in which bookings commit and sell out, and releases commit. */
  void assertVerifiedRun() {
    assertThat(exitCode).as(stderr + stdout).isZero();
    JsonObject report = parseReport();
    assertThat(report.get("violation_count").getAsInt()).isZero();
    assertThat(report.get("request_count").getAsInt()).isEqualTo(200);
    assertThat(report.get("sold_out_count").getAsInt()).isPositive();
    assertThat(report.get("live_shipment_count").getAsInt())
        .isPositive()
        .isLessThan(report.get("committed_count").getAsInt());
    assertThat(report.get("server_cpu_us_per_commit").getAsDouble()).isPositive();
    assertCleanup();
  }

  void assertCleanup() {
    Matcher matcher = Pattern.compile("Starting \\w+ in (.+)").matcher(stderr);
    assertThat(matcher.find()).as(stderr).isTrue();
    assertThat(Path.of(matcher.group(1))).doesNotExist();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }
}
