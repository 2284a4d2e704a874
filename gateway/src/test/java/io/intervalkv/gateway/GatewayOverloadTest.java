package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.Closeable;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The loops of the sessions are blocked during each refusal, which therefore cannot use them. */
@Timeout(120)
class GatewayOverloadTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(1, 1);

  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private final Set<SessionLoop> sheddingSessions = ConcurrentHashMap.newKeySet();

  @Test
  void refusesStreamsAboveTheLimitOfCallsWithoutASessionLoop() throws Exception {
    try (TestGateway gateway = new TestGateway(CLUSTER, /* maxCallCount= */ 1, 256 << 20);
        Closeable _ = this::releaseLoops) {
      var options = TransactionOptions.newBuilder().setTimeoutMs(120_000);
      var admitted = gateway.openStream().sendRequest(createRead("key").setOptions(options));
      assertThat(admitted.hasRows()).isTrue();
      CountDownLatch blockedLoops = new CountDownLatch(gateway.server.getSessions().size());
      gateway.server.getSessions().forEach(session -> blockLoop(session, blockedLoops));
      blockedLoops.await();

      assertRefusals(gateway, "limit of 1 calls");
    }
  }

  private void blockLoop(SessionLoop session, CountDownLatch blockedLoops) {
    session
        .loop()
        .execute(
            () -> {
              blockedLoops.countDown();
              testEnd.join();
            });
  }

  /** Must precede the gateway's close, which waits for the loops. */
  private void releaseLoops() {
    testEnd.complete(true);
  }

  /** A session that sheds accepts a call for each that it starts, so only a blocked one is full. */
  @Test
  void refusesStreamsWhileItsSessionsShedWithoutASessionLoop() throws Exception {
    try (TestGateway gateway = new TestGateway(CLUSTER);
        Closeable _ = this::releaseLoops;
        ScheduledExecutorService submitter = Executors.newSingleThreadScheduledExecutor()) {
      List<SessionLoop> sessions = gateway.server.getSessions();
      var _ =
          submitter.scheduleWithFixedDelay(
              () -> sessions.forEach(this::submitSlowCalls), 0, 10, TimeUnit.MILLISECONDS);
      while (!sheddingSessions.containsAll(sessions)) {
        Thread.sleep(10);
      }
      CountDownLatch blockedLoops = new CountDownLatch(sessions.size());
      sessions.forEach(session -> blockLoop(session, blockedLoops));
      blockedLoops.await();
      while (!sessions.stream().allMatch(GatewayOverloadTest::isRefusing)) {
        Thread.sleep(10);
      }

      assertRefusals(gateway, "calls keep arriving faster");
    }
  }

  private static boolean isRefusing(SessionLoop session) {
    return ToolAccess.getAccess(session.database()).refuseExcessCall() != null;
  }

  private void submitSlowCalls(SessionLoop session) {
    for (int index = 0; index < 100; index++) {
      if (isRefusing(session)) {
        sheddingSessions.add(session);
        continue;
      }
      var _ =
          session
              .database()
              .runTransactionAsync(
                  _ -> {
                    LockSupport.parkNanos(testEnd.isDone() ? 0 : 1_000_000);
                    return CompletableFuture.completedFuture(true);
                  });
    }
  }

  /** Neither a further request nor the end of the input may replace the answer. */
  private static void assertRefusals(TestGateway gateway, String cause) throws Exception {
    var options = TransactionOptions.newBuilder();
    assertRefusal(gateway, options, Code.OVERLOADED, cause);
    options.setIdempotencyKey(IdempotencyKey.newBuilder().setScope("booking").setName("request"));
    assertRefusal(gateway, options, Code.OUTCOME_UNKNOWN, cause);
  }

  private static void assertRefusal(
      TestGateway gateway, TransactionOptions.Builder options, Code expectedCode, String cause)
      throws Exception {
    TestGateway.Stream stream = gateway.openStream();
    stream.call().write(createRead("key").setOptions(options).build());
    stream.call().write(createCommit(createPut("key", "value")).build());
    stream.call().halfClose();
    var error = stream.readResponse().getError();

    assertThat(error.getCode()).isEqualTo(expectedCode);
    assertThat(error.getMessage()).contains(cause);
    assertThat(stream.readResponse()).isNull();
  }
}
