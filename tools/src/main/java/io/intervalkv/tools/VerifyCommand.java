package io.intervalkv.tools;

import com.google.gson.Gson;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.TlsOptions;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.verification.Verification;
import io.intervalkv.verification.check.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    showDefaultValues = true,
    description = "Record transactions under faults, and check the record against the guarantees.")
final class VerifyCommand implements Callable<Integer> {
  /** The check holds the whole record in memory. */
  private static final long MAX_REQUEST_COUNT = 4_000_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--connect",
      paramLabel = "ADDRESSES",
      description = "Load this cluster, and inject no node faults.")
  @Nullable String connectString;

  @Option(
      names = "--backups",
      description = "With --connect: also check backups and exports, which copy all rows.")
  boolean hasBackups;

  /** Has no effect, since real-time order holds under any skew. Existing scripts still run. */
  @Option(names = "--clock-skew-micros", hidden = true)
  long clockSkewMicros;

  @Mixin TlsOptions tlsOptions;

  @Option(names = "--nodes", description = "Nodes of the temporary cluster; at least 3.")
  int nodeCount = 6;

  @Option(names = "--shards", description = "Shards of the temporary cluster.")
  int shardCount = 12;

  @Option(names = "--seconds", description = "Duration of the load.")
  int durationSeconds = 60;

  @Option(names = "--rate", description = "Maximum requests per second.")
  int requestsPerSecond = 1000;

  @Option(names = "--seed", description = "Selects the faults and the requests. Default: random.")
  @Nullable Long seed;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Write the record here. Default: a temporary file, deleted if the run passes.")
  @Nullable Path recordFile;

  @Option(names = "--check", paramLabel = "FILE", description = "Only check this existing record.")
  @Nullable Path existingRecordFile;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    validateOptions();
    connectString = tlsOptions.applyIfConnecting(connectString);
    Report report =
        existingRecordFile == null
            ? runVerification()
            : Verification.checkRecord(existingRecordFile);
    printReport(report);
    if (report.getViolationCount() > 0) {
      return ExitCode.VIOLATION;
    }
    return report.isPassed() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private void validateOptions() {
    refuseCombination("--connect", "--nodes", "--shards");
    refuseCombination(
        "--check",
        "--connect",
        "--nodes",
        "--shards",
        "--seconds",
        "--rate",
        "--seed",
        "--record",
        "--backups");
    ArgumentChecks.checkMinimum("--nodes", nodeCount, 3);
    ArgumentChecks.checkMinimum("--shards", shardCount, 1);
    ArgumentChecks.checkMinimum("--seconds", durationSeconds, 1);
    ArgumentChecks.checkMinimum("--rate", requestsPerSecond, 1);
    long requestCount = (long) durationSeconds * requestsPerSecond;
    if (requestCount > MAX_REQUEST_COUNT) {
      throw new ParameterException(
          spec.commandLine(),
          "--seconds times --rate is "
              + requestCount
              + ", above the limit of "
              + MAX_REQUEST_COUNT);
    }
  }

  private void refuseCombination(String option, String... otherOptions) {
    var parseResult = spec.commandLine().getParseResult();
    for (String otherOption : otherOptions) {
      if (parseResult.hasMatchedOption(option) && parseResult.hasMatchedOption(otherOption)) {
        throw new ParameterException(
            spec.commandLine(), option + " cannot be combined with " + otherOption);
      }
    }
  }

  private Report runVerification() throws IOException {
    Path file =
        recordFile == null ? Files.createTempFile("intervalkv-verify-", ".jsonl.gz") : recordFile;
    Verification verification =
        new Verification(
            Duration.ofSeconds(durationSeconds),
            requestsPerSecond,
            seed == null ? new SplittableRandom().nextLong(Long.MAX_VALUE) : seed,
            file,
            System.err::println);
    Report report =
        connectString == null
            ? verification.verifyLocalCluster(nodeCount, shardCount)
            : verification.verifyRunningCluster(connectString, hasBackups);
    if (recordFile == null && report.isPassed()) {
      Files.delete(file);
    } else {
      System.err.println("the record is in " + file);
    }
    return report;
  }

  private void printReport(Report report) {
    if (isJson) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("passed", report.isPassed());
      fields.put("violation_count", report.getViolationCount());
      fields.putAll(report.statistics());
      fields.put("violation_counts", report.violationCounts());
      fields.put("violations", report.examples());
      fields.put("gaps", report.gaps());
      System.out.println(new Gson().toJson(fields));
      return;
    }
    report.statistics().forEach((name, value) -> System.out.printf("%-34s %d%n", name, value));
    report.examples().forEach(System.out::println);
    report.gaps().forEach(gap -> System.out.println("GAP: " + gap));
    if (report.getViolationCount() > 0) {
      System.out.println("FAILED: " + report.violationCounts());
    } else {
      System.out.println(report.isPassed() ? "PASSED" : "INCONCLUSIVE");
    }
  }
}
