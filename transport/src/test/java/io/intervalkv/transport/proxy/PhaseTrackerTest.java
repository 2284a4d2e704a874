package io.intervalkv.transport.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PhaseTrackerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final PhaseTracker tracker = new PhaseTracker(loop);
  private long lastRequestId;

  @Test
  void findsTheLastReplyOfEachOfSeveralInterleavedPhases() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<Long>> model = new ArrayList<>();
    for (int step = 0; step < 50_000; step++) {
      if (model.isEmpty() || (model.size() < PhaseTracker.MAX_PHASE_COUNT && step % 16 == 0)) {
        model.add(addPhase(1 + random.nextInt(PhaseTracker.MAX_REQUEST_COUNT)));
        lastRequestId += random.nextInt(3);
      }
      List<Long> phase = model.get(random.nextInt(model.size()));
      long requestId = phase.remove(random.nextInt(phase.size()));
      tracker.addRequest(0);

      assertThat(tracker.addReply(requestId)).as("step %d", step).isEqualTo(!phase.isEmpty());
      model.removeIf(List::isEmpty);
    }
  }

  @Test
  void mergesUnorderedIdsAfterAMapRequest() {
    tracker.addRequest(Long.MAX_VALUE);
    loop.advanceMillis(1);
    List.of(1L, 3L, 2L).forEach(tracker::addRequest);
    loop.advanceMillis(1);

    assertThat(List.of(1L, 2L, 3L)).map(tracker::addReply).containsExactly(true, true, false);
  }

  @Test
  void delaysNoReplyOfAPhaseWithARepeatedRequest() {
    List<Long> requestIds = addPhase(3);
    tracker.addRequest(requestIds.get(0));

    assertThat(requestIds).noneMatch(tracker::addReply);
  }

  @Test
  void delaysNoReplyOfALargePhase() {
    assertThat(addPhase(PhaseTracker.MAX_REQUEST_COUNT + 1)).noneMatch(tracker::addReply);
  }

  @Test
  void removesOnlyTheOldestPhaseAtTheLimit() {
    for (int count = 0; count <= PhaseTracker.MAX_PHASE_COUNT; count++) {
      addPhase(2);
    }

    assertThat(tracker.addReply(1)).isFalse();
    assertThat(tracker.addReply(3)).isTrue();
  }

  @Test
  void sharesATrackerUntilTheLastConnectionOfItsSessionCloses() {
    SessionTable sessions = new SessionTable(loop);
    PhaseTracker first = sessions.addConnection(1);
    assertThat(sessions.addConnection(2)).isNotSameAs(first);
    assertThat(sessions.addConnection(1)).isSameAs(first);
    sessions.removeConnection(1);
    assertThat(sessions.addConnection(1)).isSameAs(first);

    sessions.removeConnection(1);
    sessions.removeConnection(1);

    assertThat(sessions.addConnection(1)).isNotSameAs(first);
  }

  private List<Long> addPhase(int requestCount) {
    List<Long> requestIds = new ArrayList<>();
    while (requestIds.size() < requestCount) {
      tracker.addRequest(++lastRequestId);
      requestIds.add(lastRequestId);
    }
    loop.advanceMillis(1);
    return requestIds;
  }
}
