package io.intervalkv.bench.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.measurement.PerformanceSummary.RequestCounts;
import io.intervalkv.bench.measurement.RequestResult.Status;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.protocol.message.CounterNames;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  @Test
  void mergesHistogramsOfProcessesAndFindsWorstWindows() {
    Recorder fastClient = new Recorder(1, 20);
    Recorder slowClient = new Recorder(1, 20);
    for (int second = 1; second <= 20; second++) {
      recordCommits(fastClient, second * SECOND, 100, 2 * MILLISECOND);
    }
    recordCommits(slowClient, 0, 1000, 900 * MILLISECOND);
    recordCommits(slowClient, 7 * SECOND, 5, 200 * MILLISECOND);

    PerformanceSummary summary = summarizeRecorders(fastClient, slowClient);
    assertThat(summary.getCommittedPerSecond()).isEqualTo(2005 / 20.0);
    assertThat(summary.getCommitLatency().p99()).isBetween(2.0, 2.02);
    assertThat(summary.findWorstWindow(10).findExceededLimits()).isEmpty();
    assertThat(summary.findWorstWindow(1).commitP99Millis()).isBetween(200.0, 202.0);
    assertThat(summary.findWorstWindow(1).findExceededLimits())
        .containsExactly("commit p99 <= 50 ms", "end-to-end p99 <= 100 ms");
  }

  @Test
  void countsRetriesAsAbortsAndMeasuresFromScheduledArrival() {
    Recorder recorder = new Recorder(0, 1);
    recorder.recordResult(0, 0, 1, new RequestResult(Status.COMMITTED, 3));
    recorder.recordResult(0, SECOND, 2 * SECOND, new RequestResult(Status.COMMITTED, 1));
    recorder.recordResult(0, 0, 1, new RequestResult(Status.SOLD_OUT, 2));
    recorder.recordResult(0, 0, 1, new RequestResult(Status.FAILED, 2));
    recorder.recordResult(0, 0, 1, new RequestResult(Status.UNKNOWN, 1));
    recorder.recordResult(0, 0, 0, RequestResult.SHED);

    PerformanceSummary summary = summarizeRecorders(recorder);
    assertThat(summary.getRequestCounts()).isEqualTo(new RequestCounts(6, 2, 1, 1, 1, 1));
    assertThat(summary.getCommittedPerSecond()).isEqualTo(1);
    assertThat(summary.summarizeRun().abortRatio()).isEqualTo(6.0 / 8);
    assertThat(summary.summarizeRun().failedRatio()).isEqualTo(0.5);
    assertThat(summary.getEndToEndLatency().max()).isBetween(2000.0, 2020.0);
    assertThat(summary.getGeneratorDelay().max()).isBetween(1000.0, 1010.0);
  }

  @Test
  void measuresGoodputAndRecoveryOfBurst() {
    Recorder recorder = new Recorder(0, 15);
    for (int second = 0; second < 15; second++) {
      boolean isBurst = second == 5 || second == 6;
      recordCommits(
          recorder,
          second * SECOND,
          isBurst ? 30 : 10,
          (isBurst || second == 8 ? 200 : 2) * MILLISECOND);
    }

    PerformanceSummary summary = summarizeRecorders(recorder);

    assertThat(summary.computeBurstGoodput(new Burst(50, 2))).isEqualTo(30);
    assertThat(summary.findRecoverySeconds(new Burst(50, 2))).hasValue(2);
  }

  @Test
  void accumulatesCountersAcrossRestart() {
    CounterAccumulator accumulator = new CounterAccumulator();
    for (long[] sample : new long[][] {{1000, 4}, {1500, 5}, {200, 6}, {300, 6}}) {
      accumulator.addSample(
          1, Map.of(CounterNames.CPU_MICROS, sample[0], CounterNames.ELECTIONS_WON, sample[1]));
    }
    assertThat(accumulator.getTotal(CounterNames.CPU_MICROS)).isEqualTo(800);
    assertThat(accumulator.getTotal(CounterNames.ELECTIONS_WON)).isEqualTo(7);
  }

  @Test
  void accumulatesCountersAcrossRestartInsideProcess() {
    CounterAccumulator accumulator = new CounterAccumulator();
    for (long[] sample : new long[][] {{1000, 4}, {1500, 5}, {1600, 2}}) {
      accumulator.addSample(
          1, Map.of(CounterNames.CPU_MICROS, sample[0], CounterNames.ELECTIONS_WON, sample[1]));
    }
    assertThat(accumulator.getTotal(CounterNames.CPU_MICROS)).isEqualTo(600);
    assertThat(accumulator.getTotal(CounterNames.ELECTIONS_WON)).isEqualTo(3);
  }

  private static void recordCommits(
      Recorder recorder, long arrivalNanos, int commitCount, long latencyNanos) {
    for (int count = 0; count < commitCount; count++) {
      recorder.recordCommitCall(arrivalNanos, latencyNanos);
      recorder.recordResult(
          arrivalNanos,
          arrivalNanos,
          arrivalNanos + latencyNanos,
          new RequestResult(Status.COMMITTED, 1));
    }
  }

  /** Passes the measurements through JSON, as they travel from a client process. */
  private static PerformanceSummary summarizeRecorders(Recorder... recorders) {

    return new PerformanceSummary(
        Arrays.stream(recorders)
            .map(
                recorder ->
                    JsonCodec.formatValue(recorder.createMeasurements(ClientResourceUse.NONE)))
            .map(json -> JsonCodec.parseValue(json, ClientMeasurements.class))
            .toList());
  }
}
