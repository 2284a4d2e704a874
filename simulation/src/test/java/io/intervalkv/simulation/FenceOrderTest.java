package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order between the start of an idempotent call and the fence of another session. */
class FenceOrderTest extends ScriptedClusterFixture {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withTimeout(Duration.ofSeconds(60))
          .withIdempotencyKey("booking", "order", new byte[0]);

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 2", "false, 3600"})
  void commitsNoEarlierCallAfterClockError(boolean isSuspension, long errorSeconds) {
    SimulatedClient firstClient = cluster.startClient();
    Database session = connectSession(firstClient);
    FrameRule rule =
        cluster.getNetwork().holdFrames(frame -> frame.source().equals(firstClient.getMachine()));
    var firstCall = runRequest(session);
    var secondCall = runRequest(session);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    failRequest(database);

    long errorMicros = errorSeconds * 1_000_000;
    if (!isSuspension) {
      cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(errorMicros));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    if (isSuspension) {
      firstClient.getMachine().advanceClocks(-errorMicros);
    }
    rule.releaseFrames();

    assertUnsettled(firstCall);
    assertUnsettled(secondCall);
  }

  @Test
  void commitsNoEarlierCallOfSessionThatConnectedDuringClockError() {
    SimulatedClient firstClient = cluster.startClient();
    // The wrong time does not spread, so the fence gets a version far below it.
    FrameRule bounds =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.ReportResolved.class));
    setNodeClockOffsets(60_000_000);
    Database session = connectSession(firstClient);
    setNodeClockOffsets(0);
    bounds.releaseFrames();
    FrameRule rule =
        cluster.getNetwork().holdFrames(frame -> frame.source().equals(firstClient.getMachine()));
    var firstCall = runRequest(session);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));

    failRequest(database);
    rule.releaseFrames();

    assertUnsettled(firstCall);
  }

  private void setNodeClockOffsets(long offsetMicros) {
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(offsetMicros));
    cluster.getScheduler().advanceTime(Duration.ofMillis(600));
  }

  @Test
  void commitsSecondRepetitionOfDistantSession() {
    SimulatedClient distantClient = cluster.startClient();
    distantClient.getMachine().setNetworkDelayNanos(Duration.ofMillis(20).toNanos());
    Database session = connectSession(distantClient);
    failRequest(database);

    assertUnsettled(runRequest(session));

    assertThat(cluster.waitForResult(runRequest(session))).isEqualTo("booked");
  }

  @Test
  void commitsFirstRepetitionOfSessionThatConnectsLongAfterFence() {
    failRequest(database);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(11));

    assertThat(cluster.waitForResult(runRequest(connectSession(cluster.startClient()))))
        .isEqualTo("booked");
  }

  @Test
  void commitsRepetitionWhoseFenceWasEvicted() {
    failRequest(connectSession(cluster.startClient()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(11));
    assertUnsettled(runRequest(database));

    evictFences();

    assertThat(cluster.waitForResult(runRequest(database))).isEqualTo("booked");
  }

  private void evictFences() {
    for (int batch = 0; batch < 100; batch++) {
      List<CompletableFuture<String>> calls = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        String name = batch + "/" + index;
        calls.add(
            database
                .runTransactionAsync(
                    OPTIONS.withIdempotencyKey("booking", name, new byte[0]),
                    ResultCodec.STRING,
                    _ -> CompletableFuture.failedFuture(new IllegalStateException("sold out")))
                .exceptionally(Throwable::getMessage));
      }
      calls.forEach(cluster::waitForResult);
    }
  }

  private Database connectSession(SimulatedClient simulatedClient) {
    return cluster.waitForResult(simulatedClient.connect(DatabaseOptions.DEFAULT));
  }

  private static CompletableFuture<String> runRequest(Database session) {
    return session.runTransactionAsync(
        OPTIONS, ResultCodec.STRING, _ -> CompletableFuture.completedFuture("booked"));
  }

  private void failRequest(Database session) {
    RuntimeException refusal = new IllegalStateException("sold out");
    var call =
        session.runTransactionAsync(
            OPTIONS, ResultCodec.STRING, _ -> CompletableFuture.failedFuture(refusal));
    assertThatThrownBy(() -> cluster.waitForResult(call)).cause().isSameAs(refusal);
  }

  private void assertUnsettled(CompletableFuture<String> call) {
    assertThatThrownBy(() -> cluster.waitForResult(call))
        .hasCauseInstanceOf(UnsettledRequestException.class)
        .rootCause()
        .hasMessageContaining("possibly after this call began");
  }
}
