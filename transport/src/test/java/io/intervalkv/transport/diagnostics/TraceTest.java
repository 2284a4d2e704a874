package io.intervalkv.transport.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TraceTest {
  private static final long MILLI = 1_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Trace> reports = new ArrayList<>();

  @Test
  void measuresLinksBetweenUnrelatedClocks() {
    long proxyOffset = Long.MAX_VALUE - 5 * MILLI;
    long nodeOffset = -987_654_321_000L;
    Trace trace = new Trace(7, 0);
    trace = transferTrace(trace, 1, Stage.PROXY_PASS, proxyOffset + 4 * MILLI);
    trace.withSendStage(Stage.PROXY_PASS);
    trace = transferTrace(trace, 3, Stage.NODE_QUEUE, nodeOffset + 13 * MILLI);
    trace.endStage(Stage.REPLICATION, nodeOffset + 20 * MILLI);
    trace.withSendStage(Stage.REPLY_PASS);
    trace = transferTrace(trace, 2, Stage.PROXY_REPLY, proxyOffset + 29 * MILLI);
    trace.withSendStage(Stage.PROXY_REPLY);
    trace = transferTrace(trace, 4, Stage.SESSION_QUEUE, 37 * MILLI);

    assertThat(convertToMillis(trace.getDurations()))
        .isEqualTo(
            Map.of(
                Stage.CLIENT_PASS, 1L,
                Stage.PROXY_LINK, 5L,
                Stage.PROXY_PASS, 4L,
                Stage.NETWORK, 11L,
                Stage.NODE_QUEUE, 1L,
                Stage.REPLICATION, 7L,
                Stage.REPLY_PASS, 2L,
                Stage.PROXY_REPLY, 5L,
                Stage.SESSION_QUEUE, 1L));
  }

  @Test
  void countsOnlyTheLastOfConcurrentRequests() {
    TransactionTrace trace = sampleTransaction();
    loop.advanceMillis(1);
    long readNanos = loop.getMonotonicNanos();
    addReply(trace, readNanos, 2, Stage.NETWORK, 1);
    addReply(trace, readNanos, 7, Stage.KEY_WAIT, 2);
    loop.advanceMillis(3);
    trace.startCommit();
    loop.advanceMillis(1);
    addReply(trace, loop.getMonotonicNanos(), 5, Stage.REPLICATION, 3);
    loop.advanceMillis(2);
    trace.finishAttempt(/* isCommitted= */ true);

    assertThat(convertToMillis(trace.getLastCommit().durations()))
        .isEqualTo(
            Map.of(Stage.SESSION_QUEUE, 1L, Stage.REPLICATION, 5L, Stage.ACKNOWLEDGEMENT, 2L));
    assertThat(trace.getLastCommit().slowestNodeId()).isEqualTo(3);
    assertThat(convertToMillis(trace.createBudget().durations()))
        .containsEntry(Stage.KEY_WAIT, 9L)
        .containsEntry(Stage.APPLICATION, 3L)
        .doesNotContainKey(Stage.NETWORK);
    assertThat(trace.createBudget().slowestNodeId()).isEqualTo(2);
    assertThat(reports)
        .map(report -> report.getSpan() + " " + report.getDurations().sumNanos() / MILLI)
        .containsExactly("COMMIT 8", "TRANSACTION 21");
  }

  @Test
  void countsRequestWithImpossibleStagesAsUntraced() {
    TransactionTrace trace = sampleTransaction();
    StageDurations durations = new StageDurations();
    durations.addNanos(Stage.NETWORK, Long.MIN_VALUE);
    long startNanos = loop.getMonotonicNanos();
    loop.advanceMillis(4);
    trace.addRequest(
        new TransactionTrace.Request(startNanos, 1, durations, reports::add),
        loop.getMonotonicNanos());

    assertThat(convertToMillis(trace.createBudget().durations()))
        .isEqualTo(Map.of(Stage.UNTRACED, 4L));
  }

  @Test
  void samplesOneTransactionIn32WithACoarseClock() {
    assertThat(
            LongStream.range(0, 32_000)
                .filter(index -> TransactionTrace.sampleTransaction(loop, index * 1000).isSampled())
                .count())
        .isBetween(900L, 1100L);
  }

  private TransactionTrace sampleTransaction() {
    TransactionTrace trace;
    do {
      loop.advanceMillis(1);
      trace = TransactionTrace.sampleTransaction(loop, loop.getMonotonicNanos());
    } while (!trace.isSampled());
    return trace;
  }

  private void addReply(
      TransactionTrace trace, long startNanos, long delayMillis, Stage stage, int nodeId) {
    loop.advanceMillis(delayMillis);
    StageDurations durations = new StageDurations();
    durations.addNanos(stage, loop.getMonotonicNanos() - startNanos);
    trace.addRequest(
        new TransactionTrace.Request(startNanos, nodeId, durations, reports::add),
        loop.getMonotonicNanos());
  }

  /** The receiver handles the trace at {@code nowNanos}, 1 ms after its socket read. */
  private static Trace transferTrace(
      Trace trace, long writeDelayMillis, Stage inputStage, long nowNanos) {
    Trace received = Trace.decode(new BinaryReader(trace.encodeToBytes()));
    received.recordTransfer(writeDelayMillis * MILLI, MILLI);
    received.recordArrival(inputStage, nowNanos);
    return received;
  }

  private static Map<Stage, Long> convertToMillis(StageDurations durations) {
    Map<Stage, Long> millis = new EnumMap<>(Stage.class);
    for (Stage stage : Stage.values()) {
      if (durations.getNanos(stage) != 0) {
        millis.put(stage, durations.getNanos(stage) / MILLI);
      }
    }
    return millis;
  }
}
