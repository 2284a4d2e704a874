package io.intervalkv.bench.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.StageDurations;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatencyBudgetTest {
  @Test
  void separatesMedianFromTailOfMergedProcesses() {
    LatencyBudget total = createBudget(995, Stage.REPLICATION, 9, 1);
    String message = JsonCodec.formatValue(createBudget(5, Stage.NETWORK, 99, 2));
    total.addBudget(JsonCodec.parseValue(message, LatencyBudget.class));

    assertThat(total.summarizeMedian().stageMillis())
        .containsEntry("generator", 1.0)
        .containsEntry("replication", 9.0)
        .containsEntry("network", 0.0);
    LatencyBudget.Summary tail = total.summarizeTail();
    assertThat(tail.sampleCount()).isEqualTo(10);
    assertThat(tail.totalMillis()).isEqualTo(55);
    assertThat(tail.stageMillis()).containsEntry("replication", 4.5).containsEntry("network", 49.5);
    assertThat(tail.nodeShares()).isEqualTo(Map.of(1, 0.5, 2, 0.5));
  }

  @Test
  void summarizesNoSamplesAsZero() {
    assertThat(new LatencyBudget().summarizeTail().totalMillis()).isZero();
  }

  private static LatencyBudget createBudget(int sampleCount, Stage stage, long millis, int nodeId) {
    StageDurations durations = new StageDurations();
    durations.addNanos(stage, millis * 1_000_000);
    LatencyBudget budget = new LatencyBudget();
    for (int index = 0; index < sampleCount; index++) {
      budget.addSample(new TransactionTrace.Budget(durations, nodeId), 1_000_000);
    }
    return budget;
  }
}
