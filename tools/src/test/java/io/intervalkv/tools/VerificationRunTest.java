package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.verification.Verification;
import io.intervalkv.verification.check.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Is in this module because the nodes of a local cluster run its {@code server} command. */
class VerificationRunTest {
  @Test
  void findsNoViolationInLocalClusterUnderFaults(@TempDir Path directory) throws IOException {
    Path recordFile = directory.resolve("record.jsonl.gz");
    Report report =
        new Verification(Duration.ofSeconds(10), 300, 1, recordFile, System.err::println)
            .verifyLocalCluster(3, 4);

    assertThat(report.examples()).isEmpty();
    assertThat(report.gaps()).isEmpty();
    assertThat(report.statistics().get("attempts_during_outage_count")).isPositive();
    assertThat(report.statistics().get("gateway_committed_count")).isPositive();
    assertThat(report.statistics().get("backup_count")).isPositive();
    assertThat(report.statistics())
        .containsEntry("restore_count", 1L)
        .containsEntry("import_count", 1L);
    assertThat(Verification.checkRecord(recordFile)).isEqualTo(report);
  }
}
