package io.intervalkv.cli;

import static io.intervalkv.cli.Conditions.waitUntil;
import static io.intervalkv.cli.TransferFixture.TIMEOUT;
import static io.intervalkv.cli.TransferFixture.killProcess;
import static io.intervalkv.cli.TransferFixture.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.protocol.Key;
import io.intervalkv.transport.netty.PortAllocator;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuousBackupCommandTest {
  private static final Pattern LAG_PATTERN =
      Pattern.compile("(?m)^intervalkv_backup_lag_seconds (\\S+)");

  @TempDir Path directory;

  @Test
  void exportsItsLagAndLetsAnExportReadAnEarlierTime() throws Exception {
    String backup = directory.resolve("backup").toString();
    String address = "127.0.0.1:" + PortAllocator.allocateRange(1);
    Instant time;
    try (LocalCluster cluster = TransferFixture.startCluster(1, 2);
        Database database = TransferFixture.connect(cluster);
        HttpClient client = HttpClient.newHttpClient()) {
      Process process =
          startCommand(cluster, "backup", backup, "--continuous", "--http-listen", address);
      try {
        waitUntil(
            TIMEOUT,
            () -> HttpProbe.fetchUri(client, "http://" + address + "/ready").statusCode() == 200);
        time = Instant.EPOCH.plusNanos(1000 * writeCounters(database, 1));
        long lastVersion = writeCounters(database, 2);
        waitUntil(
            TIMEOUT,
            () -> {
              long nowMillis = System.currentTimeMillis();
              Matcher lag = LAG_PATTERN.matcher(fetchMetrics(client, address));
              return lag.find()
                  && nowMillis - 1000 * Double.parseDouble(lag.group(1)) > lastVersion / 1e3;
            });
        String rules =
            Files.readString(Commands.PROJECT_ROOT.resolve("packaging/prometheus/alerts.yml"));
        assertThat(fetchMetrics(client, address))
            .contains(
                Pattern.compile("intervalkv_backup_\\w+")
                    .matcher(rules)
                    .results()
                    .map(MatchResult::group)
                    .toList());
        process.destroy();
        assertThat(process.waitFor()).isZero();
      } finally {
        killProcess(process);
      }
    }

    Path file = directory.resolve("rows");
    CommandResult result =
        Commands.runCommand(
            "export", file.toString(), "--from-backup", backup, "--at=" + time, "--partition=b");
    assertThat(result.getStdout()).as(result.stderr()).startsWith("COMPLETE row_count=1 ");
    assertThat(file).hasContent("{\"namespace\":\"default\",\"partition\":\"b\",\"counter\":1}");
    Commands.runCommand("restore", backup, "--verify-only", "--at=9999-01-01 00:00:00+02:00")
        .assertError(ExitCode.FAILURE, "is outside the backup");
    Commands.runCommand("restore", backup, "--at=2027-01-07T14:30:00")
        .assertError(ExitCode.USAGE_ERROR, "RFC 3339");
  }

  private static String fetchMetrics(HttpClient client, String address) {
    return HttpProbe.fetchUri(client, "http://" + address + "/metrics").body();
  }

  /** Returns the commit version. */
  private static long writeCounters(Database database, long value) {
    database.runTransaction(
        transaction -> {
          transaction.putCounter(Key.of("a"), value);
          transaction.putCounter(Key.of("b"), value);
          return true;
        });
    return database.getSessionToken().version();
  }
}
