package io.intervalkv.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import java.io.File;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses {@code $POSTGRESQL_BINARIES}, or else Debian's package. */
class PostgresPeerTest {
  private String binaryDirectory;

  @BeforeEach
  void findBinaries() {
    binaryDirectory =
        Optional.ofNullable(System.getenv("POSTGRESQL_BINARIES"))
            .or(PostgresPeerTest::findDebianBinaries)
            .orElse(null);
    assumeTrue(binaryDirectory != null, "PostgreSQL is not installed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "on"})
  void keepsInvariantsWithLowCapacity(String rowLocks) {
    // The commit delay makes transactions overlap.
    PeerRun.runBenchmark(
            "postgresql",
            binaryDirectory,
            "--capacity 2 --set connections=8 --set commit_delay=10000 --set commit_siblings=0 --set row_locks="
                + rowLocks)
        .assertVerifiedRun();
  }

  @Test
  void detectsLostUpdatesWithoutSerializableIsolation() {
    PeerRun run =
        PeerRun.runCommand(
            "postgresql",
            "--binaries=" + binaryDirectory,
            "--set=default_transaction_isolation=read committed",
            "--set=connections=8",
            // Each commit holds its row locks for 10 ms, so concurrent requests read stale values.
            "--set=commit_delay=10000",
            "--set=commit_siblings=0",
            "--client-processes=1",
            "--keys=11",
            "--rate=100",
            "--warmup-seconds=0",
            "--seconds=1",
            "--json");

    assertThat(run.exitCode()).as(run.stderr()).isEqualTo(6);
    JsonObject report = run.parseReport();
    assertThat(report.get("violations").toString())
        .containsAnyOf("double booking", "leaked capacity");
  }

  @Test
  void reportsInvalidServerParameter() {
    PeerRun run = PeerRun.runBenchmark("postgresql", binaryDirectory, "--set no_such_parameter=1");

    assertThat(run.exitCode()).isEqualTo(3);
    assertThat(run.stderr()).contains("node0 exited", "no_such_parameter");
    run.assertCleanup();
  }

  private static Optional<String> findDebianBinaries() {
    return Stream.of(
            Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]))
        .map(version -> Path.of(version.getPath(), "bin"))
        .filter(directory -> directory.resolve("postgres").toFile().isFile())
        .max(Comparator.naturalOrder())
        .map(Path::toString);
  }
}
