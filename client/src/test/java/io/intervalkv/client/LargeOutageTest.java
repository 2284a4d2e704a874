package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No shard answers, as behind a paused proxy, while reads keep arriving. Times are simulated. */
class LargeOutageTest {
  private static final int SHARD_COUNT = 256;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  @BeforeEach
  void startOutage() {
    long rangeSize = HashRange.SPACE_SIZE / SHARD_COUNT;
    List<Integer> replicas = cluster.map.getMetadataShard().replicas();
    cluster.map =
        new ClusterMap(
            ScriptedCluster.CLUSTER_ID,
            1,
            cluster.map.getNodes(),
            cluster.map.getMetadataShard(),
            IntStream.rangeClosed(1, SHARD_COUNT)
                .mapToObj(
                    id ->
                        new ShardInfo(
                            id, new HashRange((id - 1) * rangeSize, id * rangeSize), replicas))
                .toList());
    CompletableFuture<Database> database =
        Database.connectOnLoop(cluster.loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT);
    cluster.loop.advanceMillis(2);
    for (int index = 0; index < 2000; index++) {
      reads.add(database.join().beginTransaction().getAsync(Key.of("key" + index)));
      cluster.loop.advanceMillis(1);
    }
    cluster.loop.advanceMillis(2000);
  }

  @Test
  void runsFewerTimersAndSendsFewerRequestsPerSecondThanItHasShards() {
    long initialRunCount = cluster.loop.getRunCount();
    int initialRequestCount = cluster.calls.size();

    cluster.loop.advanceMillis(1000);

    int requestCount = cluster.calls.size() - initialRequestCount;
    long timerCount = cluster.loop.getRunCount() - initialRunCount - requestCount;
    assertThat(requestCount).isLessThan(SHARD_COUNT);
    assertThat(timerCount).isLessThan(SHARD_COUNT);
  }

  @Test
  void finishesAllReadsSoonAfterTheOutage() {
    cluster.script = LargeOutageTest::answerRead;
    cluster.calls.forEach(LargeOutageTest::answerRead);

    cluster.loop.advanceMillis(500);

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void runsFewerTimersPerSecondThanItHasShardsWhileAllHaveAThreshold() {
    cluster.admissionThreshold = Priorities.MAX_THRESHOLD;
    cluster.script = LargeOutageTest::answerRead;
    cluster.calls.forEach(LargeOutageTest::answerRead);
    cluster.loop.advanceMillis(200);
    long initialRunCount = cluster.loop.getRunCount();
    int initialRequestCount = cluster.calls.size();

    cluster.loop.advanceMillis(1000);

    // Each request is delivered, and so is its reply.
    int frameCount = 2 * (cluster.calls.size() - initialRequestCount);
    assertThat(cluster.loop.getRunCount() - initialRunCount - frameCount).isLessThan(SHARD_COUNT);
    assertThat(reads.stream().filter(read -> !read.isDone()).count()).isGreaterThan(SHARD_COUNT);
  }

  private static void answerRead(ScriptedCluster.Call call) {
    if (call.getRequest() instanceof Request.Read read) {
      call.sendReply(
          new Reply.ReadReply(
              Collections.nCopies(read.keys().size(), new ReadResult(null, 0, 0, 9))));
    }
  }
}
