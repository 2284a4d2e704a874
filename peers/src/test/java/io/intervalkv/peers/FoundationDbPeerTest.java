package io.intervalkv.peers;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(named = "FOUNDATIONDB_BINARIES", matches = ".+")
class FoundationDbPeerTest {
  @Test
  void keepsInvariantsWithLowCapacity() {
    PeerRun.runBenchmark(
            "foundationdb",
            System.getenv("FOUNDATIONDB_BINARIES"),
            "--set storage_processes=3 --capacity 2")
        .assertVerifiedRun();
  }
}
