package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import org.junit.jupiter.api.Test;

/** On a slow machine the last steps run after the load has ended. */
class MembershipUnderLoadTest {
  @Test
  void growsLosesDrainsAndRestartsNodesWithoutAViolation() {
    CommandResult result =
        Commands.runCommand(
            ("bench reservation --shards 2 --loops 1 --keys 2000 --capacity 3 --rate 40"
                    + " --client-processes 1 --warmup-seconds 0 --seconds 25 --fault membership --json")
                .split(" "));

    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    assertThat(result.stderr())
        .containsSubsequence(
            "balanced 6 nodes",
            "rebuilt the replicas of node1",
            "removed node1",
            "drained node2",
            "removed node2",
            "restarted 4 nodes");
    JsonObject report = JsonParser.parseString(result.getStdout()).getAsJsonObject();
    assertThat(report.get("violation_count").getAsInt()).isZero();
    assertThat(report.get("committed_count").getAsInt()).isPositive();
    assertThat(report.get("equal_replica_shard_count").getAsInt()).isEqualTo(3);
  }
}
