package io.intervalkv.server.request;

import static io.intervalkv.server.request.RequestScheduler.BATCH_COUNT;
import static io.intervalkv.server.request.RequestScheduler.SLICE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
  private static final Request READ =
      new Request.Read(0, Request.Read.LATEST, List.of(Key.of("a")));
  private static final Request RESOLVE = new Request.Resolve(new AttemptId(1, 2, 3));

  private final ManualEventLoop loop = new ManualEventLoop(1);
  private final List<RequestFrame> servedFrames = new ArrayList<>();
  private final List<Integer> servedCountsAtAnnouncement = new ArrayList<>();
  private final RequestScheduler scheduler =
      new RequestScheduler(
          loop,
          _ -> servedCountsAtAnnouncement.add(servedFrames.size()),
          request -> servedFrames.add(request.getFrame()));
  private long lastRequestId;

  @Test
  void runsOtherTasksBetweenSlicesAndKeepsTheOrderOfReads() {
    addRequests(READ, 4 * SLICE_COUNT);
    assertThat(servedFrames).hasSize(SLICE_COUNT);
    List<Integer> servedCounts = new ArrayList<>();
    loop.execute(() -> servedCounts.add(servedFrames.size()));

    loop.advanceTime(Duration.ofMillis(1));

    assertThat(servedCounts).containsExactly(2 * SLICE_COUNT);
    assertThat(servedFrames.stream().map(RequestFrame::requestId).toList())
        .hasSize(4 * SLICE_COUNT)
        .isSorted();
  }

  @Test
  void prefersCommitsWithoutStarvingReads() {
    addRequests(READ, 2 * SLICE_COUNT);
    addRequests(RESOLVE, 2 * SLICE_COUNT);

    loop.advanceTime(Duration.ofMillis(1));

    assertThat(servedFrames.subList(SLICE_COUNT, 2 * SLICE_COUNT))
        .filteredOn(frame -> frame.request().equals(READ))
        .hasSize(SLICE_COUNT / 8);
    assertThat(servedFrames).hasSize(4 * SLICE_COUNT);
  }

  @Test
  void announcesEachBatchBeforeServingItAndServesTheLastOneInATask() {
    addRequests(READ, BATCH_COUNT + 2);
    assertThat(servedCountsAtAnnouncement).hasSize(BATCH_COUNT).containsOnly(0);
    servedCountsAtAnnouncement.clear();

    loop.advanceTime(Duration.ZERO);

    assertThat(servedCountsAtAnnouncement).containsExactly(BATCH_COUNT, BATCH_COUNT);
    assertThat(servedFrames).hasSize(BATCH_COUNT + 2);
  }

  private void addRequests(Request request, int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addRequest(
          new InboundRequest(new RequestFrame(++lastRequestId, 1, 1, request), 0, 0, null));
    }
  }
}
