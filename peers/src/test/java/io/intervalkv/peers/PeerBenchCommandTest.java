package io.intervalkv.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerBenchCommandTest {
  @ParameterizedTest
  @CsvSource({
    "postgresql, --seed 1, has no file postgres",
    "foundationdb, --seed 1, has no file fdbserver",
    "etcd, --seed 1, etcd",
    "postgresql, --counters, --counters cannot be used with a peer",
    "postgresql, --fault=client-death, --fault=client-death cannot be used with a peer",
    "postgresql, --server-cpus 3-1, the CPU list is '3-1'"
  })
  void rejectsInvalidFlags(
      String system, String flags, String expectedText, @TempDir Path emptyDirectory) {
    PeerRun run = PeerRun.runBenchmark(system, emptyDirectory.toString(), flags);

    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.stderr()).contains(expectedText);
  }
}
