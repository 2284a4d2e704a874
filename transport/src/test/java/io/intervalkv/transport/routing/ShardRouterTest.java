package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.testing.ManualEventLoop;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times in these tests are simulated. */
class ShardRouterTest {
  private static final Reply SUCCESS = new Reply.WatermarkReply(7, 0);
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ManualEventLoop loop = cluster.loop;
  private final RecordingReplyHandler handler = new RecordingReplyHandler();
  private final List<Reply> replies = handler.replies;
  private final List<String> timeouts = handler.timeouts;
  private final ShardRouter router = new ShardRouter(loop, cluster, cluster.map, Endpoints.NONE);

  @Test
  void usesOneConnectionAndOneTimerForAHealthyLeader() {
    cluster.script = call -> answerWithLeader(call, 1);
    sendRequests(1000);
    assertThat(loop.getTaskCount()).as("frames in flight, plus the sweep").isEqualTo(1001);
    loop.advanceMillis(100);
    assertThat(replies).hasSize(1000);
    assertThat(cluster.calls).hasSize(1000);
    assertThat(cluster.connectCount).isEqualTo(1);
    assertThat(loop.getTaskCount()).isZero();
  }

  @Test
  void runsNoTimerForARequestThatIsAnsweredInTime() {
    sendRequests(1);
    loop.advanceMillis(2);
    long initialRunCount = loop.getRunCount();
    loop.advanceMillis(13);
    cluster.calls.get(0).sendReply(SUCCESS);
    loop.advanceMillis(1000);
    assertThat(replies).hasSize(1);
    assertThat(loop.getRunCount() - initialRunCount).as("the delivery of the reply").isOne();
  }

  @Test
  void runsNoTimerForOverlappingRequestsThatAreAnsweredInTime() {
    for (int index = 0; index < 20; index++) {
      sendRequests(1);
      loop.advanceMillis(3);
      if (index > 0) {
        cluster.calls.get(index - 1).sendReply(SUCCESS);
      }
      loop.advanceMillis(1);
      long initialRunCount = loop.getRunCount();
      loop.advanceMillis(7);

      assertThat(loop.getRunCount()).as("after request %d", index).isEqualTo(initialRunCount);
    }
  }

  @Test
  void searchesRarelyWhileTheLatencyOfPhasesVaries() {
    SplittableRandom random = new SplittableRandom(1);
    for (int phase = 0; phase < 1000; phase++) {
      long delayNanos = (long) (10e6 * (1 + random.nextExponential()));
      cluster.script =
          call ->
              loop.schedule(call.nodeId() == 1 ? delayNanos : 0, () -> answerWithLeader(call, 1));
      sendRequests(8);
      loop.advanceMillis(200);
    }

    assertThat(replies).hasSize(8000);
    assertThat(cluster.countCalls(2)).as("search rounds").isLessThan(50);
  }

  @Test
  void followsAHintOnceAndRemembersTheLeader() {
    cluster.script = call -> answerWithLeader(call, 3);
    sendRequests(10);
    loop.advanceMillis(3);
    sendRequests(10);
    loop.advanceMillis(3);
    assertThat(replies).hasSize(20);
    assertThat(List.of(cluster.countCalls(1), cluster.countCalls(2), cluster.countCalls(3)))
        .containsExactly(10L, 0L, 20L);
  }

  @Test
  void limitsTheRateOfCyclicHints() {
    cluster.script = call -> answerWithLeader(call, call.nodeId() % 3 + 1);
    sendRequests(1);
    loop.advanceMillis(200);
    assertThat(cluster.calls).as("an unlimited rate would give 200").hasSizeBetween(10, 80);
  }

  @Test
  void reroutesWithoutADelayWhenTheConnectionCloses() {
    sendRequests(10);
    loop.advanceMillis(1);
    cluster.script = call -> answerWithLeader(call, 2);
    cluster.stopNode(1);
    loop.advanceMillis(3);
    assertThat(replies).hasSize(10);
    assertThat(cluster.countCalls(2)).isEqualTo(10);
  }

  @Test
  void movesAllRequestsAwayFromASilentLeaderAndIgnoresItsLateReplies() {
    cluster.script =
        call -> {
          if (call.nodeId() != 1) {
            answerWithLeader(call, 3);
          }
        };
    sendRequests(100);
    loop.advanceMillis(30);
    assertThat(replies).hasSize(100);
    assertThat(cluster.countCalls(2)).isEqualTo(1);
    cluster.calls.stream()
        .filter(call -> call.nodeId() == 1)
        .forEach(call -> call.sendReply(SUCCESS));
    loop.advanceMillis(2);
    sendRequests(1);
    loop.advanceMillis(2);
    assertThat(replies).hasSize(101);
    assertThat(cluster.countCalls(1)).isEqualTo(100);
  }

  /** Node 2 holds the search until the election, and the old leader's replies continue. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheSuccessorOfASlowLeader(boolean isSearchRequestAnswered) {
    cluster.script =
        call -> {
          if (call.nodeId() == 3) {
            answerWithLeader(call, 1);
          }
        };
    sendRequests(10);
    loop.advanceMillis(30);
    List<Call> leaderCalls = List.copyOf(cluster.calls.subList(0, 10));
    long searchRequestId = cluster.calls.get(10).frame().requestId();
    leaderCalls.stream()
        .filter(call -> (call.frame().requestId() == searchRequestId) == isSearchRequestAnswered)
        .findFirst()
        .orElseThrow()
        .sendReply(SUCCESS);
    loop.advanceMillis(2);

    cluster.script = call -> answerWithLeader(call, 3);
    List.copyOf(cluster.calls).stream().filter(call -> call.nodeId() == 2).forEach(cluster.script);
    loop.advanceMillis(6);

    assertThat(replies).hasSize(10);
  }

  @Test
  void sendsNoDuplicateToASlowLeader() {
    cluster.script =
        call ->
            loop.schedule(call.nodeId() == 1 ? 200_000_000 : 0, () -> answerWithLeader(call, 1));
    sendRequests(100);
    loop.advanceMillis(300);
    assertThat(replies).hasSize(100);
    assertThat(cluster.countCalls(1)).isEqualTo(100);
    assertThat(cluster.countCalls(2)).isBetween(1L, 15L);
  }

  @Test
  void repeatsARequestThatTheLeaderDropped() {
    sendRequests(1);
    loop.advanceMillis(1);
    cluster.script = call -> answerWithLeader(call, 1);
    loop.advanceMillis(400);
    assertThat(replies).hasSize(1);
  }

  @Test
  void asksTheOtherReplicasAtOnceIfANodeIsNotReady() {
    cluster.script =
        call -> {
          if (call.nodeId() == 1) {
            call.sendReply(new Reply.Failure(ErrorCode.NOT_READY, "starting"));
          } else {
            answerWithLeader(call, 2);
          }
        };
    sendRequests(1);
    loop.advanceMillis(2);
    assertThat(replies).containsExactly(SUCCESS);
  }

  @Test
  void repeatsARequestWithoutBackoffAfterItsWaitHasExpired() {
    cluster.script =
        call -> {
          if (call.nodeId() == 1 && cluster.countCalls(1) < 8) {
            call.sendReply(new Reply.Failure(ErrorCode.WAIT_EXPIRED, "the key is held"));
          } else {
            answerWithLeader(call, 1);
          }
        };
    sendRequests(1);
    loop.advanceMillis(100);
    assertThat(replies).containsExactly(SUCCESS);
  }

  @ParameterizedTest
  @EnumSource(names = {"QUEUE_FULL", "LOG_BACKLOG"})
  void backsOffWhenOverloadedAndLeavesAnOverloadedFormerLeader(ErrorCode code) {
    AtomicInteger leaderNodeId = new AtomicInteger(1);
    cluster.script =
        call -> {
          if (call.nodeId() == 1) {
            call.sendReply(new Reply.Failure(code, "queue is full"));
          } else {
            answerWithLeader(call, leaderNodeId.get());
          }
        };
    sendRequests(1);
    loop.advanceMillis(200);
    assertThat(cluster.countCalls(1)).isBetween(3L, 7L);
    leaderNodeId.set(2);
    loop.advanceMillis(100);
    assertThat(replies).containsExactly(SUCCESS);
  }

  @Test
  void reportsFullQueueInTimeoutAlthoughOtherRequestsSucceed() {
    Request refused = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("large")));
    cluster.script =
        call -> {
          if (call.nodeId() == 1 && call.getRequest() instanceof Request.Read) {
            call.sendReply(new Reply.Failure(ErrorCode.QUEUE_FULL, "queue is full"));
          } else {
            answerWithLeader(call, 1);
          }
        };
    router.sendRequest(1, refused, loop.getNanosAfterMillis(2000), handler);
    for (int millis = 0; millis < 2100; millis++) {
      sendRequests(1);
      loop.advanceMillis(1);
    }

    assertThat(timeouts).singleElement().asString().contains("QUEUE_FULL");
  }

  @Test
  void reportsRefusalsAndClearsUnavailabilityWithoutTraffic() {
    List.of(1, 2, 3).forEach(nodeId -> cluster.refusalsByNodeId.put(nodeId, "wrong clusterId"));
    sendRequests(1);
    loop.advanceMillis(500);
    assertThat(router.isShardUnavailable(1)).isFalse();
    loop.advanceMillis(10_000);
    assertThat(timeouts).singleElement().asString().contains("node:2", "wrong clusterId");
    assertThat(router.isShardUnavailable(1)).isTrue();
    assertThat(router.isShardUnavailable(2)).isFalse();
    assertThat(cluster.connectCount).isLessThan(200);
    cluster.refusalsByNodeId.clear();
    cluster.script = call -> answerWithLeader(call, 2);
    loop.advanceMillis(1000);
    assertThat(router.isShardUnavailable(1)).isFalse();
  }

  @Test
  void stopsProbingAFailedShardThatNoTransactionUses() {
    List.of(1, 2, 3).forEach(nodeId -> cluster.refusalsByNodeId.put(nodeId, "wrong clusterId"));
    sendRequests(1);
    loop.advanceMillis(20_000);
    int connectCount = cluster.connectCount;
    loop.advanceMillis(20_000);
    assertThat(cluster.connectCount).isEqualTo(connectCount);
    assertThat(router.isShardUnavailable(1)).isFalse();
  }

  @Test
  void keepsAShardAvailableWhileOneRequestWaitsForAKey() {
    cluster.script =
        call -> {
          if (call.nodeId() != 1 || call.getRequest() instanceof Request.Read) {
            answerWithLeader(call, 1);
          }
        };
    sendRequests(1);
    loop.advanceMillis(1900);
    assertThat(replies).isEmpty();
    assertThat(router.isShardUnavailable(1)).isFalse();
  }

  @Test
  void searchesForAQueuedReadOnlyOnceItsEndpointIsSilent() {
    IntentClaim claim =
        new IntentClaim(1, 1, false, IntentClaim.ReadMode.ALWAYS, true, 2_000_000, 0, 0, 0);
    Request read = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("hot")), claim, 1);
    cluster.script =
        call -> {
          if (call.nodeId() != 1 || call.getShardId() != 1) {
            answerWithLeader(call, 1);
          }
        };
    router.sendRequest(1, read, loop.getNanosAfterMillis(3000), handler);
    for (int index = 0; index < 20; index++) {
      router.sendRequest(
          2, new Request.ReportResolved(1, index, 0), loop.getNanosAfterMillis(2000), handler);
      loop.advanceMillis(50);
    }
    assertThat(replies).hasSize(20);
    assertThat(cluster.calls).as("the read and the requests for shard 2").hasSize(21);

    loop.advanceMillis(60);
    assertThat(cluster.countCalls(2)).as("search requests after the silence").isPositive();
  }

  @Test
  void postponesTheSearchForAMapWhileOtherLeadersReply() {
    Request read = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("key")));
    cluster.script =
        call -> {
          if (call.getShardId() == 2) {
            call.sendReply(new Reply.ReadReply(List.of(), false, 0));
          }
        };
    router.sendRequest(1, read, loop.getNanosAfterMillis(9000), handler);
    for (int index = 0; index < 40; index++) {
      if (index == 28) {
        assertThat(cluster.mapRequestCount).as("after 2.8 s").isZero();
      }
      router.sendRequest(2, read, loop.getNanosAfterMillis(2000), handler);
      loop.advanceMillis(100);
    }
    assertThat(cluster.mapRequestCount).isPositive();
  }

  @Test
  void blamesNoFollowerForARequestThatWaitsForAKey() {
    cluster.script =
        call -> {
          if (call.nodeId() != 1 || call.getRequest() instanceof Request.Read) {
            answerWithLeader(call, 1);
          } else {
            loop.schedule(
                700_000_000,
                () -> call.sendReply(new Reply.Failure(ErrorCode.WAIT_EXPIRED, "held")));
          }
        };
    sendRequests(1);
    loop.advanceMillis(20_000);
    assertThat(timeouts).singleElement().asString().contains("WAIT_EXPIRED");
  }

  @Test
  void usesTheHighestRecentReportOfTheClusterTime() {
    cluster.script = call -> call.sendReply(SUCCESS);
    cluster.clockOffsetMicrosByNodeId.putAll(
        Map.of(1, HOUR_MICROS, 2, HOUR_MICROS, 3, -9 * HOUR_MICROS));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      router.sendToNode(nodeId, new Request.GetStatus(), loop.getNanosAfterMillis(100), handler);
    }
    loop.advanceMillis(3000);
    assertThat(router.getServerMicros())
        .isCloseTo(loop.getWallClockMicros() + HOUR_MICROS, within(1000L));
    cluster.clockOffsetMicrosByNodeId.put(1, -HOUR_MICROS);
    sendRequests(1);
    loop.advanceMillis(10);
    assertThat(router.getServerMicros())
        .isCloseTo(loop.getWallClockMicros() - HOUR_MICROS, within(1000L));
  }

  @Test
  void connectsOnceASeedStopsRefusing() {
    List.of(1, 2, 3).forEach(nodeId -> cluster.refusalsByNodeId.put(nodeId, "still forming"));
    List<ShardRouter> routers = new ArrayList<>();
    ShardRouter.connect(
        loop,
        cluster,
        new ConnectString(cluster.getSeeds()),
        500_000_000L,
        routers::add,
        (reason, details) -> timeouts.add(details));
    ShardRouter.connect(
        loop,
        cluster,
        new ConnectString(cluster.getSeeds()),
        5_000_000_000L,
        routers::add,
        (reason, details) -> timeouts.add(details));
    loop.advanceMillis(1000);
    cluster.refusalsByNodeId.remove(2);
    loop.advanceMillis(10_000);
    assertThat(timeouts).singleElement().asString().contains("still forming");
    assertThat(routers).hasSize(1);
    routers.get(0).close();
    assertThat(loop.getTaskCount()).isZero();
  }

  @Test
  void keepsCapacityForOtherRequestsThanReadsOfAnUnavailableShard() {
    sendRequests(1);
    loop.advanceMillis(1500);
    Request read = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("key")));
    for (int index = 0; index < 256 * 1024; index++) {
      router.sendRequest(1, read, loop.getNanosAfterMillis(10_000), handler);
    }
    int pendingCount = router.getPendingRequestCount();

    router.sendRequest(2, read, loop.getNanosAfterMillis(10_000), handler);
    sendRequests(1);

    assertThat(router.getPendingRequestCount()).isEqualTo(pendingCount + 2);
  }

  @Test
  void keepsReadsOfAnUnavailableShardBelowHalfOfItsCapacity() {
    assertReadsWaitDuringOutage(/* readCount= */ 130_000);
  }

  @Test
  void keepsReadsOfAnUnavailableShardWhileItHasUnusedCapacity() {
    assertReadsWaitDuringOutage(/* readCount= */ 140_000);
  }

  @Test
  void keepsReadsOfAnUnavailableShardUpToItsWholeCapacity() {
    assertReadsWaitDuringOutage(/* readCount= */ 256 * 1024);
  }

  private void assertReadsWaitDuringOutage(int readCount) {
    sendRequests(1);
    loop.advanceMillis(1500);
    Request read = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("key")));
    for (int index = 0; index < readCount; index++) {
      router.sendRequest(1, read, loop.getNanosAfterMillis(10_000), handler);
    }

    assertThat(router.getPendingRequestCount()).isGreaterThanOrEqualTo(readCount);
  }

  @Test
  void expiresTheBacklogOfAnUnavailableShardAtItsDeadlines() {
    for (int index = 0; index < 2000; index++) {
      router.sendRequest(
          1,
          new Request.ReportResolved(1, index, 0),
          loop.getNanosAfterMillis(2000 + index),
          handler);
    }
    loop.advanceMillis(2000);
    for (int millis = 1; millis <= 1000; millis++) {
      loop.advanceMillis(1);
      assertThat(timeouts.size()).isBetween(millis - 4, millis + 1);
    }
  }

  @Test
  void expiresNewAndAbandonedRequestsBetweenTheScansOfABacklog() {
    sendRequests(1000);
    loop.advanceMillis(1200);
    Request report = new Request.ReportResolved(1, 0, 0);
    for (int count = 1; count <= 10; count++) {
      router.sendRequest(1, report, loop.getNanosAfterMillis(20), handler);
      router.abandonRequest(
          router.sendRequest(
              1, report, RequestFrame.ADMITTED, loop.getNanosAfterMillis(60), handler));

      loop.advanceMillis(25);
      assertThat(timeouts).hasSize(2 * count - 1);
      loop.advanceMillis(30);
      assertThat(timeouts).hasSize(2 * count);
    }
  }

  @Test
  void resendsTheBacklogOfAnUnavailableShardInFewScans() {
    for (int index = 0; index < 2000; index++) {
      router.sendRequest(
          1, new Request.ReportResolved(1, index, 0), loop.getNanosAfterMillis(2500), handler);
      loop.advanceMillis(1);
    }
    int scanCount = 0;
    for (int millis = 1; millis <= 1000; millis++) {
      cluster.calls.clear();
      loop.advanceMillis(1);
      // A search round and a probe send at most three requests.
      scanCount += cluster.calls.size() > 3 ? 1 : 0;
    }

    assertThat(scanCount).isBetween(1, 11);
  }

  private void sendRequests(int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      router.sendRequest(
          1, new Request.ReportResolved(1, index, 0), loop.getNanosAfterMillis(2000), handler);
    }
  }

  private static void answerWithLeader(Call call, int leaderNodeId) {
    call.sendReply(
        call.nodeId() == leaderNodeId
            ? SUCCESS
            : new Reply.Failure(
                ErrorCode.NOT_LEADER, ScriptedCluster.getEndpoint(leaderNodeId), "follower"));
  }
}
