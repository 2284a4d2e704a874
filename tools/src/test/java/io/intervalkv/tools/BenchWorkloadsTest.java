package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchWorkloadsTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startTemporary(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void reusesDocumentsAndWritesReport(@TempDir Path directory) throws IOException {
    String flags = "documents --keys 150 --rate 40 --warmup-seconds 0 --seconds 1 --reuse-data";
    assertThat(runBenchmark(flags).get("load_seconds").getAsDouble()).isPositive();

    Path reportFile = directory.resolve("report.html");
    JsonObject result = runBenchmark(flags + " --update-percent 100 --report " + reportFile);
    assertThat(result.get("load_seconds").getAsDouble()).isZero();
    assertThat(result.get("request_count").getAsInt()).isEqualTo(40);
    assertThat(result.get("verified_group_count").getAsInt()).isPositive();
    assertThat(Files.readString(reportFile)).contains("<svg", "documents on 150 keys");
  }

  @Test
  void timesEachOperationThroughEachInterface() {
    JsonObject result = runBenchmark("operations --warmup-seconds 0 --seconds 1");
    // 12 cases for each form of the Java client and for the gateway, and 8 for the command line.
    assertThat(result.getAsJsonArray("cases")).hasSize(44);
  }

  private static JsonObject runBenchmark(String flags) {
    CommandResult result =
        Commands.runClient(cluster.getConnectString(), ("bench " + flags + " --json").split(" "));
    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    return JsonParser.parseString(result.getStdout()).getAsJsonObject();
  }
}
